package relay

import (
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/limits"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// entryList has the entries of one sender by ascending serial: the old ones in pages, and then tail.
//
// A page that cannot be read stands for retained safety messages to all of its targets. So no device is current without them,
// or gets a gap for them, before the owner of the IndexPager has seen the failure and unloaded the feed.
type entryList struct {
	pager *IndexPager
	// No page is empty.
	pages []*entryPage
	tail  []entry
	count int
}

type entryPage struct {
	first, last message.Serial
	*pageTargets
	content paging.Page[[]entry]
}

// pageTargets lets a search for one member skip a page. It is immutable, and removals do not update it.
type pageTargets struct {
	// all has the targets of every message, safety those of the safety messages, and urgent the required ones of those.
	all, safety, urgent memberset.Set
}

// lastSerial follows every message.
var lastSerial = message.Serial{Epoch: math.MaxUint64, Sequence: math.MaxUint64}

// pageFilter reports whether a page may have an entry that a search needs.
type pageFilter func(*pageTargets) bool

func (l *entryList) isEmpty() bool { return l.count == 0 }

// getLastSerial requires an entry.
func (l *entryList) getLastSerial() message.Serial {
	if len(l.tail) > 0 {
		return l.tail[len(l.tail)-1].serial
	}
	return l.pages[len(l.pages)-1].last
}

// searchPage returns the index of the first page that ends at or after serial. The tail has the index len(l.pages).
func (l *entryList) searchPage(serial message.Serial) int {
	if len(l.pages) == 0 || serial.After(l.pages[len(l.pages)-1].last) {
		return len(l.pages)
	}
	return sort.Search(len(l.pages), func(i int) bool { return !serial.After(l.pages[i].last) })
}

// loadPage returns nil for an unreadable page.
func (l *entryList) loadPage(index int) []entry {
	if index == len(l.pages) {
		return l.tail
	}
	defer paging.Recover()
	if !l.pages[index].content.IsCached() && index+1 < len(l.pages) {
		l.pager.cache.Prefetch(&l.pages[index+1].content)
	}
	return l.pager.cache.Load(&l.pages[index].content)
}

// readPage replaces an unreadable page by entries for its ends, and for sought if that is between them.
func (l *entryList) readPage(index int, sought message.Serial) []entry {
	if entries := l.loadPage(index); entries != nil || index == len(l.pages) {
		return entries
	}
	failed := l.pages[index]
	assumed := &details{Audience: &feed.Audience{Targets: failed.all, Required: failed.urgent}, priority: message.Safety}
	entries := []entry{{serial: failed.first, details: assumed}, {serial: failed.last, details: assumed}}
	if sought.After(failed.first) && failed.last.After(sought) {
		entries = slices.Insert(entries, 1, entry{serial: sought, details: assumed})
	}
	return entries
}

func (l *entryList) storePage(index int, entries []entry) {
	switch {
	case index == len(l.pages):
		l.tail = entries
	case len(entries) == 0:
		l.pager.cache.Discard(&l.pages[index].content)
		l.pages = queue.RemoveIndexes(l.pages, []int{index})
	default:
		l.pages[index].first, l.pages[index].last = entries[0].serial, entries[len(entries)-1].serial
		l.pager.cache.Store(&l.pages[index].content, entries)
	}
}

func searchSerial(entries []entry, serial message.Serial) (index int, found bool) {
	// Most searches are for a recent message, and should not touch the memory of the old ones.
	const recentCount = 64
	start := max(len(entries)-recentCount, 0)
	if start > 0 && entries[start].serial.After(serial) {
		start = 0
	}
	index, found = slices.BinarySearchFunc(entries[start:], serial, func(e entry, target message.Serial) int { return e.serial.Compare(target) })
	return start + index, found
}

// findEntry returns nil, or a pointer for reading that is valid until the list changes.
func (l *entryList) findEntry(serial message.Serial) *entry {
	entries := l.readPage(l.searchPage(serial), serial)
	if index, found := searchSerial(entries, serial); found {
		return &entries[index]
	}
	return nil
}

// setDetails ignores an entry that is absent or unreadable.
func (l *entryList) setDetails(serial message.Serial, changed *details) {
	pageIndex := l.searchPage(serial)
	entries := l.loadPage(pageIndex)
	if index, found := searchSerial(entries, serial); found {
		entries[index].details = changed
		l.storePage(pageIndex, entries)
	}
}

// findSerialFrom returns the first serial that does not precede start.
func (l *entryList) findSerialFrom(start message.Serial) (serial message.Serial, found bool) {
	pageIndex := l.searchPage(start)
	if pageIndex < len(l.pages) && !start.After(l.pages[pageIndex].first) {
		return l.pages[pageIndex].first, true
	}
	entries := l.readPage(pageIndex, start)
	if index, _ := searchSerial(entries, start); index < len(entries) {
		return entries[index].serial, true
	}
	return message.Serial{}, false
}

// findSerialBefore returns the last serial that precedes end.
func (l *entryList) findSerialBefore(end message.Serial) (serial message.Serial, found bool) {
	pageIndex := l.searchPage(end)
	if pageIndex == len(l.pages) || end.After(l.pages[pageIndex].first) {
		entries := l.readPage(pageIndex, end)
		if index, _ := searchSerial(entries, end); index > 0 {
			return entries[index-1].serial, true
		}
	}
	if pageIndex == 0 {
		return message.Serial{}, false
	}
	return l.pages[pageIndex-1].last, true
}

// allAfter yields the entries that follow after, except in the pages that isNeeded rejects.
func (l *entryList) allAfter(after message.Serial, isNeeded pageFilter) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		for pageIndex := l.searchPage(after); pageIndex <= len(l.pages); pageIndex++ {
			if pageIndex < len(l.pages) && !isNeeded(l.pages[pageIndex].pageTargets) {
				continue
			}
			entries := l.readPage(pageIndex, after)
			index, found := searchSerial(entries, after)
			if found {
				index++
			}
			for _, later := range entries[index:] {
				if !yield(later) {
					return
				}
			}
		}
	}
}

