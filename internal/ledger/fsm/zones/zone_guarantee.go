package zones

import (
	"cmp"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/permit"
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

// getStateLimit returns the max_staleness of the member's state.
func (r zoneRobot) getStateLimit() time.Duration { return cmp.Or(r.ShorterLimit, r.getMaxStaleness()) }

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
	}
}

// AssumeLostLimit precedes the hold after a loss of history, which may have given any robot a state with a limit of up to stopTime.
func (s *ZoneRegistry) AssumeLostLimit(stopTime time.Duration) {
	for index := range s.SelectRobots().All() {
		lost := &s.Members.States[index].Permit.LostLimits
		*lost = lost.MergeWith(permit.Limits{MaxStaleness: stopTime})
	}
}

// setGuarantee puts a shorter max_staleness into the member's state at once, and leaves a longer one to admitLongerLimit.
func (s *ZoneRegistry) setGuarantee(index memberset.Index, declared *roster.StopGuarantee) {
	if previous := s.Zones.GetRobot(index); declared != nil || previous.Guarantee != nil {
		robot, sentLimit := s.Zones.editRobot(index), previous.getStateLimit()
		switch robot.Guarantee, robot.ShorterLimit = declared, 0; {
		case robot.getMaxStaleness() > sentLimit:
			robot.ShorterLimit = sentLimit
		case robot.getMaxStaleness() < sentLimit:
			s.repeatStateFor(index)
		}
		s.InvalidateClearances()
	}
	s.PublishLeaseTerms(index)
}

// admitLongerLimit puts a withheld max_staleness into the member's state once that revives no revoked lease. It follows
// the update of the permit, which thus counts the limit before it is sent.
func (s *ZoneRegistry) admitLongerLimit(index memberset.Index) {
	robot := s.Zones.GetRobot(index)
	if robot.ShorterLimit == 0 {
		return
	}
	switch delay, isFound := s.Members.States[index].Permit.FindLongerLimitDelay(robot.getMaxStaleness(), &s.Commits); {
	case !isFound:
	case delay > 0:
		s.Zones.LongerLimitAt = selectEarlierTime(s.Zones.LongerLimitAt, s.Stamp.Lower+ledgertime.Lower(delay))
	default:
		s.Zones.editRobot(index).ShorterLimit = 0
		s.repeatStateFor(index)
	}
}

// selectEarlierTime takes a scheduled time of 0 for none.
func selectEarlierTime(scheduled, added ledgertime.Lower) ledgertime.Lower {
	return min(cmp.Or(scheduled, added), added)
}

func (s *ZoneRegistry) repeatStateFor(index memberset.Index) {
	s.Zones.State.Sent = s.Zones.State.Sent.Difference(memberset.Of(index))
	s.requestZoneBroadcast()
}

// hasStopGuarantee reports whether a robot that reads the state stands still once its permit and its braking time have
// passed, wherever it is. journal/decisions/zones.md has the argument.
func (s *ZoneRegistry) hasStopGuarantee(index memberset.Index) bool {
	robot := s.Zones.GetRobot(index)
	return robot.Guarantee != nil && s.getDeclaredGuarantee(index) != nil && !robot.IsGuaranteeSuspended
}
