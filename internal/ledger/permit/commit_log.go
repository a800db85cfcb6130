package permit

import (
	"cmp"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// commitRetention exceeds every wait that counts from a commit: a max_staleness and a braking_time of different
// guarantees, with the margin for clock rates.
const commitRetention = 2*roster.MaxStopDuration + 5*time.Second

// Mark numbers the changes from which a wait counts, in the order of their commits. The first is 1.
type Mark uint64

// Time is the ledger's lower time, which never advances more than real time.
type Time int64

// CommitLog bounds from above when each Mark was committed. It has two bounds, and uses the earlier one:
//
//   - The instant at which this replica applied the command. It is exact, but a restart loses it.
//   - The stamp of the first later command whose proposer had applied the command. That is replicated. The command's
//     own stamp would not do, since it precedes the commit.
//
// Its exported fields are replicated. The zero value is empty.
type CommitLog struct {
	Last Mark `cbor:"1,keyasint,omitempty"`
	// Commits ascends by Mark. An element also stands for the marks between its predecessor and itself.
	Commits []commit `cbor:"2,keyasint,omitempty"`
	// DatedCount is the number of leading Commits that have a Date.
	DatedCount int `cbor:"3,keyasint,omitempty"`

	// The command in progress, or the last one, has stampedAt in its stamp and was applied at appliedAt.
	stampedAt Time
	appliedAt monotonic.Time
}

type commit struct {
	_    struct{} `cbor:",toarray"`
	Mark Mark
	Date Time

	// stampedAt is 0 after a restore.
	stampedAt Time
	appliedAt monotonic.Time
}

// BeginCommand precedes each command, which this replica applies at now. Its proposer had applied the marks through
// seen when it took the stamp stampedAt.
func (l *CommitLog) BeginCommand(now monotonic.Time, stampedAt Time, seen Mark) {
	l.appliedAt, l.stampedAt = now, stampedAt
	for ; l.HasUndated() && l.Commits[l.DatedCount].Mark <= seen; l.DatedCount++ {
		l.Commits[l.DatedCount].Date = stampedAt
	}
	for l.DatedCount > 1 && stampedAt-l.Commits[1].Date > Time(commitRetention) {
		l.Commits, l.DatedCount = l.Commits[1:], l.DatedCount-1
	}
}

// HasUndated reports whether a further command is needed to replicate a date.
func (l *CommitLog) HasUndated() bool { return l.DatedCount < len(l.Commits) }

// GetMarkToDate returns the argument seen of BeginCommand for a command that is proposed now. It is 0 if none is needed.
func (l *CommitLog) GetMarkToDate() Mark {
	if l.HasUndated() {
		return l.Last
	}
	return 0
}

// TakeMark returns a new Mark of the command in progress, which serves only for comparison with others.
func (l *CommitLog) TakeMark() Mark {
	l.Last++
	return l.Last
}

// RecordCommit returns a new Mark of the command in progress, for GetCommitTime.
func (l *CommitLog) RecordCommit() Mark {
	l.Commits = append(l.Commits, commit{Mark: l.TakeMark(), stampedAt: l.stampedAt, appliedAt: l.appliedAt})
	return l.Last
}

// RestartWaits is RecordCommit, and moves the commit of every earlier Mark to the command in progress.
func (l *CommitLog) RestartWaits() Mark {
	l.Commits, l.DatedCount = nil, 0
	return l.RecordCommit()
}

// GetCommitTime returns a time on this replica's clock at which mark was already committed.
func (l *CommitLog) GetCommitTime(mark Mark) monotonic.Time {
	switch index := l.searchMark(mark); {
	case index == len(l.Commits):
		return l.appliedAt
	case index >= l.DatedCount:
		return l.Commits[index].appliedAt
	default:
		// When the last command was applied, at least the difference of the two stamps had passed since the date.
		return min(l.Commits[index].appliedAt, l.appliedAt.Add(time.Duration(l.Commits[index].Date-l.stampedAt)))
	}
}

// GetStamp returns the stamp of the command that has recorded mark, which precedes its commit, or 0 if that is unknown.
func (l *CommitLog) GetStamp(mark Mark) Time {
	if index := l.searchMark(mark); index < len(l.Commits) && l.Commits[index].Mark == mark {
		return l.Commits[index].stampedAt
	}
	return 0
}

// GetMinAge returns a time for which mark had been committed at the stamp of the command in progress. It is replicated,
// and 0 until a further command has dated mark.
func (l *CommitLog) GetMinAge(mark Mark) time.Duration {
	if index := l.searchMark(mark); index < l.DatedCount {
		return time.Duration(l.stampedAt - l.Commits[index].Date)
	}
	return 0
}

func (l *CommitLog) searchMark(mark Mark) int {
	index, _ := slices.BinarySearchFunc(l.Commits, mark, func(c commit, target Mark) int { return cmp.Compare(c.Mark, target) })
	return index
}

// FinishRestore follows the decoding of a snapshot at now, whose last command has the stamp stampedAt.
func (l *CommitLog) FinishRestore(now monotonic.Time, stampedAt Time) {
	l.appliedAt, l.stampedAt = now, stampedAt
	l.DatedCount = min(max(l.DatedCount, 0), len(l.Commits))
	for i := range l.Commits {
		l.Commits[i].appliedAt = now
	}
}

// Clone returns a copy that later commands do not change.
func (l *CommitLog) Clone() CommitLog {
	clone := *l
	clone.Commits = slices.Clone(l.Commits)
	return clone
}
