// Package examples tests the Go and the Python robot as processes, against a running gateway.
package examples

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/base/boottime"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/config"
)

const closedCommand = "stop: zone " + fleettest.Zone + " is closed"

// fixture is a gateway, and the processes of one robot.
type fixture struct {
	*fleettest.Fleet
	t        *testing.T
	gateways *client.Client
	device   *config.Node
	// commandLines starts the processes. The first one holds the node.
	commandLines [][]string
	processes    []*exec.Cmd
	output       *fleettest.Output
	killRobot    func()
}

func TestRobots(t *testing.T) {
	testtier.SkipUnlessLong(t)
	directory := t.TempDir()
	// Reading the sources makes them part of the key of go test's cache.
	for _, sources := range []string{"robot", "python"} {
		fleettest.RequireSuccess(t, os.CopyFS(t.TempDir(), os.DirFS(sources)))
	}
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", directory, "./robot", "../cmd/kernwick").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	for name, test := range map[string]func(*fixture){
		"KeepsAClosureAcrossRestartsAndGaps": testStandingClosure,
		"AcknowledgesAStateDuringARecovery":  testRecovery,
		"StopsWhileItsNodeIsPaused":          testPausedNode,
		"StopsWithoutAGateway":               testLostGateway,
	} {
		for _, language := range []string{"Go", "Python"} {
			t.Run(language+name, func(t *testing.T) {
				t.Parallel()
				f := &fixture{Fleet: fleettest.StartRobotWith(t, "{zone_state: true}"), t: t}
				f.gateways, _ = f.ServeAPI()
				var err error
				f.device, err = config.Load(f.DeviceConfig)
				fleettest.RequireSuccess(t, err)
				f.commandLines = [][]string{{filepath.Join(directory, "robot"), "--config", f.DeviceConfig, "--zone", fleettest.Zone}}
				if language == "Python" {
					// The link is shorter than the socket's path, which can exceed Python's limit.
					socketLink := filepath.Join(directory, name)
					fleettest.RequireSuccess(t, os.Symlink(f.device.Socket, socketLink))
					f.commandLines = [][]string{
						{filepath.Join(directory, "kernwick"), "node", "--config", f.DeviceConfig},
						{testtier.RequireProgram(t, "python3"), "-B", "python/robot.py", socketLink, fleettest.Zone},
					}
				}
				f.startRobot()
				f.WaitUntil("the robot moves", f.isMoving)
				test(f)
			})
		}
	}
}

func (f *fixture) startRobot() {
	var processes []*exec.Cmd
	f.output, f.killRobot = new(fleettest.Output), sync.OnceFunc(func() {
		for _, process := range processes {
			_, _ = process.Process.Kill(), process.Wait()
		}
	})
	f.t.Cleanup(f.killRobot)
	for _, commandLine := range f.commandLines {
		process := exec.Command(commandLine[0], commandLine[1:]...)
		process.Stdout, process.Stderr = f.output, f.t.Output()
		fleettest.RequireSuccess(f.t, process.Start())
		processes = append(processes, process)
	}
	f.processes = processes
}

// getDeadline returns the highest deadline of all commands to move since the start, or 0.
func (f *fixture) getDeadline() (deadline monotonic.Time) {
	for _, line := range f.output.GetLines("move") {
		milliseconds, err := strconv.ParseInt(strings.TrimPrefix(line, "move until "), 10, 64)
		fleettest.RequireSuccess(f.t, err)
		deadline = max(deadline, monotonic.Time(milliseconds*int64(time.Millisecond)))
	}
	return deadline
}

func (f *fixture) isMoving() bool { return boottime.Now() < f.getDeadline() }

func (f *fixture) waitForCommand(prefix string) {
	f.t.Helper()
	previousCount := len(f.output.GetLines(prefix))
	f.WaitUntil("the command is "+prefix, func() bool { return len(f.output.GetLines(prefix)) > previousCount })
}

func (f *fixture) closeZone() client.Release {
	closure, err := f.gateways.CloseZone(f.Context, client.Closure{Site: "s00", Zone: fleettest.Zone, Holder: "door"})
	fleettest.RequireSuccess(f.t, err)
	return client.Release{Site: "s00", Zone: fleettest.Zone, Holder: "door", ClosureID: closure.ClosureID}
}

