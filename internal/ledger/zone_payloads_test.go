package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/fsm/zones"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

func TestPayloadOfAReleaseThatLeavesTheZoneClosedIsNeverSent(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	first, second := c.closeZone("first", ""), c.closeZone("second", "")
	c.mustCall(newRelease("first", first, "open"))
	c.mustCall(newRelease("second", second, ""))
	c.runFor(2 * zones.ZoneBroadcastInterval)
	ledgertest.ExpectEqual(t, "payload messages", 0, len(c.listRetained(payloadSender, ledgertest.Robot0)))
}

func TestNewSubscriberGetsTheStandingPayloadsAgain(t *testing.T) {
	c := newZoneCluster(t, roster.ClassSettings{})
	c.closeZone("door", "closed")
	c.runFor(time.Second)
	c.declareRobotClass(stateReader)
	c.runFor(time.Second)
	ledgertest.ExpectEqual(t, "payload messages", 2, len(c.listRetained(payloadSender, ledgertest.Robot0)))
}

func TestCloseMayUseTheBytesOfTheReopeningThatItWithdraws(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	zones := make([]string, zonestate.MaxSitePayloadBytes/zonestate.MaxPayloadBytes)
	for i := range zones {
		zones[i] = fmt.Sprint("zone-", i)
	}
	c.mustCall(&protocol.Request{Operation: &protocol.DeclareZones{Zones: zones}})
	payload := protocol.ZonePayload{Data: make([]byte, zonestate.MaxPayloadBytes)}
	for _, name := range zones {
		id := c.mustCall(&protocol.Request{Operation: &protocol.CloseZone{Zone: name, Holder: "door"}}).ClosureID
		c.mustCall(&protocol.Request{Operation: &protocol.ReleaseZone{Zone: name, Holder: "door", ClosureID: id, Payload: payload}})
	}
	ledgertest.ExpectError(t, c.callLeader(&protocol.Request{Operation: &protocol.CloseZone{Zone: "z0", Holder: "door", Payload: payload}}).getLast().Err, protocol.NoCapacity, "body")
	c.mustCall(&protocol.Request{Operation: &protocol.CloseZone{Zone: zones[0], Holder: "door", Payload: payload}})
}

func TestDeferredPublicationLeavesNoStateOutsideSnapshots(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.runFor(time.Second)
	c.restartAll(0)
	c.closeZone("door", "")
	zones := &c.waitForLeader().replica.state.Zones
	if zones.Unpublished == nil || !zones.Urgent.IsEmpty() {
		t.Fatalf("Unpublished is %v and urgent is %v, expected a deferred change and no urgent members", zones.Unpublished, zones.Urgent)
	}
}

func TestStateNamesTheContentTypeOfAPayloadWhoseBytesAnotherHolderHasUsed(t *testing.T) {
	c, data := newZoneCluster(t, stateReader), []byte("closed")
	closeWith := func(holder, contentType string) string {
		closure := &protocol.CloseZone{Zone: "z0", Holder: holder, Payload: protocol.ZonePayload{ContentType: contentType, Data: data}}
		return c.mustCall(&protocol.Request{Caller: "door", Operation: closure}).ClosureID
	}
	closeWith("a", "text/plain")
	c.mustCall(newRelease("b", closeWith("b", "text/csv"), ""))
	c.expectLatestMessage(stateSender, ledgertest.Robot0,
		`{"max_staleness_ms":2000,"closed":["z0"],"payloads":[{"zone":"z0","holder":"a","sha256":"`+message.ComputeDigest(data).String()+`","content_type":"text/plain"}]}`)
}
