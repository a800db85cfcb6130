package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/message"
)

const notOpen = "stop: zone z01 is not open"

func startRobot(fleet *fleettest.Fleet) (output *fleettest.Output, stop func()) {
	output = new(fleettest.Output)
	config := robotConfig{nodeConfigPath: fleet.DeviceConfig, zone: fleettest.Zone, maxStaleness: 2 * time.Second, output: output}
	return output, fleet.RunInBackground(func(ctx context.Context) error { return runRobot(ctx, config) })
}

func publishClosure(fleet *fleettest.Fleet, subject, zone string, isClosed bool) message.ID {
	publish := ledger.Publish{Sender: "s00/door-1", Subject: subject, ContentType: closureContentType, Priority: message.Safety}
	return fleet.Publish(publish, fmt.Appendf(nil, `{"zone": %q, "closed": %t}`, zone, isClosed))
}

func TestRobotKeepsClosureAcrossRestartAndStopsWhenStale(t *testing.T) {
	t.Parallel()
	fleet := fleettest.StartRobot(t)
	output, stop := startRobot(fleet)
	fleet.WaitUntilLastLine(output, "move")
	fleet.WaitUntilApplied(publishClosure(fleet, "z01", "z01", true))
	if lines := output.GetLines(""); lines[0] != "stop: not ready" || lines[len(lines)-1] != notOpen {
		t.Fatalf("commands = %q", lines)
	}

	stop()
	output, _ = startRobot(fleet)
	fleet.WaitUntilApplied(publishClosure(fleet, "z02", "z02", false))
	if lines := output.GetLines(""); !slices.Equal(lines, []string{notOpen}) {
		t.Fatalf("commands after a restart = %q", lines)
	}
	publishClosure(fleet, "z01", "z01", false)
	fleet.WaitUntilLastLine(output, "move")

	fleettest.RequireSuccess(t, fleet.Gateway.Close())
	fleet.WaitUntilLastLine(output, "stop: stale")
}

func TestRefusedClosureStopsTheRobotUntilTheZoneIsReopened(t *testing.T) {
	t.Parallel()
	fleet := fleettest.StartRobot(t)
	output, _ := startRobot(fleet)
	peer := fleet.WaitUntilResolved(publishClosure(fleet, "z01", "z02", true))
	if peer.State != ledger.PeerRefused || !strings.Contains(peer.Detail, `zone "z02" differs from subject "z01"`) {
		t.Fatalf("peer = %+v", peer)
	}
	fleet.WaitUntilLastLine(output, notOpen)
	publishClosure(fleet, "z01", "z01", false)
	fleet.WaitUntilLastLine(output, "move")
}
