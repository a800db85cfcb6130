package ledger

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// The events that every voter derives from the commands that it applies. Their numbers are
// replicated state, so which events exist, and their order, must be the same on all voters.

// confirmationCache saves the allocations of an event. Consecutive messages usually have the same change of receipts.
type confirmationCache struct {
	previous, updated *receipts
	// confirmed has the members that previous awaits and updated does not.
	confirmed levelSets
}

func (a *confirmationCache) getConfirmed(previous, newReceipts *receipts) *levelSets {
	if a.previous != previous || a.updated != newReceipts {
		a.previous, a.updated = previous, newReceipts
		for level, awaited := range previous.awaited {
			a.confirmed[level] = awaited.Difference(newReceipts.awaited[level])
		}
	}
	return &a.confirmed
}

// recordEvent numbers event, and gives it the time of the current command.
func (s *stateCore) recordEvent(event audit.Event) {
	if s.Epoch == 0 {
		return
	}
	// A recovery can commit the tail of a deposed leader after its successor has recorded other events.
	epoch := s.getMessageEpoch()
	if s.AuditHead.Epoch != epoch {
		event.Previous, s.AuditHead = s.AuditHead, audit.Position{Epoch: epoch}
	}
	s.AuditHead.Number++
	event.Position, event.Time = s.AuditHead, audit.ConvertTime(s.Stamp.Wall.toTime())
	s.lastEvent = event
	s.observer.handleAuditEvent(&s.lastEvent)
}

// recordEpoch also records the positions with which the epoch begins.
func (s *memberRegistry) recordEpoch() {
	s.recordEvent(audit.Event{Kind: audit.KindEpoch})
	for index := range s.members.positioned.All() {
		s.recordPosition(index, "")
	}
}

func (s *memberRegistry) recordPosition(index memberset.Index, caller string) {
	s.recordEvent(audit.Event{Kind: audit.KindPosition, Caller: caller, Members: memberset.Of(index), Zones: s.members.states[index].Zones})
}

func (s *stateCore) recordPublish(e *entry, request *Request) {
	publication := &audit.Publication{
		Priority: e.header.Priority, Subject: e.header.Subject, To: request.AsPublish().To, Require: request.AsPublish().Require,
		RequiredCount: int(e.requiredCount), ThresholdCount: int(e.thresholdCount), Size: e.header.Size, Digest: e.header.Digest,
	}
	for _, d := range e.allDeliveries {
		publication.TargetCount += d.record.Targets.Len()
	}
	s.recordEvent(audit.Event{
		Kind: audit.KindPublish, Caller: request.Caller, Message: audit.ConvertID(e.getID()), Duration: e.retention, Publication: publication,
		Detail: request.AsPublish().ResendOf,
	})
	if r := e.progress.getResolution(); r != nil {
		state := audit.StateUnresolved
		if r.isVerification {
			state = audit.StateUnverified
		}
		s.recordUnresolvedSites(e, state)
	}
}

// recordUnresolvedSites records one event for a verification, because a cut-off site has every other site unverified for each message.
func (s *stateCore) recordUnresolvedSites(e *entry, state string) {
	r := e.progress.getResolution()
	if r.isVerification {
		detail := fmt.Sprintf("%d sites have not answered", len(r.unresolved))
		s.recordEvent(audit.Event{Kind: audit.KindResolve, Message: audit.ConvertID(e.getID()), State: state, Detail: detail})
		return
	}
	for _, u := range r.unresolved {
		s.recordResolution(e, u.site, state)
	}
}

// recordResolution records the state of target for e and, once they are frozen, the targets there.
func (s *stateCore) recordResolution(e *entry, target *site, state string) {
	required, thresholdCount := e.countRequired()
	event := audit.Event{
		Kind: audit.KindResolve, Message: audit.ConvertID(e.getID()), Site: target.name, State: state,
		Detail: fmt.Sprintf("site %s; threshold %d of %d", target.name, thresholdCount, required.Total),
	}
	if d, isTargeted := e.findDelivery(target); isTargeted {
		event.Members = d.record.Targets
	}
	s.recordEvent(event)
}

// recordExpiry precedes expireNow. It returns nil for a repeated request, which changes nothing.
func (s *messageStore) recordExpiry(id message.ID, caller string) *audit.Event {
	e, _ := s.findEntry(id)
	if e == nil || e.progress.isExpired() || e.isZoneMessage() {
		return nil
	}
	event := audit.Event{Kind: audit.KindExpire, Caller: caller, Message: audit.ConvertID(e.getID())}
	s.recordEvent(event)
	return &event
}

// mayBeAudited reports whether isAudited is true with any declared zones.
func mayBeAudited(header *feed.Header, messageTerms *terms) bool {
	return !messageTerms.isZoneMessage() && (header.Priority == message.Safety || header.Subject != "")
}

