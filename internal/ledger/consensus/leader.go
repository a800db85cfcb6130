package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/health"
)

func (g *Group) beginLeadership(now monotonic.Time) {
	lastIndex := g.storage.getLast().index
	g.heartbeatAt = now
	g.handover.beginTerm(now)
	g.campaigner.election.recordLeaderChange(now)
	g.followers.beginTerm(lastIndex)
	g.holdings.beginTerm(lastIndex)
	g.reconfigurer.beginTerm(lastIndex)
	g.batcher.beginTerm(now)
	g.campaigner.election.recordOwnLeadership(g.replica.self)
	// A leader does not review the cold start, so the wait from before its election must not continue after its term.
	g.coldStart.endEligibility()
}

func (g *Group) advanceLeader(now monotonic.Time) {
	g.batcher.sendDueBatches(now, g.handover.isTransferring())
	isTick := now >= g.heartbeatAt
	if isTick {
		g.heartbeatAt = now.Add(health.HeartbeatInterval)
		if !g.handover.reviewLeadership(now, g.measureWaitingTime(now)) {
			g.campaigner.restartAsFollower(now)
			return
		}
		g.followers.recordTick(g.storage.commit)
		g.holdings.tickCompletion(now)
		g.reconfigurer.countSilentTicks(now)
		g.sendHeartbeats(now)
	}
	if g.IsLeader() && (isTick || g.reconfigurer.needsReview) {
		g.reconfigurer.reviewMembership(now, g.handover.isTransferring())
	}
}

func (g *Group) sendHeartbeats(now monotonic.Time) {
	if g.IsLeader() {
		g.requests.startRead(now)
	}
	// A read sends heartbeats, except in a group of one voter.
	if !g.IsLeader() || len(g.Voters()) == 1 {
		g.replica.node.Tick()
	}
	g.replica.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.State == tracker.StateSnapshot {
			// The library then repeats the offer when the follower answers the heartbeat.
			g.replica.node.ReportSnapshot(id, raft.SnapshotFailure)
		}
	})
	for _, candidate := range g.reconfigurer.listMembersAndDesired() {
		if candidate.Name == g.replica.self {
			continue
		}
		if other := g.peers.getPeer(candidate.Name); !other.hasResponded(now, candidate.voterID, health.LeaderLease) {
			g.statuses.sendStatus(now, other, true)
		}
	}
}

// HandleCongestion reports a standing queue on this node's own link. A leader then hands over to another voter.
func (g *Group) HandleCongestion(now monotonic.Time) {
	if g.IsLeader() && !g.handover.isTransferring() {
		g.handover.handOverToHealthyVoter(now, "its link is congested")
	}
}

// measureWaitingTime returns the age of the leader's oldest unapplied entry.
func (g *Group) measureWaitingTime(now monotonic.Time) time.Duration {
	if batches := g.requests.batches; len(batches) > 0 {
		return now.Sub(batches[0].submittedAt)
	}
	if !g.IsLeader() && (g.storage.commit < g.reconfigurer.changeIndex || !g.storage.isSynced()) {
		// The first entry of the term is waiting too. A long replay of the log does not count.
		return now.Sub(g.handover.electedAt)
	}
	return 0
}
