//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/base/boottime"
	"github.com/kernwick/kernwick/internal/gateway/api"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
)

// TestMain runs the controller instead of the tests in the process that startVisit starts.
func TestMain(m *testing.M) {
	if slices.Contains(os.Args, "--holder") {
		main()
		return
	}
	m.Run()
}

// fixture is the process of a door controller, and one robot in its zone.
type fixture struct {
	*fleettest.Fleet
	t        *testing.T
	gateways *client.Client
	process  *exec.Cmd
	button   io.Writer
	output   fleettest.Output
	// stopAPI stops the API that the controller uses.
	stopAPI func()
}

// startVisit returns once the door is unlocked, and checks that it stayed locked until the robot applied the closure.
func startVisit(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{Fleet: fleettest.StartRobotWith(t, "{zone_state: true}"), t: t}
	f.gateways, _ = f.ServeAPI()
	f.startController()
	f.WaitUntilLastLine(&f.output, "locked: device is pending")

	node, err := kernwick.Open(f.DeviceConfig, kernwick.WithLogger(fleettest.NewLogger(t)))
	fleettest.RequireSuccess(t, err)
	t.Cleanup(func() { _ = node.Close() })
	f.WaitUntilLastLine(&f.output, "locked: device is not_applied")
	if len(f.output.GetLines("unlocked")) > 0 {
		t.Fatalf("output before the robot's acknowledgement = %q", f.output.GetLines(""))
	}
	f.RunInBackground(func(ctx context.Context) (err error) {
		for ; err == nil && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			if zones := node.Zones(); zones.Current {
				err = node.AcknowledgeZones(zones.ID)
			}
		}
		return err
	})
	f.WaitUntil("the door is unlocked", f.isUnlocked)
	return f
}

func (f *fixture) startController() {
	token, err := os.ReadFile(filepath.Join(f.DeviceConfig, "../../..", fleet.AdminTokenFileName))
	fleettest.RequireSuccess(f.t, err)
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	fleettest.RequireSuccess(f.t, err)
	f.stopAPI = f.RunInBackground(func(ctx context.Context) error {
		return api.ServeListener(ctx, listener, f.Gateway, f.Gateway.Config(), fleettest.NewLogger(f.t))
	})
	f.process = exec.CommandContext(f.Context, os.Args[0], "--site", "s00", "--zone", fleettest.Zone, "--holder", "door-1")
	f.process.Env = append(os.Environ(), "KERNWICK_API="+listener.Addr().String(), "KERNWICK_TOKEN="+string(token), "KERNWICK_CA=")
	f.process.Stdout, f.process.Stderr = &f.output, f.t.Output()
	f.button, err = f.process.StdinPipe()
	fleettest.RequireSuccess(f.t, errors.Join(err, f.process.Start()))
	f.t.Cleanup(func() { _, _ = f.process.Process.Kill(), f.process.Wait() })
}

func (f *fixture) isUnlocked() bool {
	var deadline int64
	lines := f.output.GetLines("")
	_, err := fmt.Sscanf(lines[len(lines)-1], "unlocked until %d", &deadline)
	return err == nil && time.Duration(boottime.Now()).Milliseconds() < deadline
}

// endVisit presses the button, and returns the result of the process.
func (f *fixture) endVisit() error {
	fmt.Fprintln(f.button)
	f.WaitUntilLastLine(&f.output, "locked: the visit has ended")
	return f.process.Wait()
}

func (f *fixture) closeZone(holder string) {
	_, err := f.gateways.CloseZone(f.Context, client.Closure{Site: "s00", Zone: fleettest.Zone, Holder: holder})
	fleettest.RequireSuccess(f.t, err)
}

func (f *fixture) expectOnlyHolder(expected string) {
	f.t.Helper()
	clearance, err := f.gateways.GetZoneClearance(f.Context, "s00", fleettest.Zone, client.LevelDelivered)
	if err != nil || len(clearance.Holders) != 1 || clearance.Holders[0].Name != expected {
		f.t.Errorf("clearance = %+v, expected only the holder %s (%v)", clearance, expected, err)
	}
}

func TestOnlyTheOwnClosureIsReleasedOnceStaffHaveLeft(t *testing.T) {
	f := startVisit(t)
	f.closeZone("door-2")
	fleettest.RequireSuccess(t, f.endVisit())
	f.expectOnlyHolder("door-2")
}

func TestDoorLocksOnSilence(t *testing.T) {
	f := startVisit(t)
	f.stopAPI()
	f.WaitUntil("the door is locked", func() bool { return len(f.output.GetLines("locked: no clearance")) > 0 && !f.isUnlocked() })
}

func TestHungControllerLeavesTheDoorLockedAndTheZoneClosed(t *testing.T) {
	f := startVisit(t)
	f.WaitUntil("the deadline is renewed", func() bool { return len(f.output.GetLines("unlocked")) > 2 })
	fleettest.PauseProcess(t, f.process.Process.Pid)
	f.WaitUntil("the door is locked", func() bool { return !f.isUnlocked() })
	f.expectOnlyHolder("door-1")
}

func TestNewerClosureLocksTheDoorAndIsNotReleased(t *testing.T) {
	f := startVisit(t)
	f.closeZone("door-1")
	f.WaitUntilLastLine(&f.output, "locked: the closure was released or replaced")
	if f.endVisit() == nil {
		t.Error("the release of a replaced closure succeeded")
	}
	f.expectOnlyHolder("door-1")
}

func TestDeadlineDoesNotOutlastAnImmobilization(t *testing.T) {
	t.Parallel()
	const duration = 3 * time.Second
	f := &fixture{Fleet: fleettest.StartRobotWith(t, "{zone_state: true}"), t: t}
	f.gateways, _ = f.ServeAPI()
	f.startController()
	f.WaitUntilLastLine(&f.output, "locked: device is pending")
	var endsBy time.Duration
	f.WaitUntil("the door has been unlocked", func() bool {
		if time.Duration(boottime.Now()) >= endsBy {
			_, err := f.gateways.ImmobilizeMember(f.Context, "device", client.Immobilization{Duration: client.Duration(duration), Reason: "repair"})
			fleettest.RequireSuccess(t, err)
			endsBy = time.Duration(boottime.Now()) + duration
		}
		return len(f.output.GetLines("unlocked")) > 0
	})
	f.WaitUntil("the immobilization has ended", func() bool { return time.Duration(boottime.Now()) >= endsBy })
	for _, line := range f.output.GetLines("unlocked") {
		var deadline int64
		if _, err := fmt.Sscanf(line, "unlocked until %d", &deadline); err != nil || deadline > endsBy.Milliseconds() {
			t.Fatalf("the command %q outlasts the immobilization, which ends by %d (%v)", line, endsBy.Milliseconds(), err)
		}
	}
}
