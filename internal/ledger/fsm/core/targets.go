package core

import (
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/labelselector"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// CheckFullSites refuses a publish that has, or may get, a target in one of fullSites.
func (s *StateCore) CheckFullSites(request *protocol.Publish, targets []protocol.SiteTargets, fullSites []string) *protocol.Error {
	for _, inSite := range targets {
		if (inSite.IsUnresolved || !inSite.Targets.IsEmpty()) && slices.Contains(fullSites, inSite.Site) {
			return protocol.Errorf(protocol.NoCapacity, "to", "the relays of site %s have no memory for more %s messages from site %s; shorten retention, or raise max_message_memory there",
				inSite.Site, request.Priority, s.SiteName)
		}
	}
	return nil
}

// Bounds of the cache of parsed selectors. A full cache is emptied.
const (
	maxCachedSelectorCount = 1024
	maxCachedSelectorBytes = 2 << 20
	// maxAllowedSitesKeyLength bounds a selector whose allowed sites are cached too.
	maxAllowedSitesKeyLength = 512
)

// selectorCache maps the text of a selector to its parsed form.
type selectorCache = map[string]*labelselector.Selector

// ParseSelector caches its results. An error names parameter.
func (s *SiteTable) ParseSelector(parameter, text string) (*labelselector.Selector, *protocol.Error) {
	if selector := s.selectors[text]; selector != nil {
		return selector, nil
	}
	selector, err := labelselector.Parse(text)
	if err != nil {
		return nil, protocol.Errorf(protocol.Invalid, parameter, "%s: %v", parameter, err)
	}
	if len(s.selectors) >= maxCachedSelectorCount || s.selectorBytes+len(text) > maxCachedSelectorBytes {
		clear(s.selectors)
		s.selectorBytes = 0
	}
	s.selectors[text], s.selectorBytes = selector, s.selectorBytes+len(text)
	return selector, nil
}

// Selection is the pair of selectors of a publish. require is nil if every target is required.
type Selection struct {
	To, Require *labelselector.Selector
}

// ParseSelection parses both selectors of a publish. require may be empty.
func (s *SiteTable) ParseSelection(to, require string) (parsed Selection, err *protocol.Error) {
	if parsed.To, err = s.ParseSelector("to", to); err == nil && require != "" {
		parsed.Require, err = s.ParseSelector("require", require)
	}
	return parsed, err
}

// CheckNames rejects undeclared sites and zones. require can select only within the sites that to allows.
func (l Selection) CheckNames(sites []*Site) *selectorNameError {
	fleet := make([]*roster.Roster, len(sites))
	for i, known := range sites {
		fleet[i] = known.GetRoster()
	}
	if err := l.To.CheckNames(fleet, fleet); err != nil {
		return &selectorNameError{parameter: "to", cause: err, scope: Selection{To: l.To}}
	}
	if l.Require == nil {
		return nil
	}
	targeted := slices.DeleteFunc(slices.Clone(fleet), func(r *roster.Roster) bool { return !l.To.AllowsSite(r.Site) })
	if err := l.Require.CheckNames(fleet, targeted); err != nil {
		return &selectorNameError{parameter: "require", cause: err, scope: l}
	}
	return nil
}

func (l Selection) usesZone() bool {
	return l.To.UsesZone() || l.Require != nil && l.Require.UsesZone()
}

func (l Selection) usesLabels() bool {
	return l.To.UsesLabels() || l.Require != nil && l.Require.UsesLabels()
}

// dependsOnPositions reports whether the result in target can differ with the positions there.
func (l Selection) dependsOnPositions(target *Site) bool {
	if l.To.UsesZone() {
		return !l.To.SelectIgnoringZone(target.Index, target.Index.Live()).IsEmpty()
	}
	return l.Require != nil && l.Require.UsesZone() && l.canRequire(target)
}

// canRequire reports whether a member of target would be required in a suitable position.
func (l Selection) canRequire(target *Site) bool {
	candidates := l.To.SelectIgnoringZone(target.Index, target.Index.Live())
	if l.Require != nil {
		candidates = l.Require.SelectIgnoringZone(target.Index, candidates)
	}
	return !candidates.IsEmpty()
}

// SelectSiteTargets evaluates the selectors on the live members of target, whose positions are zones.
func (l Selection) SelectSiteTargets(target *Site, zones map[string]memberset.Set) protocol.SiteTargets {
	return l.selectAmong(target, zones, target.Index.Live())
}

func (l Selection) selectAmong(target *Site, zones map[string]memberset.Set, candidates memberset.Set) protocol.SiteTargets {
	targets := l.To.Select(target.Index, zones, candidates)
	required := targets
	if l.Require != nil && !targets.IsEmpty() {
		required = l.Require.Select(target.Index, zones, targets)
	}
	return protocol.SiteTargets{Site: target.Name, RosterVersion: target.GetRoster().Version, Targets: targets, Required: required}
}

// listAllowedSites returns the sites in which parsed.to, whose text is to, can match a member.
func (s *SiteTable) listAllowedSites(to string, parsed Selection) []*Site {
	key := allowedSitesKey{to: to, siteCount: len(s.Sites)}
	allowed, isCached := s.allowedSites[key]
	if isCached {
		return allowed
	}
	allowed = slices.DeleteFunc(slices.Clone(s.Sites), func(target *Site) bool { return !parsed.To.AllowsSite(target.Name) })
	if len(s.allowedSites) >= maxCachedSelectorCount {
		clear(s.allowedSites)
	}
	if len(to) <= maxAllowedSitesKeyLength {
		s.allowedSites[key] = allowed
	}
	return allowed
}

// allowedSitesKey has a count because sites are added, and never removed.
type allowedSitesKey struct {
	to        string
	siteCount int
}

// ListSitesToResolve returns the other sites whose answers the targets of request depend on.
func (s *SiteTable) ListSitesToResolve(request *protocol.Publish) []string {
	selectors, err := s.ParseSelection(request.To, request.Require)
	if err != nil {
		return nil
	}
	var names []string
	if len(s.Sites) > 1 {
		if nameErr := selectors.CheckNames(s.Sites); nameErr != nil {
			names = s.listSitesThatMayKnowName(nameErr)
		}
	}
	nameCheckSites := names
	needsAnswer, remote := selectors.dependsOnPositions, s.NewRemoteSelection(selectors, nil)
	if request.ResendOf != "" {
		needsAnswer = func(target *Site) bool { return s.needsResendAnswer(request, selectors, target) }
	} else if len(s.Sites) > 1 {
		if len(request.Resolved) > 0 {
			remote = s.NewRemoteSelection(selectors, request.Resolved)
		}
		needsAnswer = func(target *Site) bool { return remote.namedTargets.mayExceed(target, nil) }
	}
	for _, target := range s.ListAskedSites(request.To, &remote) {
		if target != s.Own && needsAnswer(target) && !slices.Contains(nameCheckSites, target.Name) {
			names = append(names, target.Name)
		}
	}
	return names
}
