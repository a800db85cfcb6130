package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/ticket"
)

func newSenderWatch(firstSequence uint64, resumed ticket.Ticket) *protocol.Request {
	return &protocol.Request{Operation: &protocol.StatusQuery{Watch: true, Sender: &protocol.SenderQuery{Sender: ledgertest.TestSender, FirstSequence: firstSequence, Ticket: resumed}}}
}

func listSequences(page *protocol.SenderEvents) (sequences []uint64) {
	for i := range page.Messages {
		sequences = append(sequences, page.Messages[i].ID.Serial.Sequence)
	}
	return sequences
}

func TestSenderWatchNamesPurgedSequences(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{History: time.Second})
	for _, retention := range []time.Duration{time.Second, time.Second, time.Hour, time.Second} {
		c.mustCall(&protocol.Request{Operation: ledgertest.NewPublish("class=robot", func(p *protocol.Publish) { p.Retention = retention })})
	}
	c.waitUntil("the purge", func() bool { return c.waitForLeader().replica.state.CountMessages() == 1 })
	page := c.mustCall(newSenderWatch(1, ticket.Ticket{})).Sender
	ledgertest.ExpectEqual(t, "sequences", []uint64{3}, listSequences(page))
	ledgertest.ExpectEqual(t, "purged ranges", [][2]uint64{{1, 2}, {4, 4}}, page.Purged)
}

func TestSenderWatchWaitsForItsCaller(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	c.mustCall(&protocol.Request{Operation: ledgertest.NewPublish("class=robot")})
	isBacklogged, request := true, newSenderWatch(1, ticket.Ticket{})
	request.IsCallerBacklogged = func() bool { return isBacklogged }
	watch := c.waitForLeader().submitRequest(request)
	c.runFor(time.Second)
	ledgertest.ExpectEqual(t, "responses during the backlog", 0, len(watch.responses))
	isBacklogged = false
	c.runFor(100 * time.Millisecond)
	ledgertest.ExpectEqual(t, "sequences", []uint64{1}, listSequences(watch.getLast().Sender))
}

func TestSenderWatchResumesByItsTicketAfterAColdStart(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	c.mustCall(&protocol.Request{Operation: ledgertest.NewPublish("class=robot")})
	resumed := c.mustCall(newSenderWatch(1, ticket.Ticket{})).Sender.Ticket
	c.restartAll(time.Second)
	c.mustCall(&protocol.Request{Operation: ledgertest.NewPublish("class=robot")})
	page := c.mustCall(newSenderWatch(2, resumed)).Sender
	ledgertest.ExpectEqual(t, "sequences", []uint64{2}, listSequences(page))
	ledgertest.ExpectEqual(t, "rewound", false, page.IsRewound)
	page = c.mustCall(newSenderWatch(2, ticket.Ticket{})).Sender
	ledgertest.ExpectEqual(t, "sequences without a ticket", []uint64{1, 2}, listSequences(page))
	ledgertest.ExpectEqual(t, "rewound without a ticket", true, page.IsRewound)
}
