package consensus

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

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
	isCurrentFollower := g.replica.isVoter() && g.campaigner.hasLiveLeader(now) &&
		g.replica.applied.term == g.storage.term && g.replica.applied.index >= g.replica.leaderCommit
	return Progress{
		LastTerm: last.term, LastIndex: last.index, IsCurrent: g.IsLeader() || isCurrentFollower, IsStorageFailed: !g.replica.isStorageUsable(now),
	}
}

// AppliedIndex returns the index of the last applied entry. It decreases when the node discards a history that diverged.
func (g *Group) AppliedIndex() uint64 { return g.replica.applied.index }

// CommitIndex returns the index of the last entry that is known to be committed.
func (g *Group) CommitIndex() uint64 { return g.storage.commit }

// IsReachable reports whether name is this node, or has sent it a message within the last second.
func (g *Group) IsReachable(now monotonic.Time, name string) bool {
	return g.peers.isReachable(now, name)
}

// listOtherVoters may repeat a node. It includes a demoted voter, because a recovery can continue its log.
func (g *Group) listOtherVoters() (others []*peer) {
	for _, candidate := range g.reconfigurer.listMembersAndDesired() {
		if candidate.Name != g.replica.self {
			others = append(others, g.peers.getPeer(candidate.Name))
		}
	}
	for _, voter := range g.coldStart.rosterVoters {
		if voter.Name != g.replica.self {
			others = append(others, g.peers.getPeer(voter.Name))
		}
	}
	return others
}

// GetLongestVoterSilence returns the longest time since a message of any other voter. A follower hears only the leader.
func (g *Group) GetLongestVoterSilence(now monotonic.Time) (silence time.Duration) {
	for _, other := range g.listOtherVoters() {
		silence = max(silence, now.Sub(max(other.heardAt, g.openedAt)))
	}
	return silence
}

// GetOldestVoterContact returns the last time since which this run has heard every other voter, or 0.
func (g *Group) GetOldestVoterContact(now monotonic.Time) monotonic.Time {
	heardAt := now
	for _, other := range g.listOtherVoters() {
		heardAt = min(heardAt, other.heardAt)
	}
	return heardAt
}

// GetHealth returns the state of each voter, learner and desired voter.
func (g *Group) GetHealth(now monotonic.Time) []VoterHealth {
	var result []VoterHealth
	for _, candidate := range g.reconfigurer.listMembersAndDesired() {
		voterHealth := VoterHealth{
			Voter: candidate.Voter, IsLeader: candidate.Name == g.replica.reported.name, IsLearner: candidate.voterID == 0,
			IsReachable: g.IsReachable(now, candidate.Name),
		}
		if candidate.Name == g.replica.self {
			voterHealth.IsRecovering, voterHealth.IsStorageFailed = !g.replica.isVoter(), !g.replica.isStorageUsable(now)
		} else {
			other := g.peers.getPeer(candidate.Name)
			voterHealth.IsRecovering = voterHealth.IsReachable && other.id != candidate.voterID
			voterHealth.IsStorageFailed = other.hasStatus(now) && other.status.isStorageFailed
			if g.replica.role == raft.StateLeader {
				matchIndex := g.replica.getMatchIndex(cmp.Or(candidate.learnerID, candidate.voterID))
				voterHealth.LagEntries = g.storage.commit - min(matchIndex, g.storage.commit)
			}
		}
		if g.replica.role == raft.StateLeader && voterHealth.IsReachable {
			holdings, isComplete := g.holdings.getHoldings(now, candidate.Name, 0)
			voterHealth.IsIncomplete, voterHealth.MissingBytes = !isComplete, holdings.MissingBytes
		}
		result = append(result, voterHealth)
	}
	return result
}

// IsVoterChangeComplete reports whether this node leads exactly the desired voters, and no former voter has data that they need.
func (g *Group) IsVoterChangeComplete(now monotonic.Time) bool {
	return g.reconfigurer.isChangeComplete(now)
}

// MayHaveFailed reports whether the group has a leader, and this node does not hear name or knows that its disk fails.
// A follower hears only the leader.
func (g *Group) MayHaveFailed(now monotonic.Time, name string) bool {
	other := g.peers.getPeer(name)
	return g.campaigner.hasLiveLeader(now) && (!isRecent(now, other.heardAt, statusLifetime) || other.hasStatus(now) && other.status.isStorageFailed)
}
