package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// A commit needs only a majority, and each append costs its receiver a sync and several wake-ups. A busy leader therefore
// sends at once only to the followers that completed the last commit. journal/gateway-events.md has the measurements.
const (
	// batchInterval is the least time between two appends to any other follower.
	batchInterval = 50 * time.Millisecond
	// hedgeDelay is how long an entry may be uncommitted before every follower gets it.
	hedgeDelay = 5 * time.Millisecond
	// commitNoticeDelay is how long an append without entries waits for the next one, which makes it redundant.
	commitNoticeDelay = 10 * time.Millisecond
)

// appendBatches merges the appends that no commit waits for. It lasts for one term as the leader.
type appendBatches struct {
	followers []*followerBatch
	// commitIndex is the one for which isInQuorum was set, and ownIndex the last that the leader has synced.
	commitIndex, ownIndex uint64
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

func (b *appendBatches) findFollower(id uint64) *followerBatch {
	for _, follower := range b.followers {
		if follower.id == id {
			return follower
		}
	}
	return nil
}

func (b *appendBatches) getDeadline() monotonic.Time {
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
func (b *appendBatches) recordResponse(response *pb.Message) {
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
func (g *Group) updateQuorum() {
	batches, commitIndex := &g.leader.batches, g.storage.commit
	if g.role != raft.StateLeader || batches.commitIndex == commitIndex {
		return
	}
	batches.commitIndex = commitIndex
	missingCount := computeMajority(len(batches.followers) + 1)
	if batches.ownIndex >= commitIndex {
		missingCount--
	}
	for _, follower := range batches.followers {
		follower.hedges = slices.DeleteFunc(follower.hedges, func(hedge appendHedge) bool { return hedge.endIndex <= commitIndex })
		follower.isInQuorum = follower.isInQuorum && follower.matchIndex >= commitIndex && missingCount > 0
		if follower.isInQuorum {
			missingCount--
		}
	}
	for _, follower := range batches.followers {
		if !follower.isInQuorum && follower.matchIndex >= commitIndex && missingCount > 0 {
			follower.isInQuorum, follower.dueAt = true, 0
			missingCount--
		}
	}
}

// resetBatches starts again with the current voters, all of which get the next append at once.
func (g *Group) resetBatches(now monotonic.Time) {
	batches := &g.leader.batches
	for _, follower := range batches.followers {
		g.sendBatch(now, follower)
	}
	batches.followers, batches.commitIndex = nil, g.storage.commit
	for _, voter := range g.getMembers() {
		if voter.voterID != 0 && voter.voterID != g.identity.id {
			batches.followers = append(batches.followers, &followerBatch{id: voter.voterID, isInQuorum: true})
		}
	}
}

// sendRaftMessage sends message to another run, or holds it if it is an append that can wait.
func (g *Group) sendRaftMessage(now monotonic.Time, message *pb.Message) {
	switch target, follower := g.findPeerByID(message.GetTo()), g.leader.batches.findFollower(message.GetTo()); {
	case target == nil || target.isRepeatedAppend(now, message):
	case follower == nil || g.role != raft.StateLeader || message.GetType() == pb.MsgHeartbeat:
		g.transmitRaftMessage(now, message)
	case message.GetType() == pb.MsgApp:
		g.addToBatch(now, follower, message)
	default:
		g.sendBatch(now, follower)
		g.transmitRaftMessage(now, message)
	}
}

func (g *Group) addToBatch(now monotonic.Time, follower *followerBatch, message *pb.Message) {
	if held := follower.held; len(held.GetEntries()) > 0 &&
		(getEndIndex(held) != message.GetIndex() || countEntryBytes(held)+countEntryBytes(message) > maxAppendBytes) {
		g.sendBatch(now, follower)
	}
	dueAt := now
	if len(message.GetEntries()) == 0 {
		dueAt = now.Add(commitNoticeDelay)
	} else {
		follower.hedges = append(follower.hedges, appendHedge{endIndex: getEndIndex(message), dueAt: now.Add(hedgeDelay)})
	}
	isCatchingUp := message.GetIndex() != follower.endIndex || message.GetIndex() < message.GetCommit()
	follower.endIndex = getEndIndex(message)
	if !follower.isInQuorum && !isCatchingUp && g.leader.transferDeadline == 0 {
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
		g.sendBatch(now, follower)
	}
}

func countEntryBytes(message *pb.Message) (byteCount int) {
	for _, entry := range message.GetEntries() {
		byteCount += len(entry.GetData())
	}
	return byteCount
}

func (g *Group) sendBatch(now monotonic.Time, follower *followerBatch) {
	held := follower.held
	if held == nil {
		return
	}
	follower.held, follower.hedges = nil, follower.hedges[:0]
	if len(held.GetEntries()) > 0 {
		follower.sentAt = now
	}
	g.transmitRaftMessage(now, held)
}

func (g *Group) sendDueBatches(now monotonic.Time) {
	for _, follower := range g.leader.batches.followers {
		if now >= follower.getDeadline() || g.leader.transferDeadline != 0 {
			g.sendBatch(now, follower)
		}
	}
}
