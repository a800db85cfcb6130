package checker

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

// enlargeFirstMessage makes the message at 3 s one that occupies a robot's link for 5 s.
func (f *fixture) enlargeFirstMessage(priority message.Priority, sender int) {
	traffic := f.scenario.Traffic[0]
	traffic.Priority = priority
	f.scenario.Traffic = append(f.scenario.Traffic, traffic)
	f.plan.Senders = append(f.plan.Senders, scenario.Sender{Name: "s00/maps-0"})
	first := &f.plan.Publishes[0]
	first.Size, first.Traffic, first.Sender = 5_000_000, 1, sender
}

// In each case the last closure is scheduled at 5 s, and robotC must confirm it by the deadline.
func TestDelayLimitFollowsTheScenario(t *testing.T) {
	const sameSender, otherSender = 0, 1
	for _, test := range []struct {
		name     string
		deadline time.Duration
		alter    func(*fixture)
	}{
		{"idle link", 7 * second, func(*fixture) {}},
		{"failed gateway", 7 * second, func(f *fixture) { f.addFault(scenario.ActionPause, 4*second, 20*second, gatewayA) }},
		{"link latency", 8 * second, func(f *fixture) { f.scenario.FindClass(scenario.RobotClass).Latency = 500 * millisecond }},
		{"patch of the same sender", 10 * second, func(f *fixture) { f.enlargeFirstMessage(message.Bulk, sameSender) }},
		{"patch of the same sender beside a normal message of another", 11500 * millisecond, func(f *fixture) {
			f.enlargeFirstMessage(message.Normal, otherSender)
			bulk := f.scenario.Traffic[1]
			bulk.Priority = message.Bulk
			f.scenario.Traffic = append(f.scenario.Traffic, bulk)
			f.plan.Publishes[1].Size, f.plan.Publishes[1].Traffic = 3_000_000, 2
		}},
		{"patch of another sender", 7 * second, func(f *fixture) { f.enlargeFirstMessage(message.Bulk, otherSender) }},
		{"large safety message of another sender", 7 * second, func(f *fixture) { f.enlargeFirstMessage(message.Safety, otherSender) }},
		{"patch on a lossy link", 11250 * millisecond, func(f *fixture) {
			f.enlargeFirstMessage(message.Bulk, sameSender)
			f.scenario.FindClass(scenario.RobotClass).Loss = 0.2
		}},
		{"patch under bursts of loss", 11250 * millisecond, func(f *fixture) {
			f.enlargeFirstMessage(message.Bulk, sameSender)
			f.scenario.Duration, f.scenario.FindClass(scenario.RobotClass).MTU = 12*second, 1200
			f.scenario.NoiseOutageTime = 300 * time.Microsecond
		}},
		{"patch on a radio that two robots share", 13 * second, func(f *fixture) {
			f.enlargeFirstMessage(message.Bulk, sameSender)
			f.scenario.Sites[0].RadioBytesPerSecond = 1_562_500
		}},
		{"patch that expires", 8 * second, func(f *fixture) {
			f.enlargeFirstMessage(message.Bulk, sameSender)
			f.scenario.Traffic[1].Retention = 3 * second
		}},
		{"patch across a slow WAN", 12 * second, func(f *fixture) {
			f.enlargeFirstMessage(message.Bulk, sameSender)
			f.plan.Senders[0].Site, f.scenario.WAN.BytesPerSecond = 1, 3_125_000
		}},
		{"earlier message to an empty zone of a site without a quorum", 10 * second, func(f *fixture) {
			f.plan.Senders[0].Site, f.plan.Publishes[1].Zone, f.plan.Publishes[2].Zone = 1, 1, scenario.AnyZone
			f.Moves = []Move{{Interval: Interval{0, second}, Node: robotB, Zone: 0}, {Interval: Interval{0, second}, Node: robotD, Zone: 0}}
			f.Messages[1].Observations = f.Messages[1].Observations[:snapshotStep]
			f.addFault(scenario.ActionPause, 3500*millisecond, 8*second, gatewayA, gatewayB)
		}},
		{"pause with a backlog", 9 * second, func(f *fixture) {
			f.enlargeFirstMessage(message.Normal, sameSender)
			f.plan.Publishes[0].At = 0
			f.addFault(scenario.ActionPause, 0, 2*second, robotC)
		}},
		{"pause with a backlog of another sender", 7 * second, func(f *fixture) {
			f.enlargeFirstMessage(message.Normal, otherSender)
			f.plan.Publishes[0].At = 0
			f.addFault(scenario.ActionPause, 0, 2*second, robotC)
		}},
		{"throttle to half the rate", 8 * second, func(f *fixture) {
			f.enlargeFirstMessage(message.Normal, sameSender)
			f.plan.Publishes[0].At = 0
			f.addFault(scenario.ActionThrottle, 0, 2*second, robotC)
			f.Faults[0].BytesPerSecond = 625_000
		}},
		{"wipe restarts the transfer", 9500 * millisecond, func(f *fixture) {
			f.enlargeFirstMessage(message.Normal, sameSender)
			f.plan.Publishes[0].At = 0
			f.addFault(scenario.ActionWipe, 2*second, 2500*millisecond, robotC)
		}},
		{"small bulk message behind a normal message of another sender", 10 * second, func(f *fixture) {
			f.enlargeFirstMessage(message.Normal, otherSender)
			f.scenario.Traffic[0].Priority = message.Bulk
		}},
		{"bulk message of 1 s", 9 * second, func(f *fixture) {
			f.scenario.Traffic[0].Priority, f.plan.Publishes[2].Size = message.Bulk, 1_000_000
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			for expectedCount, offset := range []time.Duration{-50 * millisecond, 50 * millisecond} {
				for _, check := range []func(*fixture) *Checker{(*fixture).checkRun, (*fixture).checkCondensed} {
					f := newFixture(t)
					f.settleMessage(2, StateDelivered, test.deadline+offset)
					test.alter(f)
					if actual := check(f).Violations.GetCounts()[RuleHealthyDelay]; actual != expectedCount {
						t.Errorf("a receipt at %v gives %d violations of the delay rule, expected %d", test.deadline+offset, actual, expectedCount)
					}
				}
			}
		})
	}
}
