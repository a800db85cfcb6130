package cluster

import (
	"crypto/sha256"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/zonestate"
	"github.com/kernwick/kernwick/lab/application"
	"github.com/kernwick/kernwick/lab/scenario"
)

const (
	testTimeout = time.Minute
	firstRobot  = 3
)

// executablePath is in a temporary directory of TestMain.
var executablePath string

var buildOnce = sync.OnceValues(func() ([]byte, error) {
	return exec.Command("go", "build", "-o", executablePath, "github.com/kernwick/kernwick/cmd/kernwick").CombinedOutput()
})

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "kernwick-test-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	executablePath = filepath.Join(directory, "kernwick")
	m.Run()
}

// buildExecutable returns the path of the kernwick binary, which all tests share.
func buildExecutable(t *testing.T) string {
	t.Helper()
	testtier.SkipUnlessLong(t)
	if output, err := buildOnce(); err != nil {
		t.Fatalf("build the binary: %v\n%s", err, output)
	}
	return executablePath
}

var requireSuccess = testcheck.RequireNoError

func waitUntil(t *testing.T, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !isDone(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func readRecords(t *testing.T, node *Node) (records []application.Record) {
	t.Helper()
	requireSuccess(t, application.ReadLog(node.ApplicationLog, func(record *application.Record) error {
		records = append(records, *record)
		return nil
	}))
	return records
}

func stopCluster(t *testing.T, running *Cluster) {
	t.Helper()
	requireSuccess(t, running.Stop())
	if problems := append(running.ListCrashes(), running.ListViolations()...); len(problems) > 0 {
		t.Errorf("the cluster reports %q", problems)
	}
}

func startCluster(t *testing.T, text string, options Options) (*Cluster, *client.Client) {
	t.Helper()
	options.Executable = buildExecutable(t)
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	running, err := Start(t.Context(), parseScenario(t, text), options)
	requireSuccess(t, err)
	t.Cleanup(func() { stopCluster(t, running) })
	api, err := running.NewClient("s00")
	requireSuccess(t, err)
	t.Cleanup(api.Close)
	return running, api
}

func publishToRobots(t *testing.T, api *client.Client, payload string) (id string) {
	t.Helper()
	status, err := api.Publish(t.Context(), client.Publication{Sender: "s00/test", To: "class=robot", Priority: "safety", Payload: []byte(payload)})
	requireSuccess(t, err)
	return status.ID
}

func waitForDeliveries(t *testing.T, api *client.Client, id string, expectedCount int) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("%d robots confirm %s", expectedCount, id), func() bool {
		status, err := api.GetStatus(t.Context(), id, client.LevelDelivered)
		requireSuccess(t, err)
		return status.Targets.Delivered >= expectedCount
	})
}

func expectLog(t *testing.T, node *Node, expectedIDs []string) {
	t.Helper()
	waitUntil(t, node.Name+" logs every message", func() bool { return len(readRecords(t, node)) >= len(expectedIDs) })
	if records := readRecords(t, node); !slices.EqualFunc(records, expectedIDs, func(r application.Record, id string) bool { return r.ID == id }) {
		t.Errorf("%s logged %+v, expected %v", node.Name, records, expectedIDs)
	}
}

func TestEachFaultStopsDeliveryUntilItIsUndone(t *testing.T) {
	const faults = "faults:\n  - {at: 0s, action: power_loss, select: {class: robot}}\n  - {at: 0s, action: rollback, select: {class: robot}}\n"
	actions := []scenario.Action{
		scenario.ActionPause, scenario.ActionIsolate, scenario.ActionDiskFull,
		scenario.ActionKill, scenario.ActionPowerLoss, scenario.ActionWipe, scenario.ActionRollback,
	}
	for _, nodesPerProcess := range []int{1, 4} {
		t.Run(fmt.Sprint(nodesPerProcess, " per process"), func(t *testing.T) {
			t.Parallel()
			text := strings.Replace(testScenario, "robot: 4", fmt.Sprint("robot: ", len(actions)+1), 1) + faults
			running, api := startCluster(t, text, Options{NodesPerProcess: nodesPerProcess})
			ids := []string{publishToRobots(t, api, "first")}
			waitForDeliveries(t, api, ids[0], len(actions)+1)
			active := make([]scenario.Fault, len(actions))
			for index, action := range actions {
				active[index].Action = action
				requireSuccess(t, running.Apply(&active[index], []int{firstRobot + index}))
				if action == scenario.ActionPowerLoss || action == scenario.ActionWipe {
					expectAudit(t, running, firstRobot+index, ids[0], action == scenario.ActionPowerLoss)
				}
			}
			ids = append(ids, publishToRobots(t, api, "second"))
			waitForDeliveries(t, api, ids[1], 1)
			if status, err := api.Wait(t.Context(), ids[1], client.LevelDelivered, 300*time.Millisecond); err != nil || status.Targets.Delivered != 1 {
				t.Fatalf("the status is %+v with error %v, expected a receipt from the healthy robot only", status, err)
			}
			for index := range actions {
				requireSuccess(t, running.Undo(&active[index], []int{firstRobot + index}))
			}
			waitForDeliveries(t, api, ids[1], len(actions)+1)
			for index := firstRobot; index < len(running.Nodes); index++ {
				expectLog(t, &running.Nodes[index], ids)
			}
			expectUsage(t, running, firstRobot+len(actions))
		})
	}
}

