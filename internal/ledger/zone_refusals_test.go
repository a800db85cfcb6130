package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func TestRobotThatDoesNotAcceptThePayloadBlocksBeforeItsRefusal(t *testing.T) {
	c := newZoneCluster(t, roster.ClassSettings{})
	c.mustCall(&Request{Operation: &Register{Member: robot1, Nonce: 2, Expected: firstStart, Capabilities: identity.Capabilities{ContentTypes: []string{"application/json"}}}})
	c.mustCall(&Request{Operation: &CloseZone{Zone: "z0", Holder: "door", Payload: ZonePayload{ContentType: "text/plain", Data: []byte("closed")}}})
	c.confirmLatestMessage(payloadSender, 1, robot0, robot2)
	c.runFor(5 * time.Second)
	c.expectClearance(zoneQuery, "robot-1:refused")
}

func TestRefusalOfAPayloadCountsUntilTheRobotConfirmsIt(t *testing.T) {
	c := newZoneCluster(t, roster.ClassSettings{})
	c.closeZone("door", "closed")
	c.runFor(5 * time.Second)
	c.confirmLatestMessage(payloadSender, 1, robot0, robot2)
	c.mergeFact(newFact(c.findLatestMessage(payloadSender, robot1).getID(), receipt.Refused, 1, robot1))
	c.restartRobot(robot1)
	c.runFor(5 * time.Second)
	c.expectClearance(zoneQuery, "robot-1:refused")
	c.confirmLatestMessage(payloadSender, 2, robot1)
	c.expectClearance(zoneQuery, "clear")
}

func TestRefusalOfAStateCountsUntilTheRobotConfirmsOne(t *testing.T) {
	for _, isSuperseded := range []bool{false, true} {
		c := newZoneCluster(t, newGuaranteedClass(time.Second))
		c.closeZone("door", "")
		refusal := newFact(c.findLatestMessage(stateSender, robot0).getID(), receipt.Refused, 1, robot0)
		if isSuperseded {
			c.closeZone("second", "")
		}
		c.mergeFact(refusal)
		c.closeZone("third", "")
		c.runFor(5 * time.Second)
		c.expectClearance(zoneQuery, "robot-0:refused")
		c.confirmLatestMessage(stateSender, 1, robot0)
		c.restartRobot(robot0)
		c.runFor(5 * time.Second)
		c.expectClearance(zoneQuery, "clear")
	}
}
