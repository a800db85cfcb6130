package inbox

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

// fetchOnEmptyDisk returns a node without a subscriber that has fetched three messages, and has then registered.
func fetchOnEmptyDisk(t *testing.T, incarnation receipt.Incarnation) *fixture {
	f := openInbox(t, store.NewMemFS())
	config := f.inbox.config
	config.FS, config.Site = store.NewMemFS(), "s00"
	var err error
	f.inbox, err = Open(f.Now, config)
	storetest.Require(t, err)
	f.Advance = f.inbox.Advance
	f.inbox.Attach(f.Now, f.receiveMessage)
	f.sendOffers(newChain(closures, 1, 3)...)
	f.expectClaims("skipped 1-3")
	f.sendMessage(wire.Registered{Accepted: true, Incarnation: incarnation}.Append(nil))
	return f
}

func TestWipedNodeRefusesTheGapOfACursorThatFollowsItsMessages(t *testing.T) {
	f := fetchOnEmptyDisk(t, 2)
	f.RunFor(4 * time.Second)
	f.expectClaims("skipped 1-3")
	f.inbox.NoteGap(GapNotice{Sender: closures, Epoch: 1, First: 2, Last: 2})
	f.inbox.Subscribe(Cursor{closures: newSerial(2)})
	f.RunFor(0)
	f.expectClaims("refused 2-2 " + missedDetail + ", " + claimsAroundGap)
}

func TestWipedNodeWithoutAnApplicationConfirmsAfterTheTimeout(t *testing.T) {
	f := fetchOnEmptyDisk(t, 2)
	f.RunFor(5 * time.Second)
	f.expectClaims("skipped 1-3, delivered 1-3")
}

func TestFirstStartDoesNotWaitForACursor(t *testing.T) {
	fetchOnEmptyDisk(t, 1).expectClaims("delivered 1-3")
}
