package messages

import (
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/receipts"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// ReceiptChange confirms or refuses the open ones of members.
type ReceiptChange struct {
	// Kind is stillPending for a refusal, and otherwise the level of the confirmation.
	Kind    receipts.OpenKind
	Members memberset.Set
	Reason  protocol.Reason
	Detail  string
}

func (c *ReceiptChange) isRefusal() bool { return c.Kind == receipts.StillPending }

func (c *ReceiptChange) isDeviceRefusal() bool {
	return c.isRefusal() && c.Reason == protocol.ReasonVersion
}

// ApplyTo returns the receipts after the change, and leaves current as it is.
func (c *ReceiptChange) ApplyTo(current *receipts.State) receipts.State {
	if c.isRefusal() {
		return current.WithRefusal(c.Members, c.Reason, c.Detail)
	}
	return current.WithConfirmation(c.Members, protocol.Level(c.Kind))
}

// getRuns returns the receipts of the archived messages that have expired, or of the others.
// Separate lists keep the runs long although a sender's messages have different retentions.
func (s *stream) getRuns(isExpired bool) *receipts.Runs {
	if isExpired {
		return &s.Runs[1]
	}
	return &s.Runs[0]
}

// ChangeArchivedReceipts applies change to the archived messages of origin for target within serials.
func (s *Store) ChangeArchivedReceipts(origin *Sender, target *core.Site, serials receipts.SerialRange, change *ReceiptChange) {
	for _, isExpired := range [...]bool{true, false} {
		runs := origin.streams[target].getRuns(isExpired)
		start, _ := receipts.SearchRanges(*runs, serials)
		index, hasChanged := start, false
		for ; index < len(*runs) && (*runs)[index].Overlaps(serials); index++ {
			before := (*runs)[index].Receipts
			if !before.GetOpen(change.Kind).Intersects(change.Members) {
				continue
			}
			s.Archive.editRuns(runs, func(runs *receipts.Runs) { index = runs.SplitRun(index, serials) })
			run := &(*runs)[index]
			run.Receipts, hasChanged = s.Interner.InternReceipts(change.ApplyTo(before)), true
			s.applyRunEffects(origin, &runChange{ReceiptChange: *change, run: *run, before: before, site: target, isExpired: isExpired})
		}
		if hasChanged {
			s.Archive.editRuns(runs, func(runs *receipts.Runs) { runs.MergeRuns(start, index) })
		}
	}
}

// runChange describes a run whose receipts were just replaced.
type runChange struct {
	ReceiptChange
	run       receipts.Run
	before    *receipts.State
	site      *core.Site
	isExpired bool
}

// applyRunEffects records the audit events and outcomes that follow from change, and notifies watches.
// It reads only the pages in which there can be any.
func (s *Store) applyRunEffects(origin *Sender, change *runChange) {
	hasWatches := s.messageObserver.HasWatches(origin.name)
	start, end := receipts.SearchRanges(origin.Spans, change.run.SerialRange)
	for i := start; i < end; i++ {
		if span := &origin.Spans[i]; span.hasEffects || hasWatches || change.isDeviceRefusal() {
			if !span.page.Content.IsCached() && i+1 < len(origin.Spans) {
				s.Archive.Cache.Prefetch(&origin.Spans[i+1].page.Content)
			}
			s.applySpanEffects(origin, span, change, hasWatches)
		}
	}
}

func (s *Store) applySpanEffects(origin *Sender, span *archivedSpan, change *runChange, hasWatches bool) {
	members := change.before.GetOpen(change.Kind).Intersection(change.Members)
	var lastRoute *route
	var local *destination
	var isChanged, mayDecide, hasNewOutcome bool
	for _, m := range s.Archive.listSpanMessages(origin, span, change.run.SerialRange) {
		if m.route != lastRoute {
			lastRoute, local = m.route, m.findDestination(change.site)
			isChanged = local != nil && local.Targets.Intersects(members)
			mayDecide = isChanged && (change.isRefusal() || m.toleratesUnconfirmed(change.run.Receipts.CountStates(local.Required)))
		}
		if !isChanged || m.isExpired != change.isExpired {
			continue
		}
		if s.isAudited(&m.header, &m.terms) {
			s.recordReceipts(m.header.GetID(), local.site, local.Targets, change.before.RestrictTo(local.Targets), change.run.Receipts.RestrictTo(local.Targets))
		} else if change.isDeviceRefusal() && !m.IsZoneMessage() {
			s.recordRefusals(m.header.GetID(), local.site, change.before.RestrictTo(local.Targets), change.run.Receipts, true)
		}
		if m.outcome == protocol.OutcomePending && mayDecide {
			s.updateArchivedOutcome(origin, m, change.isRefusal())
			hasNewOutcome = hasNewOutcome || m.outcome != protocol.OutcomePending
		}
		if hasWatches {
			s.notifyArchived(origin, m, InArchive)
		}
	}
	if hasNewOutcome {
		s.Archive.storePage(span.page, s.Archive.loadPage(span.page))
	}
}

func (s *Store) updateArchivedOutcome(origin *Sender, m *archivedMessage, isRefusal bool) {
	if s.refuteSoleSite(origin, m) {
		return
	}
	s.setArchivedOutcome(m, origin.computeArchivedOutcome(m, isRefusal))
	if m.outcome == protocol.OutcomeComplete {
		m.completedAt = s.getCompletionTime(&m.acceptance)
	}
}

// notifyArchived passes a copy of m to the observer, if that has a watch for it.
func (s *Store) notifyArchived(origin *Sender, m *archivedMessage, current Location) {
	if s.messageObserver.IsWatched(m.header.GetID(), m.outcome != protocol.OutcomePending) {
		e := origin.unpackMessage(m)
		e.Progress.Location = current
		s.messageObserver.HandleMessageChange(e)
	}
}
