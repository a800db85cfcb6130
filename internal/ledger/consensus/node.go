package consensus

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/history"
)

const (
	maxAppendBytes = 128 << 10
	// The window toward one follower carries 25 MB/s, or 12,000 batches/s, at a round trip of 80 ms.
	maxInflightBytes    = 2 << 20
	maxInflightMessages = 1024
	// One Advance applies at most maxDrainSteps * maxApplyBytes, so that a replay does not stall the core.
	maxApplyBytes = 256 << 10
	maxDrainSteps = 16
)

func (g *Group) handleRaftMessage(now monotonic.Time, sender *peer, header envelope, message *pb.Message) error {
	if !g.replica.bindLineage(header.lineage) {
		g.statuses.correctPeer(now, sender)
		return nil
	}
	switch message.GetType() {
	case pb.MsgApp, pb.MsgHeartbeat, pb.MsgSnap:
		if !g.campaigner.observeLeader(now, sender, message.GetTerm(), header.sentAt) {
			return nil
		}
		if message.GetType() != pb.MsgHeartbeat && message.GetTerm() >= g.storage.term {
			g.replica.leaderCommit = max(message.GetCommit(), message.GetSnapshot().GetMetadata().GetIndex())
		}
	case pb.MsgAppResp, pb.MsgHeartbeatResp:
		if message.GetTerm() == g.storage.term {
			sender.respondedID, sender.respondedAt = header.fromID, now
			g.reconfigurer.recordResponse(sender.name, header.fromID)
			g.batcher.recordResponse(message)
			sender.catchUp.handleResponse(now, message)
			g.peers.sendHeldAppends(now, sender)
		}
	case pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgVote:
		if !g.campaigner.admitElectionMessage(now, sender, message) {
			return nil
		}
	}
	// A leader with a failing disk still needs responses to transfer leadership.
	if g.replica.role != raft.StateLeader && !g.replica.isStorageUsable(now) {
		g.statuses.correctPeer(now, sender)
		return nil
	}
	if message.GetType() == pb.MsgSnap {
		return g.downloader.handleSnapshotOffer(now, sender, message)
	}
	if err := g.replica.node.Step(message); err != nil && !errors.Is(err, raft.ErrStepPeerNotFound) {
		return fmt.Errorf("raft message %s from %s: %w", message.GetType(), sender.name, err)
	}
	return nil
}

// drainNode exchanges work with the library, and reports whether none is left.
func (g *Group) drainNode(now monotonic.Time) bool {
	for range maxDrainSteps {
		g.releaseSyncedResponses(now)
		g.reportLeadership(now)
		if !g.replica.node.HasReady() && !g.requests.submitRequests(now, g.handover.isTransferring()) {
			return true
		}
		g.handleReady(now, g.replica.node.Ready())
	}
	return false
}

func (g *Group) handleReady(now monotonic.Time, ready raft.Ready) {
	previousTerm, wasLeader := g.storage.term, g.replica.role == raft.StateLeader
	g.replica.recordReady(&ready)
	isLeader, isNewTerm := g.replica.role == raft.StateLeader, g.storage.term != previousTerm
	if wasLeader && !isLeader {
		g.handover.handleDeposition(now)
	}
	if isLeader && (!wasLeader || isNewTerm) {
		g.beginLeadership(now)
	} else if !isLeader && (wasLeader || isNewTerm) {
		g.campaigner.resetElectionTimer(now)
	}
	g.batcher.updateQuorum()
	g.reportLeadership(now)
	g.requests.confirmReads(ready.ReadStates)
	for _, message := range ready.Messages {
		switch message.GetType() {
		case pb.MsgStorageAppend:
			g.holdUntilSynced(now, message.GetResponses())
		case pb.MsgStorageApply:
			for _, entry := range message.GetEntries() {
				g.applyEntry(now, entry)
			}
			g.deliverMessages(now, message.GetResponses()...)
		default:
			g.deliverMessages(now, message)
		}
	}
	g.requests.completeReads(now)
}

