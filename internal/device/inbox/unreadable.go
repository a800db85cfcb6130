package inbox

import (
	"errors"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/storage/store"
)

const rereadInterval = 500 * time.Millisecond

// readFailure describes a confirmed message whose read has failed. It may be intact and the last copy, so its stream waits before it.
type readFailure struct {
	entry *entry
	// rereadAt is Never during a reread. From rewindAt, a failure on a working disk counts as damage. Both are 0 until the next Advance.
	rereadAt, rewindAt monotonic.Time
}

// readFailures tracks the streams that have a readFailure.
type readFailures struct {
	streams []*stream
	// Before damageExpectedUntil, a failure needs no timeout of its own, since one bad sector holds many records.
	damageExpectedUntil monotonic.Time
	// isDiskFailing is the result of the last probe for streams.
	isProbing, isDiskFailing bool
}

// handleReadError makes the message at index of the backlog wait for a reread, or rewinds s if err proves damage.
func (r *entryReader) handleReadError(s *stream, index int, err error) {
	switch failed := s.backlog[index]; {
	case !errors.Is(err, store.ErrUnreadable):
		r.resolver.rewindStream(s, index)
	case s.readFailure == nil:
		s.readFailure, r.failures.streams = &readFailure{entry: failed}, append(r.failures.streams, s)
	case s.readFailure.entry.serial.After(failed.serial) || s.findUnreadableIndex() < 0:
		s.readFailure = &readFailure{entry: failed}
	}
}

// findUnreadableIndex returns the index in the backlog of the unreadable message that the subscriber still needs, or -1.
func (s *stream) findUnreadableIndex() int {
	if s.readFailure == nil || !s.readFailure.entry.serial.After(s.position) {
		return -1
	}
	index, isFound := searchEntries(s.backlog[:s.countReadable()], s.readFailure.entry.serial)
	if !isFound || s.backlog[index] != s.readFailure.entry {
		return -1
	}
	return index
}

// isAtUnreadableEntry reports whether the subscriber's next entry waits for a reread.
func (s *stream) isAtUnreadableEntry() bool {
	return s.readFailure != nil && s.findUnreadableIndex() == countThrough(s.backlog, s.position)
}

// withholdsSafety reports whether an unreadable message is a safety message or precedes one.
func (f *readFailures) withholdsSafety() bool {
	return slices.ContainsFunc(f.streams, func(s *stream) bool { return !s.readFailure.entry.serial.After(s.lastSafety) })
}

// advanceRereads starts the rereads that are due and returns when to call it again.
func (in *Inbox) advanceRereads(now monotonic.Time) monotonic.Time {
	failures, deadline := &in.reader.failures, monotonic.Never
	failures.streams = slices.DeleteFunc(failures.streams, func(s *stream) bool {
		if s.findUnreadableIndex() < 0 {
			s.readFailure = nil
			in.subscriber.markReady(s)
		}
		return s.readFailure == nil
	})
	failures.isDiskFailing = failures.isDiskFailing && len(failures.streams) > 0
	for _, s := range failures.streams {
		failure := s.readFailure
		if failure.rewindAt == 0 {
			failure.rewindAt = now.Add(store.UnreadableTimeout)
		}
		switch {
		case now < failure.rereadAt:
			deadline = min(deadline, failure.rereadAt)
		case now < failure.rewindAt && now >= failures.damageExpectedUntil:
			in.rereadMessage(s, false)
		case !failures.isProbing:
			in.probeAndReread(s)
		}
	}
	return deadline
}

// probeAndReread makes the next reread final if the rest of the disk works.
func (in *Inbox) probeAndReread(s *stream) {
	failures, failure, files := &in.reader.failures, s.readFailure, in.config.FS
	failures.isProbing, failure.rereadAt = true, monotonic.Never
	var isDiskFailing bool
	in.config.Submit(job.Job{Run: func() { isDiskFailing = store.IsDiskFailing(files) }, Finish: func(now monotonic.Time) {
		failures.isProbing, failures.isDiskFailing, failure.rereadAt = false, isDiskFailing, now
		if s.readFailure == failure && !in.writer.isClosed {
			in.rereadMessage(s, !isDiskFailing)
		}
	}})
}

// rereadMessage resumes s if its unreadable message is intact. If isFinal, another failure counts as damage.
func (in *Inbox) rereadMessage(s *stream, isFinal bool) {
	failure, blob := s.readFailure, s.readFailure.entry.blob
	failure.rereadAt = monotonic.Never
	records := []*store.Record{failure.entry.record}
	if blob != nil {
		records = append(records, blob.ListUnreadableRecords()...)
	}
	in.log.Reread(records, func(now monotonic.Time, _ [][]byte, readErrors []error) {
		failure.rereadAt = now.Add(rereadInterval)
		switch err, index := errors.Join(readErrors...), s.findUnreadableIndex(); {
		case s.readFailure != failure || index < 0:
			return
		case errors.Is(err, store.ErrUnreadable):
			if !isFinal {
				return
			}
			in.reader.failures.damageExpectedUntil = now.Add(store.UnreadableTimeout)
			in.resolver.rewindStream(s, index)
		case err == nil && (blob == nil || blob.IsComplete()):
			s.readFailure = nil
		case err != nil || len(blob.ListUnreadableRecords()) == 0:
			in.resolver.rewindStream(s, index)
		}
		in.advanceRereads(now)
	})
}
