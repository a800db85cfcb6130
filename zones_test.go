package kernwick_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

const zoneStateClass = "{zone_state: true, content_types: [text/plain]}"

func waitForZones(fleet *fleettest.Fleet, node *kernwick.Node, description string, isExpected func(kernwick.Zones) bool) (zones kernwick.Zones) {
	fleet.WaitUntil(description, func() bool {
		zones = node.Zones()
		return isExpected(zones)
	})
	return zones
}

func waitUntilCurrent(fleet *fleettest.Fleet, node *kernwick.Node) kernwick.Zones {
	return waitForZones(fleet, node, "the zones are current", func(zones kernwick.Zones) bool { return zones.Current })
}

func waitUntilChanged(t *testing.T, fleet *fleettest.Fleet, zones kernwick.Zones) {
	t.Helper()
	select {
	case <-zones.Changed:
	case <-fleet.Context.Done():
		t.Fatal("Changed was not closed")
	}
}

func TestZonesFollowAClosureWhileEntriesWait(t *testing.T) {
	t.Parallel()
	fleet := fleettest.StartRobotWith(t, zoneStateClass)
	node := openNode(t, fleet)
	fleet.WaitUntilResolved(fleet.Publish(protocol.Publish{Priority: message.Normal, ContentType: "text/plain"}, nil))
	zones := waitForZones(fleet, node, "the robot may move", func(zones kernwick.Zones) bool { return zones.AllowsMotion(fleettest.Zone) })
	if zones.SafetyWaiting || node.CountUncommitted() != 1 {
		t.Errorf("zones = %+v with %d uncommitted entries", zones, node.CountUncommitted())
	}
	closureID := fleet.CloseZone("door", protocol.ZonePayload{})
	waitUntilChanged(t, fleet, zones)
	fleet.WaitUntil("the zone is clear", func() bool { return fleet.GetZoneClearance(protocol.LevelDelivered).Clear })
	zones = node.Zones()
	if zones.AllowsMotion("z02", fleettest.Zone) || fleet.GetZoneClearance(protocol.LevelApplied).Clear {
		t.Fatalf("the robot may move in a clear zone, or the unacknowledged state %+v is applied", zones)
	}
	waitForZones(fleet, node, "the robot may move elsewhere", func(zones kernwick.Zones) bool { return zones.AllowsMotion("z02") })
	skipped, gap := zones.ID, zones.ID
	skipped.Skipped, gap.GapStart = true, gap.Sequence
	if node.AcknowledgeZones(skipped) == nil || node.AcknowledgeZones(gap) == nil {
		t.Errorf("%s or %s is accepted as an acknowledgement", skipped, gap)
	}
	fleettest.RequireSuccess(t, node.AcknowledgeZones(zones.ID))
	fleet.WaitUntil("the state is applied", func() bool { return fleet.GetZoneClearance(protocol.LevelApplied).Clear })
	fleet.ReleaseZone("door", closureID, protocol.ZonePayload{})
	waitForZones(fleet, node, "the zone is open", func(zones kernwick.Zones) bool { return zones.AllowsMotion(fleettest.Zone) })
}

func TestNewRestartedOrWipedRobotIsReadyOnlyWithTheStandingClosure(t *testing.T) {
	t.Parallel()
	fleet := fleettest.StartRobotWith(t, zoneStateClass)
	fleet.CloseZone("door", protocol.ZonePayload{ContentType: "text/plain", Data: []byte("spill")})
	for _, start := range []string{"new", "restarted", "wiped"} {
		if start == "wiped" {
			fleettest.RequireSuccess(t, os.RemoveAll(filepath.Join(filepath.Dir(fleet.DeviceConfig), "data")))
		}
		node := openNode(t, fleet)
		fleet.WaitUntil("the node is ready", node.Ready)
		zones := node.Zones()
		if !slices.Equal(zones.Closed, []string{fleettest.Zone}) || len(zones.Payloads) != 1 || string(zones.Payloads[0].Data) != "spill" {
			t.Errorf("the %s robot is ready with %+v", start, zones)
		}
		fleettest.RequireSuccess(t, node.Close())
	}
}

func TestZonesAllowNoMotionAfterTheirValidityOrClose(t *testing.T) {
	t.Parallel()
	fleet := fleettest.StartRobotWith(t, zoneStateClass)
	node := openNode(t, fleet)
	earlier := waitUntilCurrent(fleet, node)
	fleettest.RequireSuccess(t, fleet.Gateway.Close())
	time.Sleep(2 * time.Second)
	zones := node.Zones()
	if earlier.AllowsMotion() || zones.Current || zones.ValidFor != 0 || zones.Problem == "" {
		t.Errorf("max_staleness after the gateway stopped, %+v or %+v allows motion", earlier, zones)
	}
	fleettest.RequireSuccess(t, node.Close())
	waitUntilChanged(t, fleet, zones)
	if node.Zones().AllowsMotion() || (kernwick.Zones{}).AllowsMotion() {
		t.Error("a closed node or the zero value allows motion")
	}
}

func TestClassWithoutZoneStateIsNeverCurrent(t *testing.T) {
	t.Parallel()
	fleet := fleettest.StartRobot(t)
	node := openNode(t, fleet)
	fleet.WaitUntil("the node is ready", node.Ready)
	if zones := node.Zones(); zones.Current || !strings.Contains(zones.Problem, "zone_state") {
		t.Errorf("zones = %+v", zones)
	}
}

func TestSuspendThatTheClockOmitsEndsTheValidity(t *testing.T) {
	t.Parallel()
	fleet := fleettest.StartRobotWith(t, zoneStateClass)
	node, counter := openNode(t, fleet), strings.NewReader("9\n")
	node.SetSuspendCounter(counter)
	waitUntilCurrent(fleet, node)
	counter.Reset("10\n")
	waitUntilCurrent(fleet, node)
	fleettest.RequireSuccess(t, fleet.Gateway.Close())
	counter.Reset("11\n")
	if zones, health := node.Zones(), node.Health(); zones.Current || health.Staleness != kernwick.UnknownStaleness {
		t.Errorf("after a suspend, zones = %+v and health = %+v", zones, health)
	}
}

func TestOpenRefusesToSkipAConfiguredDecoder(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{socket_decoders: [text/plain, application/*]}")
	accept := func(*kernwick.Message) error { return nil }
	node, err := kernwick.Open(fleet.DeviceConfig, kernwick.WithDecoder("application/*", accept))
	if err == nil {
		t.Fatal(errors.Join(errors.New("the node started without a decoder for text/plain"), node.Close()))
	} else if !strings.Contains(err.Error(), "text/plain") {
		t.Errorf("error = %v", err)
	}
	openNode(t, fleet, kernwick.WithDecoder("application/*", accept), kernwick.WithDecoder("text/*", accept))
}
