package feed

import (
	"iter"
	"slices"
	"sort"

	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/model/message"
)

// maxBatchLength bounds the records of a page that one call completes, since each header may be in another page.
const maxBatchLength = 128

// page holds consecutive records of a feed.
type page struct {
	pageSummary
	content paging.Page[[]*Record]
}

// pageSummary stays in memory.
type pageSummary struct {
	lastPosition Position
	// hasOnlyPublishes lets a search for other kinds skip the page. Removals do not update it.
	hasOnlyPublishes bool
}

// Pager stores the old records of any number of feeds.
type Pager struct {
	cache      *paging.Cache[[]*Record]
	format     pageFormat
	findHeader func(message.ID) *Header
}

// NewPager returns a pager that caches up to cacheBytes of records. If findHeader is not nil,
// pages hold only the ID of each header, and findHeader must know each message until its feeds have purged it.
func NewPager(store paging.Store, cacheBytes int, findHeader func(message.ID) *Header) *Pager {
	format := pageFormat{hasHeaders: findHeader == nil}
	return &Pager{cache: paging.NewCache[[]*Record](store, format, cacheBytes), format: format, findHeader: findHeader}
}

// Err is not nil once a page could not be read. The feeds are then unusable.
func (p *Pager) Err() error { return p.cache.Err() }

// completeRecord returns record, or a copy with the header that its page omits. p may be nil.
func (p *Pager) completeRecord(record *Record) *Record {
	if p == nil || p.format.hasHeaders || record.Kind != Publish {
		return record
	}
	completed := *record
	completed.Header = p.findHeader(record.Header.GetID())
	return &completed
}

func (p *Pager) completeRecords(records []*Record) []*Record {
	completed := make([]*Record, len(records))
	for i, record := range records {
		completed[i] = p.completeRecord(record)
	}
	return completed
}

// SealPage moves the oldest records in memory, 4 times messageCount, to a page if
// messageCount more then stay for subscribers that lag a little. A feed has only one pager.
func (f *Feed) SealPage(pager *Pager, messageCount int) {
	pageLength := 4 * messageCount
	if len(f.tail) <= pageLength+messageCount {
		return
	}
	f.pager = pager
	records := f.tail[:pageLength]
	summary := pageSummary{
		lastPosition:     records[pageLength-1].Position,
		hasOnlyPublishes: !slices.ContainsFunc(records, func(record *Record) bool { return record.Kind != Publish }),
	}
	f.pages = append(f.pages, &page{pageSummary: summary, content: pager.cache.Write(records)})
	clear(records)
	f.tail = f.tail[pageLength:]
}

// HasPages reports whether some records are outside the memory.
func (f *Feed) HasPages() bool { return len(f.pages) > 0 }

// CountPages returns the number of those pages.
func (f *Feed) CountPages() int { return len(f.pages) }

// HasPager reports whether the feed has ever had pages.
func (f *Feed) HasPager() bool { return f.pager != nil }

// IsOld reports whether position precedes the records in memory.
func (f *Feed) IsOld(position Position) bool { return len(f.tail) > 0 && position < f.tail[0].Position }

// Err is that of the feed's pager, if it has one.
func (f *Feed) Err() error {
	if f.pager == nil {
		return nil
	}
	return f.pager.Err()
}

// FlushPages puts each changed page in the store, and returns the IDs of all pages.
func (f *Feed) FlushPages() []paging.ID {
	ids := make([]paging.ID, len(f.pages))
	for i, sealed := range f.pages {
		ids[i] = f.pager.cache.Flush(&sealed.content)
	}
	return ids
}

// AllReadableAfter yields the records above position. It skips a page that it cannot read, which Err then reports.
func (f *Feed) AllReadableAfter(position Position) iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		for position < f.head {
			records := f.GetRecordsAfter(position)
			for _, record := range records {
				if !yield(record) {
					return
				}
			}
			if len(records) > 0 {
				position = records[len(records)-1].Position
			} else if index := f.searchPage(position + 1); index < len(f.pages) {
				position = f.pages[index].lastPosition
			} else {
				return
			}
		}
	}
}

// allControlRecords yields the records other than Publish above after and up to through.
func (f *Feed) allControlRecords(after, through Position) iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		for index, lastIndex := f.searchPage(after+1), f.searchPage(through); index <= lastIndex; index++ {
			if index < len(f.pages) && f.pages[index].hasOnlyPublishes {
				continue
			}
			records := f.loadRecords(index)
			start, _ := searchPosition(records, after+1)
			end, _ := searchPosition(records, through+1)
			for _, record := range records[start:max(start, end)] {
				if record.Kind != Publish && !yield(record) {
					return
				}
			}
		}
	}
}

// searchPage returns the index of the first page that ends at or after position. The tail has the index len(f.pages).
func (f *Feed) searchPage(position Position) int {
	if len(f.pages) == 0 || position > f.pages[len(f.pages)-1].lastPosition {
		return len(f.pages)
	}
	return sort.Search(len(f.pages), func(i int) bool { return f.pages[i].lastPosition >= position })
}

// loadRecords reads ahead, because purges and subscribers both move through the pages in order.
func (f *Feed) loadRecords(pageIndex int) []*Record {
	if pageIndex == len(f.pages) {
		return f.tail
	}
	if !f.pages[pageIndex].content.IsCached() && pageIndex+1 < len(f.pages) {
		f.pager.cache.Prefetch(&f.pages[pageIndex+1].content)
	}
	return f.pager.cache.Load(&f.pages[pageIndex].content)
}

func (f *Feed) storeRecords(pageIndex int, records []*Record) {
	switch {
	case pageIndex == len(f.pages):
		f.tail = records
	case len(records) == 0:
		f.pager.cache.Discard(&f.pages[pageIndex].content)
		f.pages = slices.Delete(f.pages, pageIndex, pageIndex+1)
	default:
		f.pages[pageIndex].lastPosition = records[len(records)-1].Position
		f.pager.cache.Store(&f.pages[pageIndex].content, records)
	}
}