func expectAudit(t *testing.T, running *Cluster, index int, id string, isExpected bool) {
	t.Helper()
	audit, err := running.AuditDisk(index)
	parsed, parseErr := message.ParseID(id)
	requireSuccess(t, err, parseErr)
	isHeld := !parsed.Serial.After(audit.Committed[parsed.Sender].GetPosition()) || slices.ContainsFunc(audit.Records, func(record application.Record) bool {
		return record.ID == id && record.SHA256 == fmt.Sprintf("%x", sha256.Sum256([]byte("first")))
	})
	if isHeld != isExpected {
		t.Errorf("the disk of node %d has %+v; expected it to hold %s: %t", index, audit, id, isExpected)
	}
}

func expectUsage(t *testing.T, running *Cluster, healthyRobot int) {
	t.Helper()
	before := running.GetUsage()
	requireSuccess(t, running.Stop())
	usage := running.GetUsage()
	if before.CPU <= 0 || usage.CPU < before.CPU-time.Millisecond || usage.EmulatorCPU <= 0 ||
		usage.MaxPrivateBytes["robot"] == 0 || usage.MaxPrivateBytes["robot"] > usage.MaxRSSBytes["robot"] {
		t.Errorf("usage is %+v, and was %+v before Stop", usage, before)
	}
	// A robot gets a zone state after its registration, and perhaps one from before it.
	messageBytes, stateBytes := len("first")+len("second"), len(zonestate.State{MaxStalenessMS: zonestate.DefaultMaxStaleness.Milliseconds()}.Encode())
	expected := []int{messageBytes + stateBytes, messageBytes + 2*stateBytes}
	if actual := int(usage.Counters[healthyRobot].DistinctPayloadBytes); !slices.Contains(expected, actual) {
		t.Errorf("the healthy robot counted %d distinct payload bytes, expected one of %v", actual, expected)
	}
}

func TestOverlappingFaultsEndWithTheLastUndo(t *testing.T) {
	t.Parallel()
	running, _ := startCluster(t, testScenario, Options{})
	nodes := []int{firstRobot}
	faults := &running.state.Nodes[firstRobot].Faults
	slow := &scenario.Fault{Action: scenario.ActionThrottle, BytesPerSecond: 20_000}
	slower := &scenario.Fault{Action: scenario.ActionThrottle, BytesPerSecond: 10_000}
	kill, partition := &scenario.Fault{Action: scenario.ActionKill}, &scenario.Fault{Action: scenario.ActionPartitionSite}
	for _, fault := range []*scenario.Fault{slower, slow, kill, kill, partition, partition} {
		requireSuccess(t, running.Apply(fault, nodes))
	}
	for _, expected := range []struct {
		undone   *scenario.Fault
		throttle uint64
		isActive bool
	}{{slower, 20_000, true}, {slow, 0, false}} {
		requireSuccess(t, running.Undo(expected.undone, nodes), running.Undo(kill, nodes), running.Undo(partition, nodes))
		isKilled, isPartitioned := !running.controls[firstRobot].process.isRunning(), running.state.Sites[0].IsPartitioned.Load()
		if throttle := faults.ThrottleBytesPerSecond.Load(); throttle != expected.throttle || isKilled != expected.isActive || isPartitioned != expected.isActive {
			t.Errorf("throttle %d, killed %t, partitioned %t; expected %+v", throttle, isKilled, isPartitioned, expected)
		}
	}
}

