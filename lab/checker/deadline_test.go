package checker

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/lab/scenario"
)

func TestLaterFaultExcusesNoOverdueDelivery(t *testing.T) {
	f := newFixture(t)
	f.settleMessage(2, StateDelivered, 9*second)
	f.addFault(scenario.ActionPause, 6900*millisecond, 8*second, robotC)
	requireRules(t, f.checkRun())
	f.Faults[0].Start = 7100 * millisecond
	requireRules(t, f.checkRun(), RuleHealthyDelay)
}

func TestSafetyRejectionNeedsACause(t *testing.T) {
	f := newFixture(t)
	f.Messages[2] = &Message{Publish: 2, SentAt: 5 * second, AnsweredAt: 5 * second, Rejection: "overloaded"}
	f.logs[robotA], f.logs[robotC] = f.logs[robotA][:2], f.logs[robotC][:2]
	requireRules(t, f.checkRun(), RuleRejectedSafety)
	f.addFault(scenario.ActionPause, 4500*millisecond, 6*second, gatewayA, gatewayB)
	requireRules(t, f.checkRun())
}

func TestClearanceOfHealthyRobotsHasADeadline(t *testing.T) {
	f := newZoneFixture(t)
	checkDelays := func(expected ...Rule) {
		t.Helper()
		c := f.checkRun()
		c.CheckClearanceDelays(&f.Zones)
		requireRules(t, c, expected...)
	}
	checkDelays(RuleHealthyDelay)
	f.addFault(scenario.ActionPause, 7*second, 7900*millisecond, gatewayA, gatewayB)
	checkDelays(RuleHealthyDelay)
	f.Zones.Closures[0].ClearAt = 11900 * millisecond
	checkDelays()
	f.Zones.Closures[0].ClearAt = 14 * second
	f.addFault(scenario.ActionPause, 10*second, 13*second, robotC)
	checkDelays()
}

func TestClearanceAfterARestartHasADeadlineFromTheWaitForTheKey(t *testing.T) {
	// The closure is at 10 s, and the robot has its key at 11.5 s.
	for clearAt, expected := range map[time.Duration][]Rule{13400 * millisecond: nil, 14 * second: {RuleHealthyDelay}} {
		f := newZoneFixture(t)
		f.addFault(scenario.ActionKill, 7*second, 7500*millisecond, robotC)
		f.Zones.Closures[0].ClearAt = clearAt
		c := f.checkRun()
		c.CheckClearanceDelays(&f.Zones)
		requireRules(t, c, expected...)
	}
}

func TestExpiryAfterAnOutageHasADeadline(t *testing.T) {
	f := newFixture(t)
	f.addFault(scenario.ActionPause, 6*second, 16*second, gatewayA, gatewayB)
	check := New(f.scenario, f.plan, &f.Timeline).newMessageCheck(f.Messages[2])
	check.expiredAt = Never
	deadline := check.End + check.traffic.Retention + 10*second + maxExpiryLagAfterFault
	if check.hasExpiredBefore(deadline-second) || !check.hasExpiredBefore(deadline+second) {
		t.Errorf("the message must count as expired from %v on", deadline)
	}
}
