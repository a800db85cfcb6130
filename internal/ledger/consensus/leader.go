package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/health"
)

// leaderState lasts for one term as the leader.
type leaderState struct {
	electedAt monotonic.Time
	tickAt    monotonic.Time
	// needsReview asks for a review of the membership before the next tick.
	needsReview bool
	// recentCommits holds the commit index at the latest ticks, oldest first.
	recentCommits [3]uint64
	batches       appendBatches
	completion    completionState

	// changeIndex is at least the index of the latest applied membership change.
	changeIndex     uint64
	isChangePending bool

	// transferDeadline is 0 unless a transfer is in progress.
	transferDeadline monotonic.Time
	mustResign       bool
	handoverAt       monotonic.Time

	slownessDetector
}

func (g *Group) beginLeadership(now monotonic.Time) {
	lastIndex := g.storage.getLast().index
	g.leader = leaderState{
		electedAt: now, tickAt: now, changeIndex: lastIndex, recentCommits: [3]uint64{lastIndex, lastIndex, lastIndex},
		completion: newCompletionState(lastIndex), slownessDetector: slownessDetector{usualLatency: g.leader.usualLatency},
	}
	g.election.leaderName, g.election.vacancy = g.config.Self, vacancy{}
	// A leader does not review the cold start, so the wait from before its election must not continue after its term.
	g.coldStart.endEligibility()
}

func (g *Group) advanceLeader(now monotonic.Time) {
	state := &g.leader
	g.sendDueBatches(now)
	isTick := now >= state.tickAt
	if isTick {
		state.tickAt = now.Add(health.HeartbeatInterval)
		if !g.reviewLeadership(now) {
			g.rebuildNode(now)
			return
		}
		copy(state.recentCommits[:], state.recentCommits[1:])
		state.recentCommits[len(state.recentCommits)-1] = g.storage.commit
		g.tickCompletion(now)
		g.sendHeartbeats(now)
	}
	if g.IsLeader() && (isTick || state.needsReview) {
		state.needsReview = false
		g.reviewMembership(now)
	}
}

func (g *Group) sendHeartbeats(now monotonic.Time) {
	if g.IsLeader() {
		g.startRead(now)
	}
	// A read sends heartbeats, except in a group of one voter.
	if !g.IsLeader() || len(g.Voters()) == 1 {
		g.node.Tick()
	}
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.State == tracker.StateSnapshot {
			// The library then repeats the offer when the follower answers the heartbeat.
			g.node.ReportSnapshot(id, raft.SnapshotFailure)
		}
	})
	for _, candidate := range g.listMembersAndDesired() {
		if candidate.Name == g.config.Self {
			continue
		}
		if other := g.getPeer(candidate.Name); !other.hasResponded(now, candidate.voterID, health.LeaderLease) {
			g.sendStatus(now, other, true)
		}
	}
}

// reviewLeadership starts or ends a transfer of leadership, and returns false if this node must step down.
func (g *Group) reviewLeadership(now monotonic.Time) bool {
	state := &g.leader
	isSlow := g.measureSlowness(now)
	switch {
	case !g.hasQuorum(now):
		g.config.Logger.Warn("Raft leader lost its quorum", "term", g.storage.term)
		return false
	case state.transferDeadline != 0:
		if now >= state.transferDeadline {
			// A transfer to the leader itself cancels the one in progress.
			g.node.TransferLeader(g.identity.id)
			state.transferDeadline, state.handoverAt = 0, now.Add(health.ReturnHold)
			return !state.mustResign
		}
	case !g.isStorageUsable(now):
		g.resignLeadership(now, "storage failed")
		return g.transferLeadership(now, func(member) bool { return true })
	case isSlow:
		g.handOverToHealthyVoter(now, "commits are slow")
	case now >= state.handoverAt:
		g.handOverToPreferredVoter(now)
	}
	return true
}

// HandleCongestion reports a standing queue on this node's own link. A leader then hands over to another voter.
func (g *Group) HandleCongestion(now monotonic.Time) {
	if g.IsLeader() && g.leader.transferDeadline == 0 {
		g.handOverToHealthyVoter(now, "its link is congested")
	}
}

// handOverToHealthyVoter resigns unless every responsive voter is penalized. Then everything is slow, and another election would only add to it.
// Nor does it resign if the successor would need this voter for each commit.
func (g *Group) handOverToHealthyVoter(now monotonic.Time, reason string) {
	if g.countSpareVoters(now, health.LeaderLease) > 0 && g.transferLeadership(now, g.isUnpenalized) {
		g.resignLeadership(now, reason)
	}
}

