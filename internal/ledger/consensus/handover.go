package consensus

import (
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/health"
)

// handover decides when a leader steps down, and transfers leadership to another voter.
type handover struct {
	logger       *slog.Logger
	storage      *storage
	replica      *replica
	peers        *peerTable
	batcher      *appendBatcher
	campaigner   *campaigner
	followers    *followerTracker
	reconfigurer *reconfigurer

	electedAt monotonic.Time
	// transferDeadline is 0 unless a transfer is in progress.
	transferDeadline monotonic.Time
	mustResign       bool
	// handoverAt is the earliest time of the next transfer to a preferred voter.
	handoverAt monotonic.Time
	// isDataStorageFailed is set by Group.SetDataStorageFailed.
	isDataStorageFailed bool
	// isStopping is set by Group.HandOver, and hasHandedOver once that has started a transfer.
	isStopping, hasHandedOver bool
	slownessDetector
}

// SetDataStorageFailed reports whether this node cannot store the data outside the log.
// Such a node still votes, but leads only if no other can: committing is what frees that data.
func (g *Group) SetDataStorageFailed(now monotonic.Time, isFailed bool) {
	g.handover.isDataStorageFailed = isFailed
	if penalty := &g.campaigner.election.penalty; isFailed {
		penalty.duration, penalty.endsAt = max(penalty.duration, minPenalty), max(penalty.endsAt, now.Add(minPenalty))
	}
}

// AvoidLeadership keeps a remote leader from handing over to this node for a while.
func (g *Group) AvoidLeadership(now monotonic.Time) { g.campaigner.election.penalty.startPeriod(now) }

// HandOver prepares a planned stop, and reports whether that would now cause no election, or no other voter could win one.
// It is called until then. The node stays until it knows its successor, whose election may need its vote.
func (g *Group) HandOver(now monotonic.Time) (isComplete bool) {
	h := g.handover
	if !h.isStopping {
		h.isStopping = true
		g.AvoidLeadership(now)
	}
	if g.replica.role != raft.StateLeader {
		leader, _ := g.Leader()
		return !h.hasHandedOver || leader != "" && leader != g.replica.self
	}
	// A voter that has just started would hold back every clearance until the relays have reported their devices' clocks.
	isSettled := func(candidate member) bool {
		return h.isUnpenalized(candidate) && !isRecent(now, h.peers.getPeer(candidate.Name).restartedAt, health.ReturnHold)
	}
	h.hasHandedOver = h.isTransferring() || h.transferLeadership(now, func(candidate member) bool { return isSettled(candidate) && !candidate.IsRemote }) ||
		h.transferLeadership(now, isSettled) || h.transferLeadership(now, h.isUnpenalized)
	return !h.hasHandedOver
}

func (h *handover) beginTerm(now monotonic.Time) {
	h.electedAt, h.transferDeadline, h.mustResign, h.handoverAt = now, 0, false, 0
	h.slownessDetector = slownessDetector{usualLatency: h.usualLatency}
}

func (h *handover) isTransferring() bool { return h.transferDeadline != 0 }

// handleDeposition penalizes a leader that lost its role while it was slow.
func (h *handover) handleDeposition(now monotonic.Time) {
	if h.slowTickCount > 0 && !h.mustResign {
		h.resignLeadership(now, "deposed while commits were slow")
	}
}

// reviewLeadership starts or ends a transfer of leadership, and returns false if this node must step down.
// waitingTime is the age of the oldest unapplied entry.
func (h *handover) reviewLeadership(now monotonic.Time, waitingTime time.Duration) bool {
	isSlow := h.finishInterval(waitingTime, h.campaigner.election.getTimeoutExtension(now))
	if h.areMostDisksStalled(now) {
		isSlow, h.slowTickCount = false, 0
	}
	switch {
	case !h.hasQuorum(now):
		h.logger.Warn("Raft leader lost its quorum", "term", h.storage.term)
		return false
	case h.isTransferring():
		if now >= h.transferDeadline {
			// A transfer to the leader itself cancels the one in progress.
			h.replica.node.TransferLeader(h.replica.identity.id)
			h.transferDeadline, h.handoverAt = 0, now.Add(health.ReturnHold)
			return !h.mustResign
		}
	case !h.replica.isStorageUsable(now):
		h.resignLeadership(now, "storage failed")
		return h.transferLeadership(now, func(member) bool { return true })
	case isSlow:
		h.handOverToHealthyVoter(now, "commits are slow")
	case now < h.handoverAt:
	case h.isDataStorageFailed && h.transferLeadership(now, h.isUnpenalized):
		h.logger.Warn("Raft leader resigns", "reason", "the storage of data outside the log failed")
	default:
		h.handOverToPreferredVoter(now)
	}
	return true
}

