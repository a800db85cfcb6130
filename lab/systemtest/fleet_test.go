package systemtest

import (
	"cmp"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/lab/scenario"
	"github.com/kernwick/kernwick/lab/sim"
)

var (
	fleetSeed  = flag.Uint64("fleet.seed", 1, "seed of keys, clocks and packet loss")
	printsLogs = flag.Bool("fleet.log", false, "print the nodes' logs")
)

const (
	// isolationLimit is the delay that promise P5 allows a fault to add for healthy peers.
	isolationLimit = 2 * time.Second
	// settleTimeout bounds the wait for anything that needs no long transfer.
	settleTimeout = 10 * time.Second
	pollInterval  = 5 * time.Millisecond

	defaultWANLatency   = 20 * time.Millisecond
	defaultGatewayClass = "{formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}"
	defaultRobotClass   = "{formats: [1], rate: 1Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms}"
	fastRobotClass      = "{formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms}"
	defaultSite         = "{gateway: 3, robot: 3}"

	scenarioTemplate = `
seed: %d
wan: {latency: %v, rate: %s, loss: 0.0005}
classes:
  gateway: %s
  robot: %s
  scanner: {formats: [1, 2], rate: 50Mbit, buffer: 1MiB, latency: 3ms, jitter: 2ms, loss: 0.001, fsync: 5ms}
  relay: {formats: [1, 2], rate: 1Gbit, buffer: 4MiB, latency: 1ms, fsync: 2ms, relay: true}
  slowrelay: {formats: [1, 2], rate: 10Mbit, buffer: 256KiB, latency: 3ms, jitter: 2ms, loss: 0.01, relay: true}
  v1relay: {formats: [1], rate: 1Gbit, buffer: 4MiB, latency: 1ms, fsync: 2ms, relay: true}
sites:
`
)

// The first robots of the first site.
const (
	robot1 = "s00-robot-0000"
	robot2 = "s00-robot-0001"
	robot3 = "s00-robot-0002"
)

// fleetOptions describes a fleet. The zero value is one defaultSite.
type fleetOptions struct {
	// sites has the node counts of each site.
	sites                    []string
	gatewayClass, robotClass string
	wanLatency               time.Duration
	wanRate                  string
	limits                   protocol.Limits
	manualApplications       []string
	configure                func(*engine.Config, *fleet.Authority)
	// seedOffset is added to the seed of the command line.
	seedOffset uint64
	// zoneCount is the number of zones of each site, z00 and on. The default is 1.
	zoneCount int
	// hasZoneState makes the ledger send the robots the state of the zones.
	hasZoneState bool
	// discardsLog keeps the nodes' logs out of a measurement of memory.
	discardsLog bool
}

// testFleet is a simulated fleet and its client. It checks promise P3 when the test ends.
type testFleet struct {
	*sim.Script
	t        *testing.T
	scenario *scenario.Scenario
	log      strings.Builder
	random   *rand.ChaCha8
	// hasFleetDirectory makes a recovery use historyCounter.
	hasFleetDirectory bool
	historyCounter    history.Number
	// faultCounts has the number of active faults of each node.
	faultCounts map[string]int
	// digests has the digest of each accepted message, by ID.
	digests map[string]message.Digest
}

func startFleet(t *testing.T, options fleetOptions) *testFleet {
	t.Helper()
	testtier.SkipUnlessFull(t)
	text := fmt.Sprintf(scenarioTemplate, *fleetSeed+options.seedOffset, cmp.Or(options.wanLatency, defaultWANLatency), cmp.Or(options.wanRate, "200Mbit"),
		cmp.Or(options.gatewayClass, defaultGatewayClass), cmp.Or(options.robotClass, defaultRobotClass))
	if options.sites == nil {
		options.sites = []string{defaultSite}
	}
	for _, nodes := range options.sites {
		text += fmt.Sprintf("  - {count: 1, zones: %d, nodes: %s}\n", max(options.zoneCount, 1), nodes)
	}
	parsed, err := scenario.Parse([]byte(text))
	requireNoError(t, err)
	parsed.FindClass(scenario.RobotClass).ZoneState = options.hasZoneState
	parsed.History = options.limits.History
	f := &testFleet{t: t, scenario: parsed, random: rand.NewChaCha8([32]byte{}), faultCounts: map[string]int{}, digests: map[string]message.Digest{}}
	scriptOptions := sim.ScriptOptions{ManualApplications: options.manualApplications}
	if !options.discardsLog {
		scriptOptions.Options = sim.Options{Log: &f.log, LogLevel: slog.LevelDebug}
	}
	scriptOptions.Configure = func(config *engine.Config, authority *fleet.Authority) {
		config.Limits = options.limits
		if options.configure != nil {
			options.configure(config, authority)
		}
	}
	f.Script, err = sim.StartScript(t.Context(), parsed, scriptOptions)
	requireNoError(t, err)
	t.Cleanup(f.finishRun)
	return f
}

