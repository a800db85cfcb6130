package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func TestReceiptOfAnEarlierStartClearsNoZoneAfterAColdStart(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	query := c.publishConfirmedClosure()
	earlier := c.registerStart()
	c.registerStart()
	c.restartAll(time.Second)
	c.runFor(2 * core.WitnessTimeout)
	c.expectClearance(query, "robot-0:restarted")
	leader := c.waitForLeader()
	leader.replica.MergeFacts(leader.getTime(), "s00", []receipt.Fact{ledgertest.NewFact(query.ID, receipt.Delivered, earlier, ledgertest.Robot0)}, true)
	c.runFor(time.Second)
	c.expectClearance(query, "robot-0:restarted")
}
