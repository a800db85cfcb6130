package ledger

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// A robot that is cut off at a close may drive on its earlier state, in which the zone is open, until that is max_staleness old.

func addClockMargin(duration time.Duration) time.Duration {
	return duration + duration/clockRateDivisor
}

func (s *zoneRegistry) getLongestMaxStaleness(index memberset.Index) time.Duration {
	maxStaleness := s.zones.getRobot(index).getMaxStaleness()
	if declared := s.getDeclaredGuarantee(index); declared != nil {
		return max(maxStaleness, declared.MaxStaleness)
	}
	return maxStaleness
}

// computeValidityEnd returns the time, on this replica's clock, at which every state of a robot without the closure of z has been invalid for delay.
func (s *zoneRegistry) computeValidityEnd(z *zone, index memberset.Index, delay time.Duration) monotonic.Time {
	end := z.closedAt.Add(addClockMargin(s.getLongestMaxStaleness(index) + delay))
	if robot := s.zones.getRobot(index); robot.EarlierMaxStaleness > 0 {
		// The application may hold an answer that its node gave before the registration.
		end = max(end, robot.guaranteeChangedAt.Add(addClockMargin(robot.EarlierMaxStaleness+delay)))
	}
	return end
}

// computeEntryDeadline returns the time, on this replica's clock, until which a robot without the closure of z may drive into it.
// That includes the braking time if the robot has a guarantee.
func (s *zoneRegistry) computeEntryDeadline(z *zone, index memberset.Index) monotonic.Time {
	if s.members.states[index].Incarnation == 0 && s.History.LossEpoch == 0 {
		return 0 // It has never been ready.
	}
	if stopTime := s.computeStopTime(z, index); stopTime != monotonic.Never {
		return stopTime
	}
	return s.computeValidityEnd(z, index, 0)
}

// computePredecessorTimeout returns how long after upper the previous start of a robot may still have a valid state.
// That start may be another machine, which has been cut off since the registration and so cannot be detected.
// It is zero during the detection time, in which findCauseInZone blocks the robot.
func (s *zoneRegistry) computePredecessorTimeout(index memberset.Index, upper upperTime) time.Duration {
	member := &s.members.states[index]
	if member.Incarnation <= 1 || member.WasPredecessorUnreachable || member.mayHaveUndetectedDuplicate(upper) {
		return 0
	}
	maxStaleness := max(s.getLongestMaxStaleness(index), s.zones.getRobot(index).EarlierMaxStaleness)
	return time.Duration(member.RegisteredAt-upper) + addClockMargin(maxStaleness)
}
