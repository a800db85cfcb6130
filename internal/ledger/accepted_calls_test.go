package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestDelayedCopyOfAPurgedPublishIsRefusedWhateverTheWallClock(t *testing.T) {
	for _, wallOffset := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		c := newTestCluster(t, protocol.Limits{History: time.Second})
		publish := ledgertest.NewPublish("class=robot", func(p *protocol.Publish) { p.Retention = time.Second })
		accepted := &protocol.Request{Nonce: 1, Ticket: c.mustCall(&protocol.Request{Operation: &protocol.TicketQuery{}}).Ticket, Operation: publish}
		c.mustCall(accepted)
		for _, node := range c.nodes {
			node.wallOffset = wallOffset
		}
		c.waitUntil("the purge", func() bool { return c.waitForLeader().replica.state.CountMessages() == 0 })
		refusal := c.callLeader(accepted).getLast()
		ledgertest.ExpectError(t, refusal.Err, protocol.Gone, protocol.TicketParameter)
		c.mustCall(&protocol.Request{Nonce: 2, Ticket: refusal.Ticket, Operation: publish})
	}
}
