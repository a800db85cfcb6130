package inbox

import (
	"slices"
	"sort"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store"
)

const (
	// committedDetail marks the gap that stands for a committed message.
	committedDetail = "committed"
	// maxRefetchTransfers bounds, per sender, the transfers that a live payload can queue behind.
	maxRefetchTransfers = 4
	// The Wants of a refetch are repeated while it makes no progress: an Attach cancels them, and a relay that lags ignores them.
	minRefetchRetryDelay, maxRefetchRetryDelay = time.Second, 16 * time.Second
)

// refetch holds the messages of one sender that the disk lacks although the application has committed them, as after a
// wipe. They are fetched only for their receipts, so later messages do not wait for them: a gap takes their position in
// the sender's stream. journal/decisions/catch-up.md has the measurements.
type refetch struct {
	// queue uses only the fields of receiveState that concern pending messages, and parent.
	queue stream
	// offers has the stored offer of each message without an outcome, from which a restart resumes.
	offers     []storedOffer
	retryAt    monotonic.Time
	retryDelay time.Duration
}

// refetchTable runs the refetches of all senders.
type refetchTable struct {
	log        *store.Log
	syncs      *syncSchedule
	commits    *commits
	transfers  *transferTable
	uplink     *uplink
	resolver   *resolver
	writer     *entryWriter
	subscriber *subscriber

	// list has each stream.refetch that is not nil.
	list    []*refetch
	scratch []byte
}

type storedOffer struct {
	serial message.Serial
	record *store.Record
}

// skipCommitted resolves the next message with a gap, if its payload is missing and a durable commit covers it.
// A sender of safety messages is exempt: readiness needs them first, and a relay takes a resolved one as held.
func (t *refetchTable) skipCommitted(now monotonic.Time, s *stream) bool {
	if len(s.pending) == 0 || s.hasSafety {
		return false
	}
	skipped, resolved := s.pending[0], s.getResolved()
	serial := skipped.serial
	if !skipped.isFetching() || skipped.previous.After(resolved) || serial.After(s.committed) || serial.After(s.durableCommitted) ||
		s.refetch != nil && (len(s.refetch.offers) >= maxUnresolvedCount || s.refetch.hasOffer(serial)) {
		return false
	}
	t.transfers.cancelTransfer(skipped)
	s.pending, skipped.previous = removeFirst(s.pending, 1), resolved
	// The offer precedes the gap, so no torn write leaves the gap alone.
	t.scratch = (&wire.Offer{Previous: resolved, Header: skipped.arrival.header}).AppendPrefix(t.scratch[:0])
	t.addRefetch(now, s, skipped, t.log.Append(kindRefetch, t.scratch[1:]))
	t.resolver.storeGap(s, &wire.Gap{
		Previous: resolved, Sender: s.sender, Epoch: serial.Epoch, First: serial.Sequence, Last: serial.Sequence, Detail: committedDetail,
	})
	return true
}

func (r *refetch) hasOffer(serial message.Serial) bool {
	return slices.ContainsFunc(r.offers, func(offer storedOffer) bool { return offer.serial == serial })
}

func (t *refetchTable) addRefetch(now monotonic.Time, s *stream, e *entry, offer *store.Record) {
	if s.refetch == nil {
		s.refetch = &refetch{queue: stream{sender: s.sender, receiveState: receiveState{parent: s}}}
		s.refetch.noteProgress(now)
		t.list = append(t.list, s.refetch)
	}
	r := s.refetch
	e.arrival.stream = &r.queue
	r.queue.pending, r.offers = append(r.queue.pending, e), append(r.offers, storedOffer{e.serial, offer})
}

func (r *refetch) noteProgress(now monotonic.Time) {
	r.retryAt, r.retryDelay = now.Add(minRefetchRetryDelay), minRefetchRetryDelay
}

// retryRefetches repeats the Wants of each stalled refetch, and returns when to call it again.
func (t *refetchTable) retryRefetches(now monotonic.Time) monotonic.Time {
	deadline := monotonic.Never
	for _, r := range t.list {
		if now >= r.retryAt {
			if t.uplink.send != nil {
				r.retryDelay = min(2*r.retryDelay, maxRefetchRetryDelay)
			}
			r.retryAt = now.Add(r.retryDelay)
			for _, candidate := range r.queue.pending {
				if candidate.isFetching() && candidate.arrival.transferID != 0 && !candidate.blob.IsComplete() {
					t.transfers.sendWant(candidate)
				}
			}
			t.advanceRefetch(now, r)
		}
		deadline = min(deadline, r.retryAt)
	}
	return deadline
}

