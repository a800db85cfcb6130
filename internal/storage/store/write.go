package store

import (
	"fmt"
	"slices"
	"syscall"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// batch is the frames of one write and sync. The frame headers are filled in
// by the job, because they depend on the location.
type batch struct {
	data    []byte
	records []*Record
	// omitted has the records whose frames omitDiscardedRecords has removed.
	omitted []*Record
	// released and pinned wait until the batch is durable.
	released []*Record
	pinned   []*segment
	waiters  []waiter
	// class is at least that of each record that is not a copy.
	class Class
	// isDue means that the write starts without a waiter.
	isDue bool
}

// waiter is a call of SyncClass.
type waiter struct {
	class Class
	done  func(monotonic.Time, error)
}

// addRecord makes b the location of a record that is in no segment, and returns its body.
func (b *batch) addRecord(record *Record, parts ...[]byte) []byte {
	body := b.appendFrame(record, parts...)
	record.batch, record.offset, b.class = b, int64(len(b.data)-len(body)), max(b.class, record.class)
	return body
}

// appendFrame appends a frame for record and returns its body.
func (b *batch) appendFrame(record *Record, parts ...[]byte) []byte {
	b.records = append(b.records, record)
	b.data = append(b.data, zeroBytes[:frameHeaderBytes]...)
	start := len(b.data)
	for _, part := range parts {
		if len(part) > cap(b.data)-len(b.data) {
			b.data = slices.Grow(b.data, max(len(part), len(b.data)))
		}
		b.data = append(b.data, part...)
	}
	return b.data[start:]
}

// omitDiscardedRecords removes their frames, so that a full disk needs space only for the others.
func (b *batch) omitDiscardedRecords() {
	b.removeRecords(func(record *Record, _ []byte) bool {
		if record.isReclaimed {
			b.omitted = append(b.omitted, record)
		}
		return record.isReclaimed
	})
}

// removeRecords removes the frames for which isRemoved is true. That must not retain body.
func (b *batch) removeRecords(isRemoved func(record *Record, body []byte) bool) {
	var readOffset, writeOffset int64
	b.records = slices.DeleteFunc(b.records, func(record *Record) bool {
		frame := b.data[readOffset:][:record.getFrameBytes()]
		readOffset += int64(len(frame))
		if isRemoved(record, frame[frameHeaderBytes:]) {
			return true
		}
		// A copy for compaction is still read from its segment.
		if record.batch == b {
			record.offset = writeOffset + frameHeaderBytes
		}
		writeOffset += int64(copy(b.data[writeOffset:], frame))
		return false
	})
	b.data = b.data[:writeOffset]
}

// notifyWaiters calls and removes the waiters. They may add new ones.
func (b *batch) notifyWaiters(now monotonic.Time, err error) {
	count := len(b.waiters)
	for index := range count {
		b.waiters[index].done(now, err)
	}
	b.waiters = slices.Delete(b.waiters, 0, count)
}

// write is one attempt to make a batch durable.
type write struct {
	config  *Config
	reserve *Reserve
	batch   *batch
	target  *segment
	// syncedBytes is the durable length of target before the write. It is 0 for a new segment.
	syncedBytes int64
	// previous is the full segment that target succeeds, or nil.
	previous *segment
	// isRefused means that the batch lacks the space for its class. No file has changed.
	isRefused bool
	err       error
}

func (w *write) openTarget() error {
	if w.previous == nil || w.previous.spareCount == 0 {
		return w.target.createFile(w.config)
	}
	w.target.spareCount = w.previous.spareCount - 1
	return w.target.startFile(w.config.FS.Open)
}

func (w *write) getOffset() int64 { return max(w.syncedBytes, segmentHeaderBytes) }

func (w *write) run() {
	if w.isRefused = !w.hasSpace(); w.isRefused {
		return
	}
	// A write takes its own space from the reserve, except for a sync that fails, and a copy that needs the floor.
	if w.err = w.writeBatch(); w.err != nil && IsNoSpace(w.err) && w.batch.class == ClassEssential {
		w.reserve.releaseSpace(len(w.batch.data), len(w.batch.pinned) > 0)
	}
}

// hasSpace makes no system call for a small batch without ClassBulk, while the reserve is whole.
func (w *write) hasSpace() bool {
	neededBytes := int64(len(w.batch.data))
	if w.reserve == nil || w.batch.class == ClassEssential {
		return true
	} else if w.batch.class == ClassUrgent {
		neededBytes -= w.reserve.getUrgentBytes()
	}
	return neededBytes <= 0 || neededBytes <= w.reserve.Replenish()
}

func (w *write) writeBatch() error {
	if w.previous != nil {
		w.previous.writeSeal(w.previous.syncedBytes)
	}
	if w.syncedBytes == 0 {
		if err := w.openTarget(); err != nil {
			return err
		}
	}
	var position int64
	for _, record := range w.batch.records {
		header := frame{record.checksum, record.size, uint32(w.syncedBytes), record.sequence, record.kind}
		header.encode(w.batch.data[position:], w.target.id, w.getOffset()+position)
		position += record.getFrameBytes()
	}
	fillLimit := w.config.SegmentBytes
	if w.reserve.IsInUse() && w.reserve.getUrgentBytes() < zeroFillBytes {
		fillLimit = 0
	}
	for start := 0; ; start += maxSyncBytes {
		end := min(start+maxSyncBytes, len(w.batch.data))
		if err := w.target.writeFrames(w.batch.data[start:end], w.getOffset()+int64(start), fillLimit); err != nil || end == len(w.batch.data) {
			return err
		}
		if w.batch.class == ClassBulk && w.reserve.IsInUse() {
			return syscall.ENOSPC // A quota, or another program, has made the free space less than it seemed.
		}
	}
}

func (l *Log) getBackgroundBytes() int { return int(min(l.config.SegmentBytes/4, maxBackgroundBytes)) }

func (l *Log) advanceWrites(now monotonic.Time) monotonic.Time {
	switch {
	case l.isWriteRunning:
		return monotonic.Never
	case l.writing != nil && len(l.writing.records) == 0 && l.reserve != nil:
		// All its records are postponed or discarded. A write would need space for a segment, and its failure would stop compaction.
		finished := l.writing
		l.finishBatch()
		finished.notifyWaiters(now, nil)
		return now
	case l.writing != nil:
		if now < l.retryAt {
			return l.retryAt
		}
	case len(l.pending.records) == 0:
		if len(l.pending.waiters) == 0 {
			return monotonic.Never
		}
		l.pending.notifyWaiters(now, nil)
		return now // The callbacks may have left work for components that were already advanced.
	case len(l.pending.waiters) == 0 && !l.pending.isDue && len(l.pending.data) < l.getBackgroundBytes():
		if l.backgroundAt == 0 {
			l.backgroundAt = now.Add(backgroundDelay)
		}
		if now < l.backgroundAt {
			return l.backgroundAt
		}
	}
	write := l.prepareWrite()
	l.config.Submit(job.Job{Run: write.run, Finish: func(now monotonic.Time) { l.finishWrite(now, write) }})
	return monotonic.Never
}

// writePending writes the pending records without a job, unless a write is running or failing.
func (l *Log) writePending() error {
	if l.writing != nil || len(l.pending.records) == 0 {
		return nil
	}
	for {
		write := l.prepareWrite()
		write.run()
		if l.recordWrite(write); !write.isRefused {
			return write.err
		}
	}
}

// prepareWrite selects the failed batch, or else the pending one, and its segment.
func (l *Log) prepareWrite() *write {
	if l.writing == nil {
		l.writing, l.pending, l.spare, l.backgroundAt = l.pending, l.spare, nil, 0
		if l.pending == nil {
			l.pending = &batch{}
		}
	}
	if l.err != nil {
		l.writing.omitDiscardedRecords()
	}
	l.isWriteRunning = true
	next := &write{config: &l.config, reserve: l.reserve, batch: l.writing, target: l.active}
	if l.active == nil || l.isActiveSegmentFinished() {
		next.previous = l.active
		next.target = &segment{id: l.nextSegmentID, name: formatSegmentName(l.config.Name, l.nextSegmentID)}
		l.nextSegmentID++
	}
	next.syncedBytes = next.target.syncedBytes
	return next
}

func (l *Log) isActiveSegmentFinished() bool {
	return l.active.syncedBytes >= l.reserve.limitSegmentBytes(l.config.SegmentBytes) ||
		l.config.SegmentRecordCount > 0 && len(l.active.records) >= l.config.SegmentRecordCount
}

func (l *Log) finishWrite(now monotonic.Time, write *write) {
	l.recordWrite(write)
	if l.isClosed {
		_ = l.closeIdleFiles() // Close has returned, so nobody takes the error.
		return
	}
	if write.isRefused {
		return
	}
	if write.err != nil {
		l.pending.waiters, l.postponed.waiters = append(l.pending.waiters, l.postponed.waiters...), nil
		l.retryDelay = min(max(2*l.retryDelay, minRetryDelay), maxRetryDelay)
		l.retryAt = now.Add(l.retryDelay)
		write.batch.notifyWaiters(now, l.err)
		l.pending.notifyWaiters(now, l.err)
		return
	}
	l.retryDelay = 0
	write.batch.notifyWaiters(now, nil)
	l.recycleBatch(write.batch)
}

// recordWrite applies the result of a write to the segments and records.
func (l *Log) recordWrite(write *write) {
	l.isWriteRunning = false
	if write.isRefused {
		if write.target != l.active {
			l.nextSegmentID--
		}
		l.postponeRecords(write.batch.class)
		return
	}
	if write.syncedBytes == 0 {
		l.segments, l.active, l.mayHaveGarbage = append(l.segments, write.target), write.target, true
	}
	if write.err != nil {
		// The kernel may have dropped the dirty pages, so this file is never written or synced again.
		l.active, l.mayHaveGarbage = nil, true
		l.setFailure(write.err)
		if l.reserve != nil && IsNoSpace(write.err) {
			l.postponeRecords(max(write.batch.class, ClassUrgent))
		}
		return
	}
	end := write.getOffset()
	for _, record := range write.batch.records {
		if !record.isReclaimed {
			write.target.attachRecord(record, end+frameHeaderBytes)
		}
		record.isDurable = true
		end += record.getFrameBytes()
	}
	write.target.syncedBytes = end
	l.finishBatch()
}

// finishBatch applies what waits for the durability of l.writing.
func (l *Log) finishBatch() {
	if l.err != nil {
		l.config.Logger.Info("storage has recovered", "log", l.config.Name)
		l.mayHaveGarbage = true
	}
	finished := l.writing
	l.writing, l.err = nil, nil
	for _, record := range finished.omitted {
		record.isDurable = true // Open may omit any discarded record, whether or not it was written.
	}
	for _, record := range finished.released {
		l.Discard(record)
	}
	for _, segment := range finished.pinned {
		segment.pinCount--
		l.mayHaveGarbage = true
	}
}

func (l *Log) setFailure(cause error) {
	if l.err == nil {
		l.config.Logger.Error("storage is failing; unsynced records stay in memory", "log", l.config.Name, "error", cause)
	}
	l.err = fmt.Errorf("write log %q: %w", l.config.Name, cause)
}

// recycleBatch keeps the buffers of a finished batch, unless a burst has made them large.
func (l *Log) recycleBatch(finished *batch) {
	if cap(finished.data) <= 3*l.getBackgroundBytes() {
		clear(finished.records)
		clear(finished.released)
		*finished = batch{data: finished.data[:0], records: finished.records[:0], released: finished.released[:0], waiters: finished.waiters}
		l.spare = finished
	}
}
