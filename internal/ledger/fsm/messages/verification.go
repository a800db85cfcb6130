package messages

import (
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/receipts"
	"github.com/kernwick/kernwick/internal/ledger/fsm/resolution"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// revealsTarget reports whether answer has a target that is not among those that were frozen on rosterVersion.
func (s *Store) revealsTarget(target *core.Site, answer protocol.SiteTargets, rosterVersion uint64, frozen memberset.Set) bool {
	return !answer.WithoutRemoved(target.Index.Removed()).Targets.IsSubsetOf(s.OmitReplaced(target, rosterVersion, frozen))
}

// compareAnswer returns current after the answer of the site of d, or nil if that shows a further required target which the threshold depends on.
func (s *Store) compareAnswer(current *resolution.State, d destination, answer protocol.SiteTargets, states *receipts.State) *resolution.State {
	frozen, hasEveryTarget := s.OmitReplaced(d.site, d.rosterVersion, d.Required), !s.revealsTarget(d.site, answer, d.rosterVersion, d.Targets)
	switch isMatch := current.MatchesAnswer(d.site, answer, frozen, states); {
	case isMatch && hasEveryTarget:
		return current.WithExcess(d.site, answer, d.Audience).WithoutSite(d.site)
	case isMatch:
		return current.WithExcess(d.site, answer, d.Audience).WithVerifiedRequired(d.site)
	case !current.MayHaveExcess || !current.HasCountThreshold() && !answer.WithoutRemoved(d.site.Index.Removed()).Required.IsSubsetOf(frozen):
		return nil
	}
	updated := current.WithVerifiedRequired(d.site)
	answered := &updated.Unresolved[current.SearchSite(d.site)]
	answered.CanRequire, answered.Confirmed, answered.HasEveryTarget = true, frozen.Intersection(answer.Required), hasEveryTarget
	answered.Transfer = protocol.TransferCheck{}
	return updated
}

// isRedundantResolution reports whether the verification of e has succeeded in every site.
func (e *Entry) isRedundantResolution(r *resolution.State) bool {
	return len(r.Unresolved) == 0 && e.findSelectionFailure(int(e.RequiredCount)) == ""
}

// verifyTargets compares the answer of target, for which e waits, with the targets that were frozen on its gossiped roster.
func (s *Store) verifyTargets(e *Entry, target *core.Site, answer protocol.SiteTargets) {
	current := e.Progress.GetResolution()
	slot := current.Unresolved[current.SearchSite(target)].Slot
	d := e.getView().getDelivery(slot)
	updated := s.compareAnswer(current, destination{site: target, Audience: d.Record.Audience, rosterVersion: d.rosterVersion}, answer, d.Receipts)
	if updated == nil {
		s.closeResolution(e, protocol.FailureRosterOutdated)
		return
	}
	s.Unverified.removeEntry(e, target)
	others := s.editProgress(e).otherSites
	others.resolution = updated
	if others.resolution.HasOnlyOutdatedSites() {
		s.closeResolution(e, protocol.FailureRosterOutdated)
	} else if !others.resolution.IsOpen() {
		s.recordUnresolvedSites(e, audit.StateVerified)
	}
	if e.isRedundantResolution(others.resolution) {
		// The weight of the message changes.
		s.Recent.removeEntry(e)
		others.resolution = nil
		s.Recent.addEntry(e.getView())
	}
	s.recordCompletion(e)
	s.InvalidateClearances()
	s.messageObserver.HandleMessageChange(e)
}
