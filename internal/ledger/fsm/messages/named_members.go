package messages

import (
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

func readTransferCheck(reader *codec.Reader) protocol.TransferCheck {
	return protocol.TransferCheck{Named: memberset.Read(reader), MayBeRequired: memberset.Read(reader), IsAwaitedForTransfer: reader.Bool(), IsRequiredForTransfer: reader.Bool()}
}

// withNamedMembersOf applies what the answer of home says about its named members. The result lacks the
// released sites, which need not answer any more, and still has home.
func (r *resolution) withNamedMembersOf(home *core.Site, answer protocol.SiteTargets) (updated *resolution, released []*core.Site) {
	index := r.searchSite(home)
	check := r.unresolved[index].transfer
	if check.Named.IsEmpty() {
		return r, nil
	}
	updated = new(*r)
	updated.unresolved = slices.Clone(r.unresolved)
	updated.unresolved[index].transfer = protocol.TransferCheck{}
	present := home.ListPresentMembers(answer)
	hasNamed, hasRequired := check.Named.IsSubsetOf(present), check.MayBeRequired.IsSubsetOf(present)
	awaitsNamed := slices.ContainsFunc(updated.unresolved, func(u unresolvedSite) bool { return !u.transfer.Named.IsEmpty() })
	awaitsRequired := slices.ContainsFunc(updated.unresolved, func(u unresolvedSite) bool { return !u.transfer.MayBeRequired.IsEmpty() })
	for i := range updated.unresolved {
		u := &updated.unresolved[i]
		if !hasRequired {
			u.transfer = protocol.TransferCheck{}
		} else if !awaitsRequired && u.transfer.IsRequiredForTransfer {
			u.canRequire, u.transfer.IsRequiredForTransfer = false, false
		}
		u.transfer.IsAwaitedForTransfer = u.transfer.IsAwaitedForTransfer && hasNamed && !u.isOutdated
		if u.transfer.IsAwaitedForTransfer && !awaitsNamed {
			released = append(released, u.site)
		}
	}
	if hasRequired && !awaitsRequired && !check.MayBeRequired.IsEmpty() {
		updated.siteCount = 0
	}
	updated.unresolved = slices.DeleteFunc(updated.unresolved, func(u unresolvedSite) bool { return slices.Contains(released, u.site) })
	return updated, released
}
