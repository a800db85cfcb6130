package resolution

import (
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/receipts"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// HasCountThreshold reports whether the message needs a number of receipts that no further required target can change.
func (r *State) HasCountThreshold() bool {
	return r != nil && r.Threshold.Count > 0
}

// HasFinalThreshold reports whether no answer of a site can raise the number of receipts that the message needs.
func (r *State) HasFinalThreshold() bool {
	return r.HasCountThreshold() || r.CanRequire() && !r.LacksSite() &&
		!slices.ContainsFunc(r.Unresolved, func(u Site) bool { return u.CanRequire && !u.IsOutdated })
}

// MatchesAnswer reports whether the answer of target confirms the required targets that were frozen on its gossiped roster.
// A frozen one that the answer lacks matters only if its receipt could replace that of another.
// That includes a removed one with a receipt in states, because the answer does not say whether the removal preceded the acceptance.
func (r *State) MatchesAnswer(target *core.Site, answer protocol.SiteTargets, frozen memberset.Set, states *receipts.State) bool {
	if !r.Threshold.RequiresAll() && states.CountStates(frozen.Difference(answer.Required)).Delivered > 0 {
		return false
	}
	required := answer.WithoutRemoved(target.Index.Removed()).Required
	return (r.HasCountThreshold() || required.IsSubsetOf(frozen)) && (r.Threshold.RequiresAll() || frozen.Difference(target.Index.Removed()).IsSubsetOf(required))
}

// WithExcess counts the members of frozen that the answer of target lacks. Under the threshold all, their receipts replace
// no other, but must not complete a message that has no further match. It may be complete already if it does not need target.
func (r *State) WithExcess(target *core.Site, answer protocol.SiteTargets, frozen *feed.Audience) *State {
	lacking := Excess{TargetCount: frozen.Targets.Difference(answer.Targets).Len(), RequiredCount: frozen.Required.Difference(answer.Required).Len()}
	if lacking == (Excess{}) || !r.MayHaveExcess || !r.Threshold.RequiresAll() || !r.Unresolved[r.SearchSite(target)].CanRequire {
		return r
	}
	updated := *r
	updated.Excess = Excess{TargetCount: r.Excess.TargetCount + lacking.TargetCount, RequiredCount: r.Excess.RequiredCount + lacking.RequiredCount}
	return &updated
}

// WithVerifiedRequired keeps target among the unverified sites, but lets the message complete without it.
func (r *State) WithVerifiedRequired(target *core.Site) *State {
	updated := *r
	updated.Unresolved = slices.Clone(r.Unresolved)
	answered := &updated.Unresolved[r.SearchSite(target)]
	answered.CanRequire, answered.IsOutdated = false, true
	return &updated
}

// HasOnlyOutdatedSites reports whether every site has answered, and at least one stays unverified.
func (r *State) HasOnlyOutdatedSites() bool {
	return len(r.Unresolved) > 0 && !slices.ContainsFunc(r.Unresolved, func(u Site) bool { return !u.IsOutdated })
}
