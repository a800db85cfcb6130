package link

import (
	"net/netip"

	"github.com/kernwick/kernwick/internal/model/identity"
)

// ListRelayAddresses returns the addresses of the peers that this node dials, and of those that have a link and are not leaves.
func (e *Endpoint) ListRelayAddresses() map[netip.AddrPort]bool {
	addresses := map[netip.AddrPort]bool{}
	for _, l := range e.links {
		if l.Peer().Role != identity.Leaf {
			addresses[l.path.address] = true
		}
	}
	for _, p := range e.peers {
		if p.isRequested {
			addresses[p.address] = true
		}
	}
	return addresses
}
