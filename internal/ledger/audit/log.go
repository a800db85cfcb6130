package audit

import (
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/storage/store"
)

const (
	// flushEventCount starts a write before flushDelay has passed.
	flushEventCount = 2048
	// minLongJobEventCount events take over a millisecond to encode. All voters do that at once, so on one processor it would stop commits.
	minLongJobEventCount = 256
	// maxPendingEventCount bounds the memory while the disk fails, or a follower stays behind. Further events become a gap
	// in this voter's log, which it copies from another.
	maxPendingEventCount = 1 << 17
	// maxBacklogEventCount is the number of pending events above which the leader slows what can wait.
	maxBacklogEventCount = 1 << 15
	// maxPendingReadCount bounds the queries that wait for the disk.
	maxPendingReadCount = 16
)

// ErrBusy means that too many queries are in progress.
var ErrBusy = errors.New("too many audit exports are in progress")

// Config holds the parameters of NewLog.
type Config struct {
	// FS holds the files, whose names start with "audit-".
	FS        store.FS
	Submit    job.Submit
	WallTime  func() time.Time
	Logger    *slog.Logger
	Retention time.Duration
	MaxBytes  int64
	// ListLosses may be nil. The caller must not modify its result later.
	ListLosses func() []Loss
}

// Log is one voter's audit log. It is part of the protocol core, which only
// queues events: jobs encode, compress, write and read them, one job at a time.
type Log struct {
	archive archive
	pending []Event
	// spare is an empty slice for reuse.
	spare []Event
	// flushAt is when pending must be written.
	flushAt   monotonic.Time
	flushes   []func(monotonic.Time)
	reads     []pendingRead
	isWorking bool
	isLeader  bool
	// fullSince is 0 unless pending has had maxPendingEventCount events since then. isBehind means that this has lasted for maxFullDuration.
	fullSince monotonic.Time
	isBehind  bool
	usage     Usage
	// writtenThrough is the last event in the files after the last job.
	writtenThrough Position
	recent         recentEvents

	// head is the last event of the ledger's applied state.
	head Position
	// holes is what the files lacked after the last job. It is incomplete while listedSkipCount is below skipCount,
	// the number of times that head has moved by other than one event.
	holes                      []hole
	skipCount, listedSkipCount uint64
	// copy is a page of another voter that waits for a job, or nil.
	copy *pendingCopy
	// copier is nil until StartCopying.
	copier *copier
}

type pendingCopy struct {
	page *Page
	done func(now monotonic.Time, isStored bool)
}

type pendingRead struct {
	query Query
	done  func(*Page)
}

// NewLog returns a log that loads its files in its first job. It holds no file open between jobs.
func NewLog(config Config) *Log {
	return &Log{archive: archive{config: &config}, flushAt: monotonic.Never}
}

// Append queues an event. It ignores one that is not after the last one on disk.
func (l *Log) Append(event *Event) {
	l.setHead(event.getPrevious())
	if l.head == (Position{}) || event.Kind == KindHistoryLost {
		l.skipCount++ // Other voters may have the events of a history that the ledger has lost.
	}
	l.head = event.Position
	l.recent.appendEvent(event)
	// All voters get the same events at the same time, so none may drop one merely because a command has many.
	if len(l.pending) < maxPendingEventCount || !l.usage.IsFailing && (l.isLeader || !l.isBehind) {
		l.pending = append(l.pending, *event)
	}
}

// SetLeader states whether this voter leads. A leader drops no event while its disk works.
func (l *Log) SetLeader(isLeader bool) { l.isLeader = isLeader }

// IsBacklogged reports whether the disk works, and events arrive faster than it takes them.
func (l *Log) IsBacklogged() bool { return len(l.pending) > maxBacklogEventCount && !l.usage.IsFailing }

func (l *Log) measureBacklog(now monotonic.Time) {
	if len(l.pending) < maxPendingEventCount {
		l.fullSince = 0
	} else if l.fullSince == 0 {
		l.fullSince = now
	}
	l.isBehind = l.fullSince != 0 && now.Sub(l.fullSince) >= maxFullDuration
}

// setHead notices that the ledger has restored a snapshot.
func (l *Log) setHead(head Position) {
	if head != l.head {
		l.head = head
		l.skipCount++
	}
}

// Flush calls done once every appended event is durable, or the attempt has failed.
func (l *Log) Flush(done func(monotonic.Time)) { l.flushes = append(l.flushes, done) }

