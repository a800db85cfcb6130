package sim

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/report"
	"github.com/kernwick/kernwick/lab/scenario"
)

// Broadcasts are offered from second 2 to second 8.
const overloadScenario = `
seed: 1
duration: 8s
drain: 60s
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  robot: {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms}
sites:
  - {count: 1, zones: 4, nodes: {gateway: 3, robot: 100}}
traffic:
  - {name: closures, senders: 2, rate: 15, size: 1KiB, priority: safety, scope: zone, classes: [robot], retention: 70s}
  - {name: notices, senders: 6, rate: %d, start: 2s, size: 1KiB, scope: site, classes: [robot], retention: 70s}
`

// simulateOverload returns the report, and the broadcasts a second that were accepted after the first second of the overload.
// The test fails if a promise other than the delay of P5 is broken, which counts the wait for admission.
func simulateOverload(t *testing.T, processor Processor, offeredRate int) (result *report.Report, acceptedRate float64) {
	parsed, err := scenario.Parse(fmt.Appendf(nil, overloadScenario, offeredRate))
	if err != nil {
		t.Fatal(err)
	}
	simulation, err := newSimulation(parsed, Options{Tick: 500 * time.Microsecond, Processors: []Processor{processor}})
	if err != nil {
		t.Fatal(err)
	}
	plan := parsed.BuildPlan()
	if result, err = simulation.executePlan(t.Context(), plan); err != nil {
		t.Fatal(err)
	}
	if result.Violations > result.ViolationsByRule[checker.RuleHealthyDelay] || result.PendingAfterDrain > 0 {
		t.Fatalf("%d deliveries are pending, with the violations %v", result.PendingAfterDrain, result.ViolationsByRule)
	}
	const startAt = 3 * time.Second
	for _, published := range simulation.records.Messages {
		isNotice := parsed.Traffic[plan.Publishes[published.Publish].Traffic].Name == "notices"
		if isNotice && published.AnsweredAt >= startAt && published.AnsweredAt < parsed.Duration {
			acceptedRate += 1 / (parsed.Duration - startAt).Seconds()
		}
	}
	t.Logf("%d broadcasts a second are offered and %.0f accepted; the closure p99 is %v ms", offeredRate, acceptedRate, result.ClosureP99)
	return result, acceptedRate
}

func TestSiteWithoutSpareCPUTimeKeepsItsClosuresAndItsThroughput(t *testing.T) {
	t.Parallel()
	testtier.SkipUnlessLong(t)
	for name, processor := range map[string]Processor{
		"gateways":      {Nodes: regexp.MustCompile("gateway"), CoreCount: 0.45, DatagramCost: 25 * time.Microsecond},
		"whole machine": {Nodes: regexp.MustCompile("."), CoreCount: 1, DatagramCost: 25 * time.Microsecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const capacity = 60
			_, peakRate := simulateOverload(t, processor, capacity)
			result, acceptedRate := simulateOverload(t, processor, 3*capacity)
			if result.ClosureP99 > 500 || acceptedRate < 0.8*peakRate || acceptedRate > 2*capacity {
				t.Errorf("the closure p99 is %v ms at %.0f broadcasts a second; expected at most 500 ms, and %.0f to %.0f",
					result.ClosureP99, acceptedRate, 0.8*peakRate, 2.0*capacity)
			}
		})
	}
}
