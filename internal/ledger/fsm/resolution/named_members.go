package resolution

import (
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// WithNamedMembersOf applies what the answer of home says about its named members. The result lacks the
// released sites, which need not answer any more, and still has home.
func (r *State) WithNamedMembersOf(home *core.Site, answer protocol.SiteTargets) (updated *State, released []*core.Site) {
	index := r.SearchSite(home)
	check := r.Unresolved[index].Transfer
	if check.Named.IsEmpty() {
		return r, nil
	}
	updated = new(*r)
	updated.Unresolved = slices.Clone(r.Unresolved)
	updated.Unresolved[index].Transfer = protocol.TransferCheck{}
	present := home.ListPresentMembers(answer)
	hasNamed, hasRequired := check.Named.IsSubsetOf(present), check.MayBeRequired.IsSubsetOf(present)
	awaitsNamed := slices.ContainsFunc(updated.Unresolved, func(u Site) bool { return !u.Transfer.Named.IsEmpty() })
	awaitsRequired := slices.ContainsFunc(updated.Unresolved, func(u Site) bool { return !u.Transfer.MayBeRequired.IsEmpty() })
	for i := range updated.Unresolved {
		u := &updated.Unresolved[i]
		if !hasRequired {
			u.Transfer = protocol.TransferCheck{}
		} else if !awaitsRequired && u.Transfer.IsRequiredForTransfer {
			u.CanRequire, u.Transfer.IsRequiredForTransfer = false, false
		}
		u.Transfer.IsAwaitedForTransfer = u.Transfer.IsAwaitedForTransfer && hasNamed && !u.IsOutdated
		if u.Transfer.IsAwaitedForTransfer && !awaitsNamed {
			released = append(released, u.Site)
		}
	}
	if hasRequired && !awaitsRequired && !check.MayBeRequired.IsEmpty() {
		updated.SiteCount = 0
	}
	updated.Unresolved = slices.DeleteFunc(updated.Unresolved, func(u Site) bool { return slices.Contains(released, u.Site) })
	return updated, released
}
