package inbox

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// MaxStateBytes bounds the state that an application stores with its cursor.
const MaxStateBytes = 1 << 20

// ErrCommitLost is wrapped by the error of Close if the last commit is not durable.
var ErrCommitLost = errors.New("the last commit was not stored")

// commits is the state of the application's commits.
type commits struct {
	state       []byte
	checkpoints checkpointStore
	// superseded has the records that the next checkpoint makes obsolete.
	superseded []*store.Record
	// isDirty means that a new checkpoint is needed. It is written with the next sync, or at dueAt.
	isDirty bool
	dueAt   monotonic.Time
	waiters []func(monotonic.Time, error)
	// isUrgent means that the next checkpoint follows a running one at once.
	isUrgent bool
	// isUnpadded means that one page may have both copies of the last checkpoint. Its waiters and dueAt then stay for a padded one.
	// isAwaited means that the next one is padded.
	isUnpadded, isAwaited bool
	// isSyncing limits the buffer to one checkpoint, however slow the disk is.
	isSyncing bool
	// lastCommit is the first record with the application's last commit, unless hasUnwrittenCommit. It may be nil.
	lastCommit         *store.Record
	hasUnwrittenCommit bool
	// isDivergent and exclusionCount are the results of Inbox.IsLastCommitDivergent and Inbox.CountExclusions.
	isDivergent    bool
	exclusionCount uint64
}

// Commit stores cursor and state in one record, and then deletes the messages
// that it passes, by the rules of position.go. Only its Handled ranges are claimed as Applied. It copies both. A sender that cursor omits keeps its position;
// a nil state keeps the stored one. A commit of neither writes the earlier ones at once.
//
// done may be nil. It runs when the record is durable, which takes up to 500 ms,
// or with an error. An invalid argument is reported before Commit returns.
// After a disk error the commit still takes effect once the disk recovers.
//
// Most commits only join the next checkpoint. Unless needsAdvance, no Advance has to follow.
func (in *Inbox) Commit(now monotonic.Time, cursor Cursor, state []byte, done func(now monotonic.Time, err error)) (needsAdvance bool) {
	if err := in.ValidateCommit(cursor, state); err != nil {
		if done != nil {
			done(now, err)
		}
		return false
	}
	dueAt, appliedAt := in.commits.dueAt, in.uplink.appliedAt
	in.commits.isDivergent = false
	in.streams.applyCursor(cursor, func(s *stream, ranges Ranges) {
		if ranges = in.admitRanges(s, ranges); len(ranges) > 0 && in.commitRanges(s, ranges, state != nil) {
			in.commits.isDivergent = true
		}
	})
	if state != nil {
		in.commits.state = append(in.commits.state[:0], state...)
	}
	if done != nil {
		in.commits.waiters = append(in.commits.waiters, done)
	}
	in.commits.hasUnwrittenCommit = true
	in.commits.requestCheckpoint(now)
	if len(cursor) == 0 && state == nil {
		in.commits.dueAt, in.commits.isUrgent = now, true
	}
	return in.commits.dueAt != dueAt || in.uplink.appliedAt != appliedAt || len(in.stalls.list)+len(in.reader.failures.streams) > 0
}

// CountUncommitted returns the number of entries that the application can read and has not committed.
// The entries that a rewind has withdrawn from a sender count as one.
func (in *Inbox) CountUncommitted() (count int) {
	for _, s := range in.streams.active {
		count += max(0, s.countReadable()-countThrough(s.backlog, s.committed))
		if s.lostThrough.After(s.getConfirmed()) && s.lostThrough.After(s.committed) {
			count++
		}
	}
	return count
}

// IsLastCommitDivergent reports whether the last Commit has left a sender's position before or after that of its cursor.
func (in *Inbox) IsLastCommitDivergent() bool { return in.commits.isDivergent }

// HasCommitWaiter reports whether a Commit would share its checkpoint, and so its result, with an earlier one that has a done.
func (in *Inbox) HasCommitWaiter() bool { return len(in.commits.waiters) > 0 }

// ExpediteCommit lets the next sync complete the waiting commits, because the application blocks on them.
func (in *Inbox) ExpediteCommit() { in.commits.isAwaited = in.HasCommitWaiter() }

// ValidateCommit returns the error that Commit would report for its arguments.
func (in *Inbox) ValidateCommit(cursor Cursor, state []byte) error {
	if len(state) > MaxStateBytes {
		return fmt.Errorf("state of %d bytes exceeds the limit of %d", len(state), MaxStateBytes)
	}
	return in.streams.validateCursor(cursor)
}