func (f *fixture) waitUntilClear() {
	f.t.Helper()
	f.WaitUntil("the zone is clear", func() bool {
		clearance, err := f.gateways.GetZoneClearance(f.Context, "s00", fleettest.Zone, client.LevelApplied)
		return err == nil && clearance.Clear && clearance.Total == 1
	})
}

func testStandingClosure(f *fixture) {
	f.killRobot()
	release := f.closeZone()
	_, err := f.gateways.Expire(f.Context, f.Publish(protocol.Publish{Priority: message.Safety}, nil).String())
	fleettest.RequireSuccess(f.t, err)
	unhandled := f.Publish(protocol.Publish{Priority: message.Safety}, nil)
	for _, isWiped := range []bool{false, false, true} {
		f.killRobot()
		if isWiped {
			fleettest.RequireSuccess(f.t, os.RemoveAll(f.device.DataDirectory))
		}
		f.startRobot()
		f.waitForCommand(closedCommand)
		f.waitUntilClear()
		if lines := f.output.GetLines("move"); len(lines) > 0 {
			f.t.Fatalf("commands in a closed zone = %q", lines)
		}
	}
	fleettest.RequireSuccess(f.t, f.gateways.ReleaseZone(f.Context, release))
	f.WaitUntil("the robot moves", f.isMoving)
	if f.GetPeer(unhandled).Applied {
		f.t.Error("a message that the robot did not act on is applied")
	}
}

// A held site sends a state that is not valid, which the robot must still obey and acknowledge.
func testRecovery(f *fixture) {
	f.killRobot()
	fleettest.RequireSuccess(f.t, os.RemoveAll(f.device.DataDirectory))
	// Evidence of an unknown epoch halts the ledger, which permits a recovery.
	for _, operation := range []protocol.Operation{
		&protocol.FeedWitness{Site: "s00", Epoch: charter.FirstNumber.BaseEpoch() + 1},
		&protocol.BeginHistory{Request: charter.Request{Kind: charter.Recover}},
	} {
		fleettest.RequireSuccess(f.t, f.Gateway.Call(f.Context, "s00", &protocol.Request{Operation: operation}, func(*protocol.Response) bool { return false }))
	}
	f.closeZone()
	f.startRobot()
	f.waitForCommand(closedCommand)
	f.WaitUntil("only the hold blocks the zone", func() bool {
		fleettest.RequireSuccess(f.t, apitest.MoveMember(f.Context, f.gateways, "s00", "device", fleettest.Zone))
		clearance, err := f.gateways.GetZoneClearance(f.Context, "s00", fleettest.Zone, client.LevelApplied)
		return err == nil && clearance.Cause == client.CauseHeld && len(clearance.Blocking) == 0
	})
	if lines := f.output.GetLines("move"); len(lines) > 0 {
		f.t.Fatalf("commands during a recovery = %q", lines)
	}
}

func testPausedNode(f *fixture) {
	node := f.processes[0].Process
	fleettest.PauseProcess(f.t, node.Pid)
	f.closeZone()
	// The default max_staleness bounds every deadline from before the closure.
	latestDeadline := boottime.Now().Add(2 * time.Second)
	if len(f.processes) > 1 {
		f.waitForCommand("stop: the node does not answer")
	}
	f.WaitUntil("the deadline has passed", func() bool { return boottime.Now() > latestDeadline })
	fleettest.RequireSuccess(f.t, node.Signal(syscall.SIGCONT))
	f.waitForCommand(closedCommand)
	f.waitUntilClear()
	if deadline := f.getDeadline(); deadline > latestDeadline {
		f.t.Errorf("a command to move exceeds max_staleness after the closure by %s", deadline.Sub(latestDeadline))
	}
}

func testLostGateway(f *fixture) {
	fleettest.RequireSuccess(f.t, f.Gateway.Close())
	f.waitForCommand("stop: not current")
	f.WaitUntil("the deadline has passed", func() bool { return !f.isMoving() })
}
