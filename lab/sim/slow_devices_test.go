package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/lab/scenario"
)

// Computing takes no time in this site, so nothing in it is an overload.
const slowDevicesFormat = `
seed: 1
duration: %v
drain: 4s
classes:
  gateway: {formats: [1], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  scanner: {formats: [1], rate: 50Mbit, buffer: 1MiB, latency: 3ms, %s}
  robot: {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, %s}
sites:
  - {count: 1, zones: 4, nodes: %s}
traffic: [%s]
faults: [%s]
`

const (
	fastScanner, fastRobot = "jitter: 2ms, fsync: 5ms", "fsync: 10ms"
	smallSiteNodes         = "{gateway: 3, scanner: 8, robot: 16}"
	zoneClosures           = "{name: closures, rate: 2, size: 4KiB, priority: safety, scope: zone, classes: [robot]}"
	frequentClosures       = "{name: closures, rate: 10, size: 1KiB, priority: safety, scope: zone, classes: [robot]}"
	robotThrottle          = "{at: 2s, action: throttle, rate: 64Kbit, select: {class: robot}}"
)

type slowDevicesCase struct {
	duration                                         time.Duration
	scannerClass, robotClass, nodes, traffic, faults string
}

// findLateDelivery returns an error if a healthy device waits longer than limit. That includes the wait for admission.
func (c slowDevicesCase) findLateDelivery(t *testing.T, limit time.Duration) error {
	t.Helper()
	testtier.SkipUnlessLong(t)
	parsed, err := scenario.Parse(fmt.Appendf(nil, slowDevicesFormat, c.duration, c.scannerClass, c.robotClass, c.nodes, c.traffic, c.faults))
	if err != nil {
		t.Fatal(err)
	}
	simulation, err := newSimulation(parsed, Options{Tick: 500 * time.Microsecond})
	if err != nil {
		t.Fatal(err)
	}
	result, err := simulation.executePlan(t.Context(), parsed.BuildPlan())
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("the longest delay at a healthy device is %v ms", result.MaxHealthyDelay)
	if float64(result.MaxHealthyDelay) > float64(limit.Milliseconds()) {
		return fmt.Errorf("a healthy device waited %v ms, expected at most %v", result.MaxHealthyDelay, limit)
	}
	return nil
}

func TestSlowDevicesDelayNoOther(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]slowDevicesCase{
		"a backlog of throttled robots": {12 * time.Second, fastScanner, fastRobot, smallSiteNodes,
			"{name: slow, rate: 100, size: 8KiB, scope: site, classes: [robot]}, {name: fast, senders: 2, rate: 100, size: 256B, scope: zone, classes: [scanner]}",
			"{at: 1s, action: throttle, rate: 256Kbit, select: {class: robot}}"},
		"late closures of throttled robots": {20 * time.Second, fastScanner, fastRobot, smallSiteNodes,
			zoneClosures + ", {name: slow, rate: 10, size: 4KiB, scope: site, classes: [robot]}" +
				", {name: fast, rate: 0.2, start: 6s, arrival: uniform, size: 256B, scope: site, classes: [scanner]}", robotThrottle},
		"publishes to single devices": {7 * time.Second, fastScanner, fastRobot, "{gateway: 3, scanner: 4, robot: 1}",
			zoneClosures + ", {name: fast, senders: 2, rate: 1000, size: 256B, scope: zone, classes: [scanner]}", robotThrottle},
		"syncs of 200 ms": {18 * time.Second, fastScanner, "fsync: 200ms", smallSiteNodes,
			frequentClosures + ", {name: updates, senders: 4, start: 10s, rate: 100, size: 256B, scope: site, classes: [robot]}", ""},
		"a change of leader beside relaying scanners with jitter": {12 * time.Second, "jitter: 105ms, fsync: 5ms, relay: true", fastRobot, "{gateway: 5, scanner: 8, robot: 16}",
			"{name: closures, rate: 20, size: 1KiB, priority: safety, scope: zone, classes: [robot]}",
			"{at: 3s, for: 3s, every: 6s, action: pause, select: {class: gateway, hosts_sender: closures}}"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := test.findLateDelivery(t, 1500*time.Millisecond); err != nil {
				t.Error(err)
			}
		})
	}
}

// The leader is new, so it does not know yet how long a closure usually takes.
func TestSlowDisksOfAllTargetsDelayNoPublish(t *testing.T) {
	t.Parallel()
	test := slowDevicesCase{8 * time.Second, fastScanner, "fsync: 400ms", smallSiteNodes, "{name: updates, senders: 4, rate: 50, size: 256B, scope: site, classes: [robot]}", ""}
	if err := test.findLateDelivery(t, 2*time.Second); err != nil {
		t.Fatal("without closures:", err)
	}
	test.traffic += ", " + frequentClosures
	knownbug.ExpectFailure(t, "toverload-05", test.findLateDelivery(t, 2*time.Second))
}
