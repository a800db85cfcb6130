package report

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/scenario"
)

const fleetScenarioText = `duration: 1s
classes:
  gateway: {formats: [1], rate: 1Gbit, buffer: 16MiB}
sites:
  - {count: 3, nodes: {gateway: 1}}
traffic:
  - {name: notices, rate: 1, arrival: uniform, size: 1KiB, scope: fleet}
`

// newFleetRun returns the condensed run of one message to the fleet, which the only node of each site confirms after its delay.
func newFleetRun(t *testing.T, delays ...time.Duration) *Run {
	t.Helper()
	parsed, err := scenario.Parse([]byte(fleetScenarioText))
	if err != nil {
		t.Fatal(err)
	}
	plan := parsed.BuildPlan()
	record := &checker.Message{ID: "m0", Sequence: 1, Observations: []checker.Observation{{Request: 1, IsSnapshot: true}}}
	for site, delay := range delays {
		pending := checker.Group{Site: site}
		pending.Members.Add(0)
		record.Observations[0].Groups = append(record.Observations[0].Groups, pending)
		record.Observations = append(record.Observations, checker.Observation{
			Interval: checker.Interval{End: delay}, Request: 1, Groups: []checker.Group{{Site: site, State: checker.StateDelivered, Members: pending.Members}},
		})
	}
	records := &checker.Records{Timeline: checker.Timeline{Voters: [][]int{{0}, {1}, {2}}, End: time.Minute}}
	records.Messages = []*checker.Message{checker.NewCondenser(parsed, plan, records.Voters).Condense(record)}
	return &Run{Scenario: parsed, Plan: plan, Timeline: &records.Timeline, Checker: checker.CheckRecords(parsed, plan, records)}
}

func TestEachSiteHasItsDelayBesideTheStealOfItsMachines(t *testing.T) {
	run := newFleetRun(t, 100*time.Millisecond, 3*time.Second, 5*time.Second)
	run.Machines = []Machine{
		{Load: 0.3, Steal: 0.01, StealPercent: []int{0, 40, 0, 0, 0, 0}},
		{Load: 0.6, Steal: 0.05, StealPercent: []int{0, 0, 0, 0, 0, 30, 30, 0}},
	}
	run.SiteMachines = map[int][]int{0: {0}, 1: {0}, 2: {0, 1}}
	result := Build(run)
	for name, expected := range map[string]struct {
		delay           Milliseconds
		lateCount       int
		load, peakSteal float64
	}{"s00": {100, 0, 0.3, 0.08}, "s01": {3000, 1, 0.3, 0.08}, "s02": {5000, 1, 0.6, 0.12}} {
		site := result.Sites[name]
		if !slices.Equal(site.MaxHealthyDelays, []Milliseconds{expected.delay}) || site.BroadcastP50 != expected.delay ||
			site.ViolationsByRule[checker.RuleHealthyDelay] != expected.lateCount || site.Load != expected.load || site.PeakSteal != expected.peakSteal {
			t.Errorf("site %s is %+v, expected %+v", name, site, expected)
		}
	}
	if count := result.ViolationsByRule[checker.RuleHealthyDelay]; count != 1 || result.MaxHealthyDelay != 5000 {
		t.Errorf("the run has %d late messages and a longest delay of %v ms, expected 1 and 5000", count, result.MaxHealthyDelay)
	}
	var output strings.Builder
	result.PrintSummary(&output)
	for _, expected := range []string{
		"2 sites with a peak steal below 0.1: broadcast p50 100 ms, p99 3000 ms; longest healthy delay 3000 ms; 1 violations\n  s00: ",
		"1 sites with a peak steal of at least 0.1: broadcast p50 5000 ms, p99 5000 ms; longest healthy delay 5000 ms; 1 violations\n  s02: ",
	} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("the summary lacks %q:\n%s", expected, output.String())
		}
	}
}
