package inbox

import (
	"testing"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

func TestEmptyCommitStoresEarlierCommitsAtOnce(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.sendOffers(newChain(closures, 1, 1)...)
	for _, cursor := range []Cursor{{closures: handleThrough(1)}, {}} {
		f.inbox.Commit(f.Now, cursor, nil, nil)
		f.RunFor(0)
		if stored, _ := openInbox(t, f.fs.Crash(nil)).inbox.GetCommitted(); len(stored) != 1-len(cursor) {
			t.Errorf("the stored cursor is %v after the commit of %v", stored, cursor)
		}
	}
}

func TestCommitNeedsAnAdvanceOnlyIfItChangesTheOutput(t *testing.T) {
	f := openInbox(t, store.NewMemFS())
	f.sendOffers(newChain(closures, 1, 6)...)
	commit := func(name string, ranges Ranges, isExpected bool) {
		t.Helper()
		deadline := f.inbox.Advance(f.Now)
		f.claims = nil
		if needsAdvance := f.inbox.Commit(f.Now, Cursor{closures: ranges}, nil, nil); needsAdvance != isExpected {
			t.Errorf("%s: needsAdvance = %t", name, needsAdvance)
		}
		if next := f.inbox.Advance(f.Now); !isExpected && (next != deadline || len(f.claims)+len(f.Jobs) > 0) {
			t.Errorf("%s: the Advance was not optional", name)
		}
	}
	commit("first commit", stateOnly(1), true)
	commit("second commit", stateOnly(2), false)
	commit("withdrawal", Ranges{{Epoch: 1, First: 3, Last: 3, Disposition: Missed}}, true)
	storetest.Require(t, f.inbox.ReportStall(message.ID{Sender: closures, Serial: newSerial(4)}, "busy"))
	commit("end of a stall", stateOnly(4), true)
	commit("later commit", stateOnly(5), false)
}
