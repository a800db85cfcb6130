package consensus

import "github.com/kernwick/kernwick/internal/base/monotonic"

// Progress describes this node's own log. It needs no leader.
type Progress struct {
	// LastTerm and LastIndex identify the last entry. The log with the greater pair is the better one.
	LastTerm, LastIndex uint64
	// IsCurrent reports that the node votes, and has applied what a live leader has committed.
	IsCurrent       bool
	IsStorageFailed bool
}

// GetProgress returns the state of this node's log.
func (g *Group) GetProgress(now monotonic.Time) Progress {
	last := g.storage.getLast()
	isCurrentFollower := g.isVoter() && g.hasLiveLeader(now) && g.applied.term == g.storage.term && g.applied.index >= g.leaderCommit
	return Progress{
		LastTerm: last.term, LastIndex: last.index, IsCurrent: g.IsLeader() || isCurrentFollower, IsStorageFailed: !g.isStorageUsable(now),
	}
}

// AppliedIndex returns the index of the last applied entry. It decreases when the node discards a history that diverged.
func (g *Group) AppliedIndex() uint64 { return g.applied.index }

// CommitIndex returns the index of the last entry that is known to be committed.
func (g *Group) CommitIndex() uint64 { return g.storage.commit }
