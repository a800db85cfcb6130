package relayrole

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/credit"
)

// dedicatedVoterWeight is what roster.ListRelays gives a voter that serves devices only if the other relays fail.
const dedicatedVoterWeight = 1

// mustSpareVoter reports whether this is a dedicated voter that has just stalled, beside a relay that can serve devices.
// After a stall of the site, devices dial every relay. Those that attached here would delay each commit, and would have to move again.
func (r *relayRole) mustSpareVoter(now monotonic.Time) bool {
	self, state := r.devices.self, &r.partition
	if state.tickAt != 0 && now.Sub(state.tickAt) >= credit.Lease {
		state.refusalEndsAt = now.Add(voterRefusalPeriod)
	}
	state.tickAt = now
	list := r.devices.relayLists.bySite[self.Site]
	if now >= state.refusalEndsAt || list == nil {
		return false
	}
	isSelf := func(relay wire.RelayAddress) bool {
		return relay.Name == self.Name && relay.Weight == dedicatedVoterWeight
	}
	canServe := func(relay wire.RelayAddress) bool {
		peer := state.endpoint.Find(relay.Name)
		return relay.Weight > dedicatedVoterWeight && peer != nil && peer.IsResponsive()
	}
	return slices.ContainsFunc(list.latest.Relays, isSelf) && slices.ContainsFunc(list.latest.Relays, canServe)
}
