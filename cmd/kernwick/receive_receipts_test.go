package main

import (
	"testing"

	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestReceiveReportsItsLastFileAsAppliedBeforeItStopsTheNode(t *testing.T) {
	t.Setenv("GOMAXPROCS", "2")
	fleet := fleettest.Start(t, "{}")
	id := fleet.Publish(protocol.Publish{}, nil)
	if code, output := runInProcess(fleet.Context, "receive", "--config", fleet.DeviceConfig, "--output-directory", t.TempDir(), "--count", "1"); code != 0 {
		t.Fatalf("receive exited with %d: %s", code, output)
	}
	fleet.WaitUntilApplied(id)
}
