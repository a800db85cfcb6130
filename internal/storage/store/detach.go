package store

import (
	"cmp"
	"slices"
	"sort"
)

// Address is where a detached record is. Such a record takes no memory, is live until it is attached and released, and never moves.
// Only a log with indexes has them.
type Address struct {
	SegmentID, Sequence    uint64
	Offset, Size, Checksum uint32
}

// GetAddress reports false if record cannot be detached yet, because the index of its segment is unwritten or compaction is moving it.
func (r *Record) GetAddress() (address Address, canDetach bool) {
	if r.segment == nil || !r.segment.isIndexed || r.segment.isCompacted || !r.isDurable {
		return Address{}, false
	}
	return Address{SegmentID: r.segment.id, Sequence: r.sequence, Offset: uint32(r.offset), Size: r.size, Checksum: r.checksum}, true
}

// Detach invalidates record, for which GetAddress must have just succeeded.
func (l *Log) Detach(record *Record) {
	source := record.segment
	record.segment, record.isReclaimed = nil, true
	source.detachedCount++
	if source.staleCount++; 2*source.staleCount >= len(source.records) {
		source.records = slices.Clone(slices.DeleteFunc(source.records, func(other *Record) bool { return other.segment != source }))
		source.staleCount = 0
	}
}

// Attach undoes the Detach of a record of that kind.
func (l *Log) Attach(address Address, kind byte) *Record {
	source := l.segments[sort.Search(len(l.segments), func(index int) bool { return cmp.Compare(l.segments[index].id, address.SegmentID) >= 0 })]
	record := &Record{
		segment: source, offset: int64(address.Offset), sequence: address.Sequence, size: address.Size, checksum: address.Checksum, kind: kind, isDurable: true,
	}
	source.records = append(source.records, record)
	source.detachedCount--
	l.mayHaveGarbage = l.mayHaveGarbage || source == l.awaitedSegment && source.detachedCount == 0
	return record
}

// GetAwaitedSegment returns the ID of the segment whose compaction waits until its records are attached, or 0.
func (l *Log) GetAwaitedSegment() uint64 {
	if l.awaitedSegment == nil || l.awaitedSegment.detachedCount == 0 {
		return 0
	}
	return l.awaitedSegment.id
}
