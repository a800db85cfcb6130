package inbox

import (
	"testing"

	"github.com/kernwick/kernwick/internal/storage/store"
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