// Read calls done, possibly before it returns, with a page of the log, which includes the events appended so far.
func (l *Log) Read(query Query, done func(*Page)) error {
	if query.IsStream && l.readRecent(query, done) {
		return nil
	}
	if len(l.reads) >= maxPendingReadCount {
		return ErrBusy
	}
	l.reads = append(l.reads, pendingRead{query, done})
	return nil
}

// GetUsage describes the files as of the last job.
func (l *Log) GetUsage() Usage { return l.usage }

// Advance starts a job if one is due, and returns the next deadline.
func (l *Log) Advance(now monotonic.Time) monotonic.Time {
	if l.copier == nil {
		return l.advanceJobs(now)
	}
	return min(l.copier.advanceQueries(now), l.advanceJobs(now))
}

func (l *Log) advanceJobs(now monotonic.Time) monotonic.Time {
	l.measureBacklog(now)
	hasSkipped := l.listedSkipCount < l.skipCount
	if len(l.pending) > 0 || hasSkipped {
		l.flushAt = min(l.flushAt, now.Add(flushDelay))
	}
	if l.isWorking {
		return monotonic.Never
	}
	isRequested := len(l.flushes)+len(l.reads) > 0 || l.copy != nil
	isEarly := (len(l.pending) >= flushEventCount || hasSkipped) && !l.usage.IsFailing
	switch {
	case now >= l.flushAt || isEarly:
		l.startJob(now)
	case !isRequested:
		return l.flushAt
	case len(l.flushes) == 0 && l.copy == nil && l.reads[0].query.IsStream && l.writtenThrough.After(l.reads[0].query.After):
		l.startReadJob()
	default:
		l.startJob(now)
	}
	return monotonic.Never
}

// startReadJob answers the first query from the files as they are.
func (l *Log) startReadJob() {
	read := l.reads[0]
	l.reads, l.isWorking = l.reads[1:], true
	var page *Page
	l.archive.config.Submit(job.Job{Run: func() { page = l.archive.readPage(read.query) }, IsLong: true, Finish: func(monotonic.Time) {
		l.isWorking = false
		read.done(page)
	}})
}

// startJob writes the pending events and copy, prunes, and answers at most one query.
func (l *Log) startJob(startedAt monotonic.Time) {
	config, events, flushes := l.archive.config, l.pending, l.flushes
	reads := slices.Clone(l.reads[:min(len(l.reads), 1)])
	l.pending, l.spare, l.flushes, l.reads = l.spare, nil, nil, l.reads[len(reads):]
	l.flushAt, l.isWorking = monotonic.Never, true
	copied, head, skipCount := l.copy, l.head, l.skipCount
	l.copy = nil
	if config.ListLosses != nil {
		l.archive.losses = config.ListLosses()
	}
	wallTime := ConvertTime(config.WallTime())
	var (
		err   error
		page  *Page
		usage Usage
		holes []hole
		last  Position
	)
	run := func() {
		if err = l.archive.writeEvents(startedAt, events); err == nil && copied != nil {
			err = l.archive.fillHoles(copied.page, head)
		}
		l.archive.measureAges(startedAt)
		err = errors.Join(err, l.archive.pruneFiles(wallTime))
		for _, read := range reads {
			page = l.archive.readPage(read.query)
		}
		usage, holes, last = l.archive.getUsage(), l.archive.listHoles(head), l.archive.getLastFile().Last
	}
	config.Submit(job.Job{Run: run, IsLong: len(events) >= minLongJobEventCount, Finish: func(now monotonic.Time) {
		usage.IsFailing = err != nil
		if usage.IsFailing {
			if !l.usage.IsFailing {
				config.Logger.Error("cannot write the audit log", "error", err)
			}
			l.pending = append(events, l.pending[:min(len(l.pending), max(maxPendingEventCount-len(events), 0))]...)
		} else if cap(events) <= 2*flushEventCount {
			clear(events)
			l.spare = events[:0]
		}
		l.isWorking, l.usage, l.writtenThrough = false, usage, last
		if err == nil {
			l.holes, l.listedSkipCount = holes, skipCount
		}
		if copied != nil {
			copied.done(now, err == nil)
		}
		for _, done := range flushes {
			done(now)
		}
		for _, read := range reads {
			read.done(page)
		}
	}})
}
