package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func TestRobotThatDoesNotAcceptThePayloadBlocksBeforeItsRefusal(t *testing.T) {
	c := newZoneCluster(t, roster.ClassSettings{})
	c.mustCall(&protocol.Request{Operation: &protocol.Register{Member: ledgertest.Robot1, Nonce: 2, Expected: ledgertest.FirstStart, Capabilities: identity.Capabilities{ContentTypes: []string{"application/json"}}}})
	c.mustCall(&protocol.Request{Operation: &protocol.CloseZone{Zone: "z0", Holder: "door", Payload: protocol.ZonePayload{ContentType: "text/plain", Data: []byte("closed")}}})
	c.confirmLatestMessage(payloadSender, 1, ledgertest.Robot0, ledgertest.Robot2)
	c.runFor(5 * time.Second)
	c.expectClearance(zoneQuery, "robot-1:refused")
}

func TestRefusalOfAPayloadCountsUntilTheRobotConfirmsIt(t *testing.T) {
	c := newZoneCluster(t, roster.ClassSettings{})
	c.closeZone("door", "closed")
	c.runFor(5 * time.Second)
	c.confirmLatestMessage(payloadSender, 1, ledgertest.Robot0, ledgertest.Robot2)
	c.mergeFact(ledgertest.NewFact(c.findLatestMessage(payloadSender, ledgertest.Robot1).GetID(), receipt.Refused, 1, ledgertest.Robot1))
	c.restartRobot(ledgertest.Robot1)
	c.runFor(5 * time.Second)
	c.expectClearance(zoneQuery, "robot-1:refused")
	c.confirmLatestMessage(payloadSender, 2, ledgertest.Robot1)
	c.expectClearance(zoneQuery, "clear")
}

func TestRefusalOfAStateCountsUntilTheRobotConfirmsOne(t *testing.T) {
	for _, isSuperseded := range []bool{false, true} {
		c := newZoneCluster(t, newGuaranteedClass(time.Second))
		c.closeZone("door", "")
		refusal := ledgertest.NewFact(c.findLatestMessage(stateSender, ledgertest.Robot0).GetID(), receipt.Refused, 1, ledgertest.Robot0)
		if isSuperseded {
			c.closeZone("second", "")
		}
		c.mergeFact(refusal)
		c.closeZone("third", "")
		c.runFor(5 * time.Second)
		c.expectClearance(zoneQuery, "robot-0:refused")
		c.confirmLatestMessage(stateSender, 1, ledgertest.Robot0)
		c.restartRobot(ledgertest.Robot0)
		c.runFor(5 * time.Second)
		c.expectClearance(zoneQuery, "clear")
	}
}
