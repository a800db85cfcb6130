package ledger

import (
	"slices"

	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/labelselector"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// Bounds of the cache of parsed selectors. A full cache is emptied.
const (
	maxCachedSelectorCount  = 1024
	maxCachedSelectorLength = 512
)

// selectorCache maps the text of a selector to its parsed form.
type selectorCache = map[string]*labelselector.Selector

func (s *siteTable) parseSelector(parameter, text string) (*labelselector.Selector, *Error) {
	if selector := s.selectors[text]; selector != nil {
		return selector, nil
	}
	selector, err := labelselector.Parse(text)
	if err != nil {
		return nil, errorf(Invalid, parameter, "%s: %v", parameter, err)
	}
	if len(s.selectors) >= maxCachedSelectorCount {
		clear(s.selectors)
	}
	if len(text) <= maxCachedSelectorLength {
		s.selectors[text] = selector
	}
	return selector, nil
}

// selection is the pair of selectors of a publish. require is nil if every target is required.
type selection struct {
	to, require *labelselector.Selector
}

func (s *siteTable) parseSelection(to, require string) (parsed selection, err *Error) {
	if parsed.to, err = s.parseSelector("to", to); err == nil && require != "" {
		parsed.require, err = s.parseSelector("require", require)
	}
	return parsed, err
}

// checkNames rejects undeclared sites and zones. require can select only within the sites that to allows.
func (l selection) checkNames(sites []*site) *selectorNameError {
	fleet := make([]*roster.Roster, len(sites))
	for i, known := range sites {
		fleet[i] = known.getRoster()
	}
	if err := l.to.CheckNames(fleet, fleet); err != nil {
		return &selectorNameError{parameter: "to", cause: err, scope: selection{to: l.to}}
	}
	if l.require == nil {
		return nil
	}
	targeted := slices.DeleteFunc(slices.Clone(fleet), func(r *roster.Roster) bool { return !l.to.AllowsSite(r.Site) })
	if err := l.require.CheckNames(fleet, targeted); err != nil {
		return &selectorNameError{parameter: "require", cause: err, scope: l}
	}
	return nil
}

func (l selection) usesZone() bool {
	return l.to.UsesZone() || l.require != nil && l.require.UsesZone()
}

func (l selection) usesLabels() bool {
	return l.to.UsesLabels() || l.require != nil && l.require.UsesLabels()
}

// dependsOnPositions reports whether the result in target can differ with the positions there.
func (l selection) dependsOnPositions(target *site) bool {
	if l.to.UsesZone() {
		return !l.to.SelectIgnoringZone(target.index, target.index.Live()).IsEmpty()
	}
	return l.require != nil && l.require.UsesZone() && l.canRequire(target)
}

// canRequire reports whether a member of target would be required in a suitable position.
func (l selection) canRequire(target *site) bool {
	candidates := l.to.SelectIgnoringZone(target.index, target.index.Live())
	if l.require != nil {
		candidates = l.require.SelectIgnoringZone(target.index, candidates)
	}
	return !candidates.IsEmpty()
}

func (l selection) selectSiteTargets(target *site, zones map[string]memberset.Set) SiteTargets {
	return l.selectAmong(target, zones, target.index.Live())
}

func (l selection) selectAmong(target *site, zones map[string]memberset.Set, candidates memberset.Set) SiteTargets {
	targets := l.to.Select(target.index, zones, candidates)
	required := targets
	if l.require != nil && !targets.IsEmpty() {
		required = l.require.Select(target.index, zones, targets)
	}
	return SiteTargets{Site: target.name, RosterVersion: target.getRoster().Version, Targets: targets, Required: required}
}

func (t SiteTargets) getAudience() feed.Audience {
	return feed.Audience{Targets: t.Targets, Required: t.Required}
}

// withoutRemoved omits the members whose removal is already imported, which would stay pending until expiry.
func (t SiteTargets) withoutRemoved(removed memberset.Set) SiteTargets {
	t.Targets = t.Targets.Difference(removed)
	t.Required = t.Required.Intersection(t.Targets)
	return t
}

// listAllowedSites returns the sites in which parsed.to, whose text is to, can match a member.
func (s *siteTable) listAllowedSites(to string, parsed selection) []*site {
	key := allowedSitesKey{to: to, siteCount: len(s.sites)}
	allowed, isCached := s.allowedSites[key]
	if isCached {
		return allowed
	}
	allowed = slices.DeleteFunc(slices.Clone(s.sites), func(target *site) bool { return !parsed.to.AllowsSite(target.name) })
	if len(s.allowedSites) >= maxCachedSelectorCount {
		clear(s.allowedSites)
	}
	if len(to) <= maxCachedSelectorLength {
		s.allowedSites[key] = allowed
	}
	return allowed
}

// allowedSitesKey has a count because sites are added, and never removed.
type allowedSitesKey struct {
	to        string
	siteCount int
}

// selectTargets returns the targets of request in each site that has any, or is unresolved or unverified.
func (s *memberRegistry) selectTargets(request *Publish) ([]SiteTargets, *Error) {
	selectors, err := s.parseSelection(request.To, request.Require)
	if err != nil {
		return nil, err
	}
	if err := selectors.checkNames(s.sites); err != nil {
		return nil, s.convertNameError(request, err)
	}
	if request.ResendOf != "" {
		return s.selectMissedTargets(request, selectors)
	}
	remote := remoteSelection{selection: selectors}
	if len(s.sites) > 1 {
		remote = s.newRemoteSelection(selectors, request.Resolved)
		if err := remote.checkSiteCount(len(s.sites)); err != nil {
			return nil, err
		}
	}
	var selected []SiteTargets
	for _, target := range s.listAskedSites(request.To, &remote) {
		var inSite SiteTargets
		if target == s.own {
			inSite = s.selectOwnTargets(selectors)
		} else {
			inSite = remote.selectRemoteTargets(target, request.Threshold)
		}
		if inSite.awaitsAnswer() || !inSite.Targets.IsEmpty() {
			selected = append(selected, inSite)
		}
	}
	deferUnverifiedSites(selected)
	s.addTransferChecks(&remote, selected, request.Threshold)
	return selected, nil
}

func (s *siteTable) listSitesToResolve(request *Publish) []string {
	selectors, err := s.parseSelection(request.To, request.Require)
	if err != nil {
		return nil
	}
	var names []string
	if len(s.sites) > 1 {
		if nameErr := selectors.checkNames(s.sites); nameErr != nil {
			names = s.listSitesThatMayKnowName(nameErr)
		}
	}
	nameCheckSites := names
	needsAnswer, remote := selectors.dependsOnPositions, s.newRemoteSelection(selectors, nil)
	if request.ResendOf != "" {
		needsAnswer = func(target *site) bool { return s.needsResendAnswer(request, selectors, target) }
	} else if len(s.sites) > 1 {
		if len(request.Resolved) > 0 {
			remote = s.newRemoteSelection(selectors, request.Resolved)
		}
		needsAnswer = func(target *site) bool { return remote.namedTargets.mayExceed(target, nil) }
	}
	for _, target := range s.listAskedSites(request.To, &remote) {
		if target != s.own && needsAnswer(target) && !slices.Contains(nameCheckSites, target.name) {
			names = append(names, target.name)
		}
	}
	return names
}

func (s *memberRegistry) resolveTargets(request *Resolve) (*SiteTargets, *Error) {
	selectors, err := s.parseSelection(request.To, request.Require)
	if err != nil {
		return nil, err
	}
	answer := s.selectOwnTargets(selectors)
	answer.SiteCount, answer.RequiredKeySum = len(s.sites), sumFingerprints(s.own.getRoster(), answer.Required)
	answer.NamedMembers = selectors.selectNamedMembers(s.own)
	return &answer, nil
}

// selectOwnTargets includes each member that matches by any of its concurrent position reports.
func (s *memberRegistry) selectOwnTargets(selectors selection) SiteTargets {
	var possible, certain map[string]memberset.Set
	if selectors.to.UsesZone() || selectors.require != nil && selectors.require.UsesZone() {
		possible, certain = s.members.computeZoneBounds()
	}
	targets := selectors.to.SelectPossible(s.own.index, possible, certain, s.own.index.Live())
	required := targets
	if selectors.require != nil && !targets.IsEmpty() {
		required = selectors.require.SelectPossible(s.own.index, possible, certain, targets)
	}
	return SiteTargets{Site: s.own.name, RosterVersion: s.own.getRoster().Version, Targets: targets, Required: required}
}
