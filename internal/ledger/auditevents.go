package ledger

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// The events that every voter derives from the commands that it applies. Their numbers are
// replicated state, so which events exist, and their order, must be the same on all voters.

// recordEvent numbers event, and gives it the time of the current command.
func (s *state) recordEvent(event audit.Event) {
	if s.Epoch == 0 {
		return
	}
	if s.AuditHead.Epoch != s.Epoch {
		event.Previous, s.AuditHead = s.AuditHead, audit.Position{Epoch: s.Epoch}
	}
	s.AuditHead.Number++
	event.Position, event.Time = s.AuditHead, audit.ConvertTime(s.Stamp.Wall.toTime())
	s.observer.handleAuditEvent(&event)
}

// recordEpoch also records the positions with which the epoch begins.
func (s *state) recordEpoch() {
	s.recordEvent(audit.Event{Kind: audit.KindEpoch})
	for index := range s.members.positioned.All() {
		s.recordPosition(index, "")
	}
}

func (s *state) recordPosition(index memberset.Index, caller string) {
	s.recordEvent(audit.Event{Kind: audit.KindPosition, Caller: caller, Members: memberset.Of(index), Zones: s.members.states[index].Zones})
}

func (s *state) recordPositionTTL(ttl time.Duration, caller string) {
	s.recordEvent(audit.Event{Kind: audit.KindPositionTTL, Caller: caller, Duration: ttl})
}

func (s *state) recordPublish(e *entry, request *Request) {
	publication := &audit.Publication{
		Priority: e.header.Priority, Subject: e.header.Subject, To: request.Publish.To, Require: request.Publish.Require,
		RequiredCount: int(e.requiredCount), ThresholdCount: int(e.thresholdCount), Size: e.header.Size, Digest: e.header.Digest,
	}
	for _, d := range e.allDeliveries {
		publication.TargetCount += d.record.Targets.Len()
	}
	s.recordEvent(audit.Event{
		Kind: audit.KindPublish, Caller: request.Caller, Message: audit.ConvertID(e.getID()), Duration: e.retention, Publication: publication,
	})
	if r := e.progress.getResolution(); r != nil {
		for _, u := range r.unresolved {
			s.recordResolution(e, u.site, audit.StateUnresolved)
		}
	}
}

// recordResolution records the state of target for e and, once they are frozen, the targets there.
func (s *state) recordResolution(e *entry, target *site, state string) {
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

// recordExpiry precedes expireNow, which changes nothing for a repeated request.
func (s *state) recordExpiry(request *Request) {
	if e, _ := s.findEntry(request.Expire.ID); e != nil && !e.progress.isExpired() && !e.isZoneMessage() {
		s.recordEvent(audit.Event{Kind: audit.KindExpire, Caller: request.Caller, Message: audit.ConvertID(e.getID())})
	}
}

// recordReceipts records how updated differs from the receipts of d, if e is a safety message or can clear a zone.
func (s *state) recordReceipts(e *entry, d *delivery, updated *receipts) {
	if e.isZoneMessage() || e.header.Priority != message.Safety && (e.header.Subject == "" || !slices.Contains(s.own.getRoster().Zones, e.header.Subject)) {
		return
	}
	previous, targets := d.receipts, d.record.Targets
	if len(updated.refusals) == 0 {
		// The usual case, in which the members that are no longer awaited are exactly those that confirmed.
		s.recordReceipt(e, d.site, audit.StateDelivered, "", previous.awaited[LevelDelivered].Difference(updated.awaited[LevelDelivered]))
		s.recordReceipt(e, d.site, audit.StateApplied, "", previous.awaited[LevelApplied].Difference(updated.awaited[LevelApplied]))
		return
	}
	s.recordReceipt(e, d.site, audit.StateDelivered, "", updated.getDelivered(targets).Difference(previous.getDelivered(targets)))
	s.recordReceipt(e, d.site, audit.StateLate, "", updated.getLate().Difference(previous.getLate()))
	s.recordReceipt(e, d.site, audit.StateApplied, "", updated.getApplied(targets).Difference(previous.getApplied(targets)))
	for _, refusal := range updated.refusals {
		detail := strings.TrimSuffix(refusal.Reason.String()+": "+refusal.Detail, ": ")
		s.recordReceipt(e, d.site, audit.StateRefused, detail, refusal.Members.Intersection(previous.getPending()))
	}
}

func (s *state) recordReceipt(e *entry, target *site, state, detail string, members memberset.Set) {
	if members.IsEmpty() {
		return
	}
	event := audit.Event{Kind: audit.KindReceipt, Message: audit.ConvertID(e.getID()), Members: members, State: state, Detail: detail}
	if target != s.own {
		event.Site = target.name
	}
	s.recordEvent(event)
}

// recordReconfirmations precedes the receipts of fact. It records the members that had
// already confirmed a closure, and whose new incarnation now confirms it too.
func (s *state) recordReconfirmations(origin *sender, target *site, fact *receipt.Fact) {
	if target != s.own || !hasIncarnations(fact) {
		return
	}
	for tracked, members := range s.findNewConfirmations(origin, fact) {
		local, _ := tracked.entry.findDelivery(s.own)
		repeated := members.Intersection(local.receipts.getDelivered(local.record.Targets))
		repeated.RemoveAll(tracked.confirmed[LevelDelivered])
		s.recordReceipt(tracked.entry, s.own, audit.StateReconfirmed, "", repeated)
	}
}

func (s *state) recordRegistration(index memberset.Index) {
	s.recordEvent(audit.Event{Kind: audit.KindRegister, Members: memberset.Of(index)})
}

// applyAuditedChange applies a membership change and records it unless it fails.
func (s *state) applyAuditedChange(request *Request) *Error {
	if err := s.applyMembershipChange(request); err != nil {
		return err
	}
	if event := s.describeChange(request); event.Kind != 0 {
		event.Caller = request.Caller
		if index, found := s.own.index.FindLatest(request.getMemberName()); found && request.getMemberName() != "" {
			event.Members = memberset.Of(index)
		}
		s.recordEvent(event)
	}
	return nil
}

// describeChange returns the zero Event for positions.
func (s *state) describeChange(request *Request) audit.Event {
	switch {
	case request.Immobilize != nil:
		return audit.Event{Kind: audit.KindImmobilize, Duration: request.Immobilize.Duration, Detail: request.Immobilize.Reason}
	case request.SetLabels != nil:
		return audit.Event{Kind: audit.KindLabels, Detail: formatLabelChange(request.SetLabels)}
	case request.Enroll != nil:
		return audit.Event{Kind: audit.KindEnroll, Zones: request.Enroll.Zones, Detail: request.Enroll.Class}
	case request.SetSettings != nil:
		return audit.Event{Kind: audit.KindSettings, Detail: s.getSettings().String()}
	case request.Remove != nil && request.Remove.IsOffSite:
		return audit.Event{Kind: audit.KindRemove, Detail: "off site"}
	case request.Remove != nil:
		return audit.Event{Kind: audit.KindRemove}
	case request.DeclareZones != nil:
		return audit.Event{Kind: audit.KindZones, Zones: request.DeclareZones.Zones}
	case request.SetVoters != nil:
		return audit.Event{Kind: audit.KindVoters, Detail: strings.Join(request.SetVoters.Names, " ")}
	case request.AddSite != nil:
		return audit.Event{Kind: audit.KindAddSite, Detail: request.AddSite.Roster.Site}
	case request.RevokeToken != nil:
		return audit.Event{Kind: audit.KindRevokeToken, Detail: request.RevokeToken.ID}
	default:
		return audit.Event{}
	}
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
