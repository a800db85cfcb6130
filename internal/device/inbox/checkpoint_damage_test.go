package inbox

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

const (
	damagedPairCount = minBaseRunCount
	laterState       = "state of a later commit"
)

// commitAfterDamagedCheckpoint corrupts copyCount copies of a new checkpoint, commits laterState, and returns the restarted inbox.
func (f *fixture) commitAfterDamagedCheckpoint(copyCount int) *fixture {
	damagedState := []byte("state of the damaged checkpoint")
	f.inbox.commits.checkpoints.updateBudget = 0
	f.inbox.Commit(f.Now, nil, damagedState, nil)
	f.RunFor(commitDelay)
	f.sendOffers(newOffer(closures, 2*damagedPairCount, 2*damagedPairCount+1, 1))
	f.inbox.Commit(f.Now, Cursor{closures: handleThrough(2*damagedPairCount + 1)}, []byte(laterState), nil)
	f.RunFor(commitDelay)
	fs := f.fs.Crash(nil)
	for range copyCount {
		storetest.FlipBit(f.t, fs, damagedState)
	}
	return openInbox(f.t, fs)
}

func TestCommitSurvivesADamagedEarlierCheckpoint(t *testing.T) {
	f, expected := openInboxWithSenders(t, 3) // These senders stay idle.
	f.commitAlternatingRuns(damagedPairCount)
	// Only the damaged checkpoint has this refusal. Its predecessor has a confirmation, and a released kindRefetch record remains.
	f.inbox.streams.bySender[closures].replaceOutcome(receipt.Claim{Sender: closures, Epoch: 1, First: 1, Last: 1, Outcome: receipt.Refused})
	f.inbox.log.Release(f.inbox.log.Append(kindRefetch, newFetchedChain(1)[0].AppendPrefix(nil)[1:]))
	expected[closures] = handleThrough(2*damagedPairCount + 1)
	f = f.commitAfterDamagedCheckpoint(2)
	for restart := range 2 {
		if cursor, state := f.inbox.GetCommitted(); !hasEqualPositions(cursor, expected) || string(state) != laterState {
			t.Fatalf("restart %d: cursor %v and state %q, expected %v and %q", restart, cursor, state, expected, laterState)
		}
		f.expectEntries("")
		f.inbox.PrepareStorage(f.Now)
		f.RunFor(time.Minute)
		if len(f.wants) > 0 {
			t.Fatalf("restart %d refetches %s, whose outcome is lost", restart, f.wants[0].ID)
		}
		f.claims = slices.DeleteFunc(f.claims, func(claim receipt.Claim) bool { return claim.Sender != closures })
		f.expectClaims("skipped 256-256, delivered 257-257, applied 257-257")
		f = openInbox(t, f.fs.Crash(nil))
	}
}

func TestCommitOfManySendersSurvivesADamagedEarlierCheckpoint(t *testing.T) {
	f, expected := openInboxWithSenders(t, 1000)
	f.commitAlternatingRuns(damagedPairCount)
	expected[closures] = handleThrough(2*damagedPairCount + 1)
	if cursor, state := f.commitAfterDamagedCheckpoint(1).inbox.GetCommitted(); !hasEqualPositions(cursor, expected) || string(state) != laterState {
		t.Errorf("cursor of %d senders and state %q, expected %d and %q", len(cursor), state, len(expected), laterState)
	}
}

func TestCommitOfManySendersSurvivesTheLossOfAnyEarlierPage(t *testing.T) {
	const pageBytes = 4096
	f, expected := openInboxWithSenders(t, 300)
	f.inbox.commits.checkpoints.updateBudget = 0
	f.inbox.Commit(f.Now, nil, []byte("state of the checkpoint"), nil)
	f.RunFor(commitDelay)
	f.inbox.Commit(f.Now, nil, []byte(laterState), nil)
	f.RunFor(commitDelay)
	update := f.inbox.commits.checkpoints.update
	if update == nil || update.Kind() != kindUpdate {
		t.Fatal("the last commit is not a kindUpdate")
	}
	names, err := f.fs.List()
	storetest.Require(t, err)
	name := names[slices.IndexFunc(names, func(name string) bool { return bytes.Contains(storetest.ReadFile(t, f.fs, name), []byte(laterState)) })]
	content := storetest.ReadFile(t, f.fs, name)
	const frameHeaderBytes = 25
	updateOffset := bytes.Index(content, []byte(laterState)) + len(laterState) - update.Size() - frameHeaderBytes
	for offset := 0; offset+pageBytes <= updateOffset; offset += pageBytes {
		fs, damaged := f.fs.Crash(nil), slices.Clone(content)
		clear(damaged[offset : offset+pageBytes])
		storetest.WriteFile(t, fs, name, damaged)
		if cursor, state := openInbox(t, fs).inbox.GetCommitted(); !hasEqualPositions(cursor, expected) || string(state) != laterState {
			t.Errorf("without the page at offset %d, the cursor has %d senders and the state is %q", offset, len(cursor), state)
		}
	}
}

