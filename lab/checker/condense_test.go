package checker

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/lab/scenario"
)

// One notice for the three voters is scheduled at 5 s, while the disk of their leader is full.
const leaderFaultText = `duration: 12s
classes:
  gateway: {formats: [1], rate: 1Gbit, buffer: 16MiB}
sites:
  - {count: 1, zones: 1, nodes: {gateway: 3}}
traffic:
  - {name: notices, senders: 1, rate: 0.1, arrival: uniform, start: 5s, size: 100B, priority: safety, scope: site, classes: [gateway], retention: 20s}
faults:
  - {at: 3s, for: 6s, action: disk_full, select: {hosts_sender: notices, count: 1}}
`

// newLeaderFaultFixture returns a run in which gatewayA gets the fault. delays is by voter.
func newLeaderFaultFixture(t *testing.T, delays [3]time.Duration) *fixture {
	t.Helper()
	parsed, err := scenario.Parse([]byte(leaderFaultText))
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{scenario: parsed, plan: parsed.BuildPlan()}
	f.Timeline = Timeline{Voters: [][]int{{gatewayA, gatewayB, gatewayC}}, End: 30 * second}
	f.addFault(scenario.ActionDiskFull, 3*second, 9*second, gatewayA)
	sentAt := f.plan.Publishes[0].At
	record := &Message{SentAt: sentAt, AnsweredAt: sentAt + 5*millisecond, ID: "m0", Sequence: 1}
	addStep := func(delay time.Duration, outcome Outcome, group Group) {
		record.Observations = append(record.Observations, Observation{
			Interval: Interval{record.AnsweredAt, sentAt + delay}, Request: 1, IsSnapshot: len(record.Observations) == 0,
			Outcome: outcome, Groups: []Group{group},
		})
	}
	addStep(6*millisecond, OutcomePending, newGroup(StatePending, gatewayA, gatewayB, gatewayC))
	for index, delay := range slices.Sorted(slices.Values(delays[:])) {
		outcome := OutcomePending
		if index == len(delays)-1 {
			outcome = OutcomeComplete
		}
		addStep(delay, outcome, newGroup(StateDelivered, memberset.Index(slices.Index(delays[:], delay))))
	}
	f.Messages = []*Message{record}
	status := f.newStatus(0, Counts{Total: 3, Delivered: 3})
	status.ThresholdCount = 3
	record.Observations = append(record.Observations, Observation{
		Interval: Interval{25 * second, 25*second + millisecond}, Request: 2, Outcome: OutcomeComplete, Status: status,
	})
	return f
}

func TestCondensedRecordsKeepTheDelayOfEachVoterDuringALeaderFault(t *testing.T) {
	for _, test := range []struct {
		name     string
		delays   [3]time.Duration
		expected Delay
	}{
		{"only the faulted leader is late", [3]time.Duration{4700 * millisecond, 30 * millisecond, 20 * millisecond}, Delay{30 * millisecond, gatewayB}},
		{"healthy voter is late, before the leader", [3]time.Duration{4700 * millisecond, 20 * millisecond, 3 * second}, Delay{3 * second, gatewayC}},
		{"healthy voter is late, after the leader", [3]time.Duration{4700 * millisecond, 20 * millisecond, 6 * second}, Delay{6 * second, gatewayC}},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newLeaderFaultFixture(t, test.delays)
			uncondensed := CheckRecords(f.scenario, f.plan, &f.Records)
			condenser := NewCondenser(f.scenario, f.plan, f.Voters)
			f.Messages[0] = condenser.Condense(f.Messages[0])
			condensed := CheckRecords(f.scenario, f.plan, &f.Records)
			if actual, expected := condensed.ListSamples(), uncondensed.ListSamples(); !slices.Equal(actual, expected) {
				t.Errorf("condensed samples are %+v, expected %+v", actual, expected)
			}
			if sample := condensed.ListSamples()[0]; sample.Targets != test.expected || sample.Required != test.expected {
				t.Errorf("sample is %+v, expected the delay %+v", sample, test.expected)
			}
			expectedCounts := map[Rule]int{}
			if test.expected.Duration > MaxAddedDelay {
				expectedCounts[RuleHealthyDelay] = 1
			}
			condensed.Violations.AddFindings(condenser.GetViolations().ListFindings())
			for _, violations := range []*Violations{&uncondensed.Violations, &condensed.Violations} {
				if !maps.Equal(violations.GetCounts(), expectedCounts) {
					t.Errorf("violations are %q, expected %v", violations.ListDetails(), expectedCounts)
				}
			}
		})
	}
}
