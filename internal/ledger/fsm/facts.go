package fsm

import (
	"math"

	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/fsm/receipts"
	"github.com/kernwick/kernwick/internal/ledger/fsm/zones"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func (s *State) applyFacts(batch messages.SiteFacts) {
	target := s.FindSite(batch.Site)
	for reader := codec.NewReader(batch.Data); reader.Len() > 0; {
		if fact := receipt.ReadFact(&reader); reader.Err() == nil {
			s.applyFact(target, &fact)
		}
	}
}

// applyFact changes existing messages only. Nothing of the fact is kept, so it cannot confirm a later message.
func (s *State) applyFact(target *core.Site, fact *receipt.Fact) {
	origin, siteStream := s.FindStream(target, fact)
	if siteStream == nil {
		return
	}
	s.RecordReconfirmations(origin, target, fact)
	change := messages.ReceiptChange{Kind: messages.FactKinds[fact.Outcome], Members: fact.Members, Reason: protocol.ReasonVersion, Detail: fact.Detail}
	if origin.HasArchivedFrom(fact.First) {
		s.ChangeArchivedReceipts(origin, target, messages.GetSerialRange(fact), &change)
	}
	// Consecutive messages usually share their receipts, and then the result too.
	var before, after *receipts.State
	for item := range siteStream.FindOpen(messages.FactKinds[fact.Outcome], messages.GetFirstSerial(fact), fact.End(), &fact.Members) {
		if ignored := s.SelectUnconfirmable(target, item); !ignored.IsEmpty() {
			partial := messages.ReceiptChange{Kind: change.Kind, Members: fact.Members.Difference(ignored), Reason: change.Reason, Detail: change.Detail}
			before, after = nil, s.Interner.InternReceipts(partial.ApplyTo(item.GetReceipts()))
		} else if current := item.GetReceipts(); current != before {
			before, after = current, s.Interner.InternReceipts(change.ApplyTo(current))
		}
		s.SetReceipts(item.Entry, item.Slot, after)
	}
	if target == s.Own && zones.HasIncarnations(fact) {
		s.ConfirmMessageClosures(origin, fact)
		s.ConfirmZones(fact)
	}
	if target == s.Own {
		s.RecordMarkerReceipts(fact)
		s.Artifacts.RecordClaims(fact)
	}
	if target == s.Own && fact.Outcome == receipt.Refused {
		s.RecordZoneRefusals(fact)
	}
	s.ApplyWithdrawals(origin, target, fact)
}

// ReduceFacts returns facts that change the current state as the given ones do, and are cheaper to apply. It overwrites facts.
func (s *State) ReduceFacts(target *core.Site, facts []receipt.Fact) []receipt.Fact {
	changing := facts[:0]
	for i := range facts {
		if narrowed := s.narrowFact(target, &facts[i]); !narrowed.Members.IsEmpty() {
			changing = append(changing, narrowed)
		}
	}
	return SplitOverlaps(changing)
}

// IsChangedByFact is false only if ReduceFacts would omit fact. It stops at the first message that fact may change.
func (s *State) IsChangedByFact(target *core.Site, fact *receipt.Fact) bool {
	_, siteStream := s.FindStream(target, fact)
	if siteStream == nil {
		return false
	}
	for range siteStream.FindOpen(messages.FactKinds[fact.Outcome], messages.GetFirstSerial(fact), fact.End(), &fact.Members) {
		return true
	}
	return !s.narrowFact(target, fact).Members.IsEmpty()
}

// narrowFact returns the smallest fact that changes the current state as fact does. Its Members is empty if nothing changes.
func (s *State) narrowFact(target *core.Site, fact *receipt.Fact) receipt.Fact {
	narrowed := receipt.Fact{Claim: fact.Claim}
	origin, siteStream := s.FindStream(target, fact)
	if siteStream == nil {
		return narrowed
	}
	narrowed.First, narrowed.Last = math.MaxUint64, 0
	includeSequence := func(sequence uint64, members memberset.Set) {
		narrowed.First, narrowed.Last = min(narrowed.First, sequence), max(narrowed.Last, sequence)
		narrowed.Members.AddAll(members)
	}
	include := func(e *messages.Entry, members memberset.Set) { includeSequence(e.GetSerial().Sequence, members) }
	kind := messages.FactKinds[fact.Outcome]
	var included *receipts.State
	for item := range siteStream.FindOpen(kind, messages.GetFirstSerial(fact), fact.End(), &fact.Members) {
		var open memberset.Set
		if ignored := s.SelectUnconfirmable(target, item); !ignored.IsEmpty() {
			open = item.GetReceipts().GetOpen(kind).Difference(ignored)
		} else if current := item.GetReceipts(); current != included {
			included, open = current, current.GetOpen(kind)
		}
		include(item.Entry, open)
	}
	for _, runs := range siteStream.Runs {
		start, end := receipts.SearchRanges(runs, messages.GetSerialRange(fact))
		for _, run := range runs[start:end] {
			if open := run.Receipts.GetOpen(kind); open.Intersects(fact.Members) {
				changed := run.Intersect(messages.GetSerialRange(fact))
				narrowed.First, narrowed.Last = min(narrowed.First, changed.First), max(narrowed.Last, changed.Last)
				narrowed.Members.AddAll(open)
				s.Archive.PrefetchEffects(origin, changed)
			}
		}
	}
	narrowed.Members = narrowed.Members.Intersection(fact.Members)
	needsStarts := false
	for e, members := range s.FindNewWithdrawals(origin, target, fact) {
		include(e, members)
		needsStarts = true
	}
	if target == s.Own && zones.HasIncarnations(fact) {
		for tracked, members := range s.FindNewConfirmations(origin, fact) {
			include(tracked.Entry, members)
			needsStarts = true
		}
		for confirmation := range s.FindZoneConfirmations(fact) {
			include(confirmation.Entry, confirmation.Members)
			needsStarts = true
		}
	}
	if target == s.Own {
		for sequence, members := range s.Artifacts.FindNewClaims(fact) {
			includeSequence(sequence, members)
			needsStarts = true
		}
	}
	if needsStarts {
		narrowed.Incarnations = selectIncarnations(fact, narrowed.Members)
	}
	return narrowed
}

func selectIncarnations(fact *receipt.Fact, subset memberset.Set) []receipt.Incarnation {
	selected := make([]receipt.Incarnation, 0, subset.Len())
	position := 0
	for member := range fact.Members.All() {
		if subset.Contains(member) {
			selected = append(selected, fact.Incarnations[position])
		}
		position++
	}
	return selected
}
