// Package feed is the ordered log of what one site's ledger has committed for
// one target site. The ledger writes it and relays replicate it. One position
// per feed tells a relay exactly what it lacks, for any number of senders.
package feed

import (
	"cmp"
	"maps"
	"slices"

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
	// Purge forgets every message whose Expire record is at or before position Reference.
	Purge
)

// Record is one immutable entry of a feed.
type Record struct {
	Position  Position
	Kind      Kind
	Reference Position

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
	// Tombstones has the last purged message of each sender for each member.
	Tombstones LastSerials
}

// Clone returns a copy that later purges do not change.
func (b Base) Clone() Base {
	b.Tombstones = maps.Clone(b.Tombstones)
	return b
}

// FindLastPurged returns the last purged message of sender that targeted member, or the zero Serial.
func (b *Base) FindLastPurged(sender message.Sender, member memberset.Index) message.Serial {
	return b.Tombstones.Find(sender, member)
}

// Feed is a Base and the records that it does not summarize. The zero value is
// an empty feed. Positions ascend, with holes at or below Base.PurgedThrough.
type Feed struct {
	Base     Base
	records  []*Record
	head     Position
	interner Interner
}

// Restore returns the feed that has base and records, whose positions must ascend. It retains records.
func Restore(base Base, records []*Record) *Feed {
	restored := &Feed{Base: base, records: records}
	if len(records) > 0 {
		restored.head = records[len(records)-1].Position
	}
	return restored
}

// Head returns the position of the last appended record, or 0.
func (f *Feed) Head() Position { return f.head }

// GetRecordsAfter returns the records above position. The slice is valid until the next Append.
func (f *Feed) GetRecordsAfter(position Position) []*Record {
	index, _ := f.searchPosition(position + 1)
	return f.records[index:]
}

// FindRecord returns the record at position, or nil.
func (f *Feed) FindRecord(position Position) *Record {
	if index, found := f.searchPosition(position); found {
		return f.records[index]
	}
	return nil
}

func (f *Feed) searchPosition(position Position) (index int, found bool) {
	// Above PurgedThrough there are no holes, so the index follows from the distance to the head.
	if position > f.head {
		return len(f.records), false
	}
	if distance := f.head - position; distance < Position(len(f.records)) {
		if index := len(f.records) - 1 - int(distance); f.records[index].Position == position {
			return index, true
		}
	}
	return slices.BinarySearchFunc(f.records, position, func(record *Record, target Position) int {
		return cmp.Compare(record.Position, target)
	})
}

// Append adds record, whose position must exceed Head. It returns the records that a Purge removed.
func (f *Feed) Append(record *Record) (removed []*Record) {
	if record.Position <= f.head {
		panic("feed: record position does not exceed the head")
	}
	f.records = append(f.records, record)
	f.head = record.Position
	if record.Kind == Purge && record.Reference > f.Base.PurgedThrough {
		return f.purgeRecords(min(record.Reference, record.Position-1))
	}
	return nil
}

// purgeRecords visits only the records above PurgedThrough, because those below it are all retained Publish records.
func (f *Feed) purgeRecords(through Position) (removed []*Record) {
	start, _ := f.searchPosition(f.Base.PurgedThrough + 1)
	end, _ := f.searchPosition(through + 1)
	var indexes []int
	for index := start; index < end; index++ {
		record := f.records[index]
		if record.Kind != Publish {
			indexes = append(indexes, index)
		}
		if record.Kind == Expire && record.Reference < record.Position {
			if published, found := f.searchPosition(record.Reference); found && f.records[published].Kind == Publish {
				indexes = append(indexes, published)
			}
		}
	}
	slices.Sort(indexes)
	indexes = slices.Compact(indexes)
	for _, index := range slices.Backward(indexes) {
		record := f.records[index]
		if removed = append(removed, record); record.Kind == Publish {
			f.Base.Tombstones.Add(record.Header.GetID(), record.Targets)
		}
	}
	f.records, f.Base.PurgedThrough = queue.RemoveIndexes(f.records, indexes), through
	return removed
}

// ShareValues makes a record that was just parsed share the equal description and audience of earlier ones.
func (f *Feed) ShareValues(record *Record) {
	if record.Kind == Publish {
		record.Header.Description, _ = f.interner.internDescription(*record.Header.Description)
		record.Audience, _ = f.interner.InternAudience(*record.Audience)
	}
}

// ReplaceRecord swaps the record at the position of equal for that copy of it, so that two feeds
// share the memory. It reports false if the feed lacks the position or already has that copy.
func (f *Feed) ReplaceRecord(equal *Record) bool {
	index, found := f.searchPosition(equal.Position)
	if !found || f.records[index] == equal {
		return false
	}
	f.records[index] = equal
	return true
}
