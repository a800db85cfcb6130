// Package feed is the ordered log of what one site's ledger has committed for
// one target site. The ledger writes it and relays replicate it. One position
// per feed tells a relay exactly what it lacks, for any number of senders.
package feed

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Position numbers the records of a feed, from 1.
type Position uint64

// Kind is the type of a record.
type Kind uint8

const (
	// Publish announces Header to Targets.
	Publish Kind = iota
	// Expire ends the retention of the message published at position Reference.
	Expire
	// Purge forgets every message whose Expire record is at or before position Reference, and the other kinds up to there.
	Purge
	// Lease applies a LeaseChange. Only a site's feed for itself has this kind.
	Lease
)

// Record is one immutable entry of a feed.
type Record struct {
	Position  Position
	Kind      Kind
	Reference Position
	// Lease is set for that kind only.
	Lease *LeaseChange

	// The remaining fields are set for Publish only.
	Header *Header
	*Audience
}

// Base summarizes the purged part of a feed. A replica that missed purged
// records restarts from the Base.
type Base struct {
	// Epoch is the ledger epoch. Positions of different epochs are not comparable.
	Epoch         message.Epoch
	PurgedThrough Position
	// Tombstones has the last purged message of each sender for each member, and the generation ends.
	Tombstones LastSerials
	// earlierEnds has the generation ends that a purge has moved out of Tombstones. The encoding does not distinguish them.
	earlierEnds LastSerials
	// Leases also includes the records that are not purged.
	Leases LeaseTable
}

// Clone returns a copy that later purges do not change.
func (b Base) Clone() Base {
	b.Tombstones, b.earlierEnds = maps.Clone(b.Tombstones), maps.Clone(b.earlierEnds)
	b.Leases = b.Leases.clone()
	return b
}

// FindLastPurged returns the last purged message of sender that targeted member, or the zero Serial.
func (b *Base) FindLastPurged(sender message.Sender, member memberset.Index) message.Serial {
	return b.Tombstones.Find(sender, member)
}

// Feed is a Base and the records that it does not summarize. The zero value is
// an empty feed. Positions ascend, with holes at or below Base.PurgedThrough.
//
// SealPage moves old records to pages. Append and FindRecord panic with a paging.ReadError if they cannot read one.
type Feed struct {
	Base Base
	// The records are those of pages, and then those of tail. No page is empty.
	pages []*page
	tail  []*Record
	head  Position
	pager *Pager
	// lastAbbreviated is the head of the Image from which the feed was read. Later records of tail have their whole header.
	lastAbbreviated Position
	// hasEarlyExpiry means that a copy got records from a source that had purged less than its Base says.
	hasEarlyExpiry bool

	// Cursors may need the purged records through cursorEnd. lastRemoval is the end of their list.
	cursorEnd   Position
	lastRemoval *removal
	hashes      hashHistory
	interner    Interner
}

// Restore returns the feed that has base and records, whose positions must ascend. It retains records.
func Restore(base Base, records []*Record) *Feed {
	restored := &Feed{Base: base, tail: records}
	for _, record := range records {
		restored.head = record.Position
		restored.hashes.current += record.computeHash()
	}
	return restored
}

// Head returns the position of the last appended record, or 0.
func (f *Feed) Head() Position { return f.head }

// GetRecordsAfter returns the first records above position: all of them unless they start in a page. The result
// is empty only if there are none, or after a failure that Pager.Err reports. It is valid until the feed changes.
func (f *Feed) GetRecordsAfter(position Position) []*Record {
	index := f.searchPage(position + 1)
	if index == len(f.pages) {
		start, _ := searchPosition(f.tail, position+1)
		if start == len(f.tail) || f.tail[start].Position > f.lastAbbreviated {
			return f.tail[start:]
		}
	}
	defer paging.Recover()
	records := f.loadRecords(index)
	start, _ := searchPosition(records, position+1)
	return f.pager.completeRecords(records[start:min(start+maxBatchLength, len(records))])
}

// ListExpired returns the positions of the expired messages, in order. The result is invalid after a failure that Err reports.
func (f *Feed) ListExpired() (positions []Position) {
	start := f.Base.PurgedThrough
	if f.hasEarlyExpiry {
		start = 0
	}
	defer paging.Recover()
	for record := range f.allControlRecords(start, f.head) {
		if record.Kind == Expire {
			positions = append(positions, record.Reference)
		}
	}
	slices.Sort(positions)
	return positions
}

