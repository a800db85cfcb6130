package ledger

import (
	"time"

	"github.com/kernwick/kernwick/internal/message"
	"github.com/kernwick/kernwick/internal/monotonic"
	"github.com/kernwick/kernwick/internal/receipt"
)

const (
	// factDelay is how long facts that are not urgent wait for others, and the longest that urgent ones wait for a commit.
	factDelay = 10 * time.Millisecond
	// maxQueuedFactBytes bounds the queue. Further facts are dropped, and relays repeat them.
	maxQueuedFactBytes = 4 << 20
	// factCommandBytes is the size at which a command, or a batch within it, takes no further facts.
	factCommandBytes = 128 << 10
)

// factQueue has the encoded facts that the leader has not yet proposed.
type factQueue struct {
	batches   []siteFacts
	byteCount int
	dueAt     monotonic.Time
	// inFlightCount is the number of commands with facts that are not yet applied. The last was proposed at proposedAt.
	inFlightCount int
	proposedAt    monotonic.Time
}

func (q *factQueue) add(siteName string, fact *receipt.Fact, dueAt monotonic.Time) {
	if len(q.batches) == 0 || dueAt < q.dueAt {
		q.dueAt = dueAt
	}
	if last := len(q.batches) - 1; last < 0 || q.batches[last].Site != siteName || len(q.batches[last].Data) >= factCommandBytes {
		q.batches = append(q.batches, siteFacts{Site: siteName})
	}
	batch := &q.batches[len(q.batches)-1]
	q.byteCount -= len(batch.Data)
	batch.Data = fact.Append(batch.Data)
	q.byteCount += len(batch.Data)
}

// MergeFacts queues the new part of facts about members of site. It drops them unless IsLeader.
func (r *Replica) MergeFacts(now monotonic.Time, site string, facts []receipt.Fact, isUrgent bool) {
	target := r.state.findSite(site)
	if target == nil || !r.IsLeader() {
		return
	}
	dueAt, queue := now.Add(factDelay), &r.leadership.facts
	if isUrgent {
		dueAt = now
	}
	for i := 0; i < len(facts) && queue.byteCount < maxQueuedFactBytes; i++ {
		r.checkWitnessedMessage(now, message.ID{Sender: facts[i].Sender, Serial: facts[i].End()}, target, facts[i].Members)
		if narrowed := r.state.narrowFact(target, &facts[i]); !narrowed.Members.IsEmpty() {
			narrowed.Detail = narrowed.Detail[:min(len(narrowed.Detail), receipt.MaxDetailLength)]
			queue.add(site, &narrowed, dueAt)
		}
	}
}

// peekBatches returns the oldest batches, as many as one command takes.
func (q *factQueue) peekBatches() []siteFacts {
	batchCount := 0
	for byteCount := 0; batchCount < len(q.batches) && byteCount < factCommandBytes; batchCount++ {
		byteCount += len(q.batches[batchCount].Data)
	}
	return q.batches[:batchCount]
}

func (q *factQueue) dropBatches(count int) {
	for _, batch := range q.batches[:count] {
		q.byteCount -= len(batch.Data)
	}
	clear(q.batches[:count])
	q.batches = q.batches[count:]
}

// proposeFacts lets facts wait for the commit of earlier ones, so that a busy site's rounds follow
// its commit latency and not its receipt rate. Facts also join every round that starts anyway.
func (r *Replica) proposeFacts(now monotonic.Time) monotonic.Time {
	queue := &r.leadership.facts
	if len(queue.batches) == 0 {
		return monotonic.Never
	}
	dueAt := queue.dueAt
	if queue.inFlightCount > 0 {
		dueAt = max(dueAt, queue.proposedAt.Add(factDelay))
	}
	if now < dueAt && !r.group.HasQueuedProposals() {
		return dueAt
	}
	for len(queue.batches) > 0 {
		batches := queue.peekBatches()
		if r.propose(now, &command{Facts: batches}, func(monotonic.Time, result) { queue.inFlightCount-- }) != nil {
			break
		}
		queue.dropBatches(len(batches))
		queue.inFlightCount, queue.proposedAt = queue.inFlightCount+1, now
	}
	return monotonic.Never
}
