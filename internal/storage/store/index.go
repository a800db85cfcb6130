package store

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// Indexer is the owner of a log that is too large to read at each start. Each full segment gets an index file with a summary of its records.
type Indexer interface {
	// Summarize returns what LoadRecord needs of body, and may return a part of it. Any goroutine may call it.
	Summarize(kind byte, body []byte) []byte
	// LoadRecord receives each stored record, the newest first, and reports whether it is needed. It must not retain summary.
	// It may also receive the original of a record that compaction has copied.
	LoadRecord(record *Record, summary []byte) bool
	// HandleDamage reports that the body of a loaded record is corrupt or unreadable, as err says.
	// record is nil if the body is that of a detached or released one.
	HandleDamage(record *Record, summary []byte, err error)
}

// IndexOptions bounds the work of a start.
type IndexOptions struct {
	// ScannedSegmentCount is the number of segments, from the newest, that a start reads in spite of their indexes.
	ScannedSegmentCount int
	// Once a start has loaded EagerRecordCount records, it leaves the other indexed segments to Advance. 0 means no limit.
	EagerRecordCount int
	// IsBusy pauses that loading until an Advance in which it is false. It may be nil if EagerRecordCount is 0.
	IsBusy func() bool
}

// segmentIndexes is an interface, so that a program without OpenIndexed does not link indexFiles.
type segmentIndexes interface {
	loadIndex(r *recovery, logSegment *segment) (isLoaded bool)
	removeIndex(removed *segment) error
	advanceIndexes(now monotonic.Time) monotonic.Time
	isLoading() bool
	finishLoading()
}

type indexFiles struct {
	log     *Log
	indexer Indexer
	options IndexOptions
	// loadedCount counts the records that the start has loaded.
	loadedCount int
	deferred    deferredSegments
	// unneeded has the records that LoadRecord rejected, until the log is open.
	unneeded []*Record
	// unindexed and unverified have loaded segments. Those from nextID on belong to this run and have no index yet.
	unindexed, unverified []*segment
	nextID                uint64
	verifyAt              monotonic.Time
	isJobRunning          bool
}

// OpenIndexed is Open, but passes the records to indexer. It reads only the segments without a valid index, and verifies the others later.
func OpenIndexed(config Config, indexer Indexer, options IndexOptions) (*Log, error) {
	indexes := &indexFiles{indexer: indexer, options: options}
	state, err := recoverLog(config, indexes, indexes.loadScannedRecord)
	if err != nil {
		return nil, err
	}
	indexes.log, indexes.nextID = state.log, indexes.nextID+1
	for _, record := range indexes.unneeded {
		state.log.Discard(record)
	}
	indexes.unneeded = nil
	if indexes.isLoading() {
		state.log.nextSequence = max(state.log.nextSequence, state.log.nextSegmentID<<runSequenceShift)
	}
	indexes.removeOrphans()
	return state.log, nil
}

// removeOrphans deletes the indexes whose removal did not survive a power loss. A failure only leaves them.
func (x *indexFiles) removeOrphans() {
	names, _ := x.log.config.FS.List()
	for _, name := range names {
		segmentName, isIndex := strings.CutSuffix(name, indexSuffix)
		if _, hasSegment := slices.BinarySearch(names, segmentName); isIndex && IsSegmentName(x.log.config.Name, segmentName) && !hasSegment {
			_ = x.log.config.FS.Remove(name)
		}
	}
}

func (x *indexFiles) loadIndex(r *recovery, logSegment *segment) bool {
	x.nextID = max(x.nextID, logSegment.id)
	_, hasIndex := slices.BinarySearch(r.names, logSegment.name+indexSuffix)
	if hasIndex && len(r.log.segments) <= x.options.ScannedSegmentCount {
		return false
	}
	if hasIndex && x.options.EagerRecordCount > 0 && x.loadedCount >= x.options.EagerRecordCount {
		x.deferred.addSegment(logSegment)
		return true
	}
	frames := readIndex(r.log.config.FS, logSegment)
	if frames == nil {
		x.unindexed = append(x.unindexed, logSegment)
		return false
	}
	logSegment.isIndexed = true
	x.unverified, logSegment.records = append(x.unverified, logSegment), make([]*Record, 0, len(frames))
	logSegment.syncedBytes, _ = logSegment.file.Size() // It only guides compaction.
	for _, indexed := range slices.Backward(frames) {
		if record := r.addRecord(logSegment, indexed.scannedFrame, true); record != nil {
			x.loadRecord(record, indexed.summary)
		}
	}
	return true
}

func (x *indexFiles) loadScannedRecord(record *Record, body []byte) {
	x.loadRecord(record, x.indexer.Summarize(record.kind, body))
}

