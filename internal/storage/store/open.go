package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
)

// Open reads a log and returns its records in append order. They are a prefix
// of the appended records that includes all synced ones, without those that are
// corrupt or were postponed, and without some of the released ones. The caller releases what it does not need.
// A record that an earlier Open could not read counts as released.
//
// The records are durable, unless Err is not nil: then Open could not copy those without proof
// of a sync. If it could not find them on the device either, they are durable after the first successful Sync.
func Open(config Config) (*Log, []*Record, error) {
	state, err := recoverLog(config, nil, func(*Record, []byte) {})
	if err != nil {
		return nil, nil, err
	}
	return state.log, slices.SortedFunc(maps.Values(state.records), compareSequences), nil
}

func compareSequences(a, b *Record) int { return cmp.Compare(a.sequence, b.sequence) }

func recoverLog(config Config, indexes segmentIndexes, visitScanned func(*Record, []byte)) (*recovery, error) {
	config.SegmentBytes = cmp.Or(config.SegmentBytes, defaultSegmentBytes)
	if config.SegmentBytes < 0 || config.SegmentBytes > maxSegmentBytes {
		return nil, fmt.Errorf("SegmentBytes %d of log %q must be between 1 and %d", config.SegmentBytes, config.Name, maxSegmentBytes)
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	log := &Log{config: config, reserve: config.FS.GetReserve(), indexes: indexes, pending: &batch{}, nextSegmentID: 1, nextSequence: 1, mayHaveGarbage: true}
	state := recovery{log: log, visitScanned: visitScanned, records: map[uint64]*Record{}, unprovenBodies: map[*Record][]byte{}}
	if err := state.loadSegments(); err != nil {
		log.pending = &batch{}
		return nil, errors.Join(fmt.Errorf("open log %q: %w", config.Name, err), log.Close())
	}
	state.copyUnprovenRecords()
	return &state, nil
}

// recovery is the state of Open. It reads the segments from the newest to the oldest, and writes to none of them.
type recovery struct {
	log   *Log
	names []string
	// records has those of the segments that were scanned.
	records map[uint64]*Record
	// unprovenBodies has the records for which no later frame of their segment proves a successful sync.
	unprovenBodies map[*Record][]byte
	unprovenTails  []unprovenTail
	content        []byte
	visitScanned   func(record *Record, body []byte)
}

// unprovenTail is the scanned content of a segment from its proven length to its syncedBytes.
type unprovenTail struct {
	segment *segment
	content []byte
}

func (r *recovery) loadSegments() error {
	names, err := r.log.config.FS.List()
	if err != nil {
		return err
	}
	r.names = names
	for _, name := range slices.Backward(names) {
		if id, isSegment := parseSegmentName(r.log.config.Name, name); isSegment {
			loaded := &segment{id: id, name: name}
			r.log.segments = append([]*segment{loaded}, r.log.segments...) // Less machine code than slices.Insert.
			r.log.nextSegmentID = max(r.log.nextSegmentID, id+1)
			if err := r.loadSegment(loaded); IsMediaError(err) {
				loaded.isUnreadable = true
				r.log.reportCorruption(fmt.Errorf("%w: %w", ErrCorrupt, err))
			} else if err != nil {
				return fmt.Errorf("segment %s: %w", name, err)
			}
			if loaded.isUnreadable && !r.log.config.DropsUnreadableSegments {
				// A later Open may find its records, which then precede all that this run appends.
				loaded.pinCount, r.log.nextSequence = 1, max(r.log.nextSequence, r.log.nextSegmentID<<runSequenceShift)
			}
		}
	}
	return nil
}

func (r *recovery) loadSegment(logSegment *segment) error {
	file, err := r.log.config.FS.Open(logSegment.name)
	if err != nil {
		return err
	}
	logSegment.file = file
	if r.log.indexes != nil && r.log.indexes.loadIndex(r, logSegment) {
		return nil
	}
	if r.content, logSegment.isUnreadable, err = readPages(file, r.content); err != nil {
		return err
	}
	found, err := scanSegment(r.content, logSegment.id)
	if err != nil {
		return err
	}
	for _, damage := range found.corrupt {
		r.log.reportCorruption(fmt.Errorf("%w: bytes %d to %d of %s are unreadable or have a checksum mismatch", ErrCorrupt, damage.start, damage.end, logSegment.name))
	}
	hasUnprovenRecord := false
	for _, frame := range slices.Backward(found.frames) {
		logSegment.syncedBytes = max(logSegment.syncedBytes, frame.getEnd())
		record := r.addRecord(logSegment, frame, frame.offset < found.syncedBytes)
		if record == nil {
			continue
		}
		r.records[record.sequence] = record
		r.visitScanned(record, r.content[record.offset:frame.getEnd()])
		hasUnprovenRecord = hasUnprovenRecord || !record.isDurable
	}
	if hasUnprovenRecord {
		r.unprovenTails = append(r.unprovenTails, unprovenTail{logSegment, slices.Clone(r.content[found.syncedBytes:logSegment.syncedBytes])})
	}
	return nil
}

// addRecord keeps the newest durable copy of each record, or else the newest copy. It returns nil unless the record is new.
func (r *recovery) addRecord(logSegment *segment, found scannedFrame, isDurable bool) *Record {
	if known := r.records[found.sequence]; known != nil {
		// The checksums differ if an earlier Open could not read this frame, and so used its sequence again.
		if !known.isDurable && isDurable && known.checksum == found.bodyChecksum && known.size == found.size {
			logSegment.attachRecord(known, found.offset+frameHeaderBytes)
			known.isDurable = true
			delete(r.unprovenBodies, known)
		}
		return nil
	}
	record := &Record{sequence: found.sequence, size: found.size, checksum: found.bodyChecksum, kind: found.kind, isDurable: isDurable}
	logSegment.attachRecord(record, found.offset+frameHeaderBytes)
	r.log.nextSequence = max(r.log.nextSequence, record.sequence+1)
	if !isDurable {
		r.unprovenBodies[record] = slices.Clone(r.content[record.offset:found.getEnd()])
	}
	return record
}

// copyUnprovenRecords copies those records to a new segment. A failed sync of an earlier
// process leaves them readable in the page cache, in a range that ext4 does not make durable even if it is written again.
func (r *recovery) copyUnprovenRecords() {
	var tailBytes int64
	for _, tail := range r.unprovenTails {
		tailBytes += int64(len(tail.content))
	}
	if tailBytes > 0 && r.log.reserve.Replenish() < tailBytes && r.verifyUnprovenTails() {
		for record := range r.unprovenBodies {
			record.isDurable = true // The copy could exhaust the reserve.
		}
		return
	}
	for _, record := range slices.SortedFunc(maps.Keys(r.unprovenBodies), compareSequences) {
		r.log.pending.addCopy(record, r.unprovenBodies[record])
	}
	// Err reports a failure, and Advance repeats the write.
	if r.log.writePending() != nil && r.verifyUnprovenTails() {
		for _, record := range r.log.writing.records {
			record.isDurable = true
		}
	}
}

// verifyUnprovenTails reports whether the device has every unproven record. It needs no free space.
// An earlier process may have confirmed them, since only the next write records a successful sync.
func (r *recovery) verifyUnprovenTails() bool {
	files := r.log.config.FS
	if _, isView := files.(readOnlyFS); isView {
		return false
	}
	for _, tail := range r.unprovenTails {
		if tail.segment.file.Sync() != nil {
			return false
		}
		if stored, err := files.ReadUncached(tail.segment.name, int(tail.segment.syncedBytes)); err != nil || !bytes.HasSuffix(stored, tail.content) {
			return false
		}
	}
	return true
}
