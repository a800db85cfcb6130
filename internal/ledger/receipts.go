package ledger

import (
	"math/bits"
	"slices"

	"github.com/kernwick/kernwick/internal/model/memberset"
)

// maxRefusalCount bounds the refusals with distinct details of one delivery. Further ones lose their detail.
const maxRefusalCount = 16

// levelSets has one set for each Level.
type levelSets [2]memberset.Set

// receipts is the state of the targets of one message in one site. The value and
// its sets are immutable, so that messages, snapshots and watches share them.
// It lists exceptions only, and is empty once every target has applied the message.
type receipts struct {
	// awaited has, for each level, the targets whose confirmation would change
	// something: it has not arrived, and they are not refused except by expiry.
	awaited levelSets
	// refusals have disjoint members. One with ReasonExpired is the last.
	refusals []Refusal
}

// newReceipts returns the state in which all targets are pending.
func newReceipts(targets memberset.Set) receipts {
	return receipts{awaited: levelSets{targets, targets}}
}

func (r *receipts) getExpired() memberset.Set {
	if last := len(r.refusals) - 1; last >= 0 && r.refusals[last].Reason == ReasonExpired {
		return r.refusals[last].Members
	}
	return nil
}

func (r *receipts) getPending() memberset.Set {
	if !r.getExpired().IsEmpty() {
		return nil
	}
	return r.awaited[LevelDelivered]
}

func (r *receipts) getDelivered(targets memberset.Set) memberset.Set {
	delivered := targets.Difference(r.awaited[LevelDelivered])
	for i := range r.refusals {
		delivered.RemoveAll(r.refusals[i].Members)
	}
	return delivered
}

func (r *receipts) getLate() memberset.Set {
	return r.getExpired().Difference(r.awaited[LevelDelivered])
}

// getApplied omits expired targets: an application may have committed the gap notice, and not the message.
func (r *receipts) getApplied(targets memberset.Set) memberset.Set {
	applied := targets.Difference(r.awaited[LevelApplied])
	for i := range r.refusals {
		applied.RemoveAll(r.refusals[i].Members)
	}
	return applied
}

func (r *receipts) findRefusal(member memberset.Index) *Refusal {
	for i := range r.refusals {
		if r.refusals[i].Members.Contains(member) {
			return &r.refusals[i]
		}
	}
	return nil
}

// countStates is the refusal accounting: a refused target stays in Total and is
// never Delivered or Applied. subset is part of the targets.
func (r *receipts) countStates(subset memberset.Set) Counts {
	var counts Counts
	for i, word := range subset {
		var refused uint64
		for j := range r.refusals {
			refused |= word & getWord(r.refusals[j].Members, i)
		}
		delivered := word &^ refused &^ getWord(r.awaited[LevelDelivered], i)
		counts.Total += bits.OnesCount64(word)
		counts.Refused += bits.OnesCount64(refused)
		counts.Delivered += bits.OnesCount64(delivered)
		counts.Applied += bits.OnesCount64(delivered &^ getWord(r.awaited[LevelApplied], i))
	}
	counts.Pending = counts.Total - counts.Delivered - counts.Refused
	return counts
}

// countChanges returns the countStates of updated, which is a later state, minus that of r.
func (r *receipts) countChanges(updated *receipts, subset memberset.Set) Counts {
	if len(updated.refusals) > 0 {
		changes := updated.countStates(subset)
		changes.addCounts(r.countStates(subset), -1)
		return changes
	}
	var confirmed [len(r.awaited)]int
	for level, before := range r.awaited {
		for i, word := range before[:min(len(before), len(subset))] {
			confirmed[level] += bits.OnesCount64(word & subset[i] &^ getWord(updated.awaited[level], i))
		}
	}
	return Counts{Delivered: confirmed[LevelDelivered], Pending: -confirmed[LevelDelivered], Applied: confirmed[LevelApplied]}
}

func getWord(set memberset.Set, index int) uint64 {
	if index < len(set) {
		return set[index]
	}
	return 0
}

// withConfirmation returns the receipts after members have confirmed at level and the levels below it.
func (r *receipts) withConfirmation(members memberset.Set, level Level) receipts {
	updated := *r
	if level == LevelApplied && r.awaited[LevelDelivered].Equal(r.awaited[LevelApplied]) {
		remaining := r.awaited[LevelApplied].Difference(members)
		updated.awaited = levelSets{remaining, remaining}
		return updated
	}
	for lower := range level + 1 {
		if updated.awaited[lower].Intersects(members) {
			updated.awaited[lower] = updated.awaited[lower].Difference(members)
		}
	}
	return updated
}

// withRefusal returns the receipts after those of members that are pending are refused.
func (r *receipts) withRefusal(members memberset.Set, reason Reason, detail string) receipts {
	refused := members.Intersection(r.getPending())
	if refused.IsEmpty() {
		return *r
	}
	updated := *r
	if reason != ReasonExpired {
		updated = r.withConfirmation(refused, LevelApplied)
	}
	position := r.searchRefusal(reason, detail)
	if position < 0 && len(r.refusals) >= maxRefusalCount {
		detail = ""
		position = r.searchRefusal(reason, detail)
	}
	if position < 0 {
		updated.refusals = append(slices.Clip(r.refusals), Refusal{Reason: reason, Detail: detail, Members: refused})
		return updated
	}
	refused.AddAll(r.refusals[position].Members)
	updated.refusals = slices.Clone(r.refusals)
	updated.refusals[position].Members = refused
	return updated
}

func (r *receipts) searchRefusal(reason Reason, detail string) int {
	return slices.IndexFunc(r.refusals, func(refusal Refusal) bool { return refusal.Reason == reason && refusal.Detail == detail })
}

func (r *receipts) isEqual(other *receipts) bool {
	return r.awaited[LevelApplied].Equal(other.awaited[LevelApplied]) && r.hasSameDeliveries(other)
}

// hasSameDeliveries reports whether r and other differ at most in who has applied the message.
func (r *receipts) hasSameDeliveries(other *receipts) bool {
	return r.awaited[LevelDelivered].Equal(other.awaited[LevelDelivered]) &&
		slices.EqualFunc(r.refusals, other.refusals, func(a, b Refusal) bool {
			return a.Reason == b.Reason && a.Detail == b.Detail && a.Members.Equal(b.Members)
		})
}