func TestUnexpectedExitIsACrash(t *testing.T) {
	t.Parallel()
	running, err := Start(t.Context(), parseScenario(t, testScenario), Options{Directory: t.TempDir(), Executable: buildExecutable(t)})
	requireSuccess(t, err)
	defer func() { requireSuccess(t, running.Stop()) }()
	requireSuccess(t, syscall.Kill(running.Nodes[firstRobot].PID, syscall.SIGKILL))
	waitUntil(t, "the crash is reported", func() bool { return len(running.ListCrashes()) == 1 })
	if crash := running.ListCrashes()[0]; !strings.HasPrefix(crash, "s00-robot-0000 exited by itself: signal: killed") {
		t.Errorf("the crash is reported as %q", crash)
	}
}

func TestResumeKeepsMessagesAndARunningClusterIsNeverReplaced(t *testing.T) {
	t.Parallel()
	options := Options{Directory: t.TempDir()}
	first, api := startCluster(t, testScenario, options)
	ids := []string{publishToRobots(t, api, "first")}
	if _, err := Start(t.Context(), first.spec, options); err == nil || !strings.Contains(err.Error(), "lab down") {
		t.Errorf("a second start gives the error %v, expected one that names `lab down`", err)
	}
	stopCluster(t, first)
	options.Resume = true
	second, api := startCluster(t, testScenario, options)
	expectLog(t, &second.Nodes[firstRobot], append(ids, publishToRobots(t, api, "second")))
}

func TestOneSiteSpansSeveralMachines(t *testing.T) {
	t.Parallel()
	reserved, locks, err := placeOnLoopback(1)
	requireSuccess(t, err)
	defer closeFiles(locks)
	machines := Machines{SpreadGateways: true, SecretFile: filepath.Join(t.TempDir(), "secret"), BasePort: int(reserved[0].Address.Port())}
	requireSuccess(t, os.WriteFile(machines.SecretFile, []byte("the secret of this test"), 0o600))
	for address := netip.MustParseAddr("127.0.0.2"); len(machines.Addresses) < 3; address = address.Next() {
		machines.Addresses = append(machines.Addresses, address.String())
	}
	clusters := make([]*Cluster, len(machines.Addresses))
	spec, directory, executable := parseScenario(t, testScenario), t.TempDir(), buildExecutable(t)
	err = runInParallel(len(clusters), len(clusters), func(index int) (err error) {
		options := Options{Directory: filepath.Join(directory, fmt.Sprint(index)), Executable: executable, Machines: machines}
		options.Machines.Index = index
		if clusters[index], err = Start(t.Context(), spec, options); err == nil {
			t.Cleanup(func() { stopCluster(t, clusters[index]) })
		}
		return err
	})
	requireSuccess(t, err)
	if counts := [...]int{clusters[0].ProcessCount(), clusters[1].ProcessCount(), clusters[2].ProcessCount()}; counts != [...]int{5, 1, 1} {
		t.Errorf("the machines run %v processes, expected [5 1 1]", counts)
	}
	// The robots' machine loses its gateway, so all their traffic crosses machines.
	requireSuccess(t, clusters[0].Apply(&scenario.Fault{Action: scenario.ActionKill}, []int{0, 1}))
	api, err := clusters[2].NewClient("s00")
	requireSuccess(t, err)
	defer api.Close()
	id := publishToRobots(t, api, strings.Repeat("x", 200_000))
	waitForDeliveries(t, api, id, 4)
	expectLog(t, &clusters[0].Nodes[firstRobot], []string{id})
}

func TestMonitorReportsANodeThatGrantsMoreThanItsLimits(t *testing.T) {
	t.Parallel()
	running, err := Start(t.Context(), parseScenario(t, testScenario), Options{Directory: t.TempDir(), Executable: buildExecutable(t)})
	requireSuccess(t, err)
	defer func() { requireSuccess(t, running.Stop()) }()
	api, err := running.NewClient("s00")
	requireSuccess(t, err)
	defer api.Close()
	// The robot still advertises 64 KiB, and one full datagram now exceeds both limits.
	running.state.Nodes[firstRobot].BufferBytes = 1000
	publishToRobots(t, api, strings.Repeat("x", 100_000))
	waitUntil(t, "both limits are reported", func() bool { return len(running.ListViolations()) >= 2 })
	for _, violation := range running.ListViolations() {
		if !strings.HasPrefix(violation, "s00-robot-0000: ") {
			t.Errorf("unexpected violation %q", violation)
		}
	}
}
