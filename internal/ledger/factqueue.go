package ledger

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/fsm/zones"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// Each round of consensus costs every voter a sync and several wake-ups, so the rounds of a busy site follow these
// delays and not its receipt rate. journal/decisions/ledger-rounds.md has the measurements.
const (
	// maxQueuedFactBytes bounds each queue. Further facts are dropped, and relays repeat them.
	maxQueuedFactBytes = 8 << 20
	// factCommandBytes is the size at which a command takes no further facts.
	factCommandBytes = 128 << 10
	// maxUrgentProposalCount is the number of uncommitted proposals of urgent facts from which further ones wait.
	maxUrgentProposalCount = 3
)

// factQueue merges the facts of one urgency that the leader has not yet proposed.
type factQueue struct {
	// sites is in order of arrival. Its elements beyond the length are empty batches for reuse.
	sites     []queuedFacts
	byteCount int
	// queuedAt is when the oldest fact arrived, and proposedAt when facts were last proposed.
	queuedAt, proposedAt monotonic.Time
	// inFlightCount is the number of proposals that are not yet applied.
	inFlightCount int
}

type queuedFacts struct {
	target *core.Site
	batch  receipt.Batch
}

func (q *factQueue) isEmpty() bool { return len(q.sites) == 0 }

func (q *factQueue) getBatch(now monotonic.Time, target *core.Site) *receipt.Batch {
	if q.isEmpty() {
		q.queuedAt = now
	}
	index := slices.IndexFunc(q.sites, func(batch queuedFacts) bool { return batch.target == target })
	if index < 0 {
		index = len(q.sites)
		q.sites = slices.Grow(q.sites, 1)[:index+1]
		q.sites[index].target = target
	}
	return &q.sites[index].batch
}

// MergeFacts queues facts about members of site. It drops them unless IsLeader.
func (r *Replica) MergeFacts(now monotonic.Time, site string, facts []receipt.Fact, isUrgent bool) {
	target := r.state.FindSite(site)
	if target == nil || !r.IsLeader() {
		return
	}
	r.leadership.admission.ObserveFacts(target, facts)
	for _, fact := range facts {
		r.queueWithholding(target, &fact)
		r.retainIfEarly(site, &fact, isUrgent)
		r.queueFact(now, target, fact, isUrgent)
	}
}

func (r *Replica) queueFact(now monotonic.Time, target *core.Site, fact receipt.Fact, isUrgent bool) {
	const factBytes, incarnationBytes = 160, 16
	queue := r.leadership.selectFactQueue(&fact, isUrgent)
	if queue.byteCount >= maxQueuedFactBytes {
		return
	}
	if target == r.state.Own {
		r.checkWitnessedMessage(now, message.ID{Sender: fact.Sender, Serial: fact.End()}, fact.Members)
	}
	if !zones.NamesEveryStart(&fact) {
		fact.Incarnations = nil
	}
	if target == r.state.Own {
		r.state.OmitDuplicates(&fact)
	}
	fact.Detail = fact.Detail[:min(len(fact.Detail), receipt.MaxDetailLength)]
	for _, later := range r.state.SplitAtReplacements(target, &fact) {
		r.queueFact(now, target, later, isUrgent)
	}
	// Relays repeat an Applied fact for each device and sender. Splitting those that change nothing stalled the leader for 30 ms.
	if queue == &r.leadership.appliedFacts.factQueue && !r.state.IsChangedByFact(target, &fact) {
		return
	}
	queue.getBatch(now, target).AddFact(&fact)
	queue.byteCount += factBytes + len(fact.Detail) + 8*len(fact.Members) + incarnationBytes*len(fact.Incarnations)
}

func (l *leadership) selectFactQueue(fact *receipt.Fact, isUrgent bool) *factQueue {
	switch {
	case isUrgent:
		return &l.urgentFacts
	case fact.Outcome == receipt.Applied && !zonestate.IsReserved(fact.Sender):
		return &l.appliedFacts.factQueue
	}
	return &l.ordinaryFacts
}

// advanceFacts proposes the facts that are due, and returns when the others will be.
func (r *Replica) advanceFacts(now monotonic.Time) monotonic.Time {
	urgent, applied := &r.leadership.urgentFacts, &r.leadership.appliedFacts
	if r.group.IsBusy() {
		return now.Add(busyRetryDelay)
	}
	r.mergeEarlyFacts(now)
	deadline := monotonic.Never
	if !urgent.isEmpty() {
		if dueAt := urgent.proposedAt.Add(factDelay); urgent.inFlightCount >= maxUrgentProposalCount && now < dueAt && !r.group.HasDueProposals(now) {
			deadline = dueAt
		} else {
			r.proposeFacts(now, urgent)
		}
	}
	deadline = min(deadline, r.advanceFactQueue(now, &r.leadership.ordinaryFacts, 0))
	if applied.isEmpty() {
		return deadline
	}
	return min(deadline, r.advanceFactQueue(now, &applied.factQueue, applied.getExtraSpacing(now)))
}

// advanceFactQueue proposes a queue of facts that are not urgent if it is due, or returns when it will be.
func (r *Replica) advanceFactQueue(now monotonic.Time, queue *factQueue, extraSpacing time.Duration) monotonic.Time {
	if queue.isEmpty() {
		return monotonic.Never
	}
	// From earliestAt, the facts join a round that starts anyway.
	earliestAt := queue.proposedAt.Add(factSpacing + extraSpacing)
	dueAt := max(queue.queuedAt.Add(factDelay), earliestAt)
	if now < dueAt && (now < earliestAt || !r.group.HasDueProposals(now)) {
		return dueAt
	}
	r.proposeFacts(now, queue)
	return monotonic.Never
}

// proposeFacts empties queue, and proposes the part that changes the state. If the group
// becomes busy meanwhile, the rest is lost until relays repeat it.
func (r *Replica) proposeFacts(now monotonic.Time, queue *factQueue) {
	var batches []messages.SiteFacts
	byteCount := 0
	proposeBatches := func() {
		if r.proposeCommand(now, &fsm.Command{Facts: batches}, func(monotonic.Time, fsm.Result) { queue.inFlightCount-- }) == nil {
			queue.inFlightCount, queue.proposedAt = queue.inFlightCount+1, now
			if queue == &r.leadership.urgentFacts {
				r.group.Expedite()
			}
		}
		batches, byteCount = nil, 0
	}
	for i := range queue.sites {
		target, facts := queue.sites[i].target, queue.sites[i].batch.Take()
		if queue == &r.leadership.appliedFacts.factQueue {
			// Each of these reaches back over seconds of messages, which the reduction then visits only once.
			facts = fsm.SplitOverlaps(facts)
		}
		for _, narrowed := range r.state.ReduceFacts(target, facts) {
			if len(batches) == 0 || batches[len(batches)-1].Site != target.Name {
				batches = append(batches, messages.SiteFacts{Site: target.Name})
			}
			r.noteProposedFact(target, &narrowed)
			data := &batches[len(batches)-1].Data
			byteCount -= len(*data)
			*data = narrowed.Append(*data)
			byteCount += len(*data)
			if byteCount >= factCommandBytes {
				proposeBatches()
			}
		}
	}
	if len(batches) > 0 {
		proposeBatches()
	}
	r.anticipateClearPeriods(now)
	queue.sites, queue.byteCount = queue.sites[:0], 0
}