func (f *testFleet) finishRun() {
	for _, violation := range f.ListLimitViolations() {
		f.t.Errorf("P3: %s", violation)
	}
	f.Close()
	if *printsLogs {
		f.t.Log("\n" + f.log.String())
	}
	// Package testing keeps the cleanup of a parallel test, and thus its fleet, until all tests end.
	*f = testFleet{t: f.t}
}

var requireNoError = testcheck.RequireNoError

// listNodes returns the names that start with prefix, such as "s00-gateway".
func (f *testFleet) listNodes(prefix string) []string {
	var names []string
	for _, node := range f.scenario.Nodes {
		if strings.HasPrefix(node.Name, prefix) {
			names = append(names, node.Name)
		}
	}
	return names
}

func excludeNames(names []string, excludedNames ...string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(excludedNames, name) })
}

// injectFault starts a fault that has no parameters. The client avoids the nodes until undo is called.
func (f *testFleet) injectFault(action scenario.Action, names ...string) (undo func()) {
	undoFault := f.Apply(scenario.Fault{Action: action}, names...)
	for _, name := range names {
		f.faultCounts[name]++
	}
	return func() {
		undoFault()
		for _, name := range names {
			f.faultCounts[name]--
		}
	}
}

// cutPower kills the nodes and discards every unsynced write.
func (f *testFleet) cutPower(names ...string) (restart func()) {
	restart = f.injectFault(scenario.ActionKill, names...)
	for _, name := range names {
		f.SetDisk(name, f.GetDisk(name).Crash(nil))
	}
	return restart
}

// cutPaths drops, in both directions, the datagrams between a node of first and a node of second.
func (f *testFleet) cutPaths(first, second []string) {
	f.SetFilter(func(from, to *scenario.Node, _ []byte) bool {
		isCut := slices.Contains(first, from.Name) && slices.Contains(second, to.Name) ||
			slices.Contains(first, to.Name) && slices.Contains(second, from.Name)
		return !isCut
	})
}

// pinRelay makes relay the only node that device can reach, and waits until the device is current through it.
func (f *testFleet) pinRelay(device, relay string) {
	f.t.Helper()
	f.cutPaths([]string{device}, excludeNames(f.listNodes(""), relay))
	f.waitUntil(settleTimeout, device+" is served by "+relay, func() bool {
		health := f.GetHealth(device)
		return health.Primary == relay && health.Ready && health.Staleness < time.Second
	})
}

// waitUntil runs the fleet until isMet, and returns how long that took.
func (f *testFleet) waitUntil(timeout time.Duration, condition string, isMet func() bool) time.Duration {
	f.t.Helper()
	startedAt := f.Now()
	for !isMet() {
		if f.Now()-startedAt > timeout {
			f.t.Fatalf("t=%v: timeout of %v while waiting until %s", f.Now(), timeout, condition)
		}
		f.Run(pollInterval)
	}
	return f.Now() - startedAt
}

func (f *testFleet) waitUntilReady(names ...string) {
	f.t.Helper()
	for _, name := range names {
		f.waitUntil(settleTimeout, name+" is ready", func() bool { return f.GetHealth(name).Ready })
	}
}

// countLogLines returns the number of log lines of a node that contain text.
func (f *testFleet) countLogLines(name, text string) (count int) {
	for line := range strings.Lines(f.log.String()) {
		if strings.Contains(line, " node="+name) && strings.Contains(line, text) {
			count++
		}
	}
	return count
}

// measureHeap returns the live heap of the test process, which includes the simulated disks. A test that calls it must not be parallel.
func measureHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second cycle frees what sync.Pool held.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}
