package ledger

import (
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// A machine that refuses a closure may drive without it, so that refusal counts whichever machine with the key has made it.
// The leader omits the other refusals of a duplicate or a replaced machine. Relays repeat those of the machine that remains.

// narrowRefusalsOfCopies returns facts about the own site's members without those refusals.
// It must directly precede reduceFacts, which drops the claims about messages that are not yet applied.
func (s *state) narrowRefusalsOfCopies(facts []receipt.Fact) []receipt.Fact {
	narrowed := make([]receipt.Fact, 0, len(facts))
	for _, fact := range facts {
		copies, origin := s.selectRefusingCopies(&fact), s.senders[fact.Sender]
		if copies.IsEmpty() || origin == nil {
			narrowed = append(narrowed, fact)
			continue
		}
		narrowed = append(narrowed, selectFactMembers(fact, fact.Members.Difference(copies)))
		refusal := selectFactMembers(fact, copies)
		// No message that can clear a zone is archived.
		start, _ := origin.searchSequence(fact.First)
		for _, e := range origin.entries[start:] {
			if e.header.Sequence > fact.Last {
				break
			}
			// The subject may be declared as a zone later.
			if e.header.Priority == message.Safety && e.header.Subject != "" {
				refusal.First, refusal.Last = e.header.Sequence, e.header.Sequence
				narrowed = append(narrowed, refusal)
			}
		}
	}
	return narrowed
}

// selectRefusingCopies is empty unless fact refuses messages other than zone states and closure payloads.
func (s *memberRegistry) selectRefusingCopies(fact *receipt.Fact) (copies memberset.Set) {
	if fact.Outcome != receipt.Refused || zonestate.IsReserved(fact.Sender) {
		return nil
	}
	hasStarts, position := namesEveryStart(fact), 0
	for index := range fact.Members.All() {
		if int(index) >= len(s.members.states) {
			break
		}
		if s.own.getRoster().Duplicates.Contains(index) || hasStarts && s.members.states[index].precedesBinding(fact.Incarnations[position]) {
			copies.Add(index)
		}
		position++
	}
	return copies
}

// precedesBinding reports whether incarnation is a superseded start from before the first one of the bound machine.
func (m *memberState) precedesBinding(incarnation receipt.Incarnation) bool {
	return incarnation != 0 && incarnation < min(m.Machine.FirstIncarnation, m.Incarnation)
}

func selectFactMembers(fact receipt.Fact, subset memberset.Set) receipt.Fact {
	if fact.Incarnations != nil {
		fact.Incarnations = selectIncarnations(&fact, subset)
	}
	fact.Members = subset
	return fact
}
