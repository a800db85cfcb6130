package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ticket"
)

func newPublisherStep(publisherID uint64, key, after string) *Request {
	return &Request{Operation: newPublish("class=robot", func(p *Publish) { p.PublisherID, p.IdempotencyKey, p.After = publisherID, key, after })}
}

func TestOtherPublishersEvictNoAcceptedPredecessor(t *testing.T) {
	for _, isArchived := range []bool{false, true} {
		f, _ := newLapsingFixture(t)
		f.mustSubmit(newPublisherStep(1, "first", ""))
		if isArchived {
			f.advanceTime(time.Second)
			f.archiveAll(4)
		}
		for index := range maxNonceCount {
			f.mustSubmit(newPublisherStep(2, fmt.Sprint(index), ""))
		}
		f.restoreFromSnapshot()
		expectError(t, f.submitRequest(newPublisherStep(3, "second", "first")).err, PreconditionFailed, "after")
		f.mustSubmit(newPublisherStep(1, "second", "first"))
	}
}

func (f *fixture) newTicketedPublish(nonce uint64, key string) *Request {
	publish := newPublish("class=robot", func(p *Publish) { p.IdempotencyKey, p.Retention = key, time.Hour })
	return &Request{Nonce: nonce, Ticket: f.takeTicket(), Operation: publish}
}

func TestDelayedCopyOfAPurgedPublishIsRefused(t *testing.T) {
	for _, isArchived := range []bool{false, true} {
		f, _ := newLapsingFixture(t)
		retained, otherSender := f.newTicketedPublish(1, "retained"), f.newTicketedPublish(2, "new")
		otherSender.AsPublish().Sender = "s00/other"
		f.mustSubmit(retained)
		accepted := f.newTicketedPublish(3, "purged")
		id := f.mustSubmit(accepted).entry.getID()
		replay, inFlight := f.newTicketedPublish(4, "purged"), f.newTicketedPublish(5, "new")
		for range 2 {
			expectEqual(t, "ID of the replay", id, f.mustSubmit(replay).entry.getID())
		}
		f.mustSubmit(f.newTicketedPublish(6, "later"))
		if isArchived {
			f.advanceTime(time.Second)
			f.archiveAll(4)
		}
		f.restoreFromSnapshot()
		f.mustSubmit(&Request{Operation: &Expire{ID: id}})
		f.stampAndApply(&command{PurgeBefore: f.Stamp.Lower + 1})
		f.restoreFromSnapshot()

		expectError(t, f.submitRequest(accepted).err, Gone, TicketParameter)
		expectError(t, f.submitRequest(replay).err, Gone, TicketParameter)
		expectError(t, f.applyRejection(accepted, errorf(NoCapacity, "retention", "full")).err, Gone, TicketParameter)
		expectEqual(t, "isReplay of a retained message", true, f.mustSubmit(retained).isReplay)
		f.mustSubmit(inFlight)
		f.mustSubmit(otherSender)
		accepted.Ticket = ticket.Ticket{}
		expectEqual(t, "isReplay of a plain key after the purge", false, f.mustSubmit(accepted).isReplay)
	}
}

func TestDelayedCopyOfAPurgedPublishIsRefusedWhateverTheWallClock(t *testing.T) {
	for _, wallOffset := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		c := newTestCluster(t, Limits{History: time.Second})
		publish := newPublish("class=robot", func(p *Publish) { p.Retention = time.Second })
		accepted := &Request{Nonce: 1, Ticket: c.mustCall(&Request{Operation: &TicketQuery{}}).Ticket, Operation: publish}
		c.mustCall(accepted)
		for _, node := range c.nodes {
			node.wallOffset = wallOffset
		}
		c.waitUntil("the purge", func() bool { return c.waitForLeader().replica.state.countMessages() == 0 })
		refusal := c.callLeader(accepted).getLast()
		expectError(t, refusal.Err, Gone, TicketParameter)
		c.mustCall(&Request{Nonce: 2, Ticket: refusal.Ticket, Operation: publish})
	}
}
