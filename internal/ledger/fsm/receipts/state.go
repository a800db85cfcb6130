package receipts

import (
	"math/bits"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// MaxRefusalCount bounds the refusals with distinct details of one delivery. Further ones lose their detail.
const MaxRefusalCount = 16

// LevelSets has one set for each Level.
type LevelSets [2]memberset.Set

// State is the state of the targets of one message in one site. The value and
// its sets are immutable, so that messages, snapshots and watches share them.
// It lists exceptions only, and is empty once every target has applied the message.
type State struct {
	// Awaited has, for each level, the targets whose confirmation would change
	// something: it has not arrived, and they are not refused except by expiry.
	Awaited LevelSets
	// Refusals have disjoint members. One with ReasonExpired is the last.
	Refusals []protocol.Refusal
}

// New returns the state in which all targets are pending.
func New(targets memberset.Set) State {
	return State{Awaited: LevelSets{targets, targets}}
}

func (r *State) getExpired() memberset.Set {
	if last := len(r.Refusals) - 1; last >= 0 && r.Refusals[last].Reason == protocol.ReasonExpired {
		return r.Refusals[last].Members
	}
	return nil
}

// GetPending returns the targets that have neither confirmed nor been refused.
func (r *State) GetPending() memberset.Set {
	if !r.getExpired().IsEmpty() {
		return nil
	}
	return r.Awaited[protocol.LevelDelivered]
}

// GetDelivered returns those of targets that have confirmed before the expiry.
func (r *State) GetDelivered(targets memberset.Set) memberset.Set {
	delivered := targets.Difference(r.Awaited[protocol.LevelDelivered])
	for i := range r.Refusals {
		delivered.RemoveAll(r.Refusals[i].Members)
	}
	return delivered
}

// GetLate returns the expired targets that have confirmed since.
func (r *State) GetLate() memberset.Set {
	return r.getExpired().Difference(r.Awaited[protocol.LevelDelivered])
}

// GetApplied omits expired targets: an application may have committed the gap notice, and not the message.
func (r *State) GetApplied(targets memberset.Set) memberset.Set {
	applied := targets.Difference(r.Awaited[protocol.LevelApplied])
	for i := range r.Refusals {
		applied.RemoveAll(r.Refusals[i].Members)
	}
	return applied
}

// FindRefusal returns nil unless member is refused.
func (r *State) FindRefusal(member memberset.Index) *protocol.Refusal {
	for i := range r.Refusals {
		if r.Refusals[i].Members.Contains(member) {
			return &r.Refusals[i]
		}
	}
	return nil
}

// CountStates is the refusal accounting: a refused target stays in Total and is
// never Delivered or Applied. subset is part of the targets.
func (r *State) CountStates(subset memberset.Set) protocol.Counts {
	var counts protocol.Counts
	for i, word := range subset {
		var refused uint64
		for j := range r.Refusals {
			refused |= word & getWord(r.Refusals[j].Members, i)
		}
		delivered := word &^ refused &^ getWord(r.Awaited[protocol.LevelDelivered], i)
		counts.Total += bits.OnesCount64(word)
		counts.Refused += bits.OnesCount64(refused)
		counts.Delivered += bits.OnesCount64(delivered)
		counts.Applied += bits.OnesCount64(delivered &^ getWord(r.Awaited[protocol.LevelApplied], i))
	}
	counts.Pending = counts.Total - counts.Delivered - counts.Refused
	return counts
}

// CountChanges returns the CountStates of updated, which is a later state, minus that of r.
func (r *State) CountChanges(updated *State, subset memberset.Set) protocol.Counts {
	if len(updated.Refusals) > 0 {
		changes := updated.CountStates(subset)
		changes.AddCounts(r.CountStates(subset), -1)
		return changes
	}
	var confirmed [len(r.Awaited)]int
	for level, before := range r.Awaited {
		for i, word := range before[:min(len(before), len(subset))] {
			confirmed[level] += bits.OnesCount64(word & subset[i] &^ getWord(updated.Awaited[level], i))
		}
	}
	return protocol.Counts{Delivered: confirmed[protocol.LevelDelivered], Pending: -confirmed[protocol.LevelDelivered], Applied: confirmed[protocol.LevelApplied]}
}

func getWord(set memberset.Set, index int) uint64 {
	if index < len(set) {
		return set[index]
	}
	return 0
}

// WithConfirmation returns the receipts after members have confirmed at level and the levels below it.
func (r *State) WithConfirmation(members memberset.Set, level protocol.Level) State {
	updated := *r
	if level == protocol.LevelApplied && r.Awaited[protocol.LevelDelivered].Equal(r.Awaited[protocol.LevelApplied]) {
		remaining := r.Awaited[protocol.LevelApplied].Difference(members)
		updated.Awaited = LevelSets{remaining, remaining}
		return updated
	}
	for lower := range level + 1 {
		if updated.Awaited[lower].Intersects(members) {
			updated.Awaited[lower] = updated.Awaited[lower].Difference(members)
		}
	}
	return updated
}

// WithRefusal returns the receipts after those of members that are pending are refused.
func (r *State) WithRefusal(members memberset.Set, reason protocol.Reason, detail string) State {
	refused := members.Intersection(r.GetPending())
	if refused.IsEmpty() {
		return *r
	}
	updated := *r
	if reason != protocol.ReasonExpired {
		updated = r.WithConfirmation(refused, protocol.LevelApplied)
	}
	position := r.searchRefusal(reason, detail)
	if position < 0 && len(r.Refusals) >= MaxRefusalCount {
		detail = ""
		position = r.searchRefusal(reason, detail)
	}
	if position < 0 {
		updated.Refusals = append(slices.Clip(r.Refusals), protocol.Refusal{Reason: reason, Detail: detail, Members: refused})
		return updated
	}
	refused.AddAll(r.Refusals[position].Members)
	updated.Refusals = slices.Clone(r.Refusals)
	updated.Refusals[position].Members = refused
	return updated
}

func (r *State) searchRefusal(reason protocol.Reason, detail string) int {
	return slices.IndexFunc(r.Refusals, func(refusal protocol.Refusal) bool { return refusal.Reason == reason && refusal.Detail == detail })
}

// IsEqual reports whether every target has the same state in r and other.
func (r *State) IsEqual(other *State) bool {
	return r.Awaited[protocol.LevelApplied].Equal(other.Awaited[protocol.LevelApplied]) && r.HasSameDeliveries(other)
}

// HasSameDeliveries reports whether r and other differ at most in who has applied the message.
func (r *State) HasSameDeliveries(other *State) bool {
	return r.Awaited[protocol.LevelDelivered].Equal(other.Awaited[protocol.LevelDelivered]) &&
		slices.EqualFunc(r.Refusals, other.Refusals, func(a, b protocol.Refusal) bool {
			return a.Reason == b.Reason && a.Detail == b.Detail && a.Members.Equal(b.Members)
		})
}
