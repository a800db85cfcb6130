package consensus

import (
	"io"
	"log"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// replica is the library's node for this run, with its role and its applied position. It sends nothing and has no timers.
type replica struct {
	self     string
	identity identity
	storage  *storage
	node     *raft.RawNode
	// role and leaderID are the library's state as of the last raft.Ready.
	role     raft.StateType
	leaderID uint64
	// leaderCommit is the leader's commit index according to its latest append or snapshot offer.
	leaderCommit uint64
	// unsynced holds the responses that wait for a sync, oldest first.
	unsynced []unsyncedResponses

	applied        position
	appliedMembers membership
	// reported is what the state machine was last told.
	reported leadership
}

// leadership is the result of Leader and IsLeader.
type leadership struct {
	name      string
	term      uint64
	isServing bool
}

// unsyncedResponses are acknowledgements and votes that are true once a storage version is durable.
type unsyncedResponses struct {
	version   uint64
	createdAt monotonic.Time
	messages  []*pb.Message
}

// replaceNode replaces the library's node by a follower that starts from storage.
func (r *replica) replaceNode() {
	r.storage.confState = r.getMembers().buildConfState()
	node, err := raft.NewRawNode(&raft.Config{
		ID: r.identity.id, Storage: r.storage, Applied: r.applied.index,
		// Only a leader is ticked, so the library's unseeded election timeout has no effect.
		ElectionTick: math.MaxInt32 / 2, HeartbeatTick: 1,
		AsyncStorageWrites: true, PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxAppendBytes, MaxCommittedSizePerReady: maxApplyBytes,
		MaxInflightMsgs: maxInflightMessages, MaxInflightBytes: maxInflightBytes,
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	mustSucceed(err)
	r.node, r.unsynced = node, nil
	r.role, r.leaderID = raft.StateFollower, raft.None
}

// recordReady stores the term, the entries and the role of ready.
func (r *replica) recordReady(ready *raft.Ready) {
	if state := ready.HardState; state != nil {
		r.storage.raiseTerm(state.GetTerm())
	}
	r.storage.appendEntries(ready.Entries)
	if state := ready.HardState; state != nil {
		r.storage.vote, r.storage.commit = state.GetVote(), max(r.storage.commit, state.GetCommit())
	}
	if state := ready.SoftState; state != nil {
		r.role, r.leaderID = state.RaftState, state.Lead
	}
}

// isServing is Group.IsLeader.
func (r *replica) isServing() bool { return r.reported.isServing }

// getMembers returns the membership that the library uses.
func (r *replica) getMembers() membership {
	if r.applied.index < r.identity.resumptionIndex {
		return r.identity.resumedMembers
	}
	return r.appliedMembers
}

func (r *replica) isVoter() bool {
	return r.getMembers().findByName(r.self).voterID == r.identity.id
}

// isMember reports whether the applied membership has this run, as a voter or a learner.
func (r *replica) isMember() bool {
	own := r.appliedMembers.findByName(r.self)
	return own.voterID == r.identity.id || own.learnerID == r.identity.id
}

// isStorageUsable reports whether the disk accepts writes and completes syncs.
func (r *replica) isStorageUsable(now monotonic.Time) bool {
	return r.storage.log.Err() == nil && (len(r.unsynced) == 0 || now.Sub(r.unsynced[0].createdAt) < syncTimeout)
}

func (r *replica) hasSyncedResponses() bool {
	return len(r.unsynced) > 0 && r.unsynced[0].version <= r.storage.syncedVersion
}

func (r *replica) proposeEntries(entries []*pb.Entry) error {
	return r.node.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(r.identity.id), Entries: entries})
}

func (r *replica) getProgress(id uint64) (found tracker.Progress) {
	r.node.WithProgress(func(candidateID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if candidateID == id {
			found = progress
		}
	})
	return found
}

func (r *replica) getMatchIndex(id uint64) uint64 { return r.getProgress(id).Match }

// reconfigureNode takes the library from one configuration to the next. It adds before it removes,
// so each quorum in between intersects those of both when one ID replaces another.
func (r *replica) reconfigureNode(before, after *pb.ConfState) {
	applyChanges := func(changeType pb.ConfChangeType, ids, exceptions []uint64) {
		for _, id := range ids {
			if !slices.Contains(exceptions, id) {
				r.node.ApplyConfChange(&pb.ConfChange{Type: changeType.Enum(), NodeId: &id})
			}
		}
	}
	applyChanges(pb.ConfChangeAddNode, after.Voters, before.Voters)
	applyChanges(pb.ConfChangeAddLearnerNode, after.Learners, before.Learners)
	applyChanges(pb.ConfChangeRemoveNode, slices.Concat(before.Voters, before.Learners), slices.Concat(after.Voters, after.Learners))
}