// findLostCommit commits laterState, and damages blockBytes at each offset of that commit. It returns the first loss.
func findLostCommit(t *testing.T, sharesSync bool, blockBytes int) error {
	f := openInbox(t, store.NewMemFS())
	f.sendOffers(newChain(closures, 1, 3)...)
	f.inbox.Commit(f.Now, Cursor{closures: handleThrough(3)}, []byte(laterState), nil)
	if sharesSync {
		f.sendOffers(newChain(patches, 1, 1)...)
	}
	f.RunFor(commitDelay)
	names, err := f.fs.List()
	storetest.Require(t, err)
	name := names[slices.IndexFunc(names, func(name string) bool { return bytes.Contains(storetest.ReadFile(t, f.fs, name), []byte(laterState)) })]
	content := storetest.ReadFile(t, f.fs, name)
	const frameHeaderBytes = 25
	start := bytes.Index(content, []byte(laterState)) + len(laterState) - f.inbox.commits.checkpoints.base.Size() - frameHeaderBytes
	for offset := start; offset < bytes.LastIndex(content, []byte(laterState))+len(laterState); offset += 1 + blockBytes/64 {
		fs, damaged := f.fs.Crash(nil), slices.Clone(content)
		for index := offset; index < min(offset+blockBytes, len(damaged)); index++ {
			damaged[index] ^= 1
		}
		storetest.WriteFile(t, fs, name, damaged)
		if cursor, state := openInbox(t, fs).inbox.GetCommitted(); string(state) != laterState || cursor[closures].GetPosition() != newSerial(3) {
			return fmt.Errorf("with %d damaged bytes at offset %d, the cursor is %v and the state %q", blockBytes, offset, cursor, state)
		}
	}
	return nil
}

func TestLastCommitSurvivesAFlippedBitOrADamagedPage(t *testing.T) {
	storetest.Require(t, findLostCommit(t, true, 1))
	storetest.Require(t, findLostCommit(t, false, paddingBytes))
}

func TestLastCommitThatSharesTheSyncOfAMessageSurvivesADamagedPage(t *testing.T) {
	storetest.Require(t, findLostCommit(t, true, paddingBytes))
}

func TestCommitsBetweenMessagesCompleteOnlyWhenPadded(t *testing.T) {
	const messageCount, interval = 100, 50 * time.Millisecond
	for _, isAwaited := range []bool{false, true} {
		f, completedCount, paddings := openInbox(t, store.NewMemFS()), 0, map[*store.Record]bool{}
		for sequence := uint64(1); sequence <= messageCount; sequence++ {
			f.sendOffers(newChain(closures, sequence, sequence)...)
			if isAwaited && completedCount != int(sequence-1) {
				t.Fatalf("%d awaited commits are complete at message %d", completedCount, sequence)
			}
			committedAt := f.Now
			f.inbox.Commit(f.Now, Cursor{closures: handleThrough(sequence)}, nil, func(now monotonic.Time, err error) {
				padding := f.inbox.commits.checkpoints.baseCopy.padding
				if err != nil || padding == nil || now.Sub(committedAt) > commitDelay {
					t.Errorf("commit %d completes after %s, with padding %v and error %v", sequence, now.Sub(committedAt), padding, err)
				}
				completedCount, paddings[padding] = completedCount+1, true
			})
			if isAwaited {
				f.inbox.ExpediteCommit()
			}
			f.RunFor(interval)
		}
		f.RunFor(commitDelay)
		if maxCount := int(messageCount*interval/(commitDelay/2)) + 1; completedCount != messageCount || !isAwaited && len(paddings) > maxCount {
			t.Errorf("%d commits are complete with %d paddings, expected %d with at most %d", completedCount, len(paddings), messageCount, maxCount)
		}
	}
}
