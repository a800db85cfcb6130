package gossip

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// A relay whose site has no working gateway takes its feeds from a gateway of another site, as a device does.

// IsFallback reports whether certificate belongs to a gateway of another site to which this relay may fall back.
func (g *Gossip) IsFallback(certificate *identity.Certificate) bool {
	return certificate.Role == identity.Gateway && certificate.Site != g.config.Self.Site &&
		slices.ContainsFunc(g.config.Fallbacks, func(relay wire.RelayAddress) bool { return relay.Name == certificate.Name })
}

// sendFallbacks keeps the list of a relay of this gateway's site current.
func (g *Gossip) sendFallbacks(to *link.Link) {
	self := g.config.Self
	if self.Role == identity.Gateway && to.Peer().Role == identity.Relay && to.Peer().Site == self.Site {
		to.Send(link.Normal, wire.RelayList{Relays: roster.ListFallbacks(self.Site, g.config.Directory.Rosters())}.Append(nil))
	}
}

func (g *Gossip) handleFallbacks(now monotonic.Time, from *link.Link, list wire.RelayList) {
	isFromOwnGateway := from.Peer().Role == identity.Gateway && from.Peer().Site == g.config.Self.Site
	if g.config.Self.Role == identity.Relay && isFromOwnGateway && !slices.Equal(list.Relays, g.config.Fallbacks) {
		g.config.Fallbacks = list.Relays
		g.topology.handleRosterChange(now)
	}
}

// updateGuestView holds the view of another site while a relay of that site has subscriptions here.
func (g *Gossip) updateGuestView(now monotonic.Time, guest *peer) {
	certificate := guest.link.Peer()
	needsView := certificate.Role == identity.Relay && certificate.Site != g.config.Self.Site && len(guest.subscriptions) > 0
	if needsView && !guest.holdsView {
		g.AcquireServer(now, certificate.Site)
	} else if !needsView && guest.holdsView {
		g.ReleaseServer(now, certificate.Site)
	}
	guest.holdsView = needsView
}
