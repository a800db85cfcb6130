package overlay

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
func (o *Overlay) IsFallback(certificate *identity.Certificate) bool {
	return certificate.Role == identity.Gateway && certificate.Site != o.config.Self.Site &&
		slices.ContainsFunc(o.config.Fallbacks, func(relay wire.RelayAddress) bool { return relay.Name == certificate.Name })
}

// sendFallbacks keeps the list of a relay of this gateway's site current, and lets a relay of another site verify its own.
func (o *Overlay) sendFallbacks(to *link.Link) {
	if o.config.Self.Role == identity.Gateway && to.Peer().Role == identity.Relay {
		to.Send(link.Normal, o.GetFallbacks(to.Peer().Site).Append(nil))
	}
}

// GetFallbacks returns the fallback gateways of site, with the result of roster.CountFallbackChanges as the version.
// A relay that is no gateway knows none until a gateway has sent them.
func (o *Overlay) GetFallbacks(site string) wire.RelayList {
	if o.config.Self.Role != identity.Gateway {
		return o.receivedFallbacks
	}
	rosters := o.config.Directory.Rosters()
	return wire.RelayList{Version: roster.CountFallbackChanges(site, rosters), Relays: roster.ListFallbacks(site, rosters)}
}

// GetReceivedFallbackVersion returns the version of the last fallbacks that a gateway has sent, or 0.
func (o *Overlay) GetReceivedFallbackVersion() uint64 { return o.receivedFallbacks.Version }

func (o *Overlay) handleFallbacks(now monotonic.Time, from *link.Link, list wire.RelayList) {
	isFromOwnGateway := from.Peer().Role == identity.Gateway && from.Peer().Site == o.config.Self.Site
	// The stored or configured list may be outdated, so devices get it only if a fallback gateway has the same one.
	// A different one is ignored, because the configuration may name a gateway that replaces failed ones.
	isConfirmation := o.receivedFallbacks.Version == 0 && o.IsFallback(from.Peer()) && slices.Equal(list.Relays, o.config.Fallbacks)
	if o.config.Self.Role != identity.Relay || !isFromOwnGateway && !isConfirmation {
		return
	}
	o.receivedFallbacks = list
	if !slices.Equal(list.Relays, o.config.Fallbacks) {
		o.config.Fallbacks = list.Relays
		o.topology.handleRosterChange(now)
	}
}
