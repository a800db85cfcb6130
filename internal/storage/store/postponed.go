package store

import (
	"fmt"
	"slices"
	"syscall"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// Class says how much of the Reserve a record may use. A record that finds no space is postponed: it stays
// readable in memory, and records of a lower class overtake it. No record overtakes one of its own or a lower class.
type Class uint8

// The classes, from the one that is never postponed.
const (
	// ClassEssential is for what lets a node decide, or free space.
	ClassEssential Class = iota
	// ClassUrgent may use the first half of the reserve.
	ClassUrgent
	// ClassBulk uses none of it.
	ClassBulk
)

// maxResumedBytes bounds the time for which the end of a postponement occupies the core.
const maxResumedBytes = 4 << 20

// postponement is the state of a log on a full disk.
type postponement struct {
	// records are in append order, and each has a batch of its own. Discarded ones stay until the next check.
	records []*Record
	// classBytes has the size of their frames.
	classBytes [ClassBulk + 1]int
	// waiters are those of Sync calls that cover one of them.
	waiters []waiter
	// isFull is the last result of IsFull that Advance has seen.
	isFull      bool
	checkAt     monotonic.Time
	isChecking  bool
	err         error
	hasReported bool
}

// sumBytes returns the size of the postponed records up to class.
func (p *postponement) sumBytes(class Class) (total int) {
	for _, byteCount := range p.classBytes[:class+1] {
		total += byteCount
	}
	return total
}

// holdRecord takes ownership of body. The caller adds the record to p.records.
func (p *postponement) holdRecord(record *Record, body []byte) {
	record.batch, record.offset, record.isPostponed = &batch{data: body}, 0, true
	p.classBytes[record.class] += int(record.getFrameBytes())
}

func (p *postponement) forgetRecord(record *Record) {
	if record.isPostponed {
		record.isPostponed = false
		p.classBytes[record.class] -= int(record.getFrameBytes())
	}
}

// PromoteRecord lowers the class of a record to ClassUrgent. No later record of that class then overtakes it.
func (l *Log) PromoteRecord(record *Record) {
	if record.class != ClassBulk {
		return
	}
	if record.class = ClassUrgent; record.isPostponed {
		l.postponed.classBytes[ClassBulk] -= int(record.getFrameBytes())
		l.postponed.classBytes[ClassUrgent] += int(record.getFrameBytes())
		l.postponed.checkAt = 0
	}
}

// IsFull reports whether records are postponed or the reserve is in use.
func (l *Log) IsFull() bool {
	return l.PostponedBytes() > 0 || l.reserve.IsInUse() || l.err != nil && IsNoSpace(l.err)
}

// IsPostponed reports whether record waits for free space.
func (l *Log) IsPostponed(record *Record) bool { return record.isPostponed }

// HasPostponedRecords reports whether a record of class or a lower one waits for free space.
func (l *Log) HasPostponedRecords(class Class) bool { return l.postponed.sumBytes(class) > 0 }

// GetUrgentBytes returns what the reserve has left for ClassUrgent.
func (l *Log) GetUrgentBytes() int64 {
	if l.reserve == nil {
		return 0
	}
	return l.reserve.getUrgentBytes()
}

// PostponedBytes returns the part of BufferedBytes that waits for free space.
func (l *Log) PostponedBytes() int { return l.postponed.sumBytes(ClassBulk) }

// GetSpaceError is not nil from the first check that finds no space for the postponed records or the reserve,
// until both have it. Callers stop appending records of ClassBulk meanwhile.
func (l *Log) GetSpaceError() error { return l.postponed.err }

// postponeRecords takes the records of lowest and the higher classes out of the unwritten batches. No write may be running.
func (l *Log) postponeRecords(lowest Class) {
	p := &l.postponed
	for _, source := range []*batch{l.writing, l.pending} {
		source.removeRecords(func(record *Record, body []byte) bool {
			if record.class < lowest || record.batch != source {
				return false
			}
			p.holdRecord(record, slices.Clone(body))
			p.records = append(p.records, record)
			return true
		})
		source.omitDiscardedRecords()
		source.class = min(source.class, lowest-1)
	}
	p.records = slices.DeleteFunc(p.records, func(record *Record) bool { return !record.isPostponed })
	slices.SortFunc(p.records, compareSequences)
	for _, source := range []*batch{l.writing, l.pending} {
		source.waiters = slices.DeleteFunc(source.waiters, func(waiting waiter) bool {
			isBlocked := p.sumBytes(waiting.class) > 0
			if isBlocked {
				p.waiters = append(p.waiters, waiting)
			}
			return isBlocked
		})
	}
}

// advancePostponement checks the free space periodically while the disk is full.
func (l *Log) advancePostponement(now monotonic.Time) monotonic.Time {
	p := &l.postponed
	if isFull := l.IsFull(); isFull != p.isFull {
		p.isFull, p.checkAt, l.mayHaveGarbage = isFull, now.Add(spaceCheckInterval), true
	}
	if l.isSpaceNeeded = now < l.reclaimUntil; p.isFull && l.reserve != nil {
		l.RequestSpace(now)
	}
	// The end of a write is followed by another call.
	isWriting := l.pending.class == ClassBulk || l.writing != nil && l.writing.class == ClassBulk
	if l.reserve == nil || p.isChecking || isWriting || !p.isFull && p.err == nil && len(p.records)+len(p.waiters) == 0 {
		return monotonic.Never
	}
	if p.isFull && now < p.checkAt {
		return p.checkAt
	}
	p.isChecking, p.checkAt = true, now.Add(spaceCheckInterval)
	l.MeasureSpace(l.finishSpaceCheck)
	return monotonic.Never
}

// MeasureSpace replenishes the reserve in a job. Unless the log is closed, finish gets the bytes that remain
// for ClassBulk after the records that are being written.
func (l *Log) MeasureSpace(finish func(now monotonic.Time, availableBytes int64)) {
	var availableBytes int64
	l.config.Submit(job.Job{Run: func() { availableBytes = l.reserve.Replenish() }, Finish: func(now monotonic.Time) {
		if !l.isClosed {
			finish(now, max(availableBytes-int64(l.BufferedBytes()-l.PostponedBytes()), 0))
		}
	}})
}

func (l *Log) finishSpaceCheck(now monotonic.Time, availableBytes int64) {
	p := &l.postponed
	p.isChecking = false
	hasResumed := l.err == nil && l.resumeRecords(availableBytes)
	// A disk that is full of garbage only delays the records.
	mayResume := hasResumed || p.err == nil && l.err == nil && (l.isCompactionRunning || l.hasUnwrittenCopies())
	switch {
	case !l.IsFull():
		if p.hasReported {
			l.config.Logger.Info("the disk has space again")
			l.reserve.isReported.Store(false)
		}
		p.err, p.hasReported = nil, false
	case hasResumed:
		p.checkAt = now
	case p.err == nil && !mayResume:
		if p.hasReported = l.reserve.isReported.CompareAndSwap(false, true); p.hasReported {
			l.config.Logger.Error("the disk is full; only safety messages and what frees space are stored")
		}
		p.err = fmt.Errorf("write log %q: %w", l.config.Name, syscall.ENOSPC)
	}
	l.mayHaveGarbage = true // A compaction may fit now.
	waiters := p.waiters
	p.waiters = nil
	for _, waiting := range waiters {
		if mayResume || p.sumBytes(waiting.class) == 0 {
			l.SyncClass(waiting.class, waiting.done)
		} else {
			waiting.done(now, p.err)
		}
	}
}

// resumeRecords moves the postponed records that have space to the pending batch, and reports whether there were any.
func (l *Log) resumeRecords(availableBytes int64) (hasResumed bool) {
	p := &l.postponed
	limits := [...]int64{ClassUrgent: availableBytes + l.reserve.getUrgentBytes(), ClassBulk: availableBytes}
	// A batch with both classes would be refused as a whole.
	if p.classBytes[ClassUrgent] > 0 {
		limits[ClassBulk] = 0
	}
	var resumedBytes int64
	p.records = slices.DeleteFunc(p.records, func(record *Record) bool {
		if !record.isPostponed {
			return true
		}
		if resumedBytes >= maxResumedBytes || resumedBytes+record.getFrameBytes() > limits[record.class] {
			limits[record.class] = 0
			return false
		}
		resumedBytes += record.getFrameBytes()
		p.forgetRecord(record)
		l.pending.addRecord(record, record.batch.data)
		hasResumed, l.pending.isDue = true, true
		return true
	})
	return hasResumed
}
