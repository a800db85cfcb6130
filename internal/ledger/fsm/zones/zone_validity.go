package zones

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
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

// computeValidityEnd returns the time, on this replica's clock, at which every state of a robot without a change from committedAt has been invalid for delay.
func (s *ZoneRegistry) computeValidityEnd(committedAt monotonic.Time, index memberset.Index, delay time.Duration) monotonic.Time {
	end := committedAt.Add(ledgertime.AddClockMargin(s.getLongestMaxStaleness(index) + delay))
	if robot := s.Zones.GetRobot(index); robot.EarlierMaxStaleness > 0 {
		// The application may hold an answer that its node gave before the registration.
		end = max(end, robot.guaranteeChangedAt.Add(ledgertime.AddClockMargin(robot.EarlierMaxStaleness+delay)))
	}
	return end
}

// computeEntryDeadline returns the time, on this replica's clock, until which a robot without the closure of z may drive into it.
func (s *ZoneRegistry) computeEntryDeadline(z *Zone, index memberset.Index) monotonic.Time {
	return s.computeMotionDeadline(max(s.findAnnouncementTime(z, index), s.Zones.recipientsChangedAt), index)
}

// computeMotionDeadline returns the time, on this replica's clock, until which a robot may move without a closure from committedAt.
// That includes the braking time of any guarantee, even one that does not apply.
func (s *ZoneRegistry) computeMotionDeadline(committedAt monotonic.Time, index memberset.Index) monotonic.Time {
	if s.Members.States[index].Lock.Latest == 0 && s.History.LossEpoch == 0 {
		return 0 // It has never been ready.
	}
	return s.computeValidityEnd(committedAt, index, s.getLongestBrakingTime(index))
}

// getLongestBrakingTime considers the registered and the declared guarantee. It returns 0 if there is neither.
func (s *ZoneRegistry) getLongestBrakingTime(index memberset.Index) (brakingTime time.Duration) {
	for _, guarantee := range [...]*roster.StopGuarantee{s.Zones.GetRobot(index).Guarantee, s.getDeclaredGuarantee(index)} {
		if guarantee != nil {
			brakingTime = max(brakingTime, guarantee.BrakingTime)
		}
	}
	return brakingTime
}

// findAnnouncementTime returns since when the closure of z has existed in a form that a robot can read.
// If it has none, the robot blocks from anywhere, and the result is the start of the closed period.
func (s *ZoneRegistry) findAnnouncementTime(z *Zone, index memberset.Index) monotonic.Time {
	if s.GetSettings().Classes[s.Own.GetRoster().Members[index].Class].ZoneState {
		return z.closedAt
	}
	earliest := monotonic.Never
	for payload := range z.allPayloads {
		if payload.addedAt < earliest && s.selectPayloadRefusers(payload, memberset.Of(index)).IsEmpty() {
			earliest = payload.addedAt
		}
	}
	if earliest == monotonic.Never {
		return z.closedAt
	}
	return max(earliest, z.closedAt)
}

// NoteRecipientChange precedes the change of the site's settings to next.
func (s *ZoneRegistry) NoteRecipientChange(next *roster.Settings) {
	current := s.GetSettings()
	isChanged := !slices.Equal(current.RobotClasses, next.RobotClasses)
	for class, declared := range next.Classes {
		isChanged = isChanged || declared.ZoneState && !current.Classes[class].ZoneState
	}
	if isChanged {
		s.Zones.recipientsChangedAt = s.AppliedAt
	}
}
