package consensus

import (
	"math"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// identity is one run of a node, as Raft sees it.
//
// A node that starts may have lost votes and entries, which Raft does not tolerate. It does tolerate
// a node that stops for good, so each run is a new Raft node with a random ID, and keeps its disk
// only as a head start. The run counts toward no quorum until the leader has committed two membership
// changes without it: one adds it as a learner, and once it has caught up, the other replaces the previous
// run's ID by it (reconfigure.go). A deposed leader cannot commit them. Delayed votes and acknowledgements
// of the previous run carry the previous ID. If too few runs are left to commit, see coldstart.go.
type identity struct {
	id uint64
	// lineage is the term of the cold start whose successors this run exchanges Raft messages with.
	// It is 0 until the run joins a cold start or is contacted, and then never changes.
	lineage   uint64
	createdAt monotonic.Time
	// resumedMembers is what the coordinator of a cold start uses until it has applied the entry at resumptionIndex.
	resumedMembers  membership
	resumptionIndex uint64
	// admissionVersion is the version of the storage when this run first applied a membership that has its ID.
	admissionVersion uint64
}

// chooseRaftID is the rule that blocks a restarted voter: no membership contains the ID that it returns,
// so the run's votes and acknowledgements count for nothing until it is admitted.
func (g *Group) chooseRaftID() uint64 {
	return maxPlaceholderID + 1 + g.random.Uint64N(math.MaxInt64-maxPlaceholderID)
}

// renewIdentity ends this run, as far as Raft can tell, and begins another.
func (g *Group) renewIdentity(now monotonic.Time) {
	g.replica.identity = identity{id: g.chooseRaftID(), createdAt: now}
	g.campaigner.election.forgetLeader()
	g.downloader.cancelDownload()
	g.coldStart.recordNewRun(now)
	g.campaigner.restartAsFollower(now)
}

// bindLineage reports whether this run may handle a Raft message of lineage. The first message decides.
func (r *replica) bindLineage(lineage uint64) bool {
	if r.identity.lineage == 0 {
		r.identity.lineage = lineage
	}
	return r.identity.lineage == lineage
}

// leaveEndedLineage renews the identity if a peer's status shows that this run's lineage has ended.
func (g *Group) leaveEndedLineage(now monotonic.Time, sender *peer) {
	header, status := sender.statusHeader, sender.status
	own := g.replica.identity.lineage
	if !status.isLeader || header.toID != g.replica.identity.id || own == 0 || own == header.lineage || g.campaigner.hasLiveLeader(now) {
		return
	}
	if header.lineage > own || !isRecent(now, max(g.replica.identity.createdAt, g.campaigner.election.leaderHeardAt), lineageTimeout) {
		g.renewIdentity(now)
	}
}

// discardHistory returns to the genesis state and an empty log, because the committed
// entries are not a prefix of the history that continues. The term stays.
func (g *Group) discardHistory(now monotonic.Time) {
	if !g.snapshots.canStartActivity(now) || !g.replica.isStorageUsable(now) {
		return
	}
	g.logger.Warn("discarding a Raft history that diverged", "commit_index", g.storage.commit)
	g.renewIdentity(now)
	g.storage.hasLostEntries = true
	g.snapshots.restoreGenesis()
}
