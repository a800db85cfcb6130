package payload

import (
	"errors"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// rereadQueue has the blobs that may have unreadable extents. A pass reads them one blob at a time.
type rereadQueue struct {
	currentPass, nextPass []*Blob
	// dueAt is 0 until Advance has scheduled nextPass.
	dueAt     monotonic.Time
	delay     time.Duration
	isRunning bool
}

// handleReadError makes the bytes of a closed extent missing, so that they are fetched again. Unless
// err proves damage, the record may be the last copy: it stays, and is read again until the blob is complete.
func (b *Blob) handleReadError(failed *extent, err error) {
	if !b.removeExtent(failed) {
		return
	}
	if !errors.Is(err, store.ErrUnreadable) {
		b.table.log.Discard(failed.record)
		return
	}
	kept := []*extent{{start: failed.start, end: failed.end, record: failed.record}}
	for _, earlier := range b.unreadable {
		if failed.start <= earlier.start && earlier.end <= failed.end {
			b.table.log.Release(earlier.record)
		} else {
			kept = append(kept, earlier)
		}
	}
	b.unreadable = kept
	b.scheduleReread()
}

func (b *Blob) scheduleReread() {
	if len(b.unreadable) > 0 && !b.isRereadScheduled {
		b.isRereadScheduled, b.table.rereads.nextPass = true, append(b.table.rereads.nextPass, b)
	}
}

// ListUnreadableRecords returns the records of the missing bytes that the table is reading again.
func (b *Blob) ListUnreadableRecords() (records []*store.Record) {
	if !b.isCompact() {
		for _, kept := range b.unreadable {
			records = append(records, kept.record)
		}
	}
	return records
}

// releaseUnreadable follows the completion or the deletion of the blob.
func (b *Blob) releaseUnreadable(release func(*store.Record)) {
	for _, kept := range b.unreadable {
		b.closeOpenExtents()
		release(kept.record)
	}
	b.unreadable = nil
}

func (t *Table) advanceRereads(now monotonic.Time) monotonic.Time {
	for queue := &t.rereads; !queue.isRunning; {
		switch {
		case len(queue.currentPass) > 0:
			blob := queue.currentPass[0]
			queue.currentPass, blob.isRereadScheduled = queue.currentPass[1:], false
			blob.rereadExtents()
		case len(queue.nextPass) == 0:
			queue.currentPass, queue.delay = nil, 0
			return monotonic.Never
		case queue.dueAt == 0:
			queue.delay = min(max(2*queue.delay, minRereadDelay), maxRereadDelay)
			queue.dueAt = now.Add(queue.delay)
		case now < queue.dueAt:
			return queue.dueAt
		default:
			queue.currentPass, queue.nextPass, queue.dueAt = queue.nextPass, nil, 0
		}
	}
	return monotonic.Never
}

func (b *Blob) rereadExtents() {
	records := b.ListUnreadableRecords()
	if len(records) == 0 {
		return
	}
	b.table.rereads.isRunning = true
	b.table.log.Reread(records, func(_ monotonic.Time, bodies [][]byte, failures []error) {
		b.table.rereads.isRunning = false
		for index, record := range records {
			if !errors.Is(failures[index], store.ErrUnreadable) {
				b.restoreExtent(record, bodies[index])
			}
		}
		b.scheduleReread()
	})
}

// restoreExtent stores the bytes of an unreadable record that are still missing. body is nil if the record is damaged.
func (b *Blob) restoreExtent(record *store.Record, body []byte) {
	for index, kept := range b.unreadable {
		if kept.record != record {
			continue
		}
		b.unreadable = append(b.unreadable[:index], b.unreadable[index+1:]...)
		if body != nil {
			b.Write(kept.start, kept.trimPrefix(body))
			b.closeOpenExtents()
		}
		b.table.log.Release(record)
		return
	}
}
