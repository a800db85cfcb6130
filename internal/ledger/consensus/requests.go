package consensus

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

const (
	// maxUnappliedBytes bounds the accepted proposals that are not applied yet.
	maxUnappliedBytes = 32 << 20
	// maxWaitingReads bounds the reads that wait for the next batch.
	maxWaitingReads = 1 << 16
	// maxReadBatches is the number of unfinished batches at which further reads wait for the heartbeat.
	maxReadBatches = 8
)

type readCallback = func(now monotonic.Time, err error)

// requestQueues holds the leader's unfinished proposals and reads, oldest first.
type requestQueues struct {
	proposals      []*pb.Entry
	batches        []proposalBatch
	unappliedBytes int

	reads       []readCallback
	readBatches []readBatch
	readCount   uint64
	// confirmedCount is the number of readBatches that a quorum has confirmed.
	confirmedCount int
	currentAt      monotonic.Time
}

type proposalBatch struct {
	submittedAt    monotonic.Time
	unappliedCount int
}

type readBatch struct {
	number    uint64
	startedAt monotonic.Time
	callbacks []readCallback
	// index must be applied before the callbacks run. It is set on confirmation.
	index uint64
}

// Propose appends data, which it retains, to the log. It fails with ErrNotLeader,
// ErrBusy or a size error. Accepted proposals are applied in call order, all of them
// unless HandleLeadershipChange comes first; the rest then may or may not be applied later.
func (g *Group) Propose(data []byte) error {
	queues := &g.requests
	switch {
	case len(data) == 0 || len(data) > MaxProposalBytes:
		return fmt.Errorf("proposal size %d is outside the range 1 to %d bytes", len(data), MaxProposalBytes)
	case !g.IsLeader():
		return ErrNotLeader
	case g.IsBusy():
		return ErrBusy
	}
	queues.unappliedBytes += len(data) + entryOverheadBytes
	queues.proposals = append(queues.proposals, &pb.Entry{Data: data})
	return nil
}

// IsBusy reports whether Propose would fail with ErrBusy.
func (g *Group) IsBusy() bool { return g.requests.unappliedBytes >= maxUnappliedBytes }

// HasQueuedProposals reports whether the next Advance starts a round of replication, which a further proposal would share.
func (g *Group) HasQueuedProposals() bool { return len(g.requests.proposals) > 0 }

// Read calls done once the state machine holds everything that was committed before
// the call, or with ErrNotLeader or ErrBusy (those possibly before it returns).
func (g *Group) Read(now monotonic.Time, done func(now monotonic.Time, err error)) {
	switch {
	case !g.IsLeader():
		done(now, ErrNotLeader)
	case len(g.requests.reads) >= maxWaitingReads:
		done(now, ErrBusy)
	default:
		g.requests.reads = append(g.requests.reads, done)
	}
}

// CurrentAt returns the start of the latest completed read, or 0 unless IsLeader.
// The leader reads about every 100 ms.
func (g *Group) CurrentAt() monotonic.Time { return g.requests.currentAt }

// submitRequests passes the queued requests to the library, and reports whether there were any.
// Proposals wait while leadership is being transferred or the disk is failing.
func (g *Group) submitRequests(now monotonic.Time) bool {
	queues := &g.requests
	hasProposals := len(queues.proposals) > 0 && g.leader.transferDeadline == 0 && g.storage.log.Err() == nil
	if hasProposals {
		mustSucceed(g.proposeEntries(queues.proposals))
		queues.batches = append(queues.batches, proposalBatch{submittedAt: now, unappliedCount: len(queues.proposals)})
		clear(queues.proposals)
		queues.proposals = queues.proposals[:0]
	}
	hasReads := len(queues.reads) > 0 && len(queues.readBatches) < maxReadBatches
	if hasReads {
		g.startRead(now)
	}
	return hasProposals || hasReads
}

func (g *Group) proposeEntries(entries []*pb.Entry) error {
	return g.node.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(g.identity.id), Entries: entries})
}

// completeProposal accounts for an applied entry. While this node serves, each one is its own.
func (g *Group) completeProposal(now monotonic.Time, size int) {
	queues := &g.requests
	if len(queues.batches) == 0 {
		return
	}
	queues.unappliedBytes -= size + entryOverheadBytes
	if queues.batches[0].unappliedCount--; queues.batches[0].unappliedCount == 0 {
		g.leader.recordLatency(now.Sub(popFront(&queues.batches).submittedAt))
	}
}

// startRead makes the waiting reads a batch.
func (g *Group) startRead(now monotonic.Time) {
	queues := &g.requests
	queues.readBatches = append(queues.readBatches, readBatch{number: queues.readCount, startedAt: now, callbacks: queues.reads})
	g.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, queues.readCount))
	queues.reads = nil
	queues.readCount++
}

// confirmReads confirms each state's batch and those before it.
func (g *Group) confirmReads(states []raft.ReadState) {
	queues := &g.requests
	for _, state := range states {
		number := binary.LittleEndian.Uint64(state.RequestCtx)
		for ; queues.confirmedCount < len(queues.readBatches); queues.confirmedCount++ {
			batch := &queues.readBatches[queues.confirmedCount]
			if batch.number > number {
				break
			}
			batch.index = state.Index
		}
	}
}

func (g *Group) completeReads(now monotonic.Time) {
	queues := &g.requests
	for queues.confirmedCount > 0 && queues.readBatches[0].index <= g.applied.index {
		batch := popFront(&queues.readBatches)
		queues.confirmedCount--
		queues.currentAt = batch.startedAt
		for _, done := range batch.callbacks {
			done(now, nil)
		}
	}
}

func (g *Group) failRequests(now monotonic.Time) {
	failed := g.requests
	g.requests = requestQueues{}
	for _, batch := range append(failed.readBatches, readBatch{callbacks: failed.reads}) {
		for _, done := range batch.callbacks {
			done(now, ErrNotLeader)
		}
	}
}
