package ledger

import (
	"math"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// siteFacts has the concatenated encodings of facts about the members of Site.
type siteFacts struct {
	_    struct{} `cbor:",toarray"`
	Site string
	Data []byte
}

// factKinds maps an outcome to the targets that it can change. Skipped changes none.
var factKinds = [...]openKind{receipt.Delivered: awaitingDelivered, receipt.Applied: awaitingApplied, receipt.Refused: stillPending}

func getFactLevel(fact *receipt.Fact) Level {
	if fact.Outcome == receipt.Applied {
		return LevelApplied
	}
	return LevelDelivered
}

func getFirstSerial(fact *receipt.Fact) message.Serial {
	return message.Serial{Epoch: fact.Epoch, Sequence: fact.First}
}

func getSerialRange(fact *receipt.Fact) serialRange {
	return serialRange{epoch: fact.Epoch, first: fact.First, last: fact.Last}
}

// findStream returns the messages that fact can concern, or a nil stream.
func (s *recentMessages) findStream(target *site, fact *receipt.Fact) (*sender, *stream) {
	origin := s.senders[fact.Sender]
	if origin == nil || int(fact.Outcome) >= len(factKinds) || fact.First > fact.Last {
		return nil, nil
	}
	return origin, origin.streams[target]
}

func (s *state) applyFacts(batch siteFacts) {
	target := s.findSite(batch.Site)
	for reader := codec.NewReader(batch.Data); reader.Len() > 0; {
		if fact := receipt.ReadFact(&reader); reader.Err() == nil {
			s.applyFact(target, &fact)
		}
	}
}

// applyFact changes existing messages only. Nothing of the fact is kept, so it cannot confirm a later message.
func (s *state) applyFact(target *site, fact *receipt.Fact) {
	origin, messages := s.findStream(target, fact)
	if messages == nil {
		return
	}
	s.recordReconfirmations(origin, target, fact)
	change := receiptChange{kind: factKinds[fact.Outcome], members: fact.Members, reason: ReasonVersion, detail: fact.Detail}
	if origin.hasArchivedFrom(fact.First) {
		s.changeArchivedReceipts(origin, target, getSerialRange(fact), &change)
	}
	// Consecutive messages usually share their receipts, and then the result too.
	var before, after *receipts
	for item := range messages.findOpen(factKinds[fact.Outcome], getFirstSerial(fact), fact.End(), &fact.Members) {
		if ignored := s.selectUnconfirmable(target, item); !ignored.IsEmpty() {
			partial := receiptChange{kind: change.kind, members: fact.Members.Difference(ignored), reason: change.reason, detail: change.detail}
			before, after = nil, s.interner.internReceipts(partial.applyTo(item.getReceipts()))
		} else if current := item.getReceipts(); current != before {
			before, after = current, s.interner.internReceipts(change.applyTo(current))
		}
		s.setReceipts(item.entry, item.slot, after)
	}
	if target == s.own && hasIncarnations(fact) {
		s.confirmMessageClosures(origin, fact)
		s.confirmZones(fact)
	}
	if target == s.own {
		s.recordMarkerReceipts(fact)
	}
	if target == s.own && fact.Outcome == receipt.Refused {
		s.recordZoneRefusals(fact)
	}
	s.applyWithdrawals(origin, target, fact)
}

// reduceFacts returns facts that change the current state as the given ones do, and are cheaper to apply. It overwrites facts.
func (s *state) reduceFacts(target *site, facts []receipt.Fact) []receipt.Fact {
	changing := facts[:0]
	for i := range facts {
		if narrowed := s.narrowFact(target, &facts[i]); !narrowed.Members.IsEmpty() {
			changing = append(changing, narrowed)
		}
	}
	return splitOverlaps(changing)
}

// narrowFact returns the smallest fact that changes the current state as fact does. Its Members is empty if nothing changes.
func (s *state) narrowFact(target *site, fact *receipt.Fact) receipt.Fact {
	narrowed := receipt.Fact{Claim: fact.Claim}
	origin, messages := s.findStream(target, fact)
	if messages == nil {
		return narrowed
	}
	narrowed.First, narrowed.Last = math.MaxUint64, 0
	include := func(e *entry, members memberset.Set) {
		sequence := e.getSerial().Sequence
		narrowed.First, narrowed.Last = min(narrowed.First, sequence), max(narrowed.Last, sequence)
		narrowed.Members.AddAll(members)
	}
	kind := factKinds[fact.Outcome]
	var included *receipts
	for item := range messages.findOpen(kind, getFirstSerial(fact), fact.End(), &fact.Members) {
		var open memberset.Set
		if ignored := s.selectUnconfirmable(target, item); !ignored.IsEmpty() {
			open = item.getReceipts().getOpen(kind).Difference(ignored)
		} else if current := item.getReceipts(); current != included {
			included, open = current, current.getOpen(kind)
		}
		include(item.entry, open)
	}
	for _, runs := range messages.runs {
		start, end := searchRanges(runs, getSerialRange(fact))
		for _, run := range runs[start:end] {
			if open := run.receipts.getOpen(kind); open.Intersects(fact.Members) {
				changed := run.intersect(getSerialRange(fact))
				narrowed.First, narrowed.Last = min(narrowed.First, changed.first), max(narrowed.Last, changed.last)
				narrowed.Members.AddAll(open)
				s.archive.prefetchEffects(origin, changed)
			}
		}
	}
	narrowed.Members = narrowed.Members.Intersection(fact.Members)
	changesClearance := false
	for e, members := range s.findNewWithdrawals(origin, target, fact) {
		include(e, members)
		changesClearance = true
	}
	if target == s.own && hasIncarnations(fact) {
		for tracked, members := range s.findNewConfirmations(origin, fact) {
			include(tracked.entry, members)
			changesClearance = true
		}
		for confirmation := range s.findZoneConfirmations(fact) {
			include(confirmation.entry, confirmation.members)
			changesClearance = true
		}
	}
	if changesClearance {
		narrowed.Incarnations = selectIncarnations(fact, narrowed.Members)
	}
	return narrowed
}

func hasIncarnations(fact *receipt.Fact) bool {
	return fact.Outcome != receipt.Refused && namesEveryStart(fact)
}

func namesEveryStart(fact *receipt.Fact) bool {
	return len(fact.Incarnations) > 0 && len(fact.Incarnations) == fact.Members.Len()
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

// refuseRemoved refuses every pending message of members of target.
func (s *messageStore) refuseRemoved(target *site, members memberset.Set) {
	for _, origin := range s.listSenders() {
		if messages := origin.streams[target]; messages != nil {
			s.refuseArchived(origin, target, &receiptChange{kind: stillPending, members: members, reason: ReasonRemoved})
			for item := range messages.findOpen(stillPending, message.Serial{}, lastSerial, &members) {
				s.setReceipts(item.entry, item.slot, s.interner.internReceipts(item.getReceipts().withRefusal(members, ReasonRemoved, "")))
			}
		}
	}
}
