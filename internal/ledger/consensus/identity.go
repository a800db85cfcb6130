package consensus

import (
	"math"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// generationShift places the number of forced recoveries in the top bits of a term,
// so that every log of a recovered history is better than every log of the old one.
const (
	generationShift = 48
	maxGeneration   = 1<<(63-generationShift) - 1
)

// lineageTimeout is how long a run waits for a leader of its own lineage before it joins an older one.
const lineageTimeout = 2 * time.Second

func getGeneration(term uint64) uint64 { return term >> generationShift }

// IsSupersededBy reports whether term follows a forced recovery that this node's log lacks.
func (g *Group) IsSupersededBy(term uint64) bool {
	return getGeneration(term) > getGeneration(g.storage.getLast().term)
}

// MayBeSuperseded reports whether a separate forced recovery of the same generation can be why the roster lacks this node.
func (g *Group) MayBeSuperseded() bool {
	return getGeneration(g.storage.getLast().term) > 0 && !containsVoter(g.coldStart.rosterVoters, g.replica.self)
}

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
	if r.identity.lineage == 0 && getGeneration(lineage) >= getGeneration(r.storage.term) {
		r.identity.lineage = lineage
	}
	return r.identity.lineage == lineage
}

// leaveSupersededHistory renews the identity if a peer's status shows that this run's lineage has ended.
func (g *Group) leaveSupersededHistory(now monotonic.Time, sender *peer) {
	header, status := sender.statusHeader, sender.status
	if generation := getGeneration(status.term); generation > getGeneration(g.storage.term) {
		// The term is durable and spreads, and no cold start resumes a log of an older generation.
		g.logger.Warn("a forced recovery superseded this node's Raft history", "generation", generation)
		g.storage.raiseTerm(generation << generationShift)
		g.renewIdentity(now)
		return
	}
	if getGeneration(status.term) < getGeneration(g.storage.term) {
		return
	}
	g.deferToGrownGroup(now, sender.name, status)
	own := g.replica.identity.lineage
	if !status.isLeader || header.toID != g.replica.identity.id || own == 0 || own == header.lineage || g.campaigner.hasLiveLeader(now) {
		return
	}
	if header.lineage > own || !isRecent(now, max(g.replica.identity.createdAt, g.campaigner.election.leaderHeardAt), lineageTimeout) {
		g.renewIdentity(now)
	}
}

// deferToGrownGroup handles a disk from the time when this node was the sole voter. A sole voter that knows of no
// other resumes alone. A peer reveals that the disk is old if it has committed more, or if it is a later voter and has committed anything else.
func (g *Group) deferToGrownGroup(now monotonic.Time, name string, status statusBody) {
	last := g.storage.getLast()
	if len(g.Voters()) > 1 || getGeneration(status.commit.term) < getGeneration(last.term) || g.storage.canExtend(status.commit) {
		return
	}
	isLaterVoter := containsVoter(g.coldStart.rosterVoters, name) || containsVoter(g.reconfigurer.desiredVoters, name)
	if desired := g.reconfigurer.desiredVoters; getGeneration(last.term) > 0 && g.replica.isVoter() {
		isLaterVoter = len(desired) > 1 && containsVoter(desired, name)
	}
	// Separate forced recoveries can have one generation, so a longer log proves growth only before the first.
	if !isLaterVoter && (status.commit.index <= last.index || getGeneration(last.term) > 0) {
		return
	}
	g.coldStart.retryAt = now.Add(lineageTimeout)
	// A log that would win the cold start must not stay either.
	if g.replica.isVoter() || last.compare(status.last) > 0 {
		g.discardHistory(now)
	}
}

// deferToDesiredVoters repeats deferToGrownGroup for the statuses that arrived before their senders were
// desired voters, whose logs a leader would otherwise discard. It reports whether this run has ended.
func (g *Group) deferToDesiredVoters(now monotonic.Time) bool {
	id := g.replica.identity.id
	for _, other := range g.peers.entries {
		if other.hasStatus(now) && g.replica.identity.id == id {
			g.deferToGrownGroup(now, other.name, other.status)
		}
	}
	return g.replica.identity.id != id
}

// isSupersededByDesiredVoters reports whether most desired voters have a leader in another history, and never voted in
// this one. Former voters then began this history on empty disks, and have since learned of the current voters.
func (g *Group) isSupersededByDesiredVoters(now monotonic.Time) bool {
	count := 0
	for _, other := range g.statuses.listParticipants(now, g.reconfigurer.desiredVoters) {
		if other.isVoter && other.hasLeader && other.lineage != g.replica.identity.lineage &&
			getGeneration(other.term) == getGeneration(g.storage.term) && g.replica.getMembers().findByName(other.Name).voterID == 0 {
			count++
		}
	}
	return count >= computeMajority(len(g.reconfigurer.desiredVoters))
}

// discardHistory returns to the genesis state and an empty log, because the committed
// entries are not a prefix of the history that continues. The term stays.
func (g *Group) discardHistory(now monotonic.Time) {
	if !g.snapshots.canStartActivity(now) || !g.replica.isStorageUsable(now) {
		return
	}
	g.logger.Warn("discarding a Raft history that diverged", "commit_index", g.storage.commit)
	g.renewIdentity(now)
	g.snapshots.restoreGenesis()
}
