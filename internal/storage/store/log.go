package store

import (
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
)

const (
	defaultSegmentBytes = 16 << 20
	maxSegmentBytes     = 1 << 30
	// maxBackgroundBytes bounds the data that waits for a background write,
	// and so the data that an urgent Sync has to write along with its own.
	maxBackgroundBytes = 1 << 20
)

// Config describes a Log.
type Config struct {
	FS FS
	// Name is the prefix of the segment files. Logs with different names can share an FS.
	Name string
	// SegmentBytes is the size from which the next write starts a new segment; default 16 MiB.
	// A quarter of it, up to 1 MiB, is the amount of buffered data that starts a background write.
	SegmentBytes int64
	// SegmentRecordCount, unless it is 0, is the number of records from which the next write also starts a new segment.
	SegmentRecordCount int
	// SpareSegmentCount empty files are created with a segment, for its successors. They share its directory
	// sync, which would otherwise precede the first sync of each, and so double the wait of an urgent record.
	SpareSegmentCount uint64
	// DropsUnreadableSegments lets the log delete a segment that Open could not read completely. Otherwise each later Open reads it again.
	DropsUnreadableSegments bool
	Submit                  job.Submit
	// Logger may be nil.
	Logger *slog.Logger
}

// Log is an append-only set of records with group commit. It is not safe for
// concurrent use. Only Open, Read and Close block; other I/O runs in jobs.
type Log struct {
	config Config
	// reserve is that of config.FS. Without one, no record is postponed.
	reserve   *Reserve
	postponed postponement
	// indexes is nil unless the log was opened with OpenIndexed.
	indexes segmentIndexes

	// segments is ordered by ID and includes active.
	segments []*segment
	// active receives the next write. It is nil before the first write and after a failed one.
	active        *segment
	nextSegmentID uint64
	nextSequence  uint64

	// pending collects appends. writing is in a job, or has failed and waits for
	// retryAt, or is nil. spare is an empty batch for reuse, or nil.
	pending, writing, spare *batch
	isWriteRunning          bool
	backgroundAt            monotonic.Time
	retryAt                 monotonic.Time
	retryDelay              time.Duration
	err                     error

	// awaitedSegment is the next source of a compaction, if that has detached records.
	awaitedSegment      *segment
	mayHaveGarbage      bool
	reclaimUntil        monotonic.Time
	isSpaceNeeded       bool
	isCompactionRunning bool
	snapshotCount       int
	corruptionCount     int
	isClosed            bool
}

// Append adds a record whose body is the concatenation of parts, which it
// copies. The record is readable at once, and durable after a successful Sync.
func (l *Log) Append(kind byte, parts ...[]byte) *Record {
	return l.AppendClass(ClassEssential, kind, parts...)
}

// AppendClass is Append for a record that a full disk may postpone.
func (l *Log) AppendClass(class Class, kind byte, parts ...[]byte) *Record {
	record := &Record{sequence: l.nextSequence, kind: kind, class: class}
	l.nextSequence++
	if l.postponed.sumBytes(class) > 0 {
		body := slices.Concat(parts...)
		record.size, record.checksum = uint32(len(body)), computeChecksum(body)
		l.postponed.holdRecord(record, body)
		l.postponed.records = append(l.postponed.records, record)
		return record
	}
	body := l.pending.addRecord(record, parts...)
	record.size, record.checksum = uint32(len(body)), computeChecksum(body)
	return record
}

// Read copies the body of record to the start of buffer, which grows if needed
// and may be nil. Every error wraps ErrCorrupt.
func (l *Log) Read(record *Record, buffer []byte) ([]byte, error) {
	body, err := record.getLocation().readBody(buffer)
	if err != nil {
		l.reportCorruption(err)
	}
	return body, err
}

// Release makes record reclaimable once all records of ClassEssential appended before this call
// are durable. A later Open may return any subset of the released records.
func (l *Log) Release(record *Record) {
	if newest := l.findNewestBatch(); newest != nil {
		newest.released = append(newest.released, record)
		return
	}
	l.Discard(record)
}

// Discard is Release without the wait, so it frees space even on a full disk.
func (l *Log) Discard(record *Record) {
	l.postponed.forgetRecord(record)
	record.detachFromSegment()
	record.isReclaimed, l.mayHaveGarbage = true, true
}

// Sync calls done, never before it returns, when everything appended so far is
// durable or an attempt to write it has failed. The next Advance starts the write.
func (l *Log) Sync(done func(now monotonic.Time, err error)) { l.SyncClass(ClassBulk, done) }

// SyncClass is Sync, but does not wait for the postponed records of a higher class.
func (l *Log) SyncClass(class Class, done func(now monotonic.Time, err error)) {
	if l.postponed.sumBytes(class) > 0 {
		l.postponed.waiters, l.pending.isDue = append(l.postponed.waiters, waiter{class, done}), true
		return
	}
	target := l.findNewestBatch()
	if target == nil {
		target = l.pending
	}
	target.waiters = append(target.waiters, waiter{class, done})
}

// findNewestBatch returns the last batch with data that is not durable, or nil.
func (l *Log) findNewestBatch() *batch {
	if len(l.pending.records) > 0 {
		return l.pending
	}
	return l.writing
}

// IsDurable reports whether record survives a power loss.
func (l *Log) IsDurable(record *Record) bool { return record.isDurable }

// BufferedBytes returns the size of the data that is held in memory until it is durable.
func (l *Log) BufferedBytes() int {
	if l.writing == nil {
		return l.PostponedBytes() + len(l.pending.data)
	}
	return l.PostponedBytes() + len(l.pending.data) + len(l.writing.data)
}

// Err returns the error of the last write or sync, or nil if it succeeded. The
// log keeps the records and retries by itself; callers stop appending meanwhile.
func (l *Log) Err() error { return l.err }

// CorruptionCount returns the number of damaged regions that Open found in
// synced data, plus the number of failed reads since. A torn tail does not count.
func (l *Log) CorruptionCount() int { return l.corruptionCount }

func (l *Log) reportCorruption(err error) {
	l.corruptionCount++
	l.config.Logger.Error("stored data is corrupt", "log", l.config.Name, "error", err)
}

// Advance starts the jobs that are due and returns when to call it again.
func (l *Log) Advance(now monotonic.Time) monotonic.Time {
	if l.isClosed {
		return monotonic.Never
	}
	checkAt := l.advancePostponement(now)
	if l.mayHaveGarbage && !l.isCompactionRunning {
		l.collectGarbage(now)
	}
	if l.indexes != nil {
		return min(checkAt, l.advanceWrites(now), l.indexes.advanceIndexes(now))
	}
	return min(checkAt, l.advanceWrites(now))
}

// Close writes buffered records, unless a write is running or failing, and
// closes the files, or lets the last running job do so. It does not call the
// callbacks of unfinished Sync calls.
func (l *Log) Close() error {
	if l.isClosed {
		return nil
	}
	err := l.writePending()
	l.isClosed = true
	if l.active != nil && !l.isWriteRunning {
		l.active.writeSeal(l.active.syncedBytes)
	}
	return errors.Join(err, l.closeIdleFiles())
}

// closeIdleFiles closes the files of a closed log, once no job can be using them.
func (l *Log) closeIdleFiles() (err error) {
	if !l.isClosed || l.isWriteRunning || l.snapshotCount > 0 {
		return nil
	}
	for _, segment := range l.segments {
		err = errors.Join(err, segment.closeFile())
	}
	l.segments = nil
	return err
}
