package core

import (
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// A silent site may have transferred a named member to any other, so a message to names waits for the other
// sites too. That wait ends once the sites of those members have answered that they still have them.

// listRequiredNames returns the names that a required target can have. It is nil only if neither selector lists names.
func (l Selection) listRequiredNames() []string {
	targetNames := l.To.ListValues(roster.NameKey)
	if l.Require == nil {
		return targetNames
	}
	requiredNames := l.Require.ListValues(roster.NameKey)
	switch {
	case requiredNames == nil:
		return targetNames
	case targetNames == nil:
		return requiredNames
	}
	sorted := slices.Sorted(slices.Values(targetNames))
	return slices.DeleteFunc(slices.Clone(requiredNames), func(name string) bool {
		_, isTargeted := slices.BinarySearch(sorted, name)
		return !isTargeted
	})
}

// SelectNamedMembers returns the members of home whose names the selectors list, whether or not they match.
func (l Selection) SelectNamedMembers(home *Site) (named memberset.Set) {
	names := l.To.ListValues(roster.NameKey)
	if names == nil {
		names = l.listRequiredNames()
	}
	for _, name := range names {
		if index, found := home.Index.FindLatest(name); found && home.Index.Live().Contains(index) {
			named.Add(index)
		}
	}
	return named
}

// ListPresentMembers returns members that the site had when it gave the answer t.
func (s *Site) ListPresentMembers(t protocol.SiteTargets) memberset.Set {
	present := t.Targets.Union(t.NamedMembers)
	if t.RosterVersion == s.GetRoster().Version {
		return present.Union(s.Index.Live())
	}
	return present
}

// assumeNoTransfer returns the selection that holds if each silent site still has its named members.
func (l *RemoteSelection) assumeNoTransfer() *RemoteSelection {
	assumed := *l
	assumed.namedTargets, assumed.namedRequired = l.locatedTargets, l.locatedRequired
	return &assumed
}

// findUnfrozenMembers returns the named members of home whose transfer the message would not notice without an answer.
func (l *RemoteSelection) findUnfrozenMembers(home *Site) (check protocol.TransferCheck) {
	if l.locatedTargets[home].IsEmpty() && l.locatedRequired[home].IsEmpty() || findAnswer(l.answers, home) != nil {
		return check
	}
	frozen := l.assumeNoTransfer().SelectRemoteTargets(home, protocol.Threshold{})
	if !l.requiresOnlyOwnSite {
		check.MayBeRequired = l.locatedRequired[home].Difference(frozen.Required)
	}
	check.Named = l.locatedTargets[home].Difference(frozen.Targets).Union(check.MayBeRequired)
	return check
}

// AddTransferChecks completes the final selection of the sites that must still answer.
func (s *SiteTable) AddTransferChecks(remote *RemoteSelection, selected []protocol.SiteTargets, threshold protocol.Threshold) {
	if (remote.namedTargets == nil) == (remote.locatedTargets == nil) && (remote.namedRequired == nil) == (remote.locatedRequired == nil) {
		return
	}
	for _, home := range s.Sites {
		if inSite := findAnswer(selected, home); home != s.Own && (inSite == nil || !inSite.AwaitsAnswer()) && !remote.findUnfrozenMembers(home).IsZero() {
			return // A list of sites excludes home, so it is not asked.
		}
	}
	assumed := remote.assumeNoTransfer()
	for i := range selected {
		inSite, target := &selected[i], s.FindSite(selected[i].Site)
		if !inSite.AwaitsAnswer() {
			continue
		}
		check, expected := remote.findUnfrozenMembers(target), assumed.SelectRemoteTargets(target, threshold)
		if inSite.IsUnresolved {
			check.Named, check.MayBeRequired = remote.locatedTargets[target].Union(remote.locatedRequired[target]), remote.locatedRequired[target]
		}
		check.IsAwaitedForTransfer = !expected.AwaitsAnswer() && expected.Targets.IsSubsetOf(inSite.Targets)
		check.IsRequiredForTransfer = inSite.CanRequire && !expected.CanRequire && expected.Required.IsSubsetOf(inSite.Required)
		inSite.Transfer = check
	}
}
