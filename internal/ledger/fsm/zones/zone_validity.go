package zones

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/permit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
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

// announcement is the commit since which a closure has existed in a form that a robot can read.
type announcement struct {
	mark permit.Mark
	// committedAt is on this replica's clock.
	committedAt monotonic.Time
}

func (s *ZoneRegistry) describeAnnouncement(mark permit.Mark) announcement {
	return announcement{mark: mark, committedAt: s.Commits.GetCommitTime(mark)}
}

// computeMotionEnd returns the time, on this replica's clock, until which a robot may move on a lease from leasedAt.
// That includes the braking time of any guarantee, even one that does not apply.
func (s *ZoneRegistry) computeMotionEnd(leasedAt monotonic.Time, index memberset.Index) monotonic.Time {
	brakingTime := s.getLongestBrakingTime(index)
	end := leasedAt.Add(ledgertime.AddClockMargin(s.getLongestMaxStaleness(index) + brakingTime))
	if robot := s.Zones.GetRobot(index); robot.EarlierMaxStaleness > 0 {
		// The application may hold an answer that its node gave before the registration.
		stopTime := robot.EarlierMaxStaleness + max(robot.EarlierBrakingTime, brakingTime)
		end = max(end, s.Commits.GetCommitTime(robot.GuaranteeMark).Add(ledgertime.AddClockMargin(stopTime)))
	}
	return end
}

// computeMotionDeadline returns the time, on this replica's clock, until which a robot may move without a closure.
// It counts from the earlier of the closure's announcement and a revocation of the robot's permit that covers that.
func (s *ZoneRegistry) computeMotionDeadline(announced announcement, index memberset.Index) monotonic.Time {
	switch revokedAt, isFound := s.Members.States[index].Permit.FindRevocation(announced.mark); {
	case !isFound:
		return s.computeMotionEnd(announced.committedAt, index)
	case revokedAt == 0:
		return 0
	default:
		return s.computeMotionEnd(min(announced.committedAt, s.Commits.GetCommitTime(revokedAt)), index)
	}
}

// hasSufficientLookahead reports whether a robot cannot leave the zones of its position, which must be valid at now,
// before it has each closure from before now or stands still.
func (s *ZoneRegistry) hasSufficientLookahead(now monotonic.Time, index memberset.Index) bool {
	lookahead := s.Members.States[index].Position.GetLookahead()
	return lookahead > 0 && s.computeMotionEnd(now, index) <= now.Add(lookahead)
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
