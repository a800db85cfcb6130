package main

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/fleet/fleettest"
)

// fixture is a running door controller, and one robot in its zone.
type fixture struct {
	*fleettest.Fleet
	t            *testing.T
	door         door
	output       fleettest.Output
	staffLeft    chan struct{}
	result       chan error
	stopAPI      func()
	node         *kernwick.Node
	subscription *kernwick.Subscription
}

// startVisit returns once the door is unlocked, and checks that it stayed locked until the robot applied the closure.
func startVisit(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{Fleet: fleettest.StartRobot(t), t: t, staffLeft: make(chan struct{}), result: make(chan error, 1)}
	f.door = door{sender: "s00/door-1", zone: fleettest.Zone, output: &f.output}
	f.door.gateways, f.stopAPI = f.ServeAPI()
	f.RunInBackground(func(ctx context.Context) error {
		f.result <- f.door.admitStaff(ctx, f.staffLeft)
		return nil
	})
	f.WaitUntilLastLine(&f.output, "locked: device is pending")

	var err error
	f.node, err = kernwick.Open(f.DeviceConfig, kernwick.WithLogger(fleettest.NewLogger(t)))
	fleettest.RequireSuccess(t, err)
	t.Cleanup(func() { _ = f.node.Close() })
	f.subscription, err = f.node.Subscribe(kernwick.Cursor{})
	fleettest.RequireSuccess(t, err)
	id := f.expectPayload(`{"zone":"z01","closed":true}`)
	f.WaitUntilLastLine(&f.output, "locked: device is not_applied")
	if len(f.output.GetLines("unlocked")) > 0 {
		t.Fatalf("output before the robot's commit = %q", f.output.GetLines(""))
	}
	fleettest.RequireSuccess(t, f.node.Commit(kernwick.NewCursor(id)))
	f.WaitUntilLastLine(&f.output, "unlocked")
	return f
}

func (f *fixture) expectPayload(expected string) kernwick.ID {
	entry, err := f.subscription.Next(f.Context)
	fleettest.RequireSuccess(f.t, err)
	if payload, err := io.ReadAll(entry.Message.Payload); err != nil || string(payload) != expected {
		f.t.Fatalf("payload = %s, expected %s (%v)", payload, expected, err)
	}
	return entry.ID
}

func TestZoneReopensOnceStaffHaveLeft(t *testing.T) {
	f := startVisit(t)
	close(f.staffLeft)
	fleettest.RequireSuccess(t, <-f.result)
	f.WaitUntilLastLine(&f.output, "locked: the visit has ended")
	f.expectPayload(`{"zone":"z01","closed":false}`)
}

func TestDoorLocksOnSilence(t *testing.T) {
	f := startVisit(t)
	f.stopAPI()
	f.WaitUntilLastLine(&f.output, "locked: "+client.CauseSilence)
}

func TestNewerClosureLocksTheDoorAndIsNotCancelled(t *testing.T) {
	f := startVisit(t)
	page, err := f.door.gateways.ListMessages(f.Context, client.MessageFilter{Sender: f.door.sender})
	fleettest.RequireSuccess(t, err)
	_, err = f.door.publishZoneState(f.Context, true, "")
	fleettest.RequireSuccess(t, err)
	if err := <-f.result; err == nil || !strings.Contains(err.Error(), "superseded") {
		t.Errorf("admitStaff returned %v", err)
	}
	f.WaitUntilLastLine(&f.output, "locked: the visit has ended")
	if _, err := f.door.publishZoneState(f.Context, false, page.Messages[0].ID); client.GetStatusCode(err) != http.StatusPreconditionFailed {
		t.Errorf("a delayed reopening returned %v, expected status 412", err)
	}
}
