package ledger

import (
	"testing"
	"time"
)

func TestCopyOfAFirstPublishIsNoReplay(t *testing.T) {
	f := newMultiSiteFixture(t, 2)
	id := f.mustSubmit(newChainedRequest(1, "key", "")).entry.getID()
	expectReplays := func(stage string) {
		t.Helper()
		copied, repeated := f.mustSubmit(newChainedRequest(1, "key", "")), f.mustSubmit(newChainedRequest(2, "key", ""))
		expectEqual(t, stage+": message of the copy", id, copied.entry.getID())
		expectEqual(t, stage+": isReplay of the copy and of another call", [2]bool{false, true}, [2]bool{copied.isReplay, repeated.isReplay})
	}
	expectReplays("recent")
	f.reloadSnapshot()
	expectReplays("restored")
	f.advanceTime(time.Minute)
	f.archiveAll(4)
	f.reloadSnapshot()
	expectEqual(t, "location", inArchive, f.mustFind(id).progress.location)
	expectReplays("archived")
}
