package mqttbridge

import (
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// closureFixture is a robot in a closed zone. Its consumer has not acknowledged any zone state.
type closureFixture struct {
	*fixture
	gateways *client.Client
	robot    *consumer
}

func startClosureFixture(t *testing.T) *closureFixture {
	t.Parallel()
	f := &closureFixture{fixture: startDevice(t, fleettest.StartRobotWith(t, "{zone_state: true}"), CommitOnAck)}
	f.gateways, _ = f.ServeAPI()
	f.robot = f.connectConsumer("kernwick/device/zones")
	f.startBridge()
	f.robot.waitForZones()
	_, err := f.gateways.CloseZone(f.Context, client.Closure{Site: "s00", Zone: fleettest.Zone, Holder: "door"})
	fleettest.RequireSuccess(t, err)
	return f
}

func (f *closureFixture) isClear(level client.Level) bool {
	clearance, err := f.gateways.GetZoneClearance(f.Context, "s00", fleettest.Zone, level)
	fleettest.RequireSuccess(f.t, err)
	return clearance.Clear
}

// loseZoneAck restarts the broker without its sessions, and acknowledges the closure before the bridge subscribes again.
// It returns after the bridge has forwarded a later acknowledgement, which is that of an entry.
func (f *closureFixture) loseZoneAck() (lostID string) {
	lostID = f.robot.waitForZones(fleettest.Zone).ID
	f.stopBridge()
	f.killBroker()
	f.startBroker("allow_anonymous true")
	f.robot = f.connectConsumer("kernwick/device/zones")
	response, err := f.robot.client.Publish(f.Context, &paho.Publish{Topic: "kernwick/device/ack", QoS: 1, Payload: []byte(lostID)})
	fleettest.RequireSuccess(f.t, err)
	if response.ReasonCode != packets.PubackNoMatchingSubscribers {
		f.t.Fatalf("PUBACK reason code = %#x, expected %#x", response.ReasonCode, packets.PubackNoMatchingSubscribers)
	}
	entryConsumer := f.connectConsumer("kernwick/device/messages/#")
	f.startBridge()
	entryID := f.Publish(protocol.Publish{}, nil)
	entryConsumer.receiveEntry(entryID)
	entryConsumer.sendAck(entryID.String())
	f.WaitUntilApplied(entryID)
	f.WaitUntil("the closure is delivered", func() bool { return f.isClear(client.LevelDelivered) })
	return lostID
}

func TestConsumerThatAcknowledgesEachZonePublicationRepairsALostAck(t *testing.T) {
	f := startClosureFixture(t)
	f.loseZoneAck()
	if f.isClear(client.LevelApplied) {
		t.Fatal("the closure is applied although the bridge has received no acknowledgement of it")
	}
	f.robot.latestZones.Store(nil)
	f.WaitUntil("the closure is applied", func() bool {
		if notice := f.robot.latestZones.Swap(nil); notice != nil {
			_, err := f.robot.client.Publish(f.Context, &paho.Publish{Topic: "kernwick/device/ack", QoS: 0, Payload: []byte(notice.ID)})
			fleettest.RequireSuccess(t, err)
		}
		return f.isClear(client.LevelApplied)
	})
}

func TestConsumerThatAcknowledgesEachZoneIDOnceSurvivesABrokerRestart(t *testing.T) {
	f := startClosureFixture(t)
	for lastID := f.loseZoneAck(); !f.isClear(client.LevelApplied); {
		f.WaitUntil("the state has another id, or is applied", func() bool {
			return f.robot.waitForZones(fleettest.Zone).ID != lastID || f.isClear(client.LevelApplied)
		})
		lastID = f.robot.waitForZones(fleettest.Zone).ID
		f.robot.sendAck(lastID)
	}
}

func TestZoneIDChangesOnlyWhileItIsUnacknowledged(t *testing.T) {
	var ids zoneIDs
	id, now := kernwick.ID{Sender: "s00/kernwick.zones", Epoch: 1, Sequence: 1}, monotonic.Time(time.Hour)
	first := ids.formatID(now, id, true)
	if first != id.String() || ids.formatID(now.Add(zoneAckTimeout-1), id, true) != first {
		t.Errorf("the id %s changed before the timeout", first)
	}
	second := ids.formatID(now.Add(zoneAckTimeout), id, true)
	if parsed, _ := parseZoneAck([]byte(second)); second == first || parsed != id || ids.formatID(now.Add(time.Hour), id, false) != second {
		t.Errorf("the id after the timeout is %s, expected another text of %s that then stays", second, first)
	}
}