// isAudited reports whether the receipts of a message are recorded: it is a safety message, can clear a zone, or is a bulk message with a subject.
func (s *siteTable) isAudited(header *feed.Header, messageTerms *terms) bool {
	return mayBeAudited(header, messageTerms) && (header.Priority == message.Safety || slices.Contains(s.own.getRoster().Zones, header.Subject) ||
		header.Priority == message.Bulk)
}

// recordReceipts records how the receipts of targets in one site change.
func (s *recentMessages) recordReceipts(id message.ID, target *site, targets memberset.Set, previous, newReceipts *receipts) {
	if len(newReceipts.refusals) == 0 {
		// The usual case, in which the members that are no longer awaited are exactly those that confirmed.
		confirmed := s.confirmations.getConfirmed(previous, newReceipts)
		s.recordReceipt(id, target, audit.StateDelivered, "", confirmed[LevelDelivered])
		s.recordReceipt(id, target, audit.StateApplied, "", confirmed[LevelApplied])
		return
	}
	s.recordReceipt(id, target, audit.StateDelivered, "", newReceipts.getDelivered(targets).Difference(previous.getDelivered(targets)))
	s.recordReceipt(id, target, audit.StateLate, "", newReceipts.getLate().Difference(previous.getLate()))
	s.recordReceipt(id, target, audit.StateApplied, "", newReceipts.getApplied(targets).Difference(previous.getApplied(targets)))
	for _, refusal := range newReceipts.refusals {
		detail := strings.TrimSuffix(refusal.Reason.String()+": "+refusal.Detail, ": ")
		s.recordReceipt(id, target, audit.StateRefused, detail, refusal.Members.Intersection(previous.getPending()))
	}
}

func (s *recentMessages) recordReceipt(id message.ID, target *site, state, detail string, members memberset.Set) {
	if members.IsEmpty() {
		return
	}
	event := audit.Event{Kind: audit.KindReceipt, Message: audit.ConvertID(id), Members: members, State: state, Detail: detail}
	if target != s.own {
		event.Site = target.name
	}
	s.recordEvent(event)
}

// recordReconfirmations precedes the receipts of fact. It records the members that had
// already confirmed a closure, and whose new incarnation now confirms it too.
func (s *zoneRegistry) recordReconfirmations(origin *sender, target *site, fact *receipt.Fact) {
	if target != s.own || !hasIncarnations(fact) {
		return
	}
	for tracked, members := range s.findNewConfirmations(origin, fact) {
		local, _ := tracked.entry.findDelivery(s.own)
		repeated := members.Intersection(local.receipts.getDelivered(local.record.Targets))
		repeated.RemoveAll(tracked.confirmed[LevelDelivered])
		s.recordReceipt(tracked.entry.getID(), s.own, audit.StateReconfirmed, "", repeated)
	}
}

func (s *stateCore) recordRegistration(index memberset.Index) {
	s.recordEvent(audit.Event{Kind: audit.KindRegister, Members: memberset.Of(index)})
}

// recordChange returns the result of the request in c, and records event unless the request failed with err.
func (s *stateCore) recordChange(c *command, err *Error, event audit.Event) result {
	if err != nil {
		return result{err: err}
	}
	event.Caller = c.Request.Caller
	s.recordEvent(event)
	return result{event: &event}
}

func (s *siteTable) recordMemberChange(c *command, err *Error, name string, event audit.Event) result {
	if index, found := s.own.index.FindLatest(name); found && name != "" {
		event.Members = memberset.Of(index)
	}
	return s.recordChange(c, err, event)
}

// formatLabelChange uses the syntax of `kernwick members label`.
func formatLabelChange(change *SetLabels) string {
	var fields []string
	for _, key := range slices.Sorted(maps.Keys(change.Set)) {
		fields = append(fields, fmt.Sprintf("%s=%s", key, change.Set[key]))
	}
	for _, key := range change.Delete {
		fields = append(fields, key+"-")
	}
	return strings.Join(fields, " ")
}

// listAuditReplacements returns Replacements, and one for the own site if it has withdrawn enrollments. Its events have no Site.
func (s *memberRegistry) listAuditReplacements() []Replacement {
	withdrawn := Replacement{AuditHead: s.AuditHead, Names: map[memberset.Index]string{}}
	for index := range s.own.index.Removed().All() {
		if name := s.members.states[index].WithdrawnName; name != "" {
			withdrawn.Names[index] = name
		}
	}
	if len(withdrawn.Names) == 0 {
		return s.Replacements
	}
	return append(slices.Clip(s.Replacements), withdrawn)
}

// recordLoss accompanies a KindHistoryLost. What has halted a ledger may have been lost at any earlier resumption.
func (s *siteTable) recordLoss() {
	loss := audit.Loss{Until: audit.ConvertTime(s.Stamp.Wall.toTime()), Epoch: s.Epoch}
	if s.Phase.Current != PhaseHalted {
		loss.Since = audit.ConvertTime(s.InterruptedAt.toTime())
	}
	s.Losses = append(slices.Clip(s.Losses), loss)
}
