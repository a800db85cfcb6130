package router

import (
	"net/netip"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// addObservedAddresses wraps respond, if request is a HealthQuery, so that it fills Health.ObservedAddresses and
// IncompatibleRelays from this node's links. Both the leader and the calling gateway do that, because no node observes its own address.
func (r *Router) addObservedAddresses(site string, request *protocol.Request, respond func(*protocol.Response)) func(*protocol.Response) {
	if _, isHealth := request.Operation.(*protocol.HealthQuery); !isHealth {
		return respond
	}
	return func(response *protocol.Response) {
		health, siteRoster := response.Health, r.config.Directory.Get(site)
		for _, neighbor := range r.peers {
			certificate, observed := neighbor.link.Peer(), neighbor.link.Address()
			if health == nil || siteRoster == nil || certificate.Site != site || !observed.IsValid() {
				continue
			}
			if member := siteRoster.GetMember(certificate.Index); member != nil && member.Address != observed {
				if health.ObservedAddresses == nil {
					health.ObservedAddresses = map[string]netip.AddrPort{}
				}
				health.ObservedAddresses[member.Name] = observed
			}
		}
		if health != nil {
			r.addIncompatibleRelays(site, health)
		}
		respond(response)
	}
}

func (r *Router) addIncompatibleRelays(site string, health *protocol.Health) {
	for _, mismatch := range r.config.Pool.ListIncompatiblePeers(r.now) {
		if mismatch.Site != site {
			continue
		}
		if health.IncompatibleRelays == nil {
			health.IncompatibleRelays = map[string]wire.ProtocolVersion{}
		}
		health.IncompatibleRelays[mismatch.Peer] = mismatch.PeerVersion
	}
}
