package checker

import (
	"testing"

	"github.com/kernwick/kernwick/lab/scenario"
)

type delayCase struct {
	name     string
	expected Delay
	alter    func(*fixture)
}

// runDelayCases checks one delay of the last closure, which robotC confirms at 8 s.
func runDelayCases(t *testing.T, getDelay func(Sample) Delay, cases []delayCase) {
	for _, test := range cases {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t)
			f.settleMessage(2, StateDelivered, 8*second)
			test.alter(f)
			if actual := getDelay(f.checkRun().ListSamples()[2]); actual != test.expected {
				t.Errorf("delay is %+v, expected %+v", actual, test.expected)
			}
		})
	}
}

// In each case the last closure is scheduled at 5 s, robotA confirms it after 30 ms, and robotC after 3 s.
func TestOnlyHealthyDevicesCount(t *testing.T) {
	slow, fast, none := Delay{3 * second, robotC}, Delay{30 * millisecond, robotA}, Delay{0, NoNode}
	addPartition := func(f *fixture, site int) {
		f.Faults = append(f.Faults, Fault{Interval: Interval{6 * second, 7 * second}, Action: scenario.ActionPartitionSite, Sites: []int{site}})
	}
	runDelayCases(t, func(sample Sample) Delay { return sample.Required }, []delayCase{
		{"no fault", slow, func(*fixture) {}},
		{"fault ends just before the margin", slow, func(f *fixture) { f.addFault(scenario.ActionPause, 0, 2999*millisecond, robotC) }},
		{"fault ends within the margin", fast, func(f *fixture) { f.addFault(scenario.ActionPause, 0, 3001*millisecond, robotC) }},
		{"fault starts before the receipt", fast, func(f *fixture) { f.addFault(scenario.ActionThrottle, 7*second, Never, robotC) }},
		{"fault starts after the receipt", slow, func(f *fixture) { f.addFault(scenario.ActionThrottle, 8001*millisecond, Never, robotC) }},
		{"clock skew", slow, func(f *fixture) { f.addFault(scenario.ActionClockSkew, 0, Never, robotC) }},
		{"one failed gateway", slow, func(f *fixture) { f.addFault(scenario.ActionKill, 0, Never, gatewayA) }},
		{"two throttled gateways", slow, func(f *fixture) { f.addFault(scenario.ActionThrottle, 0, Never, gatewayA, gatewayB) }},
		{"two failed gateways", none, func(f *fixture) { f.addFault(scenario.ActionPause, 4*second, 7*second, gatewayA, gatewayB) }},
		{"restarted voter needs a majority without itself", fast, func(f *fixture) {
			f.addFault(scenario.ActionPause, 5500*millisecond, 7*second, gatewayB)
			f.addFault(scenario.ActionKill, 0, 5500*millisecond, gatewayA)
		}},
		{"partition with a local quorum", slow, func(f *fixture) { addPartition(f, 0) }},
		{"partition from borrowed voters", fast, func(f *fixture) { f.Voters[0] = []int{gatewayA, 7, 8}; addPartition(f, 1) }},
		{"partition of a remote sender", fast, func(f *fixture) { f.plan.Senders[0].Site = 1; addPartition(f, 1) }},
	})
}

// In each case the last closure is scheduled at 5 s, robotA confirms it after 30 ms, and robotC after 3 s.
func TestSteadyDelayOmitsRecentlyRecoveredDevices(t *testing.T) {
	slow, fast := Delay{3 * second, robotC}, Delay{30 * millisecond, robotA}
	runDelayCases(t, func(sample Sample) Delay { return sample.Steady }, []delayCase{
		{"fault ends just before the margin", slow, func(f *fixture) { f.addFault(scenario.ActionThrottle, -6*second, -5001*millisecond, robotC) }},
		{"fault ends within the margin", fast, func(f *fixture) { f.addFault(scenario.ActionThrottle, -6*second, -4999*millisecond, robotC) }},
		{"fault starts before the receipt", fast, func(f *fixture) { f.addFault(scenario.ActionThrottle, 7*second, Never, robotC) }},
	})
}

func TestLatencyStartsAtTheScheduledTime(t *testing.T) {
	f := newFixture(t)
	f.Messages[2].SentAt, f.Messages[2].AnsweredAt = 6*second, 6005*millisecond
	f.settleMessage(2, StateDelivered, 6050*millisecond)
	if sample := f.checkRun().ListSamples()[2]; sample.Required.Duration != 1050*millisecond || sample.Completion != 1050*millisecond {
		t.Errorf("sample is %+v, expected 1.05 s", sample)
	}
}

func TestRejectionIsAMiss(t *testing.T) {
	f := newFixture(t)
	f.Messages[2] = &Message{Publish: 2, SentAt: 5 * second, AnsweredAt: 5 * second, Rejection: "no capacity"}
	f.addFault(scenario.ActionDiskFull, 4*second, 6*second, gatewayA)
	f.logs[robotA], f.logs[robotC] = f.logs[robotA][:2], f.logs[robotC][:2]
	c := f.checkRun()
	if sample := c.ListSamples()[2]; sample.Targets.Duration != Never || sample.Completion != Never || len(c.Violations.GetCounts()) > 0 {
		t.Errorf("sample is %+v with violations %q, expected a miss and none", sample, c.Violations.ListDetails())
	}
}

func TestTotalsCountPairs(t *testing.T) {
	f := newFixture(t)
	f.expireLast()
	f.Messages[1].Observations = f.Messages[1].Observations[:lastStateStep]
	if totals := f.checkRun().GetTotals(); totals.Deliveries != 4 || totals.Pending != 1 || totals.Refusals["expired"] != 1 {
		t.Errorf("totals are %+v, expected 4 delivered, 1 pending and 1 expired", totals)
	}
}

// In each case the last closure is scheduled at 5 s, and robotC confirms it at 8 s.
func TestRecoveryRunsFromTheEndOfAPause(t *testing.T) {
	runDelayCases(t, func(sample Sample) Delay { return sample.Recovery }, []delayCase{
		{"pause", Delay{300 * millisecond, robotC}, func(f *fixture) { f.addFault(scenario.ActionPause, 4*second, 7700*millisecond, robotC) }},
		{"pause ends before the publish", Delay{0, NoNode}, func(f *fixture) { f.addFault(scenario.ActionPause, 4*second, 4900*millisecond, robotC) }},
		{"throttle outlasts the pause", Delay{0, NoNode}, func(f *fixture) {
			f.addFault(scenario.ActionPause, 4*second, 6*second, robotC)
			f.addFault(scenario.ActionThrottle, 4*second, 7*second, robotC)
		}},
	})
}
