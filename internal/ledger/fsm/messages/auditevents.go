package messages

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/receipts"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// confirmationCache saves the allocations of an event. Consecutive messages usually have the same change of receipts.
type confirmationCache struct {
	previous, updated *receipts.State
	// confirmed has the members that previous awaits and updated does not.
	confirmed receipts.LevelSets
}

func (a *confirmationCache) getConfirmed(previous, newReceipts *receipts.State) *receipts.LevelSets {
	if a.previous != previous || a.updated != newReceipts {
		a.previous, a.updated = previous, newReceipts
		for level, awaited := range previous.Awaited {
			a.confirmed[level] = awaited.Difference(newReceipts.Awaited[level])
		}
	}
	return &a.confirmed
}

// RecordPublish audits the acceptance of e, and the sites that it waits for.
func (s *RecentMessages) RecordPublish(e *Entry, request *protocol.Request) {
	publication := &audit.Publication{
		Priority: e.Header.Priority, Subject: e.Header.Subject, To: request.AsPublish().To, Require: request.AsPublish().Require,
		RequiredCount: int(e.RequiredCount), ThresholdCount: int(e.ThresholdCount), Size: e.Header.Size, Digest: e.Header.Digest,
	}
	for _, d := range e.AllDeliveries {
		publication.TargetCount += d.Record.Targets.Len()
	}
	s.RecordEvent(audit.Event{
		Kind: audit.KindPublish, Caller: request.Caller, Message: audit.ConvertID(e.GetID()), Duration: e.Retention, Publication: publication,
		Detail: request.AsPublish().ResendOf,
	})
	if r := e.Progress.GetResolution(); r != nil {
		state := audit.StateUnresolved
		if r.IsVerification {
			state = audit.StateUnverified
		}
		s.recordUnresolvedSites(e, state)
	}
	s.recordOutcomeChange(e, protocol.OutcomePending)
}

// recordOutcomeChange follows a change of e, before which it had the outcome previous. Such changes must not be nested.
func (s *RecentMessages) recordOutcomeChange(e *Entry, previous protocol.Outcome) {
	if current := e.getDeliveredOutcome(); current != previous {
		s.recordOutcome(&e.Header, e.terms, current)
	}
}

func (s *RecentMessages) setArchivedOutcome(m *archivedMessage, current protocol.Outcome) {
	if current != m.outcome {
		m.outcome = current
		s.recordOutcome(&m.header, &m.terms, current)
	}
}

func (s *RecentMessages) recordOutcome(header *feed.Header, messageTerms *terms, outcome protocol.Outcome) {
	if outcome != protocol.OutcomePending && !messageTerms.IsZoneMessage() {
		s.RecordEvent(audit.Event{Kind: audit.KindOutcome, Message: audit.ConvertID(header.GetID()), State: outcome.String()})
		if outcome == protocol.OutcomeFailed {
			s.LastFailedAt[header.Priority] = s.Stamp.Wall
		}
	}
}

// recordUnresolvedSites records one event for a verification, because a cut-off site has every other site unverified for each message.
func (s *RecentMessages) recordUnresolvedSites(e *Entry, state string) {
	r := e.Progress.GetResolution()
	if r.IsVerification {
		detail := fmt.Sprintf("%d sites have not answered", len(r.Unresolved))
		s.RecordEvent(audit.Event{Kind: audit.KindResolve, Message: audit.ConvertID(e.GetID()), State: state, Detail: detail})
		return
	}
	for _, u := range r.Unresolved {
		s.recordResolution(e, u.Site, state)
	}
}

// recordResolution records the state of target for e and, once they are frozen, the targets there.
func (s *RecentMessages) recordResolution(e *Entry, target *core.Site, state string) {
	required, thresholdCount := e.countRequired()
	event := audit.Event{
		Kind: audit.KindResolve, Message: audit.ConvertID(e.GetID()), Site: target.Name, State: state,
		Detail: fmt.Sprintf("site %s; threshold %d of %d", target.Name, thresholdCount, required.Total),
	}
	if d, isTargeted := e.FindDelivery(target); isTargeted {
		event.Members = d.Record.Targets
	}
	s.RecordEvent(event)
}

// RecordExpiry precedes ExpireNow. It returns nil for a repeated request, which changes nothing.
func (s *Store) RecordExpiry(id message.ID, caller string) *audit.Event {
	e, _ := s.FindEntry(id)
	if e == nil || e.Progress.IsExpired() || e.IsZoneMessage() {
		return nil
	}
	event := audit.Event{Kind: audit.KindExpire, Caller: caller, Message: audit.ConvertID(e.GetID())}
	s.RecordEvent(event)
	return &event
}

// mayBeAudited reports whether isAudited is true with any declared zones.
func mayBeAudited(header *feed.Header, messageTerms *terms) bool {
	return !messageTerms.IsZoneMessage() && (header.Priority == message.Safety || header.Subject != "")
}

// isAudited reports whether the receipts of a message are recorded: it is a safety message, can clear a zone, or is a bulk message with a subject.
func (s *RecentMessages) isAudited(header *feed.Header, messageTerms *terms) bool {
	return mayBeAudited(header, messageTerms) && (header.Priority == message.Safety || slices.Contains(s.Own.GetRoster().Zones, header.Subject) ||
		header.Priority == message.Bulk)
}

// recordReceipts records how the receipts of targets in one site change.
func (s *RecentMessages) recordReceipts(id message.ID, target *core.Site, targets memberset.Set, previous, newReceipts *receipts.State) {
	if len(newReceipts.Refusals) == 0 {
		// The usual case, in which the members that are no longer awaited are exactly those that confirmed.
		confirmed := s.confirmations.getConfirmed(previous, newReceipts)
		s.RecordReceipt(id, target, audit.StateDelivered, "", confirmed[protocol.LevelDelivered])
		s.RecordReceipt(id, target, audit.StateApplied, "", confirmed[protocol.LevelApplied])
		return
	}
	s.RecordReceipt(id, target, audit.StateDelivered, "", newReceipts.GetDelivered(targets).Difference(previous.GetDelivered(targets)))
	s.RecordReceipt(id, target, audit.StateLate, "", newReceipts.GetLate().Difference(previous.GetLate()))
	s.RecordReceipt(id, target, audit.StateApplied, "", newReceipts.GetApplied(targets).Difference(previous.GetApplied(targets)))
	s.recordRefusals(id, target, previous, newReceipts, false)
}

// recordRefusals records the new refusals. isDeviceOnly omits those by expiry or removal, of which one absent member causes one for every message.
func (s *RecentMessages) recordRefusals(id message.ID, target *core.Site, previous, newReceipts *receipts.State, isDeviceOnly bool) {
	for _, refusal := range newReceipts.Refusals {
		if isDeviceOnly && refusal.Reason != protocol.ReasonVersion || !refusal.Members.Intersects(previous.GetPending()) {
			continue
		}
		detail := strings.TrimSuffix(refusal.Reason.String()+": "+refusal.Detail, ": ")
		s.RecordReceipt(id, target, audit.StateRefused, detail, refusal.Members.Intersection(previous.GetPending()))
	}
}

// RecordReceipt audits that members have entered state, unless there are none.
func (s *RecentMessages) RecordReceipt(id message.ID, target *core.Site, state, detail string, members memberset.Set) {
	if members.IsEmpty() {
		return
	}
	event := audit.Event{Kind: audit.KindReceipt, Message: audit.ConvertID(id), Members: members, State: state, Detail: detail}
	if target != s.Own {
		event.Site = target.Name
	}
	s.RecordEvent(event)
}
