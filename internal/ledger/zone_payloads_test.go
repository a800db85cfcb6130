package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

func TestPayloadOfAReleaseThatLeavesTheZoneClosedIsNeverSent(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	first, second := c.closeZone("first", ""), c.closeZone("second", "")
	c.mustCall(newRelease("first", first, "open"))
	c.mustCall(newRelease("second", second, ""))
	c.runFor(2 * zoneBroadcastInterval)
	expectEqual(t, "payload messages", 0, len(c.listRetained(payloadSender, robot0)))
}

func TestNewSubscriberGetsTheStandingPayloadsAgain(t *testing.T) {
	c := newZoneCluster(t, roster.ClassSettings{})
	c.closeZone("door", "closed")
	c.runFor(time.Second)
	c.declareRobotClass(stateReader)
	c.runFor(time.Second)
	expectEqual(t, "payload messages", 2, len(c.listRetained(payloadSender, robot0)))
}

func TestCloseMayUseTheBytesOfTheReopeningThatItWithdraws(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	zones := make([]string, zonestate.MaxSitePayloadBytes/zonestate.MaxPayloadBytes)
	for i := range zones {
		zones[i] = fmt.Sprint("zone-", i)
	}
	c.mustCall(&Request{Operation: &DeclareZones{Zones: zones}})
	payload := ZonePayload{Data: make([]byte, zonestate.MaxPayloadBytes)}
	for _, name := range zones {
		id := c.mustCall(&Request{Operation: &CloseZone{Zone: name, Holder: "door"}}).ClosureID
		c.mustCall(&Request{Operation: &ReleaseZone{Zone: name, Holder: "door", ClosureID: id, Payload: payload}})
	}
	expectError(t, c.callLeader(&Request{Operation: &CloseZone{Zone: "z0", Holder: "door", Payload: payload}}).getLast().Err, NoCapacity, "body")
	c.mustCall(&Request{Operation: &CloseZone{Zone: zones[0], Holder: "door", Payload: payload}})
}

func TestDeferredPublicationLeavesNoStateOutsideSnapshots(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.runFor(time.Second)
	c.restartAll(0)
	c.closeZone("door", "")
	zones := &c.waitForLeader().replica.state.zones
	if zones.Unpublished == nil || !zones.urgent.IsEmpty() {
		t.Fatalf("Unpublished is %v and urgent is %v, expected a deferred change and no urgent members", zones.Unpublished, zones.urgent)
	}
}