// FindRecord returns the record at position, or nil.
func (f *Feed) FindRecord(position Position) *Record {
	if record := f.findStoredRecord(position); record != nil {
		return f.pager.completeRecord(record)
	}
	return nil
}

func (f *Feed) findStoredRecord(position Position) *Record {
	records := f.loadRecords(f.searchPage(position))
	if index, found := searchPosition(records, position); found {
		return records[index]
	}
	return nil
}

func searchPosition(records []*Record, position Position) (index int, found bool) {
	if len(records) == 0 || position > records[len(records)-1].Position {
		return len(records), false
	}
	// Above PurgedThrough there are no holes, so the index follows from the distance to the last record.
	if distance := records[len(records)-1].Position - position; distance < Position(len(records)) {
		if index := len(records) - 1 - int(distance); records[index].Position == position {
			return index, true
		}
	}
	return slices.BinarySearchFunc(records, position, func(record *Record, target Position) int {
		return cmp.Compare(record.Position, target)
	})
}

// Append adds record, whose position must exceed Head. It returns the records that a Purge removed,
// by descending position. If the Pager omits headers, theirs may have only the ID.
func (f *Feed) Append(record *Record) (removed []*Record) {
	if record.Position <= f.head {
		panic("feed: record position does not exceed the head")
	}
	f.recordHash()
	f.hashes.current += record.computeHash()
	f.tail = append(f.tail, record)
	f.head = record.Position
	f.hasEarlyExpiry = f.hasEarlyExpiry || record.Kind == Expire && record.Position <= f.Base.PurgedThrough
	if record.Kind == Lease {
		f.Base.Leases.applyChange(record.Position, record.Lease)
	}
	if record.Kind == Purge && record.Reference > f.Base.PurgedThrough {
		return f.purgeRecords(min(record.Reference, record.Position-1))
	}
	return nil
}

func (f *Feed) purgeRecords(through Position) []*Record {
	removed := f.removeRecords(f.listPurgedPositions(through))
	f.Base.PurgedThrough = through
	f.recordRemoval(removed)
	slices.Reverse(removed)
	for _, record := range removed {
		f.hashes.current -= record.computeHash()
		if record.Kind == Publish {
			f.Base.addTombstone(record.Header.GetID(), record.Targets)
		}
	}
	return removed
}

// listPurgedPositions visits only the records above PurgedThrough, because those below it are all retained Publish records.
func (f *Feed) listPurgedPositions(through Position) []Position {
	var published, others []Position
	for record := range f.allControlRecords(f.Base.PurgedThrough, through) {
		others = append(others, record.Position)
		if record.Kind == Expire && record.Reference < record.Position {
			if expired := f.findStoredRecord(record.Reference); expired != nil && expired.Kind == Publish {
				published = append(published, expired.Position)
			}
		}
	}
	positions := slices.Concat(published, others)
	slices.Sort(positions)
	return slices.Compact(positions)
}

// removeRecords removes the records at positions, which exist and ascend.
func (f *Feed) removeRecords(positions []Position) []*Record {
	removed := make([]*Record, 0, len(positions))
	for len(positions) > 0 {
		pageIndex := f.searchPage(positions[0])
		records := f.loadRecords(pageIndex)
		var indexes []int
		for ; len(positions) > 0 && positions[0] <= records[len(records)-1].Position; positions = positions[1:] {
			index, _ := searchPosition(records, positions[0])
			indexes, removed = append(indexes, index), append(removed, records[index])
		}
		f.storeRecords(pageIndex, queue.RemoveIndexes(records, indexes))
	}
	return removed
}

// ShareValues makes a record that was just parsed share the equal description and audience of earlier ones.
func (f *Feed) ShareValues(record *Record) {
	if record.Kind == Publish {
		record.Header.Description, _ = f.interner.internDescription(*record.Header.Description)
		record.Audience, _ = f.interner.InternAudience(*record.Audience)
	}
}

// CopyRecord returns a record of another feed in a form that does not keep the rest of its page or message in memory.
func (f *Feed) CopyRecord(record *Record) *Record {
	copied := *record
	if record.Kind == Publish {
		copied.Header = new(*record.Header)
		f.ShareValues(&copied)
	}
	return &copied
}
