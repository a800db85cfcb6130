package store

import (
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
)

const (
	// maxLoadedFrameCount bounds the time for which the records of a deferred segment occupy the core, to about a millisecond.
	maxLoadedFrameCount = 1024
	// runSequenceShift separates the sequences of a run that has deferred segments from all earlier ones, which it has not read.
	runSequenceShift = 32
)

// deferredSegments has the old segments that a start has skipped. Each is pinned, and counts as wholly live, until it is loaded.
type deferredSegments struct {
	// segments descend by ID. frames has the remaining records of the first, once read has been set.
	segments  []*segment
	read      *segmentRead
	isReading bool
}

type segmentRead struct {
	frames []indexedFrame
	// isScanned means that the index was unusable. err is not nil if the segment may have further records.
	isScanned bool
	err       error
}

func (d *deferredSegments) addSegment(skipped *segment) {
	skipped.syncedBytes, _ = skipped.file.Size() // It only guides compaction.
	skipped.liveBytes, skipped.pinCount = skipped.syncedBytes, 1
	d.segments = append(d.segments, skipped)
}

// IsLoading reports whether the Indexer has yet to receive some stored records.
func (l *Log) IsLoading() bool { return l.indexes != nil && l.indexes.isLoading() }

// FinishLoading blocks until IsLoading is false.
func (l *Log) FinishLoading() { l.indexes.finishLoading() }

func (x *indexFiles) isLoading() bool { return len(x.deferred.segments) > 0 }

func (x *indexFiles) finishLoading() {
	for x.isLoading() {
		if x.deferred.read == nil {
			x.deferred.read = x.readSegment(x.deferred.segments[0])
		}
		x.loadFrames()
	}
}

// advanceLoading returns now while it has work for the core.
func (x *indexFiles) advanceLoading(now monotonic.Time) monotonic.Time {
	switch d := &x.deferred; {
	case !x.isLoading() || d.isReading || x.options.IsBusy():
		return monotonic.Never
	case d.read != nil:
		x.loadFrames()
		return now
	default:
		source, snapshot := d.segments[0], x.log.NewSnapshot(nil) // The snapshot keeps the files open.
		var read *segmentRead
		d.isReading = true
		x.log.config.Submit(job.Job{Run: func() { read = x.readSegment(source) }, IsLong: true, Finish: func(monotonic.Time) {
			snapshot.Close()
			if d.isReading = false; x.isLoading() && d.segments[0] == source {
				d.read = read
			}
		}})
		return monotonic.Never
	}
}

// readSegment may run on any goroutine.
func (x *indexFiles) readSegment(source *segment) *segmentRead {
	read := &segmentRead{frames: readIndex(x.log.config.FS, source)}
	if read.frames != nil {
		return read
	}
	read.isScanned = true
	content, err := ReadContent(source.file, nil)
	if read.err = err; err != nil {
		return read
	}
	found, err := scanSegment(content, source.id)
	if read.err = err; err != nil {
		return read
	}
	if len(found.corrupt) > 0 {
		read.err = fmt.Errorf("%d regions are unreadable or have a checksum mismatch", len(found.corrupt))
	}
	for _, frame := range found.frames {
		read.frames = append(read.frames, indexedFrame{frame, x.indexer.Summarize(frame.kind, content[frame.offset+frameHeaderBytes:frame.getEnd()])})
	}
	return read
}

func (x *indexFiles) loadFrames() {
	source, read := x.deferred.segments[0], x.deferred.read
	source.isIndexed = true // Without an index, a start reads the segment.
	start := max(len(read.frames)-maxLoadedFrameCount, 0)
	for _, frame := range slices.Backward(read.frames[start:]) {
		record := &Record{sequence: frame.sequence, size: frame.size, checksum: frame.bodyChecksum, kind: frame.kind, isDurable: true}
		source.attachRecord(record, frame.offset+frameHeaderBytes)
		if !x.indexer.LoadRecord(record, frame.summary) {
			x.log.Discard(record)
		}
	}
	if read.frames = read.frames[:start]; start > 0 {
		return
	}
	x.deferred.segments, x.deferred.read = x.deferred.segments[1:], nil
	source.liveBytes, x.log.mayHaveGarbage = source.liveBytes-source.syncedBytes, true
	if read.err != nil {
		// The failure may be temporary, so the segment stays pinned for the next start.
		x.log.reportCorruption(fmt.Errorf("%w: segment %s: %w", ErrCorrupt, source.name, read.err))
		return
	}
	source.pinCount--
	if !read.isScanned {
		x.unverified = append(x.unverified, source)
	}
}
