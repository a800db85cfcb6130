package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func TestAppliedFactsAreMergedUnlessACallerWaitsForThem(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	id, leader := c.mustCall(&protocol.Request{Operation: ledgertest.NewPublish("site=s00,class=robot")}).Status.ID, c.waitForLeader()
	reportApplied := func(robot memberset.Index) {
		leader.replica.MergeFacts(leader.getTime(), "s00", []receipt.Fact{ledgertest.NewFact(id, receipt.Applied, 1, robot)}, false)
		leader.deadline = 0
		c.runFor(4 * factSpacing)
	}
	countApplied := func() int {
		return c.mustCall(&protocol.Request{Operation: &protocol.StatusQuery{ID: id}}).Status.Targets.Applied
	}
	reportApplied(ledgertest.Robot0)
	reportApplied(ledgertest.Robot1)
	ledgertest.ExpectEqual(t, "applied without a caller", 1, countApplied())
	c.runFor(appliedFactSpacing)
	ledgertest.ExpectEqual(t, "applied after the spacing", 2, countApplied())

	c.callLeader(&protocol.Request{Operation: &protocol.EventsQuery{ID: id}})
	c.runFor(appliedPollTimeout + time.Second)
	reportApplied(ledgertest.Robot2)
	reportApplied(ledgertest.Robot3)
	ledgertest.ExpectEqual(t, "applied during a watch", 4, countApplied())
}

func TestRepeatedAppliedFactIsNotQueued(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	id, leader := c.mustCall(&protocol.Request{Operation: ledgertest.NewPublish("site=s00,class=robot")}).Status.ID, c.waitForLeader()
	for _, isRepeated := range []bool{false, true} {
		leader.replica.MergeFacts(leader.getTime(), "s00", []receipt.Fact{ledgertest.NewFact(id, receipt.Applied, 1, ledgertest.Robot0)}, false)
		ledgertest.ExpectEqual(t, "the queue is empty", isRepeated, leader.replica.leadership.appliedFacts.isEmpty())
		leader.deadline = 0
		c.runFor(2 * appliedFactSpacing)
	}
}
