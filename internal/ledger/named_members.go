package ledger

import (
	"slices"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// A silent site may have transferred a named member to any other, so a message to names waits for the other
// sites too. That wait ends once the sites of those members have answered that they still have them.

// transferCheck is the part of one site in that wait. It is immutable.
type transferCheck struct {
	// named has the members that the site's answer must still have. mayBeRequired is the subset that could be required elsewhere.
	named, mayBeRequired memberset.Set
	// The site must answer, or can have a further required target, only if such a member was transferred.
	isAwaitedForTransfer, isRequiredForTransfer bool
}

func (c transferCheck) isZero() bool {
	return c.named.IsEmpty() && !c.isAwaitedForTransfer && !c.isRequiredForTransfer
}

func (c transferCheck) appendTo(buffer []byte) []byte {
	buffer = c.mayBeRequired.Append(c.named.Append(buffer))
	return codec.AppendBool(codec.AppendBool(buffer, c.isAwaitedForTransfer), c.isRequiredForTransfer)
}

func readTransferCheck(reader *codec.Reader) transferCheck {
	return transferCheck{named: memberset.Read(reader), mayBeRequired: memberset.Read(reader), isAwaitedForTransfer: reader.Bool(), isRequiredForTransfer: reader.Bool()}
}

// listRequiredNames returns the names that a required target can have. It is nil only if neither selector lists names.
func (l selection) listRequiredNames() []string {
	targetNames := l.to.ListValues(roster.NameKey)
	if l.require == nil {
		return targetNames
	}
	requiredNames := l.require.ListValues(roster.NameKey)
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

// selectNamedMembers returns the members of home whose names the selectors list, whether or not they match.
func (l selection) selectNamedMembers(home *site) (named memberset.Set) {
	names := l.to.ListValues(roster.NameKey)
	if names == nil {
		names = l.listRequiredNames()
	}
	for _, name := range names {
		if index, found := home.index.FindLatest(name); found && home.index.Live().Contains(index) {
			named.Add(index)
		}
	}
	return named
}

// listPresentMembers returns members that the site had when it gave the answer t.
func (s *site) listPresentMembers(t SiteTargets) memberset.Set {
	present := t.Targets.Union(t.NamedMembers)
	if t.RosterVersion == s.getRoster().Version {
		return present.Union(s.index.Live())
	}
	return present
}

// assumeNoTransfer returns the selection that holds if each silent site still has its named members.
func (l *remoteSelection) assumeNoTransfer() *remoteSelection {
	assumed := *l
	assumed.namedTargets, assumed.namedRequired = l.locatedTargets, l.locatedRequired
	return &assumed
}

// findUnfrozenMembers returns the named members of home whose transfer the message would not notice without an answer.
func (l *remoteSelection) findUnfrozenMembers(home *site) (check transferCheck) {
	if l.locatedTargets[home].IsEmpty() && l.locatedRequired[home].IsEmpty() || findAnswer(l.answers, home) != nil {
		return check
	}
	frozen := l.assumeNoTransfer().selectRemoteTargets(home, Threshold{})
	if !l.requiresOnlyOwnSite {
		check.mayBeRequired = l.locatedRequired[home].Difference(frozen.Required)
	}
	check.named = l.locatedTargets[home].Difference(frozen.Targets).Union(check.mayBeRequired)
	return check
}

// addTransferChecks completes the final selection of the sites that must still answer.
func (s *siteTable) addTransferChecks(remote *remoteSelection, selected []SiteTargets, threshold Threshold) {
	if (remote.namedTargets == nil) == (remote.locatedTargets == nil) && (remote.namedRequired == nil) == (remote.locatedRequired == nil) {
		return
	}
	for _, home := range s.sites {
		if inSite := findAnswer(selected, home); home != s.own && (inSite == nil || !inSite.awaitsAnswer()) && !remote.findUnfrozenMembers(home).isZero() {
			return // A list of sites excludes home, so it is not asked.
		}
	}
	assumed := remote.assumeNoTransfer()
	for i := range selected {
		inSite, target := &selected[i], s.findSite(selected[i].Site)
		if !inSite.awaitsAnswer() {
			continue
		}
		check, expected := remote.findUnfrozenMembers(target), assumed.selectRemoteTargets(target, threshold)
		if inSite.isUnresolved {
			check.named, check.mayBeRequired = remote.locatedTargets[target].Union(remote.locatedRequired[target]), remote.locatedRequired[target]
		}
		check.isAwaitedForTransfer = !expected.awaitsAnswer() && expected.Targets.IsSubsetOf(inSite.Targets)
		check.isRequiredForTransfer = inSite.canRequire && !expected.canRequire && expected.Required.IsSubsetOf(inSite.Required)
		inSite.transfer = check
	}
}

// withNamedMembersOf applies what the answer of home says about its named members. The result lacks the
// released sites, which need not answer any more, and still has home.
func (r *resolution) withNamedMembersOf(home *site, answer SiteTargets) (updated *resolution, released []*site) {
	index := r.searchSite(home)
	check := r.unresolved[index].transfer
	if check.named.IsEmpty() {
		return r, nil
	}
	updated = new(*r)
	updated.unresolved = slices.Clone(r.unresolved)
	updated.unresolved[index].transfer = transferCheck{}
	present := home.listPresentMembers(answer)
	hasNamed, hasRequired := check.named.IsSubsetOf(present), check.mayBeRequired.IsSubsetOf(present)
	awaitsNamed := slices.ContainsFunc(updated.unresolved, func(u unresolvedSite) bool { return !u.transfer.named.IsEmpty() })
	awaitsRequired := slices.ContainsFunc(updated.unresolved, func(u unresolvedSite) bool { return !u.transfer.mayBeRequired.IsEmpty() })
	for i := range updated.unresolved {
		u := &updated.unresolved[i]
		if !hasRequired {
			u.transfer = transferCheck{}
		} else if !awaitsRequired && u.transfer.isRequiredForTransfer {
			u.canRequire, u.transfer.isRequiredForTransfer = false, false
		}
		u.transfer.isAwaitedForTransfer = u.transfer.isAwaitedForTransfer && hasNamed && !u.isOutdated
		if u.transfer.isAwaitedForTransfer && !awaitsNamed {
			released = append(released, u.site)
		}
	}
	if hasRequired && !awaitsRequired && !check.mayBeRequired.IsEmpty() {
		updated.siteCount = 0
	}
	updated.unresolved = slices.DeleteFunc(updated.unresolved, func(u unresolvedSite) bool { return slices.Contains(released, u.site) })
	return updated, released
}
