package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/receipt"
)

func TestReceiptOfAnEarlierStartClearsNoZoneAfterAColdStart(t *testing.T) {
	c := newTestCluster(t, Limits{})
	query := c.publishConfirmedClosure()
	earlier := c.registerStart()
	c.registerStart()
	c.restartAll(time.Second)
	c.runFor(2 * witnessTimeout)
	c.expectClearance(query, "robot-0:restarted")
	leader := c.waitForLeader()
	leader.replica.MergeFacts(leader.getTime(), "s00", []receipt.Fact{newFact(query.ID, receipt.Delivered, earlier, robot0)}, true)
	c.runFor(time.Second)
	c.expectClearance(query, "robot-0:restarted")
}