// areMostDisksStalled reports whether this voter's sync is late, and no quorum of the others has stored its entries either.
// Their disks then share the cause, and a successor would be as slow.
func (h *handover) areMostDisksStalled(now monotonic.Time) bool {
	unsynced, syncedIndex := h.replica.unsynced, h.replica.getMatchIndex(h.replica.identity.id)
	return len(unsynced) > 0 && now.Sub(unsynced[0].createdAt) >= health.HeartbeatInterval &&
		h.storage.commit <= syncedIndex && syncedIndex < h.storage.getLast().index
}

// handOverToHealthyVoter resigns unless every responsive voter is penalized. Then everything is slow, and another election would only add to it.
// Nor does it resign if the successor would need this voter for each commit.
func (h *handover) handOverToHealthyVoter(now monotonic.Time, reason string) {
	if h.followers.countSpareVoters(now, health.LeaderLease) > 0 && h.transferLeadership(now, h.isUnpenalized) {
		h.resignLeadership(now, reason)
	}
}

// handOverToPreferredVoter moves leadership from a voter that is to be removed, and from a remote voter to a local one.
// A local voter that has just restarted has small windows, and the transfer would add to the delay of the election.
func (h *handover) handOverToPreferredVoter(now monotonic.Time) {
	isLeaving := !h.reconfigurer.isDesired(h.replica.self) && h.reconfigurer.areDesiredVotersComplete(now)
	if !isLeaving && !h.replica.getMembers().findByName(h.replica.self).IsRemote {
		return
	}
	h.transferLeadership(now, func(candidate member) bool {
		return h.reconfigurer.isDesired(candidate.Name) && h.followers.isCaughtUp(candidate.voterID) &&
			(isLeaving || !candidate.IsRemote && h.isUnpenalized(candidate) &&
				!isRecent(now, h.peers.getPeer(candidate.Name).restartedAt, health.PromisedDelay))
	})
}

func (h *handover) isUnpenalized(candidate member) bool {
	return !h.peers.getPeer(candidate.Name).isPenalized
}

// transferLeadership starts a transfer to the best responsive voter that is eligible, if there is one.
func (h *handover) transferLeadership(now monotonic.Time, isEligible func(member) bool) bool {
	var best member
	for _, candidate := range h.replica.getMembers() {
		if candidate.voterID == 0 || candidate.Name == h.replica.self ||
			!h.peers.getPeer(candidate.Name).hasResponded(now, candidate.voterID, health.LeaderLease) || !isEligible(candidate) {
			continue
		}
		if best.voterID == 0 ||
			!h.followers.isCaughtUp(best.voterID) && h.replica.getMatchIndex(candidate.voterID) > h.replica.getMatchIndex(best.voterID) {
			best = candidate
		}
	}
	if best.voterID == 0 {
		return false
	}
	h.replica.node.TransferLeader(best.voterID)
	h.requestEarlyCampaign(now, best.voterID)
	h.transferDeadline = now.Add(health.ElectionTimeout)
	return true
}

// requestEarlyCampaign queues the request for a campaign behind the last append to id. The library sends it only
// when that append is acknowledged, which costs a throttled leader a second pass through its queue.
// Like any vote request, it is safe at any time.
func (h *handover) requestEarlyCampaign(now monotonic.Time, id uint64) {
	lastIndex := h.storage.getLast().index
	if progress := h.replica.getProgress(id); progress.State == tracker.StateReplicate && progress.Match < lastIndex && progress.Next > lastIndex {
		request := &pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(h.replica.identity.id), To: &id, Term: new(h.storage.term)}
		h.batcher.sendRaftMessage(now, request, h.isTransferring())
	}
}

// resignLeadership makes this node step down even if the transfer fails, and keeps it from leading for a while.
func (h *handover) resignLeadership(now monotonic.Time, reason string) {
	h.campaigner.election.penalty.startPeriod(now)
	h.mustResign = true
	h.logger.Warn("Raft leader resigns", "reason", reason, "penalty", h.campaigner.election.penalty.duration)
}

func (h *handover) hasQuorum(now monotonic.Time) bool {
	return h.followers.countSpareVoters(now, health.MaxSilenceTimeout+h.campaigner.election.getTimeoutExtension(now)) >= 0 ||
		isRecent(now, h.electedAt, health.MaxSilenceTimeout)
}
