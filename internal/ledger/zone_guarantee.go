package ledger

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// clockRateDivisor gives a margin of 2%, for a robot's clock that is 1% slow and a voter's that is 1% fast.
const clockRateDivisor = 50

func (r zoneRobot) getMaxStaleness() time.Duration {
	if r.Guarantee == nil {
		return zonestate.DefaultMaxStaleness
	}
	return r.Guarantee.MaxStaleness
}

// getDeclaredGuarantee returns nil for an index beyond the roster.
func (s *zoneRegistry) getDeclaredGuarantee(index memberset.Index) *roster.StopGuarantee {
	member := s.own.getRoster().GetMember(index)
	if member == nil {
		return nil
	}
	return s.getSettings().Classes[member.Class].StopGuarantee
}

// registerGuarantee fixes the limits of the start that a member has just registered.
func (s *zoneRegistry) registerGuarantee(index memberset.Index) {
	registered, declared := s.zones.getRobot(index).Guarantee, s.getDeclaredGuarantee(index)
	if declared != nil && (registered == nil || *registered != *declared) {
		s.zones.editRobot(index).GuaranteeIncarnation = s.members.states[index].Lock.Latest
	}
	s.setGuarantee(index, declared)
}

// withdrawGuaranteeOfLaterStart follows the return to an earlier start, which has not made the guarantee that a later one registered.
func (s *zoneRegistry) withdrawGuaranteeOfLaterStart(index memberset.Index) {
	if s.members.states[index].Lock.Start < s.zones.getRobot(index).GuaranteeIncarnation {
		s.setGuarantee(index, nil)
	}
}

// weakenGuarantees withdraws or lengthens each member's guarantee as its class now declares.
// Only a registration undoes that, so a later declaration cannot cover a start that did not make it.
func (s *zoneRegistry) weakenGuarantees() {
	for i, robot := range s.zones.Robots {
		if robot.Guarantee == nil {
			continue
		}
		index := memberset.Index(i)
		weakest := s.getDeclaredGuarantee(index)
		if weakest != nil {
			weakest = &roster.StopGuarantee{
				MaxStaleness: max(weakest.MaxStaleness, robot.Guarantee.MaxStaleness), BrakingTime: max(weakest.BrakingTime, robot.Guarantee.BrakingTime),
			}
		}
		s.setGuarantee(index, weakest)
		if s.zones.getRobot(index).getMaxStaleness() != robot.getMaxStaleness() {
			s.zones.State.Sent = s.zones.State.Sent.Difference(memberset.Of(index))
			s.requestZoneBroadcast()
		}
	}
}

// assumeLostLimit follows a loss of history, which may have given any robot a state with a limit of up to stopTime.
func (s *zoneRegistry) assumeLostLimit(stopTime time.Duration) {
	if stopTime == 0 {
		return
	}
	for index := range s.selectRobots().All() {
		robot := s.zones.editRobot(index)
		robot.EarlierMaxStaleness, robot.guaranteeChangedAt = max(robot.EarlierMaxStaleness, stopTime), s.appliedAt
	}
}

func (s *zoneRegistry) setGuarantee(index memberset.Index, declared *roster.StopGuarantee) {
	if declared == nil && s.zones.getRobot(index).Guarantee == nil {
		return
	}
	robot := s.zones.editRobot(index)
	previous := robot.getMaxStaleness()
	robot.Guarantee = declared
	if previous > robot.getMaxStaleness() {
		robot.EarlierMaxStaleness, robot.guaranteeChangedAt = max(robot.EarlierMaxStaleness, previous), s.appliedAt
	}
}

// computeStopTime returns the time, on this replica's clock, from which a robot has the closure of z or
// stands still, or Never if the robot has no guarantee. journal/decisions/zones.md has the argument.
func (s *zoneRegistry) computeStopTime(z *zone, index memberset.Index) monotonic.Time {
	robot, declared := s.zones.getRobot(index), s.getDeclaredGuarantee(index)
	if robot.Guarantee == nil || declared == nil || robot.IsGuaranteeSuspended {
		return monotonic.Never
	}
	return s.computeValidityEnd(z.closedAt, index, max(robot.Guarantee.BrakingTime, declared.BrakingTime))
}
