package local

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/node/daemon"
	"github.com/kernwick/kernwick/internal/node/relaydaemon"
)

func TestSocketServesZonesPayloadsAndAcknowledgements(t *testing.T) {
	t.Parallel()
	path, fleet := filepath.Join(t.TempDir(), "socket"), fleettest.StartRobotWith(t, "{zone_state: true}")
	serveDevice(t, fleet, path)
	client := NewClient(path)
	defer client.Close()
	var zones Zones
	waitUntil := func(isExpected func() bool) {
		for !isExpected() {
			next, err := client.GetZones(fleet.Context, zones.Version, maxZoneWait)
			if err != nil || next.Version == zones.Version {
				t.Fatalf("the wait ended with the unchanged %+v and the error %v", next, err)
			}
			zones = next
		}
	}
	waitUntil(func() bool { return zones.Current })
	if zones.Closed == nil || len(zones.Closed) > 0 || zones.ValidForMilliseconds > 2000 {
		t.Errorf("zones = %+v", zones)
	}
	_, err := client.GetZones(fleet.Context, zones.Version, time.Millisecond)
	fleettest.RequireSuccess(t, err)

	closureID := fleet.CloseZone("door", ledger.ZonePayload{ContentType: "text/plain", Data: []byte("spill")})
	waitUntil(func() bool {
		return slices.Equal(zones.Closed, []string{fleettest.Zone}) && zones.Payloads[0].Available
	})
	listed := zones.Payloads[0]
	if data, err := client.GetZonePayload(fleet.Context, listed.SHA256); string(data) != "spill" || listed.Holder != "door" || listed.ContentType != "text/plain" {
		t.Errorf("payload %+v = %q with error %v", listed, data, err)
	}
	fleettest.RequireSuccess(t, client.AcknowledgeZones(fleet.Context, zones.ID))
	fleet.WaitUntil("the state is applied", func() bool { return fleet.GetZoneClearance(ledger.LevelApplied).Clear })

	fleet.ReleaseZone("door", closureID, ledger.ZonePayload{})
	waitUntil(func() bool { return len(zones.Closed) == 0 })
	if _, err := client.GetZonePayload(fleet.Context, listed.SHA256); err == nil || !strings.Contains(err.Error(), ": 404 Not Found: ") {
		t.Errorf("the payload of a released closure gave %v", err)
	}
}

func restartGateway(t *testing.T, fleet *fleettest.Fleet) {
	t.Helper()
	fleettest.RequireSuccess(t, fleet.Gateway.Close())
	configuration, err := config.Load(filepath.Join(fleet.DeviceConfig, "..", "..", "gateway"))
	fleettest.RequireSuccess(t, err)
	fleet.Gateway, err = relaydaemon.Start(configuration, daemon.Options{Logger: fleettest.NewLogger(t)})
	fleettest.RequireSuccess(t, err)
	t.Cleanup(func() { fleettest.RequireSuccess(t, fleet.Gateway.Close()) })
}

func TestSocketHasNoCurrentStateDuringARecovery(t *testing.T) {
	t.Parallel()
	path, fleet := filepath.Join(t.TempDir(), "socket"), fleettest.StartRobotWith(t, "{zone_state: true}")
	serveDevice(t, fleet, path)
	device := NewClient(path)
	defer device.Close()
	var zones Zones
	waitForZones := func(description string, isExpected func() bool) {
		fleet.WaitUntil(description, func() bool {
			var err error
			zones, err = device.GetZones(fleet.Context, "", 0)
			fleettest.RequireSuccess(t, err)
			return isExpected()
		})
	}
	waitForZones("the state is current", func() bool { return zones.Current })
	// The ledger itself stops a robot that has registered with an empty disk since the last cold start.
	earlierEpoch := zones.ID.Epoch
	restartGateway(t, fleet)
	waitForZones("the state is of the new epoch", func() bool { return zones.Current && zones.ID.Epoch > earlierEpoch })
	gateways, _ := fleet.ServeAPI()
	witness := &ledger.Request{Operation: &ledger.FeedWitness{Site: "s00", Epoch: 1}}
	fleettest.RequireSuccess(t, fleet.Gateway.Call(fleet.Context, "s00", witness, func(*ledger.Response) bool { return false }))
	waitForZones("the node has a fresh state of the recovery", func() bool {
		return len(zones.Closed) > 0 && (zones.Current || strings.Contains(zones.Problem, "lost history"))
	})
	if zones.Current || zones.ValidForMilliseconds != 0 {
		t.Fatalf("zones = %+v, although the ledger may have lost a closed zone", zones)
	}
	closureID := fleet.GetZoneClearance(ledger.LevelDelivered).Holders[0].ClosureID
	release := client.Release{Site: "s00", Zone: fleettest.Zone, Holder: ledger.RecoveryHolder, ClosureID: closureID}
	fleettest.RequireSuccess(t, gateways.ReleaseZone(fleet.Context, release))
	waitForZones("the state is current again", func() bool { return zones.Current })
}
