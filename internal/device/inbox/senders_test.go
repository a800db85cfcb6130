package inbox

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

func getLongSender(index int) message.Sender { return message.Sender(fmt.Sprintf("s0/%063d", index)) }

// openInboxWithSenders returns an inbox that has committed one message of each of senderCount senders.
func openInboxWithSenders(t testing.TB, senderCount int) (*fixture, Cursor) {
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
	testtier.SkipUnlessLong(t)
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

// After a restart, the claims and positions must be those of an inbox that considers every sender in each checkpoint.
func TestIdleSendersAreInactiveAndLoseNoChange(t *testing.T) {
	const senderCount = 300
	random := rand.New(storetest.NewRandom(1))
	f, _ := openInboxWithSenders(t, senderCount)
	reference, _ := openInboxWithSenders(t, senderCount)
	lastSequences, activeSum := map[message.Sender]uint64{}, 0
	for step := range 300 {
		sender, action := getLongSender(random.IntN(senderCount)), random.IntN(6)
		last := max(lastSequences[sender], 1)
		lastSequences[sender] = last + 2
		for _, s := range reference.inbox.streams.list {
			reference.inbox.streams.activateStream(s.sender)
		}
		var results [2][]string
		for index, tested := range []*fixture{f, reference} {
			tested.claims = nil
			ranges, offers := handleThrough(last+2), newChain(sender, last+1, last+2)
			switch action {
			case 0: // The cursor is ahead of the disk.
				offers, lastSequences[sender] = nil, last
			case 1:
				ranges = Ranges{{Epoch: 1, First: last + 1, Last: last + 1, Disposition: Missed}, stateOnly(last + 2)[0]}
			case 2:
				tested.sendGap(&wire.Gap{Previous: newSerial(last), Sender: sender, Epoch: 1, First: last + 1, Last: last + 1})
			}
			tested.sendOffers(offers...)
			tested.inbox.Commit(tested.Now, Cursor{sender: ranges}, nil, nil)
			tested.RunFor(2*commitDelay + appliedDelay)
			results[index] = append(results[index], fmt.Sprint(tested.claims))
			if step%20 == 19 {
				restarted := openInbox(t, tested.fs.Crash(nil))
				restarted.RunFor(time.Minute)
				committed, _ := restarted.inbox.GetCommitted()
				results[index] = append(results[index], fmt.Sprint(committed), fmt.Sprint(restarted.claims))
			}
		}
		if !slices.Equal(results[0], results[1]) {
			t.Fatalf("step %d gave %.500s, expected %.500s", step, results[0], results[1])
		}
		activeSum += len(f.inbox.streams.active)
	}
	if activeSum > 300*senderCount/10 {
		t.Errorf("a checkpoint considered %d of %d senders on average, expected at most a tenth", activeSum/300, senderCount)
	}
}

func BenchmarkCommittedMessage(b *testing.B) {
	for _, senderCount := range []int{1, 100, 3000, 30_000} {
		b.Run(fmt.Sprint(senderCount, " senders"), func(b *testing.B) {
			f, _ := openInboxWithSenders(b, senderCount)
			sender := getLongSender(0)
			for sequence := uint64(2); b.Loop(); sequence++ {
				f.sendOffers(newOffer(sender, sequence-1, sequence, 1))
				f.inbox.Commit(f.Now, Cursor{sender: handleThrough(sequence)}, nil, nil)
				f.claims = f.claims[:0]
			}
		})
	}
}
