package ledger

import (
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// A gossiped roster can be of any age, so only a site's own ledger can state that no further member matches.
// If that ledger is silent, a message without a zone selector goes to the members of the gossiped roster,
// and cannot complete until the site has verified them. See journal/bugs/history-2-outdated-roster.md.

// namedMembers has, by site, every member that a selector can match. It is nil if any site may have another.
type namedMembers map[*site]memberset.Set

// locateNames returns nil if names is nil, or one of them belongs to no member. Names are unique in the fleet.
// A site whose answer is newer than its gossiped roster may have transferred a member that the answer lacks.
func (s *siteTable) locateNames(names []string, answers []SiteTargets) namedMembers {
	if names == nil {
		return nil
	}
	located, isLocated := namedMembers{}, make([]bool, len(names))
	for _, home := range s.sites {
		members := home.index.Live()
		if answer := findAnswer(answers, home); answer != nil {
			members = members.Intersection(home.listPresentMembers(*answer))
		}
		var named memberset.Set
		for i, name := range names {
			if index, found := home.index.FindLatest(name); found && members.Contains(index) {
				named.Add(index)
				located[home], isLocated[i] = named, true
			}
		}
	}
	if slices.Contains(isLocated, false) {
		return nil
	}
	return located
}

// mayExceed reports whether target can have a matching member that is not in known.
func (n namedMembers) mayExceed(target *site, known memberset.Set) bool {
	return n == nil || !n[target].IsSubsetOf(known)
}

func findAnswer(answers []SiteTargets, target *site) *SiteTargets {
	if index := slices.IndexFunc(answers, func(answer SiteTargets) bool { return answer.Site == target.name }); index >= 0 {
		return &answers[index]
	}
	return nil
}

// remoteSelection selects the targets of one publish in the other sites.
type remoteSelection struct {
	selection
	answers                     []SiteTargets
	namedTargets, namedRequired namedMembers
	// locatedTargets and locatedRequired are those two if no silent site has transferred a named member.
	locatedTargets, locatedRequired namedMembers
	// requiresOnlyOwnSite means that require lists no other site, so no unknown transfer adds a required target.
	requiresOnlyOwnSite bool
}

func (s *siteTable) newRemoteSelection(selectors selection, answers []SiteTargets) remoteSelection {
	if slices.ContainsFunc(answers, s.isAnswerOutdated) {
		answers = slices.DeleteFunc(slices.Clone(answers), s.isAnswerOutdated)
	}
	remote := remoteSelection{
		selection: selectors, answers: answers,
		locatedTargets: s.locateNames(selectors.to.ListValues(roster.NameKey), answers), locatedRequired: s.locateNames(selectors.listRequiredNames(), answers),
	}
	remote.namedTargets, remote.namedRequired = remote.locatedTargets, remote.locatedRequired
	remote.requiresOnlyOwnSite = selectors.require != nil && slices.Equal(selectors.require.ListValues(roster.SiteKey), []string{s.siteName})
	for _, home := range s.sites {
		if home == s.own {
			continue
		}
		// A named member that is not frozen in its silent site may have been transferred to any other.
		if check := remote.findUnfrozenMembers(home); !check.mayBeRequired.IsEmpty() {
			remote.namedTargets, remote.namedRequired = nil, nil
		} else if !check.named.IsEmpty() {
			remote.namedTargets = nil
		}
	}
	return remote
}

func (l *remoteSelection) selectRemoteTargets(target *site, threshold Threshold) SiteTargets {
	if answer := findAnswer(l.answers, target); answer != nil {
		return answer.withoutRemoved(target.index.Removed())
	}
	if l.usesZone() {
		if canRequire := l.mayLackRequired(target, nil); canRequire || l.to.UsesZone() && l.namedTargets.mayExceed(target, nil) {
			return SiteTargets{Site: target.name, isUnresolved: true, canRequire: canRequire}
		}
	}
	gossiped := l.selectSiteTargets(target, nil)
	// The receipt of a member that was removed or has lost its label must not replace that of another.
	mayHaveExcess := !threshold.requiresAll() && !gossiped.Required.IsEmpty()
	gossiped.canRequire = mayHaveExcess || l.mayLackRequired(target, gossiped.Required)
	gossiped.mayLackTargets = l.to.AllowsSite(target.name) && l.namedTargets.mayExceed(target, gossiped.Targets)
	return gossiped
}

// awaitsAnswer reports whether the site must still resolve or verify t.
func (t SiteTargets) awaitsAnswer() bool { return t.isUnresolved || t.canRequire || t.mayLackTargets }

func hasUnresolvedSite(selected []SiteTargets) bool {
	return slices.ContainsFunc(selected, func(inSite SiteTargets) bool { return inSite.isUnresolved })
}

// deferUnverifiedSites makes every silent site unresolved if one is, since a message has only one kind of resolution.
func deferUnverifiedSites(selected []SiteTargets) {
	if !hasUnresolvedSite(selected) {
		return
	}
	for i, inSite := range selected {
		if inSite.mayLackTargets {
			selected[i] = SiteTargets{Site: inSite.Site, isUnresolved: true, canRequire: inSite.canRequire}
		}
	}
}

func (l *remoteSelection) mayLackRequired(target *site, required memberset.Set) bool {
	return l.mayRequireInNewSite() || (l.require == nil || l.require.AllowsSite(target.name)) && l.namedTargets.mayExceed(target, required) && l.namedRequired.mayExceed(target, required)
}

// mayRequireInNewSite reports whether a site that this ledger does not know could have a required target.
func (l *remoteSelection) mayRequireInNewSite() bool {
	return l.namedTargets == nil && l.namedRequired == nil &&
		l.to.ListValues(roster.SiteKey) == nil && (l.require == nil || l.require.ListValues(roster.SiteKey) == nil)
}

// listAskedSites includes the sites that the selectors exclude if those may have added a site that they do not.
func (s *siteTable) listAskedSites(to string, remote *remoteSelection) []*site {
	if len(s.sites) > 1 && remote.mayRequireInNewSite() {
		return s.sites
	}
	return s.listAllowedSites(to, remote.selection)
}

// checkSiteCount fails until gossip has brought each site that an answer has revealed.
func (l *remoteSelection) checkSiteCount(siteCount int) *Error {
	for i := range l.answers {
		if answer := &l.answers[i]; answer.SiteCount > siteCount && l.mayRequireInNewSite() {
			return errorf(Unavailable, "to", "site %s knows %d sites, and this ledger has the rosters of only %d so far", answer.Site, answer.SiteCount, siteCount)
		}
	}
	return nil
}

// matchesAnswer reports whether the answer of target confirms the required targets that were frozen on its gossiped roster.
// A frozen one that the answer lacks matters only if its receipt could replace that of another.
// That includes a removed one with a receipt in states, because the answer does not say whether the removal preceded the acceptance.
func (r *resolution) matchesAnswer(target *site, answer SiteTargets, frozen memberset.Set, states *receipts) bool {
	if !r.threshold.requiresAll() && states.countStates(frozen.Difference(answer.Required)).Delivered > 0 {
		return false
	}
	required := answer.withoutRemoved(target.index.Removed()).Required
	return (r.hasCountThreshold() || required.IsSubsetOf(frozen)) && (r.threshold.requiresAll() || frozen.Difference(target.index.Removed()).IsSubsetOf(required))
}

// withVerifiedRequired keeps target among the unverified sites, but lets the message complete without it.
func (r *resolution) withVerifiedRequired(target *site) *resolution {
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
func (s *messageStore) revealsTarget(target *site, answer SiteTargets, rosterVersion uint64, frozen memberset.Set) bool {
	return !answer.withoutRemoved(target.index.Removed()).Targets.IsSubsetOf(s.omitReplaced(target, rosterVersion, frozen))
}

// compareAnswer returns current after the answer of the site of d, or nil if that shows a further required target which the threshold depends on.
func (s *messageStore) compareAnswer(current *resolution, d destination, answer SiteTargets, states *receipts) *resolution {
	frozen, hasEveryTarget := s.omitReplaced(d.site, d.rosterVersion, d.Required), !s.revealsTarget(d.site, answer, d.rosterVersion, d.Targets)
	switch isMatch := current.matchesAnswer(d.site, answer, frozen, states); {
	case isMatch && hasEveryTarget:
		return current.withoutSite(d.site)
	case isMatch:
		return current.withVerifiedRequired(d.site)
	case !current.mayHaveExcess || !current.hasCountThreshold() && !answer.withoutRemoved(d.site.index.Removed()).Required.IsSubsetOf(frozen):
		return nil
	}
	updated := current.withVerifiedRequired(d.site)
	answered := &updated.unresolved[current.searchSite(d.site)]
	answered.canRequire, answered.confirmed, answered.hasEveryTarget = true, frozen.Intersection(answer.Required), hasEveryTarget
	answered.transfer = transferCheck{}
	return updated
}

// isRedundant reports whether the verification of e has succeeded in every site.
func (r *resolution) isRedundant(e *entry) bool {
	return len(r.unresolved) == 0 && e.findSelectionFailure(int(e.requiredCount)) == ""
}

// verifyTargets compares the answer of target, for which e waits, with the targets that were frozen on its gossiped roster.
func (s *messageStore) verifyTargets(e *entry, target *site, answer SiteTargets) {
	current := e.progress.getResolution()
	slot := current.unresolved[current.searchSite(target)].slot
	d := e.getView().getDelivery(slot)
	updated := s.compareAnswer(current, destination{site: target, Audience: d.record.Audience, rosterVersion: d.rosterVersion}, answer, d.receipts)
	if updated == nil {
		s.endResolution(e, FailureRosterOutdated)
		return
	}
	s.unverified.removeEntry(e, target)
	others := s.editProgress(e).otherSites
	others.resolution = updated
	if others.resolution.hasOnlyOutdatedSites() {
		s.endResolution(e, FailureRosterOutdated)
	} else if !others.resolution.isOpen() {
		s.recordUnresolvedSites(e, audit.StateVerified)
	}
	if others.resolution.isRedundant(e) {
		// The weight of the message changes.
		s.recent.removeEntry(e)
		others.resolution = nil
		s.recent.addEntry(e.getView())
	}
	s.recordCompletion(e)
	s.invalidateClearances()
	s.messageObserver.handleMessageChange(e)
}
