package checker

import (
	"testing"

	"github.com/kernwick/kernwick/lab/scenario"
)

// The first closure expires at 13 s, is read again from 18 s, and may be purged from 23 s.
func TestPurgedStatusReplacesAReadOnlyIfAnOutagePreventedIt(t *testing.T) {
	for outage, expectedCount := range map[Interval]int{{14 * second, 15 * second}: 1, {17 * second, 24 * second}: 0, {26 * second, 27 * second}: 1} {
		f := newFixture(t)
		f.scenario.History, f.End = 10*second, 40*second
		f.addFault(scenario.ActionPause, outage.Start, outage.End, gatewayA, gatewayB)
		f.Messages[0].Observations[reviewStep] = Observation{Interval: Interval{28 * second, 29 * second}, Request: 3, IsMissing: true}
		if actual := f.checkRun().Violations.GetCounts()[RuleLostMessage]; actual != expectedCount {
			t.Errorf("the outage %v gave %d violations, expected %d", outage, actual, expectedCount)
		}
	}
}

func TestRobotThatRestartsBesideItsCloneMustRecover(t *testing.T) {
	for action, expected := range map[scenario.Action]bool{scenario.ActionPause: true, scenario.ActionClockSkew: true, scenario.ActionMove: true} {
		f := newFixture(t)
		f.addFault(scenario.ActionClone, 4*second, 12*second, robotC)
		f.addFault(action, 3*second, 9*second, robotC)
		f.addFault(scenario.ActionKill, 10*second, 11*second, robotC)
		if actual := newHealth(f.scenario, &f.Timeline).isHealthy(robotC, 0, Interval{28 * second, 29 * second}); actual != expected {
			t.Errorf("after %s, isHealthy is %t, expected %t", action, actual, expected)
		}
	}
}
