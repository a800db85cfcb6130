package messages

import (
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// matchesAnswer reports whether the answer of target confirms the required targets that were frozen on its gossiped roster.
// A frozen one that the answer lacks matters only if its receipt could replace that of another.
// That includes a removed one with a receipt in states, because the answer does not say whether the removal preceded the acceptance.
func (r *resolution) matchesAnswer(target *core.Site, answer protocol.SiteTargets, frozen memberset.Set, states *Receipts) bool {
	if !r.threshold.RequiresAll() && states.CountStates(frozen.Difference(answer.Required)).Delivered > 0 {
		return false
	}
	required := answer.WithoutRemoved(target.Index.Removed()).Required
	return (r.hasCountThreshold() || required.IsSubsetOf(frozen)) && (r.threshold.RequiresAll() || frozen.Difference(target.Index.Removed()).IsSubsetOf(required))
}

// withVerifiedRequired keeps target among the unverified sites, but lets the message complete without it.
func (r *resolution) withVerifiedRequired(target *core.Site) *resolution {
	updated := *r
	updated.unresolved = slices.Clone(r.unresolved)
	answered := &updated.unresolved[r.searchSite(target)]
	answered.canRequire, answered.isOutdated = false, true
	return &updated
}

// hasOnlyOutdatedSites reports whether every site has answered, and at least one stays unverified.
func (r *resolution) hasOnlyOutdatedSites() bool {
	return len(r.unresolved) > 0 && !slices.ContainsFunc(r.unresolved, func(u unresolvedSite) bool { return !u.isOutdated })
}

// revealsTarget reports whether answer has a target that is not among those that were frozen on rosterVersion.
func (s *Store) revealsTarget(target *core.Site, answer protocol.SiteTargets, rosterVersion uint64, frozen memberset.Set) bool {
	return !answer.WithoutRemoved(target.Index.Removed()).Targets.IsSubsetOf(s.OmitReplaced(target, rosterVersion, frozen))
}

// compareAnswer returns current after the answer of the site of d, or nil if that shows a further required target which the threshold depends on.
func (s *Store) compareAnswer(current *resolution, d destination, answer protocol.SiteTargets, states *Receipts) *resolution {
	frozen, hasEveryTarget := s.OmitReplaced(d.site, d.rosterVersion, d.Required), !s.revealsTarget(d.site, answer, d.rosterVersion, d.Targets)
	switch isMatch := current.matchesAnswer(d.site, answer, frozen, states); {
	case isMatch && hasEveryTarget:
		return current.withoutSite(d.site)
	case isMatch:
		return current.withVerifiedRequired(d.site)
	case !current.mayHaveExcess || !current.hasCountThreshold() && !answer.WithoutRemoved(d.site.Index.Removed()).Required.IsSubsetOf(frozen):
		return nil
	}
	updated := current.withVerifiedRequired(d.site)
	answered := &updated.unresolved[current.searchSite(d.site)]
	answered.canRequire, answered.confirmed, answered.hasEveryTarget = true, frozen.Intersection(answer.Required), hasEveryTarget
	answered.transfer = protocol.TransferCheck{}
	return updated
}

// isRedundant reports whether the verification of e has succeeded in every site.
func (r *resolution) isRedundant(e *Entry) bool {
	return len(r.unresolved) == 0 && e.findSelectionFailure(int(e.RequiredCount)) == ""
}

// verifyTargets compares the answer of target, for which e waits, with the targets that were frozen on its gossiped roster.
func (s *Store) verifyTargets(e *Entry, target *core.Site, answer protocol.SiteTargets) {
	current := e.Progress.GetResolution()
	slot := current.unresolved[current.searchSite(target)].slot
	d := e.getView().getDelivery(slot)
	updated := s.compareAnswer(current, destination{site: target, Audience: d.Record.Audience, rosterVersion: d.rosterVersion}, answer, d.Receipts)
	if updated == nil {
		s.closeResolution(e, protocol.FailureRosterOutdated)
		return
	}
	s.Unverified.removeEntry(e, target)
	others := s.editProgress(e).otherSites
	others.resolution = updated
	if others.resolution.hasOnlyOutdatedSites() {
		s.closeResolution(e, protocol.FailureRosterOutdated)
	} else if !others.resolution.IsOpen() {
		s.recordUnresolvedSites(e, audit.StateVerified)
	}
	if others.resolution.isRedundant(e) {
		// The weight of the message changes.
		s.Recent.removeEntry(e)
		others.resolution = nil
		s.Recent.addEntry(e.getView())
	}
	s.recordCompletion(e)
	s.InvalidateClearances()
	s.messageObserver.HandleMessageChange(e)
}
