package ledger

import (
	"math"
	"slices"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// receiptChange confirms or refuses the open ones of members.
type receiptChange struct {
	// kind is stillPending for a refusal, and otherwise the level of the confirmation.
	kind    openKind
	members memberset.Set
	reason  Reason
	detail  string
}

func (c *receiptChange) isRefusal() bool { return c.kind == stillPending }

func (c *receiptChange) applyTo(current *receipts) receipts {
	if c.isRefusal() {
		return current.withRefusal(c.members, c.reason, c.detail)
	}
	return current.withConfirmation(c.members, Level(c.kind))
}

// getRuns returns the receipts of the archived messages that have expired, or of the others.
// Separate lists keep the runs long although a sender's messages have different retentions.
func (s *stream) getRuns(isExpired bool) *receiptRuns {
	if isExpired {
		return &s.runs[1]
	}
	return &s.runs[0]
}

// changeArchivedReceipts applies change to the archived messages of origin for target within serials.
func (s *messageStore) changeArchivedReceipts(origin *sender, target *site, serials serialRange, change *receiptChange) {
	for _, isExpired := range [...]bool{true, false} {
		runs := origin.streams[target].getRuns(isExpired)
		start, _ := searchRanges(*runs, serials)
		index, hasChanged := start, false
		for ; index < len(*runs) && (*runs)[index].overlaps(serials); index++ {
			before := (*runs)[index].receipts
			if !before.getOpen(change.kind).Intersects(change.members) {
				continue
			}
			s.archive.editRuns(runs, func(runs *receiptRuns) { index = runs.splitRun(index, serials) })
			run := &(*runs)[index]
			run.receipts, hasChanged = s.interner.internReceipts(change.applyTo(before)), true
			s.applyRunEffects(origin, &runChange{receiptChange: *change, run: *run, before: before, site: target, isExpired: isExpired})
		}
		if hasChanged {
			s.archive.editRuns(runs, func(runs *receiptRuns) { runs.mergeRuns(start, index) })
		}
	}
}

// refuseArchived applies a refusal to every archived message of origin for target.
func (s *messageStore) refuseArchived(origin *sender, target *site, refusal *receiptChange) {
	var epochs []message.Epoch
	for _, run := range *origin.streams[target].getRuns(false) {
		epochs = append(epochs, run.epoch)
	}
	for _, epoch := range slices.Compact(epochs) {
		s.changeArchivedReceipts(origin, target, serialRange{epoch: epoch, last: math.MaxUint64}, refusal)
	}
}

// runChange describes a run whose receipts were just replaced.
type runChange struct {
	receiptChange
	run       receiptRun
	before    *receipts
	site      *site
	isExpired bool
}

// applyRunEffects records the audit events and outcomes that follow from change, and notifies watches.
// It reads only the pages in which there can be any.
func (s *messageStore) applyRunEffects(origin *sender, change *runChange) {
	hasWatches := s.messageObserver.hasWatches(origin.name)
	start, end := searchRanges(origin.spans, change.run.serialRange)
	for i := start; i < end; i++ {
		if span := &origin.spans[i]; span.hasEffects || hasWatches {
			if !span.page.content.IsCached() && i+1 < len(origin.spans) {
				s.archive.cache.Prefetch(&origin.spans[i+1].page.content)
			}
			s.applySpanEffects(origin, span, change, hasWatches)
		}
	}
}

func (s *messageStore) applySpanEffects(origin *sender, span *archivedSpan, change *runChange, hasWatches bool) {
	members := change.before.getOpen(change.kind).Intersection(change.members)
	var lastRoute *route
	var local *destination
	var isChanged, mayDecide, hasNewOutcome bool
	for _, m := range s.archive.listSpanMessages(origin, span, change.run.serialRange) {
		if m.route != lastRoute {
			lastRoute, local = m.route, m.findDestination(change.site)
			isChanged = local != nil && local.Targets.Intersects(members)
			mayDecide = isChanged && (change.isRefusal() || m.toleratesUnconfirmed(change.run.receipts.countStates(local.Required)))
		}
		if !isChanged || m.isExpired != change.isExpired {
			continue
		}
		if s.isAudited(&m.header, &m.terms) {
			s.recordReceipts(m.header.GetID(), local.site, local.Targets, change.before.restrictTo(local.Targets), change.run.receipts.restrictTo(local.Targets))
		}
		if m.outcome == OutcomePending && mayDecide {
			s.updateArchivedOutcome(origin, m, change.isRefusal())
			hasNewOutcome = hasNewOutcome || m.outcome != OutcomePending
		}
		if hasWatches {
			s.notifyArchived(origin, m, inArchive)
		}
	}
	if hasNewOutcome {
		s.archive.storePage(span.page, s.archive.loadPage(span.page))
	}
}

func (s *messageStore) updateArchivedOutcome(origin *sender, m *archivedMessage, isRefusal bool) {
	m.outcome = origin.computeArchivedOutcome(m, isRefusal)
	if m.outcome == OutcomeComplete {
		m.completedAt = s.getCompletionTime(&m.acceptance)
	}
}

// notifyArchived passes a copy of m to the observer, if that has a watch for it.
func (s *messageStore) notifyArchived(origin *sender, m *archivedMessage, current location) {
	if s.messageObserver.isWatched(m.header.GetID(), m.outcome != OutcomePending) {
		e := origin.unpackMessage(m)
		e.progress.location = current
		s.messageObserver.handleMessageChange(e)
	}
}
