package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

// newGoldenArchive has refused, expired, purged and superseded messages for two sites, in pages and in memory.
func newGoldenArchive(t *testing.T) *fixture {
	f := newFixture(t)
	for round := range 4 {
		f.advanceTime(8 * time.Minute)
		id := f.mustPublish(newPublish("class=robot", func(p *Publish) { p.IdempotencyKey = fmt.Sprint(round) }))
		f.mergeFacts("s01", newFact(id, receipt.Refused, 0, robot0))
		closure := newClosure("z0")
		closure.Retention = time.Hour
		f.mergeFacts("s00", newFact(f.mustPublish(closure), receipt.Applied, 1, robot0, robot2))
		f.archiveAll(2 - round%2)
	}
	return f
}

func TestPagesKeepTheirGoldenFormat(t *testing.T) {
	original, restored := newGoldenArchive(t), newFixture(t)
	view := original.captureSnapshot()
	var pages []byte
	for _, id := range view.listPages() {
		pages = codec.AppendBytes(append(pages, id[:]...), original.pages[id])
	}
	storetest.RequireGolden(t, "testdata/archive.pages", pages)

	snapshot := serializeView(t, view)
	restored.pages = original.pages
	decoded, err := restored.decodeSnapshot(snapshot, &messageView{})
	storetest.Require(t, err)
	restored.state = decoded.finishRestore()
	describe := func(f *fixture) string {
		list, _ := f.listMessages(&ListQuery{})
		return fmt.Sprint(list.Messages, describeFeedContent(f.sites[0].feed), describeFeedContent(f.sites[1].feed))
	}
	expectEqual(t, "has pages of messages and of a feed", true, len(view.archive.pageIDs) > 0 && len(view.sites[0].feed.PageIDs) > 0)
	expectEqual(t, "messages and feeds", describe(original), describe(restored))
}
