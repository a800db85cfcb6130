package sim

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/lab/report"
	"github.com/kernwick/kernwick/lab/scenario"
)

const (
	loadedDeviceCount = 100
	// loadedSiteFormat takes the duration, the end of the notices, and the gateways that are paused from second 3 to 13.
	loadedSiteFormat = `
seed: 1
duration: %v
drain: 30s
wan: {latency: 20ms, rate: 200Mbit, loss: 0.0005}
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  scanner: {formats: [1, 2], rate: 50Mbit, buffer: 1MiB, latency: 3ms, jitter: 2ms, loss: 0.001, fsync: 5ms}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms}
sites:
  - {count: 1, zones: 3, nodes: {gateway: 8, scanner: 40, robot: 60}}
traffic:
  - {name: closures, senders: 2, rate: 10, size: 1KiB, priority: safety, scope: zone, classes: [robot]}
  - {name: notices, senders: 6, rate: 10, stop: %v, size: 1KiB, scope: site, threshold: "50%%"}
faults:
  - {at: 3s, for: 10s, action: pause, select: %s}
`
)

// runLoadedSite returns the report, and the links that the devices have opened since the boot.
func runLoadedSite(t *testing.T, text, processorNodes string, coreCount float64) (result *report.Report, linkCount uint64) {
	t.Helper()
	t.Parallel()
	testtier.SkipUnlessLong(t)
	loaded, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	processor := Processor{Nodes: regexp.MustCompile(processorNodes), CoreCount: coreCount, DatagramCost: 25 * time.Microsecond}
	s, err := newSimulation(loaded, Options{Tick: 500 * time.Microsecond, Processors: []Processor{processor}})
	if err != nil {
		t.Fatal(err)
	}
	var countLinks func()
	countLinks = func() {
		linkCount = 0
		for _, n := range s.nodes {
			if n.process != nil && !n.IsGateway() {
				linkCount += n.process.engine.GetCounters().Link.OpenedLinks
			}
		}
		s.scheduleAfter(time.Second, countLinks)
	}
	countLinks()
	if result, err = s.executePlan(t.Context(), loaded.BuildPlan()); err != nil {
		t.Fatal(err)
	}
	return result, linkCount
}

// The load takes about 80% of the machine. A tenth of the devices loses both relays.
func TestPauseOfTwoGatewaysOnALoadedMachineAddsAtMostTwoSeconds(t *testing.T) {
	text := fmt.Sprintf(loadedSiteFormat, 8*time.Second, 8*time.Second, "{class: gateway, count: 2, skip_first: 3}")
	if result, _ := runLoadedSite(t, text, ".", 0.85); !result.Passed {
		t.Errorf("the run fails: %q, %q", result.ViolationDetails, result.Failures)
	}
}

// findLateClosure returns an error if a closure takes over 500 ms from 5 s after the pause on.
func findLateClosure(result *report.Report) error {
	const normalSecond = 18
	for _, second := range result.Series[normalSecond:] {
		if second.ClosureP99 > 500 {
			return fmt.Errorf("a closure of second %d took %v ms, expected at most 500", second.Second, second.ClosureP99)
		}
	}
	return nil
}

// The load takes about 70% of the gateways' processor. The closures of the stall are published after it.
func TestSiteIsNormalFiveSecondsAfterAStallOfAllGateways(t *testing.T) {
	const maxLinkCount = 10 * loadedDeviceCount
	text := fmt.Sprintf(loadedSiteFormat, 22*time.Second, 3*time.Second, "{class: gateway}")
	result, linkCount := runLoadedSite(t, text, "gateway", 0.56)
	if err := findLateClosure(result); err != nil {
		t.Error(err)
	}
	if result.PendingAfterDrain > 0 || linkCount > maxLinkCount {
		t.Errorf("%d deliveries are pending after %d links, expected 0 after at most %d", result.PendingAfterDrain, linkCount, maxLinkCount)
	}
}

// The load takes about 90% of the machine, and the notices of the stall are published after it too.
func TestFullMachineIsNormalFiveSecondsAfterAStallOfAllGateways(t *testing.T) {
	text := fmt.Sprintf(loadedSiteFormat, 20*time.Second, 20*time.Second, "{class: gateway}")
	result, _ := runLoadedSite(t, text, ".", 0.75)
	knownbug.ExpectFailure(t, "full-machine", findLateClosure(result))
}

func TestSiteStartsOnFewCoresWhileItsDevicesDialIt(t *testing.T) {
	t.Parallel()
	testtier.SkipUnlessLong(t)
	loaded, err := scenario.Parse(fmt.Appendf(nil, loadedSiteFormat, 4*time.Second, 4*time.Second, "{class: gateway}"))
	if err != nil {
		t.Fatal(err)
	}
	loaded.Faults, loaded.Traffic = nil, nil
	s, err := newSimulation(loaded, Options{Tick: 500 * time.Microsecond})
	if err != nil {
		t.Fatal(err)
	}
	s.addProcessor(Processor{Nodes: regexp.MustCompile("gateway"), CoreCount: 0.16, DatagramCost: 25 * time.Microsecond})
	if _, err := s.executePlan(t.Context(), loaded.BuildPlan()); err != nil {
		t.Error(err)
	}
}
