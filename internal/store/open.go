package store

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
)

// Open reads a log and returns its records in append order. They are a prefix
// of the appended records that includes all synced ones, without those that are
// corrupt and without some of the released ones. The caller releases what it does not need.
//
// The records are durable, unless Err is not nil: then Open could not sync the
// newest ones, and they are durable after the first successful Sync.
func Open(config Config) (*Log, []*Record, error) {
	config.SegmentBytes = cmp.Or(config.SegmentBytes, defaultSegmentBytes)
	if config.SegmentBytes < 0 || config.SegmentBytes > maxSegmentBytes {
		return nil, nil, fmt.Errorf("SegmentBytes %d of log %q must be between 1 and %d", config.SegmentBytes, config.Name, maxSegmentBytes)
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	log := &Log{config: config, pending: &batch{}, nextSegmentID: 1, nextSequence: 1, mayHaveGarbage: true}
	state := recovery{log: log, records: map[uint64]*Record{}, unsyncedBodies: map[*Record][]byte{}}
	if err := state.loadSegments(); err != nil {
		log.pending = &batch{}
		return nil, nil, errors.Join(fmt.Errorf("open log %q: %w", config.Name, err), log.Close())
	}
	return log, state.finishRecovery(), nil
}

// recovery is the state of Open. It reads the segments from the newest to the oldest.
type recovery struct {
	log     *Log
	records map[uint64]*Record
	// unsyncedBodies has the records that could not be made durable.
	unsyncedBodies map[*Record][]byte
	// isSettled means that a newer segment had a successful sync, so nothing older is only in the page cache.
	isSettled bool
	content   []byte
}

func (r *recovery) loadSegments() error {
	names, err := r.log.config.FS.List()
	if err != nil {
		return err
	}
	for _, name := range slices.Backward(names) {
		if id, isSegment := parseSegmentName(r.log.config.Name, name); isSegment {
			loaded := &segment{id: id, name: name}
			r.log.segments = slices.Insert(r.log.segments, 0, loaded)
			r.log.nextSegmentID = max(r.log.nextSegmentID, id+1)
			if err := r.loadSegment(loaded); err != nil {
				return fmt.Errorf("segment %s: %w", name, err)
			}
		}
	}
	return nil
}

func (r *recovery) readContent(loaded *segment) error {
	file, err := r.log.config.FS.Open(loaded.name)
	if err != nil {
		return err
	}
	loaded.file = file
	size, err := file.Size()
	if err != nil {
		return err
	}
	r.content = slices.Grow(r.content[:0], int(size))[:size]
	if count, err := file.ReadAt(r.content, 0); count < len(r.content) {
		return err
	}
	return nil
}

func (r *recovery) loadSegment(loaded *segment) error {
	if err := r.readContent(loaded); err != nil {
		return err
	}
	found, err := scanSegment(r.content, loaded.id)
	if err != nil {
		return err
	}
	for _, damage := range found.corrupt {
		r.log.reportCorruption(fmt.Errorf("%w: checksum mismatch in bytes %d to %d of %s", ErrCorrupt, damage.start, damage.end, loaded.name))
	}
	if len(found.frames) > 0 {
		loaded.syncedBytes = found.frames[len(found.frames)-1].getEnd()
	}
	isTailDurable := r.isSettled || r.syncTail(loaded, found.syncedBytes)
	r.isSettled = r.isSettled || found.syncedBytes > 0
	for _, frame := range found.frames {
		r.addRecord(loaded, frame, isTailDurable || frame.offset < found.syncedBytes)
	}
	return nil
}

// syncTail makes the last batch of a segment durable, and reports whether it
// succeeded. It writes the bytes again, because a failed sync of an earlier
// process leaves them in the page cache, marked as clean.
func (r *recovery) syncTail(loaded *segment, start int64) bool {
	if start >= loaded.syncedBytes {
		return true
	}
	_, err := loaded.file.WriteAt(r.content[start:loaded.syncedBytes], start)
	if err == nil {
		err = loaded.file.Sync()
	}
	if err == nil && start == 0 {
		err = r.log.config.FS.SyncDirectory()
	}
	if err != nil {
		r.log.setFailure(err)
		r.log.pending.pinSegment(loaded)
	}
	return err == nil
}

// addRecord keeps the newest durable copy of each record, or else the newest copy.
func (r *recovery) addRecord(loaded *segment, found scannedFrame, isDurable bool) {
	if known := r.records[found.sequence]; known != nil {
		if known.isDurable || !isDurable {
			return
		}
		known.detachFromSegment()
	}
	record := &Record{sequence: found.sequence, size: found.size, checksum: found.bodyChecksum, kind: found.kind, isDurable: isDurable}
	loaded.attachRecord(record, found.offset+frameHeaderBytes)
	r.records[record.sequence] = record
	r.log.nextSequence = max(r.log.nextSequence, record.sequence+1)
	if !isDurable {
		r.unsyncedBodies[record] = slices.Clone(r.content[record.offset:found.getEnd()])
	}
}

// finishRecovery orders the records, and queues those that are not durable like a failed write.
func (r *recovery) finishRecovery() []*Record {
	records := slices.SortedFunc(maps.Values(r.records), func(a, b *Record) int { return cmp.Compare(a.sequence, b.sequence) })
	for _, record := range records {
		if !record.isDurable {
			r.log.pending.addCopy(record, r.unsyncedBodies[record])
		}
	}
	if r.log.err != nil {
		r.log.writing, r.log.pending = r.log.pending, &batch{}
	}
	return records
}
