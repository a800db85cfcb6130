package feed

import (
	"cmp"
	"slices"
)

// removal has the records of one purge, in order. Only cursors refer to old elements of the list, so it needs no cleanup.
type removal struct {
	records []*Record
	next    *removal
}

func (f *Feed) recordRemoval(records []*Record) {
	if count, _ := searchPosition(records, f.cursorEnd+1); count > 0 {
		f.lastRemoval.next = &removal{records: f.pager.completeRecords(records[:count])}
		f.lastRemoval = f.lastRemoval.next
	}
}

// Cursor reads the records that a feed had at one instant, including those that it purges meanwhile.
type Cursor struct {
	feed               *Feed
	end, purgedThrough Position
	// purged has the unread records of the removals through lastRemoval, in order.
	purged      []*Record
	lastRemoval *removal
}

// NewCursor returns a cursor before the first record.
func (f *Feed) NewCursor() *Cursor {
	if f.lastRemoval == nil {
		f.lastRemoval = &removal{}
	}
	f.cursorEnd = f.head
	return &Cursor{feed: f, end: f.head, purgedThrough: f.Base.PurgedThrough, lastRemoval: f.lastRemoval}
}

// HasRecordsAfter reports whether c belongs to source and has records above position. c may be nil.
func (c *Cursor) HasRecordsAfter(source *Feed, position Position) bool {
	return c != nil && c.feed == source && position < c.end
}

// GetPurgedThrough returns the position through which the records have holes.
func (c *Cursor) GetPurgedThrough() Position { return c.purgedThrough }

// GetRecordsAfter is that of the feed at the instant of NewCursor. position must not decrease between calls.
func (c *Cursor) GetRecordsAfter(position Position) []*Record {
	compareRecords := func(a, b *Record) int { return cmp.Compare(a.Position, b.Position) }
	for ; c.lastRemoval.next != nil; c.lastRemoval = c.lastRemoval.next {
		c.purged = append(c.purged, c.lastRemoval.next.records...)
		slices.SortFunc(c.purged, compareRecords)
	}
	readCount, _ := searchPosition(c.purged, position+1)
	c.purged = c.purged[readCount:]

	records := c.feed.GetRecordsAfter(position)
	if len(records) == 0 {
		return nil
	}
	last := min(records[min(maxBatchLength, len(records))-1].Position, c.end)
	keptCount, _ := searchPosition(records, last+1)
	purgedCount, _ := searchPosition(c.purged, last+1)
	if purgedCount == 0 {
		return records[:keptCount]
	}
	records = slices.Concat(records[:keptCount], c.purged[:min(purgedCount, maxBatchLength)])
	slices.SortFunc(records, compareRecords)
	return records[:min(len(records), maxBatchLength)]
}
