package zones

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/permit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// A robot that is cut off at a close may drive on its earlier state, in which the zone is open, until that is max_staleness old.

func (s *ZoneRegistry) getLongestMaxStaleness(index memberset.Index) time.Duration {
	maxStaleness := s.Zones.GetRobot(index).getMaxStaleness()
	if declared := s.getDeclaredGuarantee(index); declared != nil {
		return max(maxStaleness, declared.MaxStaleness)
	}
	return maxStaleness
}

// ComputeSuspensionTimeout returns for how long a robot must be silent before its lease is suspended. By then that
// lease has ended anyway, and a relay has had the time to report a later poll.
func (s *ZoneRegistry) ComputeSuspensionTimeout(index memberset.Index) time.Duration {
	return max(s.getLongestMaxStaleness(index)+protocol.StartReportInterval, protocol.SilenceTimeout)
}

// computeLimits returns the longest limits that a lease which a member gets now can have. They include those that its
// class declares, even if its start has not registered them or has not been sent them.
func (s *ZoneRegistry) computeLimits(index memberset.Index) permit.Limits {
	limits := permit.Limits{MaxStaleness: s.getLongestMaxStaleness(index), BrakingTime: s.getLongestBrakingTime(index)}
	member := &s.Members.States[index]
	hasStatusLimit := member.Capabilities != nil && member.Capabilities.HasStatusLimit && member.CapabilitiesIncarnation == member.Lock.Start
	if !hasStatusLimit && !s.GetSettings().Classes[s.Own.GetRoster().Members[index].Class].ZoneState {
		limits.MaxStaleness += zonestate.StatusValidity
	}
	return limits
}

func (s *ZoneRegistry) describeAnnouncement(mark permit.Mark) permit.Announcement {
	return permit.Announcement{Mark: mark, CommittedAt: s.Commits.GetCommitTime(mark)}
}

// hasSufficientLookahead reports whether a robot cannot leave the zones of its position, which must be valid at now,
// before motionEnd. A lookahead below its present limits never suffices, so that one number tells a feed whether doors wait.
func (s *ZoneRegistry) hasSufficientLookahead(now, motionEnd monotonic.Time, index memberset.Index) bool {
	member := &s.Members.States[index]
	return member.Position.GetLookahead() >= max(member.Permit.Limits.ComputeStopTime(), motionEnd.Sub(now))
}

// getLongestBrakingTime considers the registered and the declared guarantee. It returns 0 if there is neither.
func (s *ZoneRegistry) getLongestBrakingTime(index memberset.Index) time.Duration {
	brakingTime := s.Zones.GetRobot(index).getBrakingTime()
	if declared := s.getDeclaredGuarantee(index); declared != nil {
		return max(brakingTime, declared.BrakingTime)
	}
	return brakingTime
}

// NoteRecipientChange precedes the change of the site's settings to next.
func (s *ZoneRegistry) NoteRecipientChange(next *roster.Settings) {
	current := s.GetSettings()
	isChanged := !slices.Equal(current.RobotClasses, next.RobotClasses)
	for class, declared := range next.Classes {
		isChanged = isChanged || declared.ZoneState && !current.Classes[class].ZoneState
	}
	if isChanged {
		s.Zones.RecipientsMark = s.Commits.RecordCommit()
	}
	for class, declared := range current.Classes {
		if declared.ZonesOnly && !next.Classes[class].ZonesOnly {
			s.Zones.ZonesOnlyMark = s.Commits.RecordCommit()
			break
		}
	}
}
