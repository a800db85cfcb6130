package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ticket"
)

func newSenderWatch(firstSequence uint64, resumed ticket.Ticket) *Request {
	return &Request{Operation: &StatusQuery{Watch: true, Sender: &SenderQuery{Sender: testSender, FirstSequence: firstSequence, Ticket: resumed}}}
}

func listSequences(page *SenderEvents) (sequences []uint64) {
	for i := range page.Messages {
		sequences = append(sequences, page.Messages[i].ID.Serial.Sequence)
	}
	return sequences
}

func TestSenderWatchNamesPurgedSequences(t *testing.T) {
	c := newTestCluster(t, Limits{History: time.Second})
	for _, retention := range []time.Duration{time.Second, time.Second, time.Hour, time.Second} {
		c.mustCall(&Request{Operation: newPublish("class=robot", func(p *Publish) { p.Retention = retention })})
	}
	c.waitUntil("the purge", func() bool { return c.waitForLeader().replica.state.countMessages() == 1 })
	page := c.mustCall(newSenderWatch(1, ticket.Ticket{})).Sender
	expectEqual(t, "sequences", []uint64{3}, listSequences(page))
	expectEqual(t, "purged ranges", [][2]uint64{{1, 2}, {4, 4}}, page.Purged)
}

func TestSenderWatchWaitsForItsCaller(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.mustCall(&Request{Operation: newPublish("class=robot")})
	isBacklogged, request := true, newSenderWatch(1, ticket.Ticket{})
	request.IsCallerBacklogged = func() bool { return isBacklogged }
	watch := c.waitForLeader().submitRequest(request)
	c.runFor(time.Second)
	expectEqual(t, "responses during the backlog", 0, len(watch.responses))
	isBacklogged = false
	c.runFor(100 * time.Millisecond)
	expectEqual(t, "sequences", []uint64{1}, listSequences(watch.getLast().Sender))
}

func TestSenderWatchResumesByItsTicketAfterAColdStart(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.mustCall(&Request{Operation: newPublish("class=robot")})
	resumed := c.mustCall(newSenderWatch(1, ticket.Ticket{})).Sender.Ticket
	c.restartAll(time.Second)
	c.mustCall(&Request{Operation: newPublish("class=robot")})
	page := c.mustCall(newSenderWatch(2, resumed)).Sender
	expectEqual(t, "sequences", []uint64{2}, listSequences(page))
	expectEqual(t, "rewound", false, page.IsRewound)
	page = c.mustCall(newSenderWatch(2, ticket.Ticket{})).Sender
	expectEqual(t, "sequences without a ticket", []uint64{1, 2}, listSequences(page))
	expectEqual(t, "rewound without a ticket", true, page.IsRewound)
}

// Nothing tells this ledger of its loss, and the sender has reached the lost sequence again.
func TestSenderWatchSkipsNoSequenceThatALossHasReused(t *testing.T) {
	f := newFixture(t)
	f.mustPublish(newPublish("class=robot"))
	kept, snapshot := f.takeTicket(), serializeView(t, f.captureSnapshot())
	f.mustPublish(newPublish("class=robot"))
	lost := f.takeTicket()
	decoded, err := f.decodeSnapshot(snapshot, &messageView{})
	expectEqual(t, "error", nil, err)
	f.state = decoded.finishRestore()
	f.setEpoch(f.Epoch + 1<<20)
	for range 3 {
		f.mustPublish(newPublish("class=robot"))
	}
	for name, test := range map[string]struct {
		query         SenderQuery
		expectedFirst uint64
		isRewound     bool
	}{
		"new watch":                {SenderQuery{}, 1, false},
		"kept ticket":              {SenderQuery{FirstSequence: 2, Ticket: kept}, 2, false},
		"lost ticket":              {SenderQuery{FirstSequence: 3, Ticket: lost}, 1, true},
		"lost ticket at the start": {SenderQuery{FirstSequence: 1, Ticket: lost}, 1, true},
		"no ticket":                {SenderQuery{FirstSequence: 3}, 1, true},
		"unused sequence":          {SenderQuery{FirstSequence: 6, Ticket: f.takeTicket()}, 1, true},
	} {
		test.query.Sender = testSender
		if first, isRewound := f.findWatchStart(&test.query); first != test.expectedFirst || isRewound != test.isRewound {
			t.Errorf("%s: the watch starts at %d with isRewound %t", name, first, isRewound)
		}
	}
}

func TestSenderWatchIsRewoundByTheRecoveredTailOfADeposedLeader(t *testing.T) {
	deposed, elected := newFixture(t), newFixture(t)
	shared := deposed.takeTicket()
	elected.applyElection()
	for _, f := range []*fixture{deposed, elected} {
		f.mustPublish(newPublish("class=robot"))
	}
	deposed.recoverHistory(0)
	deposed.stampAndApply(&command{Epoch: 9})
	_, isRewound := deposed.findWatchStart(&SenderQuery{Sender: testSender, FirstSequence: 2, Ticket: elected.takeTicket()})
	expectEqual(t, "rewound with a ticket of the successor", true, isRewound)
	_, isRewound = deposed.findWatchStart(&SenderQuery{Sender: testSender, FirstSequence: 1, Ticket: shared})
	expectEqual(t, "rewound with a ticket from before the election", false, isRewound)
}
