package daemon_test

import (
	"os"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/node/daemon"
)

func TestNodeWithADeletedDataDirectoryConfirmsNothingAndStops(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	device := startDevice(t, fleet, daemon.Options{})
	subscription, err := device.Subscribe(nil)
	fleettest.RequireSuccess(t, err)
	first := fleet.Publish(protocol.Publish{}, nil)
	_, err = subscription.Next(fleet.Context)
	fleettest.RequireSuccess(t, err)

	fleettest.RequireSuccess(t, os.RemoveAll(device.Config().DataDirectory))
	second := fleet.Publish(protocol.Publish{}, nil)
	if entry, err := subscription.Next(fleet.Context); err == nil {
		t.Fatalf("%s was confirmed in an unlinked file", entry.ID())
	}
	if err := device.Err(); err == nil || !strings.Contains(err.Error(), device.Config().DataDirectory) {
		t.Fatalf("Err = %v, expected an error that names the data directory", err)
	}
	fleettest.RequireSuccess(t, device.Close())

	subscription, err = startDevice(t, fleet, daemon.Options{}).Subscribe(nil)
	fleettest.RequireSuccess(t, err)
	for _, expected := range []string{first.String(), second.String()} {
		if entry, err := subscription.Next(fleet.Context); err != nil || entry.ID().String() != expected {
			t.Fatalf("entry after the restart = %+v, %v, expected %s", entry, err, expected)
		}
	}
}
