package core

import (
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/labelselector"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// A gossiped roster can be of any age, so only a site's own ledger can state that no further member matches.
// If that ledger is silent, a message without a zone selector goes to the members of the gossiped roster,
// and cannot complete until the site has verified them. See journal/bugs/history-2-outdated-roster.md.

// namedMembers has, by site, every member that a selector can match. It is nil if any site may have another.
type namedMembers map[*Site]memberset.Set

// locateNames returns nil if names is nil, or one of them belongs to no member, or may have an unknown namesake.
// That cannot be if selectors allow only the member's own site.
// A site whose answer is newer than its gossiped roster may have transferred a member that the answer lacks.
func (s *SiteTable) locateNames(names []string, answers []protocol.SiteTargets, selectors ...*labelselector.Selector) namedMembers {
	if names == nil {
		return nil
	}
	located, isLocated := namedMembers{}, make([]bool, len(names))
	for _, home := range s.Sites {
		members := home.Index.Live()
		if answer := findAnswer(answers, home); answer != nil {
			members = members.Intersection(home.ListPresentMembers(*answer))
		}
		var named memberset.Set
		for i, name := range names {
			if index, found := home.Index.FindLatest(name); found && members.Contains(index) {
				if s.isNameUnchecked(home, index) && !slices.ContainsFunc(selectors, home.isOnlySiteOf) {
					return nil
				}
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

// isOnlySiteOf reports whether selector, which may be nil, lists only the site s.
func (s *Site) isOnlySiteOf(selector *labelselector.Selector) bool {
	return selector != nil && slices.Equal(selector.ListValues(roster.SiteKey), []string{s.Name})
}

// mayExceed reports whether target can have a matching member that is not in known.
func (n namedMembers) mayExceed(target *Site, known memberset.Set) bool {
	return n == nil || !n[target].IsSubsetOf(known)
}

func findAnswer(answers []protocol.SiteTargets, target *Site) *protocol.SiteTargets {
	if index := slices.IndexFunc(answers, func(answer protocol.SiteTargets) bool { return answer.Site == target.Name }); index >= 0 {
		return &answers[index]
	}
	return nil
}

// RemoteSelection selects the targets of one publish in the other sites.
type RemoteSelection struct {
	Selection
	answers                     []protocol.SiteTargets
	namedTargets, namedRequired namedMembers
	// locatedTargets and locatedRequired are those two if no silent site has transferred a named member.
	locatedTargets, locatedRequired namedMembers
	// requiresOnlyOwnSite means that require lists no other site, so no unknown transfer adds a required target.
	requiresOnlyOwnSite bool
}

// NewRemoteSelection ignores the answers that are outdated.
func (s *SiteTable) NewRemoteSelection(selectors Selection, answers []protocol.SiteTargets) RemoteSelection {
	if slices.ContainsFunc(answers, s.IsAnswerOutdated) {
		answers = slices.DeleteFunc(slices.Clone(answers), s.IsAnswerOutdated)
	}
	remote := RemoteSelection{
		Selection: selectors, answers: answers,
		locatedTargets:  s.locateNames(selectors.To.ListValues(roster.NameKey), answers, selectors.To),
		locatedRequired: s.locateNames(selectors.listRequiredNames(), answers, selectors.To, selectors.Require),
	}
	remote.namedTargets, remote.namedRequired = remote.locatedTargets, remote.locatedRequired
	remote.requiresOnlyOwnSite = s.Own.isOnlySiteOf(selectors.Require)
	for _, home := range s.Sites {
		if home == s.Own {
			continue
		}
		// A named member that is not frozen in its silent site may have been transferred to any other.
		if check := remote.findUnfrozenMembers(home); !check.MayBeRequired.IsEmpty() {
			remote.namedTargets, remote.namedRequired = nil, nil
		} else if !check.Named.IsEmpty() {
			remote.namedTargets = nil
		}
	}
	return remote
}

// SelectRemoteTargets uses the answer of target, or else its gossiped roster, and says what the result may lack.
func (l *RemoteSelection) SelectRemoteTargets(target *Site, threshold protocol.Threshold) protocol.SiteTargets {
	if answer := findAnswer(l.answers, target); answer != nil {
		return answer.WithoutRemoved(target.Index.Removed())
	}
	if l.usesZone() {
		if canRequire := l.mayLackRequired(target, nil); canRequire || l.To.UsesZone() && l.namedTargets.mayExceed(target, nil) {
			return protocol.SiteTargets{Site: target.Name, IsUnresolved: true, CanRequire: canRequire}
		}
	}
	gossiped := l.SelectSiteTargets(target, nil)
	// The receipt of a member that was removed or has lost its label must not replace that of another, or be the only one.
	mayHaveExcess := (!threshold.RequiresAll() || l.usesLabels()) && !gossiped.Required.IsEmpty()
	gossiped.CanRequire = mayHaveExcess || l.mayLackRequired(target, gossiped.Required)
	gossiped.MayLackTargets = l.To.AllowsSite(target.Name) && l.namedTargets.mayExceed(target, gossiped.Targets)
	return gossiped
}

// HasUnresolvedSite reports whether the targets in one of the selected sites are still unknown.
func HasUnresolvedSite(selected []protocol.SiteTargets) bool {
	return slices.ContainsFunc(selected, func(inSite protocol.SiteTargets) bool { return inSite.IsUnresolved })
}

func (l *RemoteSelection) mayLackRequired(target *Site, required memberset.Set) bool {
	return l.MayRequireInNewSite() || (l.Require == nil || l.Require.AllowsSite(target.Name)) && l.namedTargets.mayExceed(target, required) && l.namedRequired.mayExceed(target, required)
}

// MayRequireInNewSite reports whether a site that this ledger does not know could have a required target.
func (l *RemoteSelection) MayRequireInNewSite() bool {
	return l.namedTargets == nil && l.namedRequired == nil &&
		l.To.ListValues(roster.SiteKey) == nil && (l.Require == nil || l.Require.ListValues(roster.SiteKey) == nil)
}

// ListAskedSites includes the sites that the selectors exclude if those may have added a site that they do not.
func (s *SiteTable) ListAskedSites(to string, remote *RemoteSelection) []*Site {
	if len(s.Sites) > 1 && remote.MayRequireInNewSite() {
		return s.Sites
	}
	return s.listAllowedSites(to, remote.Selection)
}

// CheckSiteCount fails until gossip has brought each site that an answer has revealed.
func (l *RemoteSelection) CheckSiteCount(siteCount int) *protocol.Error {
	for i := range l.answers {
		if answer := &l.answers[i]; answer.SiteCount > siteCount && l.MayRequireInNewSite() {
			return protocol.Errorf(protocol.Unavailable, "to", "site %s knows %d sites, and this ledger has the rosters of only %d so far", answer.Site, answer.SiteCount, siteCount)
		}
	}
	return nil
}
