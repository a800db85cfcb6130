package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// followerTracker tells a leader which followers are responsive and caught up.
type followerTracker struct {
	replica *replica
	peers   *peerTable

	// recentCommits holds the commit index at the latest ticks, oldest first.
	recentCommits [3]uint64
}

func (f *followerTracker) beginTerm(lastIndex uint64) {
	f.recentCommits = [...]uint64{lastIndex, lastIndex, lastIndex}
}

func (f *followerTracker) recordTick(commitIndex uint64) {
	copy(f.recentCommits[:], f.recentCommits[1:])
	f.recentCommits[len(f.recentCommits)-1] = commitIndex
}

// countSpareVoters returns by how many the responsive voters exceed a majority.
func (f *followerTracker) countSpareVoters(now monotonic.Time, responseTimeout time.Duration) int {
	voterCount, responsiveCount := 0, 0
	for _, candidate := range f.replica.getMembers() {
		if candidate.voterID == 0 {
			continue
		}
		voterCount++
		if candidate.Name == f.replica.self || f.peers.getPeer(candidate.Name).hasResponded(now, candidate.voterID, responseTimeout) {
			responsiveCount++
		}
	}
	return responsiveCount - computeMajority(voterCount)
}

// isCaughtUp reports whether a run has acknowledged what was committed a few ticks ago.
func (f *followerTracker) isCaughtUp(id uint64) bool {
	return f.replica.getMatchIndex(id) >= f.recentCommits[0]
}

// hasLaggingFollower reports whether a compaction could make a follower fetch a second snapshot.
func (f *followerTracker) hasLaggingFollower(now monotonic.Time) bool {
	return f.replica.role == raft.StateLeader && slices.ContainsFunc(f.replica.getMembers(), func(follower member) bool {
		id := cmp.Or(follower.learnerID, follower.voterID)
		return follower.Name != f.replica.self && f.peers.getPeer(follower.Name).hasResponded(now, id, laggingFollowerTimeout) && !f.isCaughtUp(id)
	})
}
