package sim

import (
	"testing"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/lab/scenario"
)

// saturatedScenario is peer-saturation.yaml with one gateway, and just enough devices for a broadcast.
const saturatedScenario = `
seed: 1
duration: 3s
drain: 5s
wan: {latency: 20ms, rate: 1Gbit, loss: 0}
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms}
sites:
  - {count: 1, zones: 1, nodes: {gateway: 1, robot: 70}}
traffic:
  - {name: notices, rate: 150, arrival: uniform, size: 1KiB, priority: normal, scope: site, classes: [robot]}
expect: {violations: 0, pending_after_drain: 0}
`

func TestFrequentBroadcastsToTimelyDevicesWaitOnlyForOneBurst(t *testing.T) {
	testtier.SkipUnlessLong(t)
	t.Parallel()
	parsed, err := scenario.Parse([]byte(saturatedScenario))
	if err != nil {
		t.Fatal(err)
	}
	simulation, err := newSimulation(parsed, Options{})
	if err != nil {
		t.Fatal(err)
	}
	result, err := simulation.executePlan(t.Context(), parsed.BuildPlan())
	if err != nil {
		t.Fatal(err)
	}
	const limitMilliseconds = 130
	if !result.Passed || result.BroadcastP50 > limitMilliseconds {
		t.Errorf("the median broadcast took %v ms with the failures %v, expected at most %d ms and none", result.BroadcastP50, result.Failures, limitMilliseconds)
	}
}
