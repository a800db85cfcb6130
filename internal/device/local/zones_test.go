package local

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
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

	closureID := fleet.CloseZone("door", protocol.ZonePayload{ContentType: "text/plain", Data: []byte("spill")})
	waitUntil(func() bool {
		return slices.Equal(zones.Closed, []string{fleettest.Zone}) && zones.Payloads[0].Available
	})
	listed := zones.Payloads[0]
	if data, err := client.GetZonePayload(fleet.Context, listed.SHA256); string(data) != "spill" || listed.Holder != "door" || listed.ContentType != "text/plain" {
		t.Errorf("payload %+v = %q with error %v", listed, data, err)
	}
	fleettest.RequireSuccess(t, client.AcknowledgeZones(fleet.Context, zones.ID))
	fleet.WaitUntil("the state is applied", func() bool { return fleet.GetZoneClearance(protocol.LevelApplied).Clear })

	fleet.ReleaseZone("door", closureID, protocol.ZonePayload{})
	waitUntil(func() bool { return len(zones.Closed) == 0 })
	if _, err := client.GetZonePayload(fleet.Context, listed.SHA256); err == nil || !strings.Contains(err.Error(), ": 404 Not Found: ") {
		t.Errorf("the payload of a released closure gave %v", err)
	}
}
