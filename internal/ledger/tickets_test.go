package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestTicketOutlivesAColdStartUnlessItsTimeCounts(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	earlier := c.mustCall(&protocol.Request{Operation: &protocol.TicketQuery{}}).Ticket
	c.restartAll(time.Second)
	c.runFor(time.Minute) // Ledger time passes that of the ticket.
	c.mustCall(&protocol.Request{Ticket: earlier, Operation: ledgertest.NewPublish("class=robot")})
	report := &protocol.Request{Ticket: earlier, Operation: &protocol.SetPositions{Positions: ledgertest.GetInitialPositions()}}
	refusal := c.callLeader(report).getLast()
	ledgertest.ExpectError(t, refusal.Err, protocol.PreconditionFailed, protocol.TicketParameter)
	report.Ticket = refusal.Ticket
	c.mustCall(report)
}

func TestTicketOutlivesAFailoverButNoRecovery(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	earlier := c.mustCall(&protocol.Request{Operation: &protocol.TicketQuery{}}).Ticket
	c.runFor(time.Second)
	former := c.waitForLeader()
	former.cutPower()
	c.mustCall(&protocol.Request{Ticket: earlier, Operation: &protocol.SetPositions{Positions: ledgertest.GetInitialPositions()}})
	survivor := c.waitForLeader()
	for _, node := range c.nodes {
		if node != survivor && node != former {
			node.cutPower()
		}
	}
	c.runFor(time.Minute)
	c.recoverSite(survivor)
	for _, delayed := range []protocol.Operation{
		&protocol.SetPositions{Positions: ledgertest.GetInitialPositions()}, &protocol.SetVoters{Names: []string{survivor.name}}, ledgertest.NewPublish("class=robot"),
	} {
		ledgertest.ExpectError(t, c.callLeader(&protocol.Request{Ticket: earlier, Operation: delayed}).getLast().Err, protocol.Gone, protocol.TicketParameter)
	}
}
