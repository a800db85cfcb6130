package inbox

import (
	"io"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

func TestClosureLostOnAFailingDiskIsReportedAsMissing(t *testing.T) {
	f := openInbox(t, store.NewMemFS(), func(config *Config) { config.Site = closures.Site() })
	closure := newOffer(closures, 0, 1, 100)
	closure.Header.Priority = message.Safety
	f.sendOffers(closure)
	f.expectEntries("1")
	storetest.FlipBit(t, f.fs, closure.Payload)
	f.fs.SetWriteError(syscall.EIO)
	f.sendOffers(newOffer(patches, 0, 1, 100))
	f.inbox.Subscribe(nil)
	f.expectEntries("")
	f.RunFor(0)
	if count := f.inbox.CountUncommitted(); count != 1 || !f.inbox.HasLostSafety() {
		t.Errorf("%d entries are uncommitted, and the closure must count as lost", count)
	}
	f.expectLastAttach(2, 0)

	f.fs.SetWriteError(nil)
	f.RunFor(2 * time.Second)
	f.sendOffers(closure)
	if count := f.inbox.CountUncommitted(); count != 2 || f.inbox.HasLostSafety() {
		t.Errorf("%d entries are uncommitted, and the closure must count as held", count)
	}
}

func TestGapOfALaterEpochKeepsTheIntactMessagesInItsRange(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	offers := newChain(closures, 1, 6)
	offers[4].Header.ID.Serial.Epoch, offers[5].Previous.Epoch, offers[5].Header.ID.Serial.Epoch = 2, 2, 2
	f.sendOffers(offers...)
	f.expectEntries("1 2 3 4 5 6")
	storetest.FlipBit(t, f.fs, offers[1].Payload)
	f.inbox.Subscribe(nil)
	f.expectEntries("1")
	f.RunFor(0)
	f.sendGap(&wire.Gap{Previous: newSerial(1), Sender: closures, Epoch: 2, First: 2, Last: 6})
	f.expectEntries("expired:2-2 3 4 5 6")
}

func TestGapReplacesAMessageWithoutAVerdict(t *testing.T) {
	f := openInbox(t, store.NewMemFS(), withDecoder(func(header *message.Header, _ io.Reader) error {
		if header.ID.Serial.Sequence == 1 {
			return ErrDecoderUnavailable
		}
		return nil
	}))
	f.sendOffers(newChain(closures, 1, 2)...)
	f.expectEntries("")
	f.sendGap(newGap(0, 1, 1))
	f.expectEntries("expired:1-1 2")
}

// rewindToFirstMessage returns an inbox whose first message is corrupt, and precedes a gap and a safety message.
func rewindToFirstMessage(t *testing.T, priority message.Priority, site string) *fixture {
	f, offers := openInbox(t, store.NewMemFS(), func(config *Config) { config.Site = site }), newChain(closures, 1, 3)
	offers[0].Header.Priority, offers[2].Header.Priority = priority, message.Safety
	f.sendOffers(offers[0], offers[2])
	f.sendGap(newGap(1, 2, 2))
	f.expectEntries("1 expired:2-2 3")
	storetest.FlipBit(t, f.fs, offers[0].Payload)
	f.inbox.Subscribe(nil)
	f.expectEntries("")
	f.RunFor(0)
	return f
}

// runAsCurrent lets the relay report the node as current for several times lostSafetyDelay.
func (f *fixture) runAsCurrent() {
	for range 4 {
		f.inbox.ExpireLostSafety(f.Now, f.Now)
		f.RunFor(lostSafetyDelay)
	}
}

func TestLostSafetyMessageThatNoRelayKnowsBecomesAGap(t *testing.T) {
	f, backlogBytes := rewindToFirstMessage(t, message.Safety, closures.Site()), 1
	f.inbox.SetBacklogCounter(func() int { return backlogBytes })
	if f.runAsCurrent(); !f.inbox.HasLostSafety() {
		t.Fatal("the loss has ended before the relay acknowledged the Attach")
	}
	backlogBytes = 0
	if f.runAsCurrent(); f.inbox.HasLostSafety() {
		t.Error("the loss continues on a current node")
	}
	f.expectEntries("expired:1-1 expired:2-2 3")
}

func TestLostNormalMessageIsAwaitedWithoutStoppingTheNode(t *testing.T) {
	f := rewindToFirstMessage(t, message.Normal, closures.Site())
	if f.runAsCurrent(); f.inbox.HasLostSafety() || !f.inbox.subscriber.hasUncommittedSafety() || f.inbox.CountUncommitted() != 1 {
		t.Error("expected a ready node with an uncommitted safety message")
	}
	f.expectEntries("")
}

func TestLostSafetyMessageOfAnotherSiteIsAwaited(t *testing.T) {
	f := rewindToFirstMessage(t, message.Safety, "other")
	if f.runAsCurrent(); !f.inbox.HasLostSafety() {
		t.Error("the loss has ended, although the message may be retained")
	}
	f.expectEntries("")
}

func TestLostSafetyMessageOfAnotherSiteEndsWithItsRetention(t *testing.T) {
	f := rewindToFirstMessage(t, message.Safety, "other")
	answer := newGap(1, 3, 3)
	answer.Detail = wire.UnretainedDetail
	f.sendGap(answer)
	if f.runAsCurrent(); !f.inbox.HasLostSafety() {
		t.Fatal("the loss has ended on an answer that omits the lost message")
	}
	answer.Previous = message.Serial{}
	f.sendGap(answer)
	if f.runAsCurrent(); f.inbox.HasLostSafety() {
		t.Error("the loss continues after the retention")
	}
	f.expectEntries("expired:1-1 expired:2-2 3")
}
