package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/storage/store"
)

func newSenderWatch(firstSequence uint64, mark HistoryMark) *Request {
	return &Request{Operation: &StatusQuery{Watch: true, Sender: &SenderQuery{Sender: testSender, FirstSequence: firstSequence, Mark: mark}}}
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
	page := c.mustCall(newSenderWatch(1, HistoryMark{})).Sender
	expectEqual(t, "sequences", []uint64{3}, listSequences(page))
	expectEqual(t, "purged ranges", [][2]uint64{{1, 2}, {4, 4}}, page.Purged)
}

func TestResumedSenderWatchReportsReusedSequences(t *testing.T) {
	for name, test := range map[string]struct {
		isLost             bool
		withMark, withNone []uint64
	}{"rolled back": {true, []uint64{1, 2, 3}, []uint64{2, 3}}, "intact": {false, []uint64{3, 4}, []uint64{3, 4}}} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, Limits{})
			c.mustCall(&Request{Operation: newPublish("class=robot")})
			c.runFor(time.Second)
			watch := c.callLeader(newSenderWatch(1, HistoryMark{}))
			lost := c.restartFromDisks(func(node *testNode) *store.MemFS {
				if test.isLost {
					return node.disk.Clone()
				}
				return nil
			})
			mark, err := ParseHistoryMark(watch.getLast().Sender.Mark.String())
			expectEqual(t, "error", nil, err)
			c.mustCall(&Request{Operation: &lost.feed})
			c.mustCall(&Request{Operation: newPublish("class=robot")})
			c.mustCall(&Request{Operation: newPublish("class=robot")})
			page := c.mustCall(newSenderWatch(3, mark)).Sender
			expectEqual(t, "sequences with the mark", test.withMark, listSequences(page))
			expectEqual(t, "rewound", test.isLost, page.IsRewound)
			expectEqual(t, "sequences without a mark", test.withNone, listSequences(c.mustCall(newSenderWatch(3, HistoryMark{})).Sender))
		})
	}
}

func TestSenderWatchWaitsForItsCaller(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.mustCall(&Request{Operation: newPublish("class=robot")})
	isBacklogged, request := true, newSenderWatch(1, HistoryMark{})
	request.IsCallerBacklogged = func() bool { return isBacklogged }
	watch := c.waitForLeader().submitRequest(request)
	c.runFor(time.Second)
	expectEqual(t, "responses during the backlog", 0, len(watch.responses))
	isBacklogged = false
	c.runFor(100 * time.Millisecond)
	expectEqual(t, "sequences", []uint64{1}, listSequences(watch.getLast().Sender))
}

func TestSenderWatchWithoutAMarkRewindsFromASequenceThatTheLedgerLacks(t *testing.T) {
	c := newTestCluster(t, Limits{})
	lost := c.restartFromDisks(createEmptyDisk)
	watch := c.callLeader(newSenderWatch(lost.lastID.Serial.Sequence+1, HistoryMark{}))
	expectEqual(t, "rewound", true, watch.getLast().Sender.IsRewound)
	reused := c.mustCall(&Request{Operation: newPublish("class=robot")}).Status.ID
	c.runFor(100 * time.Millisecond)
	expectEqual(t, "sequences", []uint64{reused.Serial.Sequence}, listSequences(watch.getLast().Sender))
}

func TestSenderWatchWithoutAMarkRewindsUntilTheFirstReusedSequenceIsPurged(t *testing.T) {
	f := newMultiSiteFixture(t, 2)
	publishMessage := func() { f.mustPublish(newPublish("site=s00", func(p *Publish) { p.Retention = 3 * time.Hour })) }
	resumeLedger := func(isForced bool) {
		f.applyResumption(consensus.Resumption{IsForced: isForced, Voters: []consensus.Voter{{Name: "s00-gateway-0"}}})
		f.stampAndApply(&command{Epoch: 9})
		publishMessage()
	}
	expectStart := func(stage string, expected uint64) {
		t.Helper()
		f.restoreFromSnapshot()
		expectEqual(t, "start "+stage, expected, f.findWatchStart(&SenderQuery{Sender: testSender, FirstSequence: 3}))
	}
	publishMessage()
	resumeLedger(true)
	f.advanceTime(time.Hour)
	expectStart("after the history period", 2)
	resumeLedger(false)
	expectStart("after a cold start", 2)
	resumeLedger(true)
	resumeLedger(false)
	expectStart("after a second loss", 2)
	f.advanceTime(4 * time.Hour)
	f.advanceTime(time.Hour)
	expectStart("after the purge", 3)
}

func TestOpenSenderWatchWithoutAMarkRewindsWhenALossIsDetected(t *testing.T) {
	c := newTestCluster(t, Limits{})
	lost := c.restartFromDisks(createEmptyDisk)
	reused := c.mustCall(&Request{Operation: newPublish("class=robot")}).Status.ID
	watch := c.callLeader(newSenderWatch(lost.lastID.Serial.Sequence+1, HistoryMark{}))
	c.mustCall(&Request{Operation: &lost.feed})
	c.runFor(time.Second)
	expectEqual(t, "responses", 2, len(watch.responses))
	expectEqual(t, "rewound", true, watch.getLast().Sender.IsRewound)
	expectEqual(t, "sequences", []uint64{reused.Serial.Sequence}, listSequences(watch.getLast().Sender))
}

func TestSenderWatchFromTheFirstSequenceOfALostHistoryIsRewound(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.mustCall(&Request{Operation: newPublish("class=robot")})
	page := c.mustCall(newSenderWatch(1, HistoryMark{})).Sender
	resumed := newSenderWatch(page.ResumeSequence, page.Mark)
	expectEqual(t, "rewound in the same history", false, c.mustCall(resumed).Sender.IsRewound)
	c.restartFromDisks(createEmptyDisk)
	expectEqual(t, "rewound after the loss", true, c.mustCall(resumed).Sender.IsRewound)
}
