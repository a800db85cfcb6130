package zones

import (
	"time"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

func (r zoneRobot) getMaxStaleness() time.Duration {
	if r.Guarantee == nil {
		return zonestate.DefaultMaxStaleness
	}
	return r.Guarantee.MaxStaleness
}

func (r zoneRobot) getBrakingTime() time.Duration {
	if r.Guarantee == nil {
		return 0
	}
	return r.Guarantee.BrakingTime
}

// getDeclaredGuarantee returns nil for an index beyond the roster.
func (s *ZoneRegistry) getDeclaredGuarantee(index memberset.Index) *roster.StopGuarantee {
	member := s.Own.GetRoster().GetMember(index)
	if member == nil {
		return nil
	}
	return s.GetSettings().Classes[member.Class].StopGuarantee
}

// RegisterGuarantee fixes the limits of the start that a member has just registered.
func (s *ZoneRegistry) RegisterGuarantee(index memberset.Index) {
	registered, declared := s.Zones.GetRobot(index).Guarantee, s.getDeclaredGuarantee(index)
	if declared != nil && (registered == nil || *registered != *declared) {
		s.Zones.editRobot(index).GuaranteeIncarnation = s.Members.States[index].Lock.Latest
	}
	s.setGuarantee(index, declared)
}

// WithdrawGuaranteeOfLaterStart follows the return to an earlier start, which has not made the guarantee that a later one registered.
func (s *ZoneRegistry) WithdrawGuaranteeOfLaterStart(index memberset.Index) {
	if s.Members.States[index].Lock.Start < s.Zones.GetRobot(index).GuaranteeIncarnation {
		s.setGuarantee(index, nil)
	}
}

// WeakenGuarantees withdraws or lengthens each member's guarantee as its class now declares.
// Only a registration undoes that, so a later declaration cannot cover a start that did not make it.
func (s *ZoneRegistry) WeakenGuarantees() {
	for i, robot := range s.Zones.Robots {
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
		if s.Zones.GetRobot(index).getMaxStaleness() != robot.getMaxStaleness() {
			s.Zones.State.Sent = s.Zones.State.Sent.Difference(memberset.Of(index))
			s.requestZoneBroadcast()
		}
	}
}

// AssumeLostLimit follows a loss of history, which may have given any robot a state with a limit of up to stopTime.
// The wait counts from the hold that follows.
func (s *ZoneRegistry) AssumeLostLimit(stopTime time.Duration) {
	if stopTime == 0 {
		return
	}
	for index := range s.SelectRobots().All() {
		robot := s.Zones.editRobot(index)
		robot.EarlierMaxStaleness, robot.GuaranteeMark = max(robot.EarlierMaxStaleness, stopTime), s.Commits.TakeMark()
	}
}

func (s *ZoneRegistry) setGuarantee(index memberset.Index, declared *roster.StopGuarantee) {
	if declared == nil && s.Zones.GetRobot(index).Guarantee == nil {
		return
	}
	robot := s.Zones.editRobot(index)
	previous := *robot
	robot.Guarantee = declared
	if previous.getMaxStaleness() > robot.getMaxStaleness() || previous.getBrakingTime() > robot.getBrakingTime() {
		robot.EarlierMaxStaleness = max(robot.EarlierMaxStaleness, previous.getMaxStaleness())
		robot.EarlierBrakingTime = max(robot.EarlierBrakingTime, previous.getBrakingTime())
		robot.GuaranteeMark = s.Commits.RecordCommit()
	}
}

// hasStopGuarantee reports whether a robot that reads the state stands still once its permit and its braking time have
// passed, wherever it is. journal/decisions/zones.md has the argument.
func (s *ZoneRegistry) hasStopGuarantee(index memberset.Index) bool {
	robot := s.Zones.GetRobot(index)
	return robot.Guarantee != nil && s.getDeclaredGuarantee(index) != nil && !robot.IsGuaranteeSuspended
}
