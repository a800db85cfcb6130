package mqttbridge

import (
	"slices"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/device/local"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// waitForZones returns a valid notice that has the closed zones.
func (c *consumer) waitForZones(closedZones ...string) (notice *zonesNotice) {
	c.t.Helper()
	c.WaitUntil("the zone state is current", func() bool {
		notice = c.latestZones.Load()
		return notice != nil && notice.Current && notice.isValid(c.t) && slices.Equal(notice.Closed, closedZones)
	})
	return notice
}

func TestRebootedRobotLearnsAndAcknowledgesAStandingClosure(t *testing.T) {
	t.Parallel()
	f := startDevice(t, fleettest.StartRobotWith(t, "{zone_state: true}"), CommitOnAck)
	gateways, _ := f.ServeAPI()
	isClear := func(level client.Level) bool {
		clearance, err := gateways.GetZoneClearance(f.Context, "s00", fleettest.Zone, level)
		fleettest.RequireSuccess(t, err)
		return clearance.Clear
	}
	f.Publish(protocol.Publish{}, nil) // An entry that is never acknowledged must not delay the zone state.
	robot, stopBridge := f.connectConsumer("kernwick/device/zones"), f.startBridge()
	openState := robot.waitForZones().ID
	_, err := gateways.CloseZone(f.Context, client.Closure{Site: "s00", Zone: fleettest.Zone, Holder: "door"})
	fleettest.RequireSuccess(t, err)
	for _, isRebooted := range []bool{false, true} {
		if isRebooted {
			stopBridge()
			f.stopNode()
			f.killBroker()
			f.startBroker("allow_anonymous true")
			f.startNode()
			robot, stopBridge = f.connectConsumer("kernwick/device/zones"), f.startBridge()
		}
		closedState := robot.waitForZones(fleettest.Zone).ID
		futureState, _ := parseZoneAck([]byte(closedState))
		futureState.Sequence += 100
		robot.sendAck(openState)
		robot.sendAck(futureState.String())
		f.WaitUntil("the closure is delivered", func() bool { return isClear(client.LevelDelivered) })
		f.connectConsumer("kernwick/device/zones").waitForZones(fleettest.Zone)
		if isClear(client.LevelApplied) {
			t.Fatal("the closure is applied without an acknowledgement since the start")
		}
		robot.sendAck(closedState)
		f.WaitUntil("the closure is applied", func() bool { return isClear(client.LevelApplied) })
	}
	f.stopNode()
	f.WaitUntil("the zone state has lapsed", func() bool { return !robot.latestZones.Load().isValid(t) })
}

func TestZoneStateThatIsAcknowledgedWhileTheBridgeIsAwayIsApplied(t *testing.T) {
	t.Parallel()
	f := startDevice(t, fleettest.StartRobotWith(t, "{zone_state: true}"), CommitOnAck)
	gateways, _ := f.ServeAPI()
	robot, stopBridge := f.connectConsumer("kernwick/device/zones"), f.startBridge()
	robot.waitForZones()
	_, err := gateways.CloseZone(f.Context, client.Closure{Site: "s00", Zone: fleettest.Zone, Holder: "door"})
	fleettest.RequireSuccess(t, err)
	closedState := robot.waitForZones(fleettest.Zone).ID
	stopBridge()
	robot.sendAck(closedState)
	f.startBridge()
	f.WaitUntil("the closure is applied", func() bool {
		clearance, err := gateways.GetZoneClearance(f.Context, "s00", fleettest.Zone, client.LevelApplied)
		fleettest.RequireSuccess(t, err)
		return clearance.Clear
	})
}

func TestBridgeForwardsThroughABrokerThatAllowsItOneConnection(t *testing.T) {
	for name, setting := range map[string]string{"one client ID": "use_username_as_clientid true", "connection limit": "max_connections 2"} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, CommitOnAck)
			f.killBroker()
			f.startBroker("allow_anonymous true\n" + setting)
			f.config.Username, f.bridgeUsername = "robot", "bridge"
			robot := f.connectConsumer("kernwick/device/messages/#")
			f.startBridge()
			id := f.Publish(protocol.Publish{}, nil)
			robot.receiveEntry(id)
			robot.sendAck(id.String())
			f.WaitUntilApplied(id)
		})
	}
}

func TestHeldSitePermitsNoMotionThroughTheSocketOrTheBridge(t *testing.T) {
	t.Parallel()
	f := startDevice(t, fleettest.StartRobotWith(t, "{zone_state: true}"), CommitOnAck)
	gateways, _ := f.ServeAPI()
	robot := f.connectConsumer("kernwick/device/zones")
	f.startBridge()
	robot.waitForZones()
	// Evidence of an unknown epoch halts the ledger, which permits a recovery.
	for _, operation := range []protocol.Operation{
		&protocol.FeedWitness{Site: "s00", Epoch: charter.FirstNumber.BaseEpoch() + 1<<20},
		&protocol.BeginHistory{Request: charter.Request{Kind: charter.Recover}},
	} {
		fleettest.RequireSuccess(t, f.Gateway.Call(f.Context, "s00", &protocol.Request{Operation: operation}, func(*protocol.Response) bool { return false }))
	}
	_, err := gateways.CloseZone(f.Context, client.Closure{Site: "s00", Zone: fleettest.Zone, Holder: "door"})
	fleettest.RequireSuccess(t, err)
	f.WaitUntil("only the hold blocks the zone", func() bool {
		notice := robot.latestZones.Load()
		if len(notice.Closed) == 0 {
			return false
		}
		if notice.Current || notice.isValid(t) {
			t.Fatalf("notice = %+v, expected none that permits motion", notice)
		}
		robot.sendAck(notice.ID)
		fleettest.RequireSuccess(t, apitest.MoveMember(f.Context, gateways, "s00", "device", fleettest.Zone))
		clearance, err := gateways.GetZoneClearance(f.Context, "s00", fleettest.Zone, client.LevelApplied)
		return err == nil && clearance.Cause == client.CauseHeld && len(clearance.Blocking) == 0 && strings.Contains(notice.Problem, "held")
	})
	socket := local.NewClient(f.config.SocketPath)
	defer socket.Close()
	zones, err := socket.GetZones(f.Context, "", 0)
	if err != nil || zones.Current || zones.ValidForMilliseconds != 0 || !slices.Equal(zones.Closed, []string{fleettest.Zone}) {
		t.Errorf("zones = %+v with error %v, expected the closure and no validity", zones, err)
	}
}

func TestOnlyAnIDOfTheZonesTopicAcknowledgesAZoneState(t *testing.T) {
	const id = "s00~kernwick.zones~1k2j~42"
	for suffix, isHandled := range map[string]bool{"": true, ":86401000": true, ":skipped": false, ":86401000:skipped": false} {
		if parsed, isZoneState := parseZoneAck([]byte(id + suffix)); !isZoneState || parsed.Skipped == isHandled {
			t.Errorf("%s%s is parsed as %+v (zone state: %t), expected handled: %t", id, suffix, parsed, isZoneState, isHandled)
		}
	}
}