// GetCommitted returns the state of the last Commit, also one before a restart, and a cursor that states only the last entry of each sender.
func (in *Inbox) GetCommitted() (Cursor, []byte) {
	cursor := Cursor{}
	for _, s := range in.streams.list {
		if s.committed != (message.Serial{}) && s.role == roleApplication {
			cursor[s.sender] = Ranges{s.getCommittedRange()}
		}
	}
	return cursor, slices.Clone(in.commits.state)
}

func (c *commits) requestCheckpoint(now monotonic.Time) {
	c.isDirty, c.dueAt = true, min(c.dueAt, now.Add(commitDelay))
}

// writeCheckpoint adds a checkpoint to the sync that is about to start, if one is needed.
func (in *Inbox) writeCheckpoint(now monotonic.Time) {
	c := &in.commits
	if !c.isDirty && !c.isUnpadded {
		return
	}
	// A checkpoint that shares the sync of a new entry is soon replaced by the commit of that entry, so it saves the flash its padding.
	isPadded := c.isAwaited || now.Add(commitDelay/2) >= c.dueAt || in.log.Err() != nil ||
		!slices.ContainsFunc(in.resolver.unsynced, func(s *stream) bool { return s.role == roleApplication })
	if c.isSyncing {
		if now >= c.dueAt {
			c.dueAt, c.isAwaited = now.Add(commitDelay), true
		}
		return
	}
	var waiters []func(monotonic.Time, error)
	if isPadded {
		waiters, c.waiters, c.dueAt, c.isUrgent, c.isAwaited = c.waiters, nil, monotonic.Never, false, false
	} else if !c.isDirty {
		return
	}
	notify := func(now monotonic.Time, err error) {
		for _, done := range waiters {
			done(now, err)
		}
	}
	if err := in.log.Err(); err != nil {
		in.commits.requestCheckpoint(now)
		notify(now, err)
		return
	}
	positions := in.appendCheckpoint(isPadded)
	in.commits.isSyncing = true
	in.log.SyncClass(store.ClassEssential, func(now monotonic.Time, err error) {
		in.commits.isSyncing = false
		if err != nil {
			in.commits.requestCheckpoint(now)
		} else {
			in.finishCheckpoint(now, positions)
			if in.commits.isUrgent {
				in.commits.dueAt = now
			}
		}
		notify(now, err)
	})
}

// checkpointPosition is what a checkpoint has of stream.committed and stream.deleted.
type checkpointPosition struct {
	stream             *stream
	committed, deleted message.Serial
}

// appendCheckpoint deletes the committed entries. It returns the position of each active stream.
func (in *Inbox) appendCheckpoint(isPadded bool) []checkpointPosition {
	positions := make([]checkpointPosition, len(in.streams.active))
	for index, s := range in.streams.active {
		count := s.countCommitted()
		positions[index] = checkpointPosition{s, s.committed, s.getSerialBefore(count)}
		s.recordHandled(count, in.config.IsTransferred)
		if s.refetch == nil {
			s.stated.dropThrough(positions[index].deleted)
		}
	}
	in.commits.checkpoints.appendCommit(in.log, &in.streams, in.commits.state, isPadded)
	in.adoption.appendRecord(in.log)
	in.commits.isDirty, in.commits.isUnpadded = false, !isPadded
	if c := &in.commits; c.hasUnwrittenCommit {
		c.lastCommit, c.hasUnwrittenCommit = cmp.Or(c.checkpoints.update, c.checkpoints.base), false
	}
	// The releases follow the checkpoint, so they take effect only when it is durable.
	releaseRecords(in.log, in.commits.superseded...)
	in.commits.superseded = nil
	for _, s := range in.streams.active {
		in.resolver.deleteCommitted(s)
	}
	in.streams.deactivateIdleStreams()
	return positions
}

func (s *stream) countCommitted() int { return countThrough(s.backlog[:s.confirmedCount], s.committed) }

func (in *Inbox) finishCheckpoint(now monotonic.Time, positions []checkpointPosition) {
	for _, position := range positions {
		s := position.stream
		if s.durableDeleted != position.deleted {
			s.durableDeleted, in.uplink.appliedAt = position.deleted, min(in.uplink.appliedAt, now.Add(appliedDelay))
		}
		s.durableCommitted = position.committed
		if len(s.pending) > 0 && s.committed.After(s.getResolved()) {
			in.advanceStream(now, s)
		}
	}
}