// advanceRefetch fills the free decoder and transfer slots of r. It requests a payload
// only after the claim of its gap, so that the relay sends it in the bulk class.
func (t *refetchTable) advanceRefetch(now monotonic.Time, r *refetch) {
	queue := &r.queue
	t.writer.completeMessages(now, queue)
	if len(queue.gaps) > 0 {
		t.syncs.requestSync(now.Add(moreOffersDelay))
	}
	if t.uplink.send == nil || t.uplink.mustReattach {
		return
	}
	for _, candidate := range queue.pending {
		if candidate.isFetching() && candidate.arrival.transferID == 0 {
			limit := min(t.transfers.getTransferLimit(candidate.blob.Size()), maxRefetchTransfers)
			if candidate.serial.After(queue.parent.getConfirmed()) || queue.openTransferCount >= limit || !t.transfers.space.admitTransfer(t.log, queue, candidate) {
				return
			}
			t.transfers.openTransfer(candidate)
		}
	}
}

// releasePayloads releases the selected payloads of r that are not confirmed yet, and appends their entries to released.
// No relay offers those again, so they stay in r, and the caller gives each a new blob.
func (t *refetchTable) releasePayloads(now monotonic.Time, released []*entry, r *refetch, isSelected func(*entry) bool) []*entry {
	for _, e := range r.queue.pending {
		if !isSelected(e) {
			continue
		}
		if e.record != nil {
			body, _ := t.log.Read(e.record, nil) // After an error, parseMessage fails.
			if offer, err := parseMessage(body); err == nil {
				t.log.Discard(e.record)
				e.record, e.arrival = nil, &arrival{stream: &r.queue, header: offer.Header}
			}
		}
		if e.isFetching() {
			t.transfers.cancelTransfer(e)
			t.transfers.payloads.Release(now, e.blob.Digest())
			released = append(released, e)
		}
	}
	return released
}

// confirmRefetches claims the refetched messages that are durable or refused, and deletes them.
func (t *refetchTable) confirmRefetches(now monotonic.Time) {
	t.list = slices.DeleteFunc(t.list, func(r *refetch) bool {
		queue, s := &r.queue, r.queue.parent
		queue.gaps = slices.DeleteFunc(queue.gaps, func(gap wire.Gap) bool {
			if gap.Reason != wire.GapExpired {
				if getGapEnd(&gap).After(s.getConfirmed()) {
					return false
				}
				t.uplink.claimRefetched(s, receipt.Claim{Epoch: gap.Epoch, First: gap.First, Last: gap.Last, Outcome: receipt.Refused, Detail: gap.Detail})
			}
			t.releaseOffers(now, r, getGapStart(&gap), getGapEnd(&gap))
			return true
		})
		for len(queue.pending) > 0 {
			next := queue.pending[0]
			if next.record == nil || !t.log.IsDurable(next.record) || next.serial.After(s.getConfirmed()) {
				break
			}
			claim, isPassed := s.findPassedClaim(next)
			if epoch := next.serial.Epoch; !isPassed {
				claim = receipt.Claim{Epoch: epoch, First: getFirstSequenceAfter(next.previous, epoch, 1), Last: next.serial.Sequence, Outcome: receipt.Delivered}
			}
			t.uplink.claimRefetched(s, claim)
			t.subscriber.queueNotice(s, claim)
			t.releaseOffers(now, r, next.serial, next.serial)
			t.resolver.releaseEntry(next)
			queue.pending = removeFirst(queue.pending, 1)
		}
		if len(queue.pending)+len(queue.gaps) == 0 {
			s.refetch, s.reportedDeleted, t.uplink.appliedAt = nil, message.Serial{}, now
			t.commits.requestCheckpoint(now)
		}
		return s.refetch == nil
	})
}

// releaseOffers deletes the stored offers in [first, last] with the next checkpoint, which has their outcomes.
func (t *refetchTable) releaseOffers(now monotonic.Time, r *refetch, first, last message.Serial) {
	r.offers = slices.DeleteFunc(r.offers, func(offer storedOffer) bool {
		isReleased := !first.After(offer.serial) && !offer.serial.After(last)
		if isReleased {
			t.commits.superseded = append(t.commits.superseded, offer.record)
			r.noteProgress(now)
		}
		return isReleased
	})
}

// findRun returns the run that contains serial, or nil.
func (s *stream) findRun(serial message.Serial) *receipt.Claim {
	index := sort.Search(len(s.runs), func(index int) bool { return !serial.After(s.runs[index].End()) })
	if index == len(s.runs) || !containsSerial(&s.runs[index], serial) {
		return nil
	}
	return &s.runs[index]
}

// replaceOutcome gives the range of claim its outcome in the runs, and returns the run that then contains it.
func (s *stream) replaceOutcome(claim receipt.Claim) receipt.Claim {
	if s.findRun(claim.End()) == nil {
		return claim // Its run was dropped, and perhaps a gap after it too.
	}
	runs := appendRun(trimRuns(nil, s.runs, message.Serial{Epoch: claim.Epoch, Sequence: claim.First - 1}), claim)
	index := len(runs) - 1
	for _, later := range s.runs[countRunsThrough(s.runs, claim.End()):] {
		later.First = getFirstSequenceAfter(claim.End(), later.Epoch, later.First)
		runs = appendRun(runs, later)
	}
	s.runs, s.baseRunsEnd = runs, message.Serial{}
	return runs[index]
}
