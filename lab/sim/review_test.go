package sim

import (
	"testing"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/lab/load"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestFinalReadsMayOutlastTheirTimeoutWhileTheyAreAnswered(t *testing.T) {
	t.Parallel()
	testtier.SkipUnlessFull(t)
	// The latency between gateways makes each read slow.
	parsed, err := scenario.Parse([]byte(`duration: 20s
drain: 5s
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 15ms}
  robot: {formats: [1], rate: 10Mbit, buffer: 64KiB}
sites:
  - {count: 1, zones: 1, nodes: {gateway: 3, robot: 1}}
traffic:
  - {name: tasks, senders: 400, rate: 800, size: 8B, scope: site, classes: [robot]}
`))
	if err != nil {
		t.Fatal(err)
	}
	simulation, err := newSimulation(parsed, Options{Tick: MaxTick})
	if err != nil {
		t.Fatal(err)
	}
	result, err := simulation.executePlan(t.Context(), parsed.BuildPlan())
	if err != nil {
		t.Fatal(err)
	}
	if minEnd := parsed.Duration + parsed.Drain + load.ReviewTimeout; !result.Passed || simulation.records.End < minEnd {
		t.Errorf("the run ended at %v with the violations %v, expected none and at least %v", simulation.records.End, result.ViolationsByRule, minEnd)
	}
}
