package ledger

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/feed"
	"github.com/kernwick/kernwick/internal/message"
)

// entry is one message. A snapshot job reads the first group of fields, which never change.
type entry struct {
	header         message.Header
	number         uint64
	key            idempotencyKey
	fingerprint    uint64
	acceptedAt     wallTime
	retention      time.Duration
	clearableUntil upperTime
	thresholdCount int32
	requiredCount  int32

	progress  *progress
	heapIndex int32
	isPurged  bool
}

// progress is the changing part of an entry. Get it from editProgress before changing it.
type progress struct {
	// deliveries is sorted by site name.
	deliveries []delivery
	// expiresAt is when expiry is due, once retention runs, and then when it happened.
	expiresAt              lowerTime
	completedAt, expiredAt wallTime
	// The counts are among the required targets of all sites.
	deliveredCount, refusedCount, appliedCount int32
	generation                                 uint32
	isExpired, isSuperseded                    bool
}

// delivery is the state of one message in one target site.
type delivery struct {
	site *site
	// record is the Publish record in the site's feed, and holds the targets.
	record         *feed.Record
	receipts       *receipts
	rosterVersion  uint64
	expirePosition feed.Position
}

func (e *entry) getSerial() message.Serial { return e.header.ID.Serial }

// estimateMemory approximates the bytes that e takes on a gateway: in the ledger and its feeds, the
// relay's index, the payload store and the gateway's own inbox. BenchmarkMemory and the engine's BenchmarkFullGateway give the constants.
func (e *entry) estimateMemory() uint64 {
	const messageBytes, siteBytes, attributeBytes = 950, 170, 32
	// The payload store takes about 128 bytes for each extent of 64 KiB.
	const payloadDivisor = 512
	total := messageBytes + siteBytes*len(e.progress.deliveries) + int(e.header.Size)/payloadDivisor
	for _, attribute := range e.header.Attributes {
		total += attributeBytes + len(attribute.Key) + len(attribute.Value)
	}
	return uint64(total)
}

// getOutcome is the completion test.
func (e *entry) getOutcome(level Level) Outcome {
	confirmedCount := e.progress.deliveredCount
	if level == LevelApplied {
		confirmedCount = e.progress.appliedCount
	}
	switch {
	case confirmedCount >= e.thresholdCount:
		return OutcomeComplete
	case e.requiredCount-e.progress.refusedCount < e.thresholdCount:
		return OutcomeFailed
	default:
		return OutcomePending
	}
}

// addRequiredCounts adds, or with sign -1 subtracts, the required targets of d.
func (p *progress) addRequiredCounts(d *delivery, sign int32) {
	counts := d.receipts.countStates(d.record.Required)
	p.deliveredCount += sign * int32(counts.Delivered)
	p.refusedCount += sign * int32(counts.Refused)
	p.appliedCount += sign * int32(counts.Applied)
}

func (e *entry) findDelivery(target *site) *delivery {
	for i := range e.progress.deliveries {
		if e.progress.deliveries[i].site == target {
			return &e.progress.deliveries[i]
		}
	}
	return nil
}

// editProgress returns the progress of e, after copying it if a snapshot shares it.
func (s *state) editProgress(e *entry) *progress {
	if e.progress.generation != s.generation {
		copied := *e.progress
		copied.generation, copied.deliveries = s.generation, slices.Clone(copied.deliveries)
		e.progress = &copied
	}
	return e.progress
}

// setReceipts replaces the receipts of the delivery at slot and updates what follows from them.
func (s *state) setReceipts(e *entry, slot int, updated receipts) {
	edited := s.editProgress(e)
	d := &edited.deliveries[slot]
	s.recordReceipts(e, d, &updated)
	edited.addRequiredCounts(d, -1)
	d.receipts = s.interner.internReceipts(updated)
	edited.addRequiredCounts(d, 1)
	s.recordCompletion(e)
	s.observer.handleMessageChange(e)
}

func (s *state) recordCompletion(e *entry) {
	if e.progress.completedAt == 0 && e.getOutcome(LevelDelivered) == OutcomeComplete {
		s.editProgress(e).completedAt = max(s.Stamp.Wall, e.acceptedAt)
	}
}

// indexEntry adds e, which is the newest message of origin, to every table that finds messages.
func (s *state) indexEntry(origin *sender, e *entry) {
	s.entries = append(s.entries, e)
	origin.entries = append(origin.entries, e)
	if e.key != (idempotencyKey{}) {
		s.keys[e.key] = e
	}
	s.memoryBytes += e.estimateMemory()
	if !e.progress.isExpired {
		s.retainedBytes += uint64(e.header.Size)
	}
	for slot := range e.progress.deliveries {
		target := e.progress.deliveries[slot].site
		if origin.streams[target] == nil {
			origin.streams[target] = &stream{}
		}
		origin.streams[target].append(streamItem{entry: e, slot: slot})
	}
}
