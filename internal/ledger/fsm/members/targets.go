package members

import (
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// SelectTargets returns the targets of request in each site that has any, or is unresolved or unverified.
func (s *MemberRegistry) SelectTargets(request *protocol.Publish) ([]protocol.SiteTargets, *protocol.Error) {
	selectors, err := s.ParseSelection(request.To, request.Require)
	if err != nil {
		return nil, err
	}
	if err := selectors.CheckNames(s.Sites); err != nil {
		return nil, s.ConvertNameError(request, err)
	}
	if request.ResendOf != "" {
		return s.SelectMissedTargets(request, selectors)
	}
	remote := core.RemoteSelection{Selection: selectors}
	if len(s.Sites) > 1 {
		remote = s.NewRemoteSelection(selectors, request.Resolved)
		if err := remote.CheckSiteCount(len(s.Sites)); err != nil {
			return nil, err
		}
	}
	var selected []protocol.SiteTargets
	for _, target := range s.ListAskedSites(request.To, &remote) {
		var inSite protocol.SiteTargets
		if target == s.Own {
			inSite = s.selectOwnTargets(selectors)
		} else {
			inSite = remote.SelectRemoteTargets(target, request.Threshold)
		}
		if inSite.AwaitsAnswer() || !inSite.Targets.IsEmpty() {
			selected = append(selected, inSite)
		}
	}
	deferUnverifiedSites(selected)
	s.AddTransferChecks(&remote, selected, request.Threshold)
	return selected, nil
}

// ResolveTargets evaluates the selectors of another site's publish on the own members.
func (s *MemberRegistry) ResolveTargets(request *protocol.Resolve) (*protocol.SiteTargets, *protocol.Error) {
	selectors, err := s.ParseSelection(request.To, request.Require)
	if err != nil {
		return nil, err
	}
	answer := s.selectOwnTargets(selectors)
	answer.SiteCount, answer.RequiredKeySum = len(s.Sites), protocol.SumFingerprints(s.Own.GetRoster(), answer.Required)
	answer.NamedMembers = selectors.SelectNamedMembers(s.Own)
	return &answer, nil
}

// selectOwnTargets includes each member that matches by any of its concurrent position reports.
func (s *MemberRegistry) selectOwnTargets(selectors core.Selection) protocol.SiteTargets {
	var possible, certain map[string]memberset.Set
	if selectors.To.UsesZone() || selectors.Require != nil && selectors.Require.UsesZone() {
		possible, certain = s.Members.computeZoneBounds()
	}
	targets := selectors.To.SelectPossible(s.Own.Index, possible, certain, s.Own.Index.Live())
	required := targets
	if selectors.Require != nil && !targets.IsEmpty() {
		required = selectors.Require.SelectPossible(s.Own.Index, possible, certain, targets)
	}
	return protocol.SiteTargets{Site: s.Own.Name, RosterVersion: s.Own.GetRoster().Version, Targets: targets, Required: required}
}

// deferUnverifiedSites makes every silent site unresolved if one is, since a message has only one kind of resolution.
func deferUnverifiedSites(selected []protocol.SiteTargets) {
	if !core.HasUnresolvedSite(selected) {
		return
	}
	for i, inSite := range selected {
		if inSite.MayLackTargets {
			selected[i] = protocol.SiteTargets{Site: inSite.Site, IsUnresolved: true, CanRequire: inSite.CanRequire}
		}
	}
}
