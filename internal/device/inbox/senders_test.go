package inbox

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

func getLongSender(index int) message.Sender { return message.Sender(fmt.Sprintf("s0/%063d", index)) }

// openInboxWithSenders returns an inbox that has committed one message of each of senderCount senders.
func openInboxWithSenders(t *testing.T, senderCount int) (*fixture, Cursor) {
	f, cursor := openInbox(t, store.NewMemFS()), Cursor{}
	for index := range senderCount {
		f.sendOffers(newOffer(getLongSender(index), 0, 1, 1))
		cursor[getLongSender(index)] = handleThrough(1)
	}
	f.inbox.Commit(f.Now, cursor, nil, nil)
	f.RunFor(commitDelay + appliedDelay)
	return f, cursor
}

func TestAttachAndItsClaimsAreBoundedWithManySenders(t *testing.T) {
	const senderCount = 10_000
	f, _ := openInboxWithSenders(t, senderCount)
	if len(f.attaches) != 2 || f.attaches[0].IsPartial() || !f.attaches[1].IsPartial() {
		t.Errorf("%d Attaches, expected a complete one and then a partial one", len(f.attaches))
	}
	f = openInbox(t, f.fs.Crash(nil))
	if size := len(f.attaches[0].Append(nil)); size > maxAttachBytes || len(f.claims) > 500 {
		t.Fatalf("an Attach of %d bytes and %d claims were sent at once", size, len(f.claims))
	}
	claimCount := len(f.claims)
	f.claims = nil
	f.sendOffers(newOffer(closures, 0, 1, 1))
	f.expectClaims("delivered 1-1")
	f.sendOffers(newOffer(getLongSender(0), 0, 1, 1))
	f.expectClaims("delivered 1-1, applied 1-1")
	f.expectEntries("1")
	f.RunFor(10 * time.Minute)
	if claimCount+len(f.claims) != 2*(senderCount-1) {
		t.Errorf("%d claims were repeated, expected 2 for each of the other %d senders", claimCount+len(f.claims), senderCount-1)
	}
}

func TestCommitsStoreOnlyTheChangedSenders(t *testing.T) {
	const commitCount = 200
	f, expected := openInboxWithSenders(t, 1000)
	random, writtenBytes, fullBytes := storetest.NewRandom(1), 0, f.inbox.commits.checkpoints.lastBytes
	for index := range commitCount {
		sender, state := getLongSender(index%20), fmt.Sprint("state ", index)
		sequence := expected[sender].GetPosition().Sequence + 1
		f.sendOffers(newOffer(sender, sequence-1, sequence, 1))
		expected[sender] = handleThrough(sequence)
		f.inbox.Commit(f.Now, expected, []byte(state), nil)
		f.RunFor(commitDelay)
		writtenBytes += f.inbox.commits.checkpoints.lastBytes
		restarted := openInbox(t, f.fs.Crash(random))
		if cursor, actualState := restarted.inbox.GetCommitted(); !hasEqualPositions(cursor, expected) || string(actualState) != state {
			t.Fatalf("commit %d was recovered with %q and the position %v", index, actualState, cursor[sender])
		}
		restarted.expectEntries("")
		if index == commitCount/2 {
			f = restarted
		}
	}
	if writtenBytes > commitCount*fullBytes/20 {
		t.Errorf("%d commits wrote %d bytes; one with every sender has %d", commitCount, writtenBytes, fullBytes)
	}
}
