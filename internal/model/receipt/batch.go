package receipt

import (
	"cmp"
	"slices"

	"github.com/kernwick/kernwick/internal/model/memberset"
)

// Batch merges equal claims of different members into facts. Merging is a
// union, so the order and repetition of the input do not change the result.
// The zero value is an empty batch.
type Batch struct {
	indexes map[Claim]int
	entries []batchEntry
}

type batchEntry struct {
	fact       Fact
	registered []registration
}

type registration struct {
	member      memberset.Index
	incarnation Incarnation
}

// AddClaim merges the claim of one member. An incarnation of 0 is not recorded.
func (b *Batch) AddClaim(claim *Claim, member memberset.Index, incarnation Incarnation) {
	entry := b.getEntry(claim)
	entry.fact.Members.Add(member)
	entry.addRegistration(member, incarnation)
}

func (e *batchEntry) addRegistration(member memberset.Index, incarnation Incarnation) {
	if incarnation != 0 {
		e.registered = append(e.registered, registration{member, incarnation})
	}
}

// AddFact merges the claims of several members.
func (b *Batch) AddFact(fact *Fact) {
	entry := b.getEntry(&fact.Claim)
	entry.fact.Members.AddAll(fact.Members)
	if fact.Incarnations == nil {
		return
	}
	rank := 0
	for member := range fact.Members.All() {
		entry.addRegistration(member, fact.Incarnations[rank])
		rank++
	}
}

func (b *Batch) getEntry(claim *Claim) *batchEntry {
	if last := len(b.entries) - 1; last >= 0 && b.entries[last].fact.Claim == *claim {
		return &b.entries[last]
	}
	index, found := b.indexes[*claim]
	if !found {
		if b.indexes == nil {
			b.indexes = map[Claim]int{}
		}
		index = len(b.entries)
		b.indexes[*claim] = index
		b.entries = append(b.entries, batchEntry{fact: Fact{Claim: *claim}})
	}
	return &b.entries[index]
}

// IsEmpty reports whether Take would return no fact.
func (b *Batch) IsEmpty() bool { return len(b.entries) == 0 }

// Take returns the merged facts and empties the batch.
func (b *Batch) Take() []Fact {
	facts := make([]Fact, len(b.entries))
	for i := range b.entries {
		facts[i] = b.entries[i].fact
		facts[i].Incarnations = b.entries[i].listIncarnations()
	}
	clear(b.indexes)
	clear(b.entries)
	b.entries = b.entries[:0]
	return facts
}

// listIncarnations returns the highest incarnation that made the claim, for each member in ascending order.
func (e *batchEntry) listIncarnations() []Incarnation {
	if len(e.registered) == 0 {
		return nil
	}
	slices.SortFunc(e.registered, func(a, b registration) int { return cmp.Compare(a.member, b.member) })
	incarnations := make([]Incarnation, 0, e.fact.Members.Len())
	remaining := e.registered
	for member := range e.fact.Members.All() {
		var highest Incarnation
		for ; len(remaining) > 0 && remaining[0].member == member; remaining = remaining[1:] {
			highest = max(highest, remaining[0].incarnation)
		}
		incarnations = append(incarnations, highest)
	}
	return incarnations
}
