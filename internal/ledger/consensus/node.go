package consensus

import (
	"errors"
	"fmt"
	"io"
	"log"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/health"
)

const (
	maxAppendBytes = 128 << 10
	// The window toward one follower carries 25 MB/s, or 12,000 batches/s, at a round trip of 80 ms.
	maxInflightBytes    = 2 << 20
	maxInflightMessages = 1024
	// One Advance applies at most maxDrainSteps * maxApplyBytes, so that a replay does not stall the core.
	maxApplyBytes = 256 << 10
	maxDrainSteps = 16
	// syncTimeout is the age of an unfinished sync at which the disk counts as failing.
	syncTimeout = 2 * time.Second
)

// unsyncedResponses are acknowledgements and votes that are true once a storage version is durable.
type unsyncedResponses struct {
	version   uint64
	createdAt monotonic.Time
	messages  []*pb.Message
}

// rebuildNode replaces the library's node by a follower that starts from storage. For the
// other nodes this is like a restart with an intact disk: only unsent messages are lost.
func (g *Group) rebuildNode(now monotonic.Time) {
	g.storage.confState = g.getMembers().buildConfState()
	node, err := raft.NewRawNode(&raft.Config{
		ID: g.identity.id, Storage: g.storage, Applied: g.applied.index,
		// Only a leader is ticked, so the library's unseeded election timeout has no effect.
		ElectionTick: math.MaxInt32 / 2, HeartbeatTick: 1,
		AsyncStorageWrites: true, PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxAppendBytes, MaxCommittedSizePerReady: maxApplyBytes,
		MaxInflightMsgs: maxInflightMessages, MaxInflightBytes: maxInflightBytes,
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	mustSucceed(err)
	g.node, g.unsynced = node, nil
	for _, other := range g.peers {
		other.catchUp = catchUpWindow{}
	}
	g.role, g.leaderID = raft.StateFollower, raft.None
	g.resetElectionTimer(now)
}

// isStorageUsable reports whether the disk accepts writes and completes syncs.
func (g *Group) isStorageUsable(now monotonic.Time) bool {
	return g.storage.log.Err() == nil && (len(g.unsynced) == 0 || now.Sub(g.unsynced[0].createdAt) < syncTimeout)
}

func (g *Group) handleRaftMessage(now monotonic.Time, sender *peer, header envelope, message *pb.Message) error {
	if !g.bindLineage(header.lineage) {
		g.correctPeer(now, sender)
		return nil
	}
	switch message.GetType() {
	case pb.MsgApp, pb.MsgHeartbeat, pb.MsgSnap:
		if !g.observeLeader(now, sender, message.GetTerm(), header.sentAt) {
			return nil
		}
		if message.GetType() != pb.MsgHeartbeat && message.GetTerm() >= g.storage.term {
			g.leaderCommit = max(message.GetCommit(), message.GetSnapshot().GetMetadata().GetIndex())
		}
	case pb.MsgAppResp, pb.MsgHeartbeatResp:
		if message.GetTerm() == g.storage.term {
			sender.respondedID, sender.respondedAt = header.fromID, now
			g.leader.needsReview = g.leader.needsReview || g.getMembers().findByName(sender.name).learnerID == header.fromID
			g.leader.batches.recordResponse(message)
			sender.catchUp.handleResponse(now, message)
			g.sendHeldAppends(now, sender)
		}
	case pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgVote:
		if !g.admitElectionMessage(now, sender, message) {
			return nil
		}
	}
	// A leader with a failing disk still needs responses to transfer leadership.
	if g.role != raft.StateLeader && !g.isStorageUsable(now) {
		g.correctPeer(now, sender)
		return nil
	}
	if message.GetType() == pb.MsgSnap {
		return g.handleSnapshotOffer(now, sender, message)
	}
	if err := g.node.Step(message); err != nil && !errors.Is(err, raft.ErrStepPeerNotFound) {
		return fmt.Errorf("raft message %s from %s: %w", message.GetType(), sender.name, err)
	}
	return nil
}

// drainNode exchanges work with the library, and reports whether none is left.
func (g *Group) drainNode(now monotonic.Time) bool {
	for range maxDrainSteps {
		g.releaseSyncedResponses(now)
		g.reportLeadership(now)
		if !g.node.HasReady() && !g.submitRequests(now) {
			return true
		}
		g.handleReady(now, g.node.Ready())
	}
	return false
}

func (g *Group) handleReady(now monotonic.Time, ready raft.Ready) {
	previousTerm, wasLeader := g.storage.term, g.role == raft.StateLeader
	if state := ready.HardState; state != nil {
		g.storage.raiseTerm(state.GetTerm())
	}
	g.storage.appendEntries(ready.Entries)
	if state := ready.HardState; state != nil {
		g.storage.vote, g.storage.commit = state.GetVote(), max(g.storage.commit, state.GetCommit())
	}
	if state := ready.SoftState; state != nil {
		g.role, g.leaderID = state.RaftState, state.Lead
	}
	isLeader, isNewTerm := g.role == raft.StateLeader, g.storage.term != previousTerm
	if wasLeader && !isLeader && g.leader.slowTickCount > 0 && !g.leader.mustResign {
		g.resignLeadership(now, "deposed while commits were slow")
	}
	if isLeader && (!wasLeader || isNewTerm) {
		g.beginLeadership(now)
		g.resetBatches(now)
	} else if !isLeader && (wasLeader || isNewTerm) {
		g.resetElectionTimer(now)
	}
	g.updateQuorum()
	g.reportLeadership(now)
	g.confirmReads(ready.ReadStates)
	for _, message := range ready.Messages {
		switch message.GetType() {
		case pb.MsgStorageAppend:
			if responses := message.GetResponses(); len(responses) > 0 {
				g.unsynced = append(g.unsynced, unsyncedResponses{version: g.storage.version, createdAt: now, messages: responses})
			}
		case pb.MsgStorageApply:
			for _, entry := range message.GetEntries() {
				g.applyEntry(now, entry)
			}
			g.deliverMessages(now, message.GetResponses()...)
		default:
			g.deliverMessages(now, message)
		}
	}
	g.completeReads(now)
}

func (g *Group) hasSyncedResponses() bool {
	return len(g.unsynced) > 0 && g.unsynced[0].version <= g.storage.syncedVersion
}

func (g *Group) releaseSyncedResponses(now monotonic.Time) {
	for g.hasSyncedResponses() {
		g.deliverMessages(now, popFront(&g.unsynced).messages...)
	}
}

func (g *Group) deliverMessages(now monotonic.Time, messages ...*pb.Message) {
	for _, message := range messages {
		if message.GetTo() == g.identity.id {
			// The only possible error is that this run was removed from the group meanwhile.
			_ = g.node.Step(message)
			g.leader.batches.recordResponse(message)
		} else {
			g.sendRaftMessage(now, message)
		}
	}
}

func (g *Group) transmitRaftMessage(now monotonic.Time, message *pb.Message) {
	switch target := g.findPeerByID(message.GetTo()); {
	case target == nil:
	case message.GetType() == pb.MsgApp && target.catchUp.holdAppend(message):
		g.sendHeldAppends(now, target)
	default:
		g.sendMessage(now, target, message.GetTo(), raftBody{message})
	}
}

// appendKey identifies the index in a follower's log at which an append starts.
type appendKey struct{ toID, term, index uint64 }

// isRepeatedAppend records message, and reports whether it repeats entries that were just sent. While the library
// probes a follower, it repeats the append for each answer to a heartbeat. Heartbeats queue behind a large
// append, so their answers arrive together, and the copies would block the link for seconds.
func (p *peer) isRepeatedAppend(now monotonic.Time, message *pb.Message) bool {
	if message.GetType() != pb.MsgApp || len(message.GetEntries()) == 0 {
		return false
	}
	key := appendKey{toID: message.GetTo(), term: message.GetTerm(), index: message.GetIndex()}
	if key == p.lastAppend && isRecent(now, p.lastAppendAt, health.HeartbeatInterval) {
		return true
	}
	p.lastAppend, p.lastAppendAt = key, now
	return false
}

func (g *Group) applyEntry(now monotonic.Time, entry *pb.Entry) {
	previousMembers := g.getMembers()
	g.applied = position{term: entry.GetTerm(), index: entry.GetIndex()}
	switch {
	case entry.GetType() != pb.EntryNormal:
		change, err := decodeMembershipChange(entry)
		mustSucceed(err)
		g.applyMembership(now, previousMembers, change)
	case len(entry.GetData()) > 0:
		g.completeProposal(now, len(entry.GetData()))
		g.config.StateMachine.Apply(now, entry.GetIndex(), entry.GetData())
	default:
		g.config.StateMachine.ApplyElection()
	}
}

// applyMembership makes change, which is at g.applied, the current membership.
func (g *Group) applyMembership(now monotonic.Time, previous membership, change membershipChange) {
	g.appliedMembers = change.members
	g.reconfigureNode(previous.buildConfState(), g.getMembers().buildConfState())
	g.leader.changeIndex, g.leader.isChangePending = max(g.leader.changeIndex, g.applied.index), false
	g.leader.needsReview = true
	if g.role == raft.StateLeader {
		g.resetBatches(now)
	}
	g.leader.completion.barrierIndex = g.storage.getLast().index + uint64(len(g.requests.proposals))
	if g.identity.lineage != 0 && g.storage.log.Err() == nil {
		// A cold start needs the voters of every membership that is not known to be superseded.
		g.storage.writeState()
	}
	if change.kind == changeOrdinary {
		return
	}
	if change.kind == changeForced {
		g.desiredVoters = nil
	}
	g.config.StateMachine.ApplyResumption(now, g.applied.index, Resumption{
		Nonce: change.nonce, Generation: getGeneration(g.applied.term),
		IsForced: change.kind == changeForced, Voters: change.members.listVoters(),
	})
}

// reconfigureNode takes the library from one configuration to the next. It adds before it removes,
// so each quorum in between intersects those of both when one ID replaces another.
func (g *Group) reconfigureNode(before, after *pb.ConfState) {
	applyChanges := func(changeType pb.ConfChangeType, ids, exceptions []uint64) {
		for _, id := range ids {
			if !slices.Contains(exceptions, id) {
				g.node.ApplyConfChange(&pb.ConfChange{Type: changeType.Enum(), NodeId: &id})
			}
		}
	}
	applyChanges(pb.ConfChangeAddNode, after.Voters, before.Voters)
	applyChanges(pb.ConfChangeAddLearnerNode, after.Learners, before.Learners)
	applyChanges(pb.ConfChangeRemoveNode, slices.Concat(before.Voters, before.Learners), slices.Concat(after.Voters, after.Learners))
}

// popFront removes and returns the first element of a queue.
func popFront[Queue ~[]Element, Element any](queue *Queue) Element {
	first := (*queue)[0]
	clear((*queue)[:1])
	*queue = (*queue)[1:]
	return first
}