// allBackward yields the entries above after and below end, from the last, except in the pages that isNeeded rejects.
func (l *entryList) allBackward(after, end message.Serial, isNeeded pageFilter) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		for pageIndex := l.searchPage(end); pageIndex >= 0; pageIndex-- {
			if pageIndex < len(l.pages) && !l.pages[pageIndex].last.After(after) {
				return
			} else if pageIndex < len(l.pages) && !isNeeded(l.pages[pageIndex].pageTargets) {
				continue
			}
			entries := l.readPage(pageIndex, end)
			count, _ := searchSerial(entries, end)
			for _, earlier := range slices.Backward(entries[:count]) {
				if !earlier.serial.After(after) || !yield(earlier) {
					return
				}
			}
		}
	}
}

func (l *entryList) appendEntry(added entry) { l.tail, l.count = append(l.tail, added), l.count+1 }

// removeEntries ignores the serials, which ascend, that are absent or unreadable.
func (l *entryList) removeEntries(serials []message.Serial) {
	for len(serials) > 0 {
		pageIndex := l.searchPage(serials[0])
		entries := l.loadPage(pageIndex)
		var indexes []int
		for ; len(serials) > 0 && (pageIndex == len(l.pages) || !serials[0].After(l.pages[pageIndex].last)); serials = serials[1:] {
			if index, found := searchSerial(entries, serials[0]); found {
				indexes = append(indexes, index)
			}
		}
		if len(indexes) > 0 {
			l.count -= len(indexes)
			l.storePage(pageIndex, queue.RemoveIndexes(entries, indexes))
		}
	}
}

// sealPage moves the oldest entries of tail to a page, once there are enough and none of them has a header.
func (l *entryList) sealPage(pager *IndexPager) {
	const maxNarrowCount = 256
	length := limits.WidenPage(pager.pageLength, len(l.pages), maxNarrowCount)
	if len(l.tail) <= length+length/4 || l.tail[length-1].header != nil || !pager.canWrite() {
		return
	}
	entries, targets := l.tail[:length], &pageTargets{}
	for _, sealed := range entries {
		if sealed.header != nil {
			return
		}
		if targets.all.AddAll(sealed.Targets); sealed.priority == message.Safety {
			targets.safety.AddAll(sealed.Targets)
			targets.urgent.AddAll(sealed.Required)
		}
	}
	if len(l.pages) > 0 {
		if previous := l.pages[len(l.pages)-1]; previous.all.Equal(targets.all) && previous.safety.Equal(targets.safety) && previous.urgent.Equal(targets.urgent) {
			targets = previous.pageTargets
		}
	}
	l.pages = append(l.pages, &entryPage{first: entries[0].serial, last: entries[length-1].serial, pageTargets: targets, content: pager.cache.Write(entries)})
	l.pager, l.tail = pager, slices.Delete(l.tail, 0, length)
}