func (x *indexFiles) loadRecord(record *Record, summary []byte) {
	x.loadedCount++
	if !x.indexer.LoadRecord(record, summary) {
		x.unneeded = append(x.unneeded, record)
	}
}

func (x *indexFiles) removeIndex(removed *segment) error {
	return removeIfExists(x.log.config.FS, removed.name+indexSuffix)
}

func (x *indexFiles) advanceIndexes(now monotonic.Time) monotonic.Time {
	return min(x.advanceLoading(now), x.advanceJobs(now))
}

// advanceJobs waits while a write is failing, since a loaded segment may then have records that are not durable.
func (x *indexFiles) advanceJobs(now monotonic.Time) monotonic.Time {
	if x.isJobRunning || x.log.err != nil {
		return monotonic.Never
	}
	for i := len(x.log.segments) - 1; i >= 0 && x.log.segments[i].id >= x.nextID; i-- {
		if full := x.log.segments[i]; full != x.log.active {
			x.unindexed = append(x.unindexed, full)
		}
	}
	for _, queued := range x.unindexed {
		x.nextID = max(x.nextID, queued.id+1)
	}
	x.verifyAt = cmp.Or(x.verifyAt, now.Add(verificationDelay))
	switch {
	case len(x.unindexed) > 0:
		x.writeIndex(x.unindexed[0])
		x.unindexed = slices.Delete(x.unindexed, 0, 1)
	case len(x.unverified) == 0:
	case now < x.verifyAt:
		return x.verifyAt
	default:
		x.verifySegment(x.unverified[0])
		x.unverified, x.verifyAt = slices.Delete(x.unverified, 0, 1), now.Add(verificationInterval)
	}
	return monotonic.Never
}

// runOnRecords starts a job that can read the live records of source, by ascending offset.
func (x *indexFiles) runOnRecords(source *segment, run func([]*Record, *Snapshot), finish func()) {
	records := slices.DeleteFunc(slices.Clone(source.records), func(record *Record) bool { return record.segment != source })
	slices.SortFunc(records, func(a, b *Record) int { return cmp.Compare(a.offset, b.offset) })
	snapshot := x.log.NewSnapshot(records)
	hasRecords := len(records)+source.detachedCount > 0 && !source.isUnreadable
	x.isJobRunning = true
	source.pinCount++
	x.log.config.Submit(job.Job{
		Run: func() {
			if hasRecords {
				run(records, snapshot)
			}
		},
		Finish: func(monotonic.Time) {
			snapshot.Close()
			x.isJobRunning = false
			source.pinCount--
			finish()
		},
		IsLong: true,
	})
}

// writeIndex does not sync the file. If it is lost or torn, the next start reads the segment.
func (x *indexFiles) writeIndex(source *segment) {
	var err error
	x.runOnRecords(source, func(records []*Record, snapshot *Snapshot) {
		content, body := []byte(indexMagic), []byte(nil)
		for i, record := range records {
			body, err = snapshot.Read(i, body)
			if err != nil {
				return
			}
			content = appendIndexEntry(content, record, snapshot.locations[i].offset-frameHeaderBytes, x.indexer.Summarize(record.kind, body))
		}
		err = writeIndexFile(x.log.config.FS, source, content)
	}, func() {
		source.isIndexed = true // Without an index, a start reads the segment.
		if err != nil {
			x.log.config.Logger.Warn("cannot index a segment", "segment", source.name, "error", err)
		}
	})
}

func (x *indexFiles) verifySegment(source *segment) {
	type damage struct {
		frame indexedFrame
		err   error
	}
	var damages []damage
	var failure error
	bySequence := map[uint64]*Record{}
	x.runOnRecords(source, func([]*Record, *Snapshot) {
		var buffer []byte
		for _, frame := range readIndexFile(x.log.config.FS, source) {
			if body, err := frame.getLocation(source).readBody(buffer); err == nil {
				buffer = body
			} else {
				damages, failure = append(damages, damage{frame, err}), err
			}
		}
		if failure != nil {
			failure = errors.Join(failure, x.removeIndex(source))
		}
	}, func() {
		if failure == nil {
			return
		}
		x.log.reportCorruption(failure)
		for _, record := range source.records {
			if record.segment == source {
				bySequence[record.sequence] = record
			}
		}
		for _, found := range damages {
			x.indexer.HandleDamage(bySequence[found.frame.sequence], found.frame.summary, found.err)
		}
	})
}

// DropIndex makes the next start read the segment of record, which could not be read.
func (l *Log) DropIndex(record *Record) {
	if record.segment != nil {
		_ = l.indexes.removeIndex(record.segment) // If it stays, the record fails again.
	}
}
