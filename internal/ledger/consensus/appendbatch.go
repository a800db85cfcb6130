package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// A commit needs only a majority, and each append costs its receiver a sync and several wake-ups. A busy leader therefore
// sends at once only to the followers that completed the last commit. journal/decisions/gateway-events.md has the measurements.

// appendBatcher merges the appends that no commit waits for.
type appendBatcher struct {
	storage *storage
	replica *replica
	peers   *peerTable

	followers []*followerBatch
	// commitIndex is the one for which isInQuorum was set, and ownIndex the last that the leader has synced.
	commitIndex, ownIndex uint64
	// isExpedited is set from Group.Expedite until the next sendDueBatches.
	isExpedited bool
}

// followerBatch is the state of one voting run.
type followerBatch struct {
	id uint64
	// matchIndex is the last entry that the run has acknowledged, and endIndex the last of the latest append.
	matchIndex, endIndex uint64
	isInQuorum           bool
	// sentAt is when entries were last sent.
	sentAt monotonic.Time
	// held is nil, or is sent at dueAt.
	held  *pb.Message
	dueAt monotonic.Time
	// hedges has an element for each uncommitted append in held, oldest first.
	hedges []appendHedge
}

type appendHedge struct {
	endIndex uint64
	dueAt    monotonic.Time
}

func (b *appendBatcher) findFollower(id uint64) *followerBatch {
	for _, follower := range b.followers {
		if follower.id == id {
			return follower
		}
	}
	return nil
}

func (b *appendBatcher) getDeadline() monotonic.Time {
	deadline := monotonic.Never
	for _, follower := range b.followers {
		deadline = min(deadline, follower.getDeadline())
	}
	return deadline
}

func (f *followerBatch) getDeadline() monotonic.Time {
	switch {
	case f.held == nil:
		return monotonic.Never
	case len(f.hedges) > 0:
		return min(f.dueAt, f.hedges[0].dueAt)
	}
	return f.dueAt
}

// recordResponse takes each response of the current term, the leader's own included.
func (b *appendBatcher) recordResponse(response *pb.Message) {
	if response.GetType() != pb.MsgAppResp || response.GetReject() {
		return
	}
	if response.GetFrom() == response.GetTo() {
		b.ownIndex = response.GetIndex()
	} else if follower := b.findFollower(response.GetFrom()); follower != nil {
		follower.matchIndex = max(follower.matchIndex, response.GetIndex())
	}
}

// updateQuorum selects the fewest followers that suffice for the latest commit, and prefers those that were selected before.
func (b *appendBatcher) updateQuorum() {
	commitIndex := b.storage.commit
	if b.replica.role != raft.StateLeader || b.commitIndex == commitIndex {
		return
	}
	b.commitIndex = commitIndex
	missingCount := computeMajority(len(b.followers) + 1)
	if b.ownIndex >= commitIndex {
		missingCount--
	}
	for _, follower := range b.followers {
		follower.hedges = slices.DeleteFunc(follower.hedges, func(hedge appendHedge) bool { return hedge.endIndex <= commitIndex })
		follower.isInQuorum = follower.isInQuorum && follower.matchIndex >= commitIndex && missingCount > 0
		if follower.isInQuorum {
			missingCount--
		}
	}
	for _, follower := range b.followers {
		if !follower.isInQuorum && follower.matchIndex >= commitIndex && missingCount > 0 {
			follower.isInQuorum, follower.dueAt = true, 0
			missingCount--
		}
	}
}

// beginTerm drops the appends of an earlier term.
func (b *appendBatcher) beginTerm(now monotonic.Time) {
	b.followers, b.ownIndex = nil, 0
	b.resetBatches(now)
}

// resetBatches starts again with the current voters, all of which get the next append at once.
func (b *appendBatcher) resetBatches(now monotonic.Time) {
	for _, follower := range b.followers {
		b.sendBatch(now, follower)
	}
	b.followers, b.commitIndex = nil, b.storage.commit
	for _, voter := range b.replica.getMembers() {
		if voter.voterID != 0 && voter.voterID != b.replica.identity.id {
			b.followers = append(b.followers, &followerBatch{id: voter.voterID, isInQuorum: true})
		}
	}
}

// sendRaftMessage sends message to another run, or holds it if it is an append that can wait.
// isTransferring reports a transfer of leadership, during which batchInterval does not apply.
func (b *appendBatcher) sendRaftMessage(now monotonic.Time, message *pb.Message, isTransferring bool) {
	switch target, follower := b.peers.findPeerByID(message.GetTo()), b.findFollower(message.GetTo()); {
	case target == nil || target.isRepeatedAppend(now, message):
	case follower == nil || b.replica.role != raft.StateLeader || message.GetType() == pb.MsgHeartbeat:
		b.peers.transmitRaftMessage(now, message)
	case message.GetType() == pb.MsgApp:
		b.addToBatch(now, follower, message, isTransferring)
	default:
		b.sendBatch(now, follower)
		b.peers.transmitRaftMessage(now, message)
	}
}

func (b *appendBatcher) addToBatch(now monotonic.Time, follower *followerBatch, message *pb.Message, isTransferring bool) {
	if held := follower.held; len(held.GetEntries()) > 0 &&
		(getEndIndex(held) != message.GetIndex() || countEntryBytes(held)+countEntryBytes(message) > maxAppendBytes) {
		b.sendBatch(now, follower)
	}
	dueAt := now
	if len(message.GetEntries()) == 0 {
		dueAt = now.Add(commitNoticeDelay)
	} else {
		follower.hedges = append(follower.hedges, appendHedge{endIndex: getEndIndex(message), dueAt: now.Add(hedgeDelay)})
	}
	isCatchingUp := message.GetIndex() != follower.endIndex || message.GetIndex() < message.GetCommit()
	follower.endIndex = getEndIndex(message)
	if !follower.isInQuorum && !isCatchingUp && !isTransferring {
		dueAt = max(dueAt, follower.sentAt.Add(batchInterval))
	}
	if follower.held != nil {
		dueAt = min(dueAt, follower.dueAt)
	}
	if held := follower.held; len(held.GetEntries()) > 0 {
		held.Entries, held.Commit = append(held.Entries, message.GetEntries()...), message.Commit
	} else {
		// The library's log shares the array.
		message.Entries = slices.Clip(message.Entries)
		follower.held = message
	}
	follower.dueAt = dueAt
	if dueAt <= now {
		b.sendBatch(now, follower)
	}
}

func countEntryBytes(message *pb.Message) (byteCount int) {
	for _, entry := range message.GetEntries() {
		byteCount += len(entry.GetData())
	}
	return byteCount
}

func (b *appendBatcher) sendBatch(now monotonic.Time, follower *followerBatch) {
	held := follower.held
	if held == nil {
		return
	}
	follower.held, follower.hedges = nil, follower.hedges[:0]
	if len(held.GetEntries()) > 0 {
		follower.sentAt = now
	}
	b.peers.transmitRaftMessage(now, held)
}

func (b *appendBatcher) sendDueBatches(now monotonic.Time, isTransferring bool) {
	for _, follower := range b.followers {
		if now >= follower.getDeadline() || isTransferring || b.isExpedited {
			b.sendBatch(now, follower)
		}
	}
	b.isExpedited = false
}

// Expedite sends the entries that were just proposed to every follower. The fastest majority then commits them, whichever
// voter is stalled or still syncs an earlier entry. journal/decisions/closure-parity.md has the gain and the cost.
func (g *Group) Expedite() { g.batcher.isExpedited = true }