// handOverToPreferredVoter moves leadership from a voter that is to be removed, and from a remote voter to a local one.
// A local voter that has just restarted has small windows, and the transfer would add to the delay of the election.
func (g *Group) handOverToPreferredVoter(now monotonic.Time) {
	isLeaving := !g.isDesired(g.config.Self) && g.areDesiredVotersComplete(now)
	if !isLeaving && !g.getMembers().findByName(g.config.Self).IsRemote {
		return
	}
	g.transferLeadership(now, func(candidate member) bool {
		return g.isDesired(candidate.Name) && g.isCaughtUp(candidate.voterID) &&
			(isLeaving || !candidate.IsRemote && g.isUnpenalized(candidate) && !isRecent(now, g.getPeer(candidate.Name).restartedAt, health.PromisedDelay))
	})
}

func (g *Group) isUnpenalized(candidate member) bool { return !g.getPeer(candidate.Name).isPenalized }

// transferLeadership starts a transfer to the best responsive voter that is eligible, if there is one.
func (g *Group) transferLeadership(now monotonic.Time, isEligible func(member) bool) bool {
	var best member
	for _, candidate := range g.getMembers() {
		if candidate.voterID == 0 || candidate.Name == g.config.Self ||
			!g.getPeer(candidate.Name).hasResponded(now, candidate.voterID, health.LeaderLease) || !isEligible(candidate) {
			continue
		}
		if best.voterID == 0 || !g.isCaughtUp(best.voterID) && g.getMatchIndex(candidate.voterID) > g.getMatchIndex(best.voterID) {
			best = candidate
		}
	}
	if best.voterID == 0 {
		return false
	}
	g.node.TransferLeader(best.voterID)
	g.requestEarlyCampaign(now, best.voterID)
	g.leader.transferDeadline = now.Add(health.ElectionTimeout)
	return true
}

// requestEarlyCampaign queues the request for a campaign behind the last append to id. The library sends it only
// when that append is acknowledged, which costs a throttled leader a second pass through its queue.
// Like any vote request, it is safe at any time.
func (g *Group) requestEarlyCampaign(now monotonic.Time, id uint64) {
	lastIndex := g.storage.getLast().index
	if progress := g.getProgress(id); progress.State == tracker.StateReplicate && progress.Match < lastIndex && progress.Next > lastIndex {
		g.sendRaftMessage(now, &pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(g.identity.id), To: &id, Term: new(g.storage.term)})
	}
}

// resignLeadership makes this node step down even if the transfer fails, and keeps it from leading for a while.
func (g *Group) resignLeadership(now monotonic.Time, reason string) {
	g.election.penalty.startPeriod(now)
	g.leader.mustResign = true
	g.config.Logger.Warn("Raft leader resigns", "reason", reason, "penalty", g.election.penalty.duration)
}

// measureSlowness ends a measurement interval, and reports whether the leader is slow.
func (g *Group) measureSlowness(now monotonic.Time) bool {
	state := &g.leader
	var waitingTime time.Duration
	if batches := g.requests.batches; len(batches) > 0 {
		waitingTime = now.Sub(batches[0].submittedAt)
	} else if !g.IsLeader() && (g.storage.commit < state.changeIndex || !g.storage.isSynced()) {
		// The first entry of the term is waiting too. A long replay of the log does not count.
		waitingTime = now.Sub(state.electedAt)
	}
	return state.finishInterval(waitingTime, g.election.timeoutExtension)
}

func (g *Group) hasQuorum(now monotonic.Time) bool {
	return g.countSpareVoters(now, health.MaxSilenceTimeout+g.election.timeoutExtension) >= 0 || isRecent(now, g.leader.electedAt, health.MaxSilenceTimeout)
}

// countSpareVoters returns by how many the responsive voters exceed a majority.
func (g *Group) countSpareVoters(now monotonic.Time, responseTimeout time.Duration) int {
	voterCount, responsiveCount := 0, 0
	for _, candidate := range g.getMembers() {
		if candidate.voterID == 0 {
			continue
		}
		voterCount++
		if candidate.Name == g.config.Self || g.getPeer(candidate.Name).hasResponded(now, candidate.voterID, responseTimeout) {
			responsiveCount++
		}
	}
	return responsiveCount - computeMajority(voterCount)
}

func (g *Group) getProgress(id uint64) (found tracker.Progress) {
	g.node.WithProgress(func(candidateID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if candidateID == id {
			found = progress
		}
	})
	return found
}

func (g *Group) getMatchIndex(id uint64) uint64 { return g.getProgress(id).Match }

// isCaughtUp reports whether a run has acknowledged what was committed a few ticks ago.
func (g *Group) isCaughtUp(id uint64) bool { return g.getMatchIndex(id) >= g.leader.recentCommits[0] }
