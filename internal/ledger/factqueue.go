package ledger

import (
	"time"

	"github.com/kernwick/kernwick/internal/message"
	"github.com/kernwick/kernwick/internal/monotonic"
	"github.com/kernwick/kernwick/internal/receipt"
)

const (
	// factDelay is how long facts that are not urgent wait for others.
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

func (r *Replica) proposeFacts(now monotonic.Time) monotonic.Time {
	queue := &r.leadership.facts
	if len(queue.batches) > 0 && now < queue.dueAt {
		return queue.dueAt
	}
	for len(queue.batches) > 0 {
		batchCount, byteCount := 0, 0
		for ; batchCount < len(queue.batches) && byteCount < factCommandBytes; batchCount++ {
			byteCount += len(queue.batches[batchCount].Data)
		}
		if r.propose(now, &command{Facts: queue.batches[:batchCount]}, nil) != nil {
			break
		}
		clear(queue.batches[:batchCount])
		queue.batches, queue.byteCount = queue.batches[batchCount:], queue.byteCount-byteCount
	}
	return monotonic.Never
}
