package store

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// On a full disk, a segment is compacted for minReclaimedBytes of garbage that are one in reclaimedDivisor of its bytes.
const (
	minReclaimedBytes = 64 << 10
	reclaimedDivisor  = 8
)

// collectGarbage starts a job that deletes the dead segments, or else one that
// copies records out of a mostly dead segment. Inactive segments therefore take
// at most twice their live bytes plus two segments.
func (l *Log) collectGarbage(now monotonic.Time) {
	l.mayHaveGarbage, l.awaitedSegment = false, nil
	l.finishWastefulSegment()
	var dead []*segment
	l.segments = slices.DeleteFunc(l.segments, func(candidate *segment) bool {
		isDead := candidate != l.active && candidate.liveBytes == 0 && candidate.pinCount == 0
		if isDead {
			dead = append(dead, candidate)
		}
		return isDead
	})
	if len(dead) > 0 {
		l.deleteSegments(dead)
	} else if source := l.findCompactionSource(now); source != nil {
		if source.isCompacted = true; source.detachedCount > 0 {
			l.awaitedSegment = source
		} else {
			l.copyRecords(source)
		}
	}
}

// isWorthReclaiming reports whether the reserve can take the live records of a segment of sizeBytes, and gets enough for it.
func (l *Log) isWorthReclaiming(candidate *segment, sizeBytes int64) bool {
	return l.reserve != nil && sizeBytes-candidate.liveBytes >= max(minReclaimedBytes, sizeBytes/reclaimedDivisor) &&
		candidate.liveBytes <= max(l.reserve.sizeBytes.Load()*7/8, 0)
}

// finishWastefulSegment lets a full disk delete or compact the active segment too.
// It waits for more garbage if the reserve can hold that, since each new segment is filled with zeros again.
func (l *Log) finishWastefulSegment() {
	if l.active == nil || l.isWriteRunning || !l.NeedsSpace() || !l.isWorthReclaiming(l.active, l.active.syncedBytes) {
		return
	}
	if l.active.syncedBytes-l.active.liveBytes >= min(l.reserve.sizeBytes.Load()/reclaimedDivisor, maxBackgroundBytes) {
		l.active = nil
	}
}

// RequestSpace makes NeedsSpace true for reclaimDuration. A full disk has that effect too, so that it is not full again at once.
func (l *Log) RequestSpace(now monotonic.Time) {
	l.mayHaveGarbage = l.mayHaveGarbage || !l.isSpaceNeeded
	l.isSpaceNeeded, l.reclaimUntil = true, now.Add(reclaimDuration)
}

// NeedsSpace reports whether the log compacts all that is worth it. The owner should then discard what it can.
func (l *Log) NeedsSpace() bool { return l.isSpaceNeeded || l.IsFull() }

func (l *Log) hasUnwrittenCopies() bool {
	return len(l.pending.pinned) > 0 || l.writing != nil && len(l.writing.pinned) > 0
}

func (l *Log) submitCompaction(run func(), finish func(monotonic.Time)) {
	l.isCompactionRunning = true
	l.config.Submit(job.Job{Run: run, Finish: func(now monotonic.Time) {
		l.isCompactionRunning, l.mayHaveGarbage = false, true
		finish(now)
	}})
}

// deleteSegments does not sync the directory: a segment that reappears holds
// only released records and duplicates.
func (l *Log) deleteSegments(dead []*segment) {
	var failure error
	l.submitCompaction(func() {
		for _, segment := range dead {
			if segment.file == nil {
				continue // It could not be created or opened.
			}
			if l.indexes != nil {
				failure = errors.Join(failure, l.indexes.removeIndex(segment))
			}
			failure = errors.Join(failure, segment.closeFile(), removeIfExists(l.config.FS, segment.name))
		}
		if l.reserve.IsInUse() {
			l.reserve.Replenish() // Another program would take the space.
		}
	}, func(now monotonic.Time) {
		l.postponed.checkAt = now
		if failure != nil {
			l.config.Logger.Warn("cannot delete a segment before the next start", "log", l.config.Name, "error", failure)
		}
	})
}

func removeIfExists(files FS, name string) error {
	if err := files.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// findCompactionSource returns the segment with the lowest share of live bytes, if there is too much garbage or the disk is full.
func (l *Log) findCompactionSource(now monotonic.Time) (source *segment) {
	if l.err != nil {
		return nil
	}
	var totalBytes, liveBytes int64
	lowestShare, isFull := 0.5, l.NeedsSpace()
	if isFull {
		lowestShare = 1
	}
	for _, candidate := range l.segments {
		if candidate == l.active || now < candidate.compactableAt {
			continue
		}
		// The lower bound accounts for the zero fill of a segment that ended early.
		size := max(candidate.syncedBytes, min(zeroFillBytes, l.config.SegmentBytes))
		if isFull {
			if size = max(candidate.syncedBytes, candidate.fileBytes); !l.isWorthReclaiming(candidate, size) {
				continue
			}
		}
		totalBytes, liveBytes = totalBytes+size, liveBytes+candidate.liveBytes
		if share := float64(candidate.liveBytes) / float64(size); share < lowestShare && candidate.pinCount == 0 {
			source, lowestShare = candidate, share
		}
	}
	// On a full disk, the copies of two segments may not fit together.
	if !isFull && totalBytes <= 2*(liveBytes+l.config.SegmentBytes) || len(l.pending.pinned) > 0 || isFull && l.hasUnwrittenCopies() {
		return nil
	}
	return source
}

// copyRecords reads one background write's worth of live records, and adds
// them to the pending batch. They move when that is durable.
func (l *Log) copyRecords(source *segment) {
	source.records = slices.DeleteFunc(source.records, func(record *Record) bool { return record.segment != source })
	var records []*Record
	for size := 0; len(records) < len(source.records) && size < l.getBackgroundBytes(); {
		record := source.records[len(records)]
		records, size = append(records, record), size+int(record.getFrameBytes())
	}
	snapshot := l.NewSnapshot(records)
	bodies, failures := make([][]byte, len(records)), make([]error, len(records))
	l.submitCompaction(func() {
		for index := range records {
			bodies[index], failures[index] = snapshot.Read(index, nil)
		}
	}, func(now monotonic.Time) {
		snapshot.Close()
		for index, record := range records {
			switch {
			case errors.Is(failures[index], ErrUnreadable): // The record stays until its owner releases it.
				source.compactableAt = now.Add(UnreadableTimeout)
			case failures[index] != nil:
				l.reportCorruption(failures[index])
				record.detachFromSegment()
			case !record.isReclaimed:
				l.pending.addCopy(record, bodies[index])
				l.pending.isDue = l.pending.isDue || l.NeedsSpace()
			}
		}
	})
}

// addCopy adds a record that is already in a segment, and pins that segment.
func (b *batch) addCopy(record *Record, body []byte) {
	b.appendFrame(record, body)
	b.pinSegment(record.segment)
}

func (b *batch) pinSegment(source *segment) {
	if !slices.Contains(b.pinned, source) {
		source.pinCount++
		b.pinned = append(b.pinned, source)
	}
}
