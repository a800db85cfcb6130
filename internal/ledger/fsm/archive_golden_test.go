package fsm

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

// newGoldenArchive has refused, expired, purged and superseded messages for two sites, in pages and in memory.
func newGoldenArchive(t *testing.T) *fixture {
	f := newFixture(t)
	for round := range 4 {
		f.advanceTime(8 * time.Minute)
		id := f.mustPublish(ledgertest.NewPublish("class=robot", func(p *protocol.Publish) { p.IdempotencyKey = fmt.Sprint(round) }))
		f.mergeFacts("s01", ledgertest.NewFact(id, receipt.Refused, 0, ledgertest.Robot0))
		closure := ledgertest.NewClosure("z0")
		closure.Retention = time.Hour
		f.mergeFacts("s00", ledgertest.NewFact(f.mustPublish(closure), receipt.Applied, 1, ledgertest.Robot0, ledgertest.Robot2))
		f.archiveAll(2 - round%2)
	}
	return f
}

func TestPagesKeepTheirGoldenFormat(t *testing.T) {
	original, restored := newGoldenArchive(t), newFixture(t)
	view := original.CaptureSnapshot()
	encodePages := func(ids []paging.ID) (pages []byte) {
		for _, id := range ids {
			pages = codec.AppendBytes(append(pages, id[:]...), original.pages[id])
		}
		return pages
	}
	recordIDs := slices.Concat(view.Archive.PageIDs, view.Sites[0].Feed.PageIDs, view.Sites[1].Feed.PageIDs)
	storetest.RequireGolden(t, "testdata/archive.pages", encodePages(recordIDs))
	otherIDs := slices.DeleteFunc(view.ListPages(), func(id paging.ID) bool { return slices.Contains(recordIDs, id) })
	storetest.RequireGolden(t, "testdata/archive-summaries.pages", encodePages(otherIDs))

	snapshot := ledgertest.SerializeView(t, view)
	restored.pages = original.pages
	decoded, err := restored.decodeSnapshot(snapshot, &messages.View{})
	storetest.Require(t, err)
	restored.State = decoded.FinishRestore()
	describe := func(f *fixture) string {
		list, _ := f.ListMessages(&protocol.ListQuery{})
		return fmt.Sprint(list.Messages, describeFeedContent(f.Sites[0].Feed), describeFeedContent(f.Sites[1].Feed))
	}
	ledgertest.ExpectEqual(t, "has pages of messages and of a feed", true, len(view.Archive.PageIDs) > 0 && len(view.Sites[0].Feed.PageIDs) > 0)
	ledgertest.ExpectEqual(t, "messages and feeds", describe(original), describe(restored))
}
