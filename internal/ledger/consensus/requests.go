package consensus

import (
	"encoding/binary"
	"fmt"
	"time"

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
	replica *replica

	proposals      []*pb.Entry
	deferral       proposalDeferral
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

func (q *requestQueues) addProposal(data []byte, isDeferrable bool) error {
	switch {
	case len(data) == 0 || len(data) > MaxProposalBytes:
		return fmt.Errorf("proposal size %d is outside the range 1 to %d bytes", len(data), MaxProposalBytes)
	case !q.replica.isServing():
		return ErrNotLeader
	case q.isFull():
		return ErrBusy
	}
	q.unappliedBytes += len(data) + entryOverheadBytes
	q.proposals = append(q.proposals, &pb.Entry{Data: data})
	q.deferral.addProposal(len(data), isDeferrable)
	return nil
}

func (q *requestQueues) hasDueProposals(now monotonic.Time) bool {
	return len(q.proposals) > 0 && now >= q.deferral.getDueTime()
}

// getDeadline returns when deferred proposals are due. Those that are overdue wait for an event.
func (q *requestQueues) getDeadline(now monotonic.Time) monotonic.Time {
	if len(q.proposals) == 0 || q.hasDueProposals(now) {
		return monotonic.Never
	}
	return q.deferral.getDueTime()
}

func (q *requestQueues) isFull() bool { return q.unappliedBytes >= maxUnappliedBytes }

func (q *requestQueues) addRead(now monotonic.Time, done func(now monotonic.Time, err error)) {
	switch {
	case !q.replica.isServing():
		done(now, ErrNotLeader)
	case len(q.reads) >= maxWaitingReads:
		done(now, ErrBusy)
	default:
		q.reads = append(q.reads, done)
	}
}

// submitRequests passes the queued requests to the library, and reports whether there were any.
// Proposals wait while leadership is being transferred or the disk is failing.
func (q *requestQueues) submitRequests(now monotonic.Time, isTransferring bool) bool {
	q.deferral.recordAttempt(now)
	hasProposals := q.hasDueProposals(now) && !isTransferring && q.replica.storage.log.Err() == nil
	if hasProposals {
		mustSucceed(q.replica.proposeEntries(q.proposals))
		q.batches = append(q.batches, proposalBatch{submittedAt: now, unappliedCount: len(q.proposals)})
		q.deferral.recordRound(now)
		clear(q.proposals)
		q.proposals = q.proposals[:0]
	}
	hasReads := len(q.reads) > 0 && len(q.readBatches) < maxReadBatches
	if hasReads {
		q.startRead(now)
	}
	return hasProposals || hasReads
}

// completeProposal accounts for an applied entry. While this node serves, each one is its own.
// It returns the latency of the batch that the entry completes, if there is one.
func (q *requestQueues) completeProposal(now monotonic.Time, size int) (latency time.Duration, isBatchComplete bool) {
	if len(q.batches) == 0 {
		return 0, false
	}
	q.unappliedBytes -= size + entryOverheadBytes
	q.batches[0].unappliedCount--
	if q.batches[0].unappliedCount != 0 {
		return 0, false
	}
	return now.Sub(popFront(&q.batches).submittedAt), true
}

// startRead makes the waiting reads a batch.
func (q *requestQueues) startRead(now monotonic.Time) {
	q.readBatches = append(q.readBatches, readBatch{number: q.readCount, startedAt: now, callbacks: q.reads})
	q.replica.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, q.readCount))
	q.reads = nil
	q.readCount++
}

// confirmReads confirms each state's batch and those before it.
func (q *requestQueues) confirmReads(states []raft.ReadState) {
	for _, state := range states {
		number := binary.LittleEndian.Uint64(state.RequestCtx)
		for ; q.confirmedCount < len(q.readBatches); q.confirmedCount++ {
			batch := &q.readBatches[q.confirmedCount]
			if batch.number > number {
				break
			}
			batch.index = state.Index
		}
	}
}

func (q *requestQueues) completeReads(now monotonic.Time) {
	for q.confirmedCount > 0 && q.readBatches[0].index <= q.replica.applied.index {
		batch := popFront(&q.readBatches)
		q.confirmedCount--
		q.currentAt = batch.startedAt
		for _, done := range batch.callbacks {
			done(now, nil)
		}
	}
}

func (q *requestQueues) failRequests(now monotonic.Time) {
	failed := *q
	*q = requestQueues{replica: q.replica}
	for _, batch := range append(failed.readBatches, readBatch{callbacks: failed.reads}) {
		for _, done := range batch.callbacks {
			done(now, ErrNotLeader)
		}
	}
}
