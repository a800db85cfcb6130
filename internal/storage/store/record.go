package store

import (
	"errors"
	"fmt"
	"io"
	"slices"
)

// ErrCorrupt is wrapped by the error for a record that cannot be read back as it was written.
var ErrCorrupt = errors.New("corrupt record")

// Record is a handle to appended bytes. It stays valid when compaction moves them.
type Record struct {
	// The body starts at offset in batch until that is durable, then at offset
	// in segment. Both are nil once the record is reclaimed or lost.
	batch   *batch
	segment *segment
	offset  int64

	sequence    uint64
	size        uint32
	checksum    uint32
	kind        byte
	isDurable   bool
	isReclaimed bool
	class       Class
	// isPostponed means that the record waits for free space.
	isPostponed bool
}

// Kind returns the kind that was passed to Append.
func (r *Record) Kind() byte { return r.kind }

// Size returns the length of the body in bytes.
func (r *Record) Size() int { return int(r.size) }

// Checksum returns the CRC-32C of the body.
func (r *Record) Checksum() uint32 { return r.checksum }

func (r *Record) getFrameBytes() int64 { return frameHeaderBytes + int64(r.size) }

// location is where a record's body is at one instant.
type location struct {
	// memory is the body, if it is not in a segment yet.
	memory   []byte
	segment  *segment
	offset   int64
	size     uint32
	checksum uint32
}

func (r *Record) getLocation() location {
	found := location{segment: r.segment, offset: r.offset, size: r.size, checksum: r.checksum}
	if r.batch != nil {
		found.memory = r.batch.data[r.offset:][:r.size]
	}
	return found
}

// readBody copies the verified body to the start of buffer, which grows if needed.
func (l location) readBody(buffer []byte) ([]byte, error) {
	if l.memory != nil {
		return append(buffer[:0], l.memory...), nil
	}
	if l.segment == nil {
		return nil, fmt.Errorf("%w: it was released or lost", ErrCorrupt)
	}
	body := slices.Grow(buffer[:0], int(l.size))[:l.size]
	if count, err := l.segment.file.ReadAt(body, l.offset); count < len(body) {
		if !errors.Is(err, io.EOF) {
			err = fmt.Errorf("%w: %w", ErrUnreadable, err)
		}
		return nil, fmt.Errorf("%w: read %d bytes at offset %d of %s: %w", ErrCorrupt, l.size, l.offset, l.segment.name, err)
	}
	if computeChecksum(body) != l.checksum {
		return nil, fmt.Errorf("%w: checksum mismatch in %d bytes at offset %d of %s", ErrCorrupt, l.size, l.offset, l.segment.name)
	}
	return body, nil
}

// Snapshot lets a job read records while the core changes the log.
type Snapshot struct {
	log       *Log
	locations []location
}

// NewSnapshot keeps the bodies of records readable until the snapshot is closed.
func (l *Log) NewSnapshot(records []*Record) *Snapshot {
	snapshot := &Snapshot{log: l, locations: make([]location, len(records))}
	l.snapshotCount++
	for index, record := range records {
		found := record.getLocation()
		found.memory = slices.Clone(found.memory)
		if found.segment != nil {
			found.segment.pinCount++
		}
		snapshot.locations[index] = found
	}
	return snapshot
}

// Read is Log.Read for the record with that index. Any goroutine may call it.
func (s *Snapshot) Read(index int, buffer []byte) ([]byte, error) {
	return s.locations[index].readBody(buffer)
}

// Close lets the log delete the segments again. The core calls it, once.
func (s *Snapshot) Close() {
	for _, found := range s.locations {
		if found.segment != nil {
			found.segment.pinCount--
		}
	}
	s.locations, s.log.mayHaveGarbage = nil, true
	s.log.snapshotCount--
	_ = s.log.closeIdleFiles() // Log.Close has returned, so nobody takes the error.
}