// holdUntilSynced queues the responses to a write of the log.
//
// The library applies no entry before its MsgStorageAppendResp. A leader delivers that at once, so a slow sync of its own
// does not delay an entry that a majority of other voters has synced. Its vote for the commit, a MsgAppResp, still waits.
func (g *Group) holdUntilSynced(now monotonic.Time, responses []*pb.Message) {
	if last := len(responses) - 1; last > 0 && responses[last].GetType() == pb.MsgStorageAppendResp && g.mayApplyBeforeSync(now) {
		g.deliverMessages(now, responses[last])
		responses = responses[:last]
	}
	if len(responses) > 0 {
		g.replica.unsynced = append(g.replica.unsynced, unsyncedResponses{version: g.storage.version, createdAt: now, messages: responses})
	}
}

// mayApplyBeforeSync excludes a change of the membership, which a cold start must find on the disk of the leader that applied it.
func (g *Group) mayApplyBeforeSync(now monotonic.Time) bool {
	changes, unsynced := g.storage.changeEntries, g.replica.unsynced
	return g.replica.role == raft.StateLeader && g.replica.isServing() && g.storage.log.Err() == nil &&
		(len(unsynced) == 0 || now.Sub(unsynced[0].createdAt) < maxBypassedSyncTime) &&
		(len(changes) == 0 || changes[len(changes)-1].GetIndex() <= g.batcher.ownIndex)
}

func (g *Group) releaseSyncedResponses(now monotonic.Time) {
	for g.replica.hasSyncedResponses() {
		g.deliverMessages(now, popFront(&g.replica.unsynced).messages...)
	}
}

func (g *Group) deliverMessages(now monotonic.Time, messages ...*pb.Message) {
	for _, message := range messages {
		if message.GetTo() == g.replica.identity.id {
			// The only possible error is that this run was removed from the group meanwhile.
			_ = g.replica.node.Step(message)
			g.batcher.recordResponse(message)
		} else {
			g.batcher.sendRaftMessage(now, message, g.handover.isTransferring())
		}
	}
}

func (g *Group) applyEntry(now monotonic.Time, entry *pb.Entry) {
	previousMembers, previous := g.replica.getMembers(), g.replica.applied
	g.replica.applied = position{term: entry.GetTerm(), index: entry.GetIndex()}
	switch {
	case entry.GetType() != pb.EntryNormal:
		change, err := decodeMembershipChange(entry)
		mustSucceed(err)
		g.applyMembership(now, previousMembers, change)
		if change.kind != changeOrdinary {
			g.machine.ApplyResumption(now, entry.GetIndex(), Resumption{
				Nonce: change.nonce, Founding: change.founding, Voters: change.members.listVoters(),
				Base: history.Position{Term: previous.term, Index: previous.index},
			})
		}
	case len(entry.GetData()) > 0:
		latency, isBatchComplete := g.requests.completeProposal(now, len(entry.GetData()))
		if isBatchComplete {
			g.handover.recordLatency(latency)
		}
		g.machine.Apply(now, entry.GetIndex(), entry.GetData())
	default:
		g.machine.ApplyElection()
	}
}

// applyMembership makes change, which is at g.applied, the current membership.
func (g *Group) applyMembership(now monotonic.Time, previous membership, change membershipChange) {
	g.replica.appliedMembers = change.members
	g.replica.reconfigureNode(previous.buildConfState(), g.replica.getMembers().buildConfState())
	g.reconfigurer.recordAppliedChange(g.replica.applied.index)
	if g.replica.role == raft.StateLeader {
		g.batcher.resetBatches(now)
	}
	g.holdings.barrierIndex = g.storage.getLast().index + uint64(len(g.requests.proposals))
	if g.replica.identity.lineage != 0 && g.storage.log.Err() == nil {
		// A cold start needs the voters of every membership that is not known to be superseded.
		g.storage.writeState()
	}
	if change.kind == changeFounding {
		g.reconfigurer.desiredVoters = nil
	}
	if g.replica.identity.admissionVersion == 0 && g.replica.isMember() {
		g.replica.identity.admissionVersion = g.storage.version
	}
}

// popFront removes and returns the first element of a queue.
func popFront[Queue ~[]Element, Element any](queue *Queue) Element {
	first := (*queue)[0]
	clear((*queue)[:1])
	*queue = (*queue)[1:]
	return first
}
