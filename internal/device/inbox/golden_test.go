package inbox

import (
	"archive/zip"
	"io/fs"
	"testing"

	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

// The second release wrote this inbox. It has a checkpoint of 1,000 senders, an update of two others, and a missed range.
func TestGoldenUpdateAndMissedRecordsAreRecovered(t *testing.T) {
	archive, err := zip.OpenReader("testdata/update-and-missed.zip")
	storetest.Require(t, err)
	defer archive.Close()
	files := store.NewMemFS()
	for _, file := range archive.File {
		content, err := fs.ReadFile(archive, file.Name)
		storetest.Require(t, err)
		storetest.WriteFile(t, files, file.Name, content)
	}
	f := openInbox(t, files)
	cursor, state := f.inbox.GetCommitted()
	if len(cursor) != 1002 || cursor["s0/idle-0999"].GetPosition() != newSerial(1000) || cursor[closures].GetPosition() != newSerial(3) || string(state) != "update" {
		t.Fatalf("the cursor has %d senders and %v for closures, and the state is %q", len(cursor), cursor[closures], state)
	}
	f.expectClaims("delivered 1-3, applied 2-2")
	f.expectEntries("3")
	// The application states the messages that it has handled, and only the stored range shows its gap.
	f.inbox.Subscribe(Cursor{closures: NewRanges(stateOnly(1)[0], stateOnly(3)[0])})
	f.sendOffers(newChain(closures, 1, 3)...)
	f.expectClaims(claimsAroundGap)
}
