package hashpages_test

import (
	"testing"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/storage/hashpages"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

// A change of the filter's hashes would make a ledger forget its stored idempotency keys.
func TestImageBucketsAndFiltersKeepTheirGoldenFormat(t *testing.T) {
	pages := newCountingPages()
	index := hashpages.New(pages, 2)
	computeHash := func(number uint64) uint64 { return (number + 1) * 0x9e3779b97f4a7c15 }
	for number := range uint64(27) {
		if number != 3 {
			index.Add(computeHash(number), number)
		}
	}
	index.Add(computeHash(3), 3)
	index.Remove(computeHash(5), 5)
	content := index.AppendImage(nil)
	for _, id := range index.ListPages() {
		content = codec.AppendBytes(content, pages.pages[id])
	}
	storetest.RequireGolden(t, "testdata/index.pages", content)
}
