package link

import (
	"net/netip"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
)

// peer is everything that an Endpoint keeps about one name.
type peer struct {
	endpoint *Endpoint
	name     string
	// address is where to dial. It is valid if the peer is or was needed.
	address netip.AddrPort
	// isRequested is true between Connect and Disconnect.
	isRequested bool
	// transitUntil is the end of the period in which another node's tunnel needs the link.
	transitUntil monotonic.Time
	// isDialedAsForwarder means that this node's own tunnels extend transitUntil too.
	isDialedAsForwarder bool
	// heldEnvelope is the latest envelope that waits for the link.
	heldEnvelope []byte

	// link is established and accepting is half-open. Either may be nil.
	link, accepting *Link
	// closed holds the links whose credit is not yet released.
	closed []*Link
	dialer dialer
}

// getPeerName returns the key of the peer that has dialed with certificate. The name of a device is unique only within its site,
// because sites enroll without each other during a partition. No node dials a device of another site, so nothing needs its bare name.
func (e *Endpoint) getPeerName(certificate *identity.Certificate) string {
	if certificate.Site == e.self.Site || certificate.Role == identity.Gateway {
		return certificate.Name
	}
	return certificate.Site + "/" + certificate.Name
}

func (e *Endpoint) ensurePeer(name string) *peer {
	p := e.peers[name]
	if p == nil {
		p = &peer{endpoint: e, name: name}
		p.dialer.timer.expire = p.sendRequest
		e.peers[name] = p
	}
	return p
}

func (p *peer) isNeeded(now monotonic.Time) bool {
	return (p.isRequested || now < p.transitUntil) && !p.endpoint.isClosed
}

// reconcileState dials, stops dialing, updates the link's interest or deletes p, as its state requires.
func (p *peer) reconcileState(now monotonic.Time) {
	switch {
	case p.link != nil && (!p.link.isReset || !p.isNeeded(now)):
		p.stopDialing()
		p.link.updateInterest(now)
	case p.isNeeded(now):
		p.startDialing(now)
	default:
		p.stopDialing()
		p.heldEnvelope = nil
		if p.accepting == nil && len(p.closed) == 0 {
			delete(p.endpoint.peers, p.name)
		}
	}
}

// GetDialFailure returns the text of the error of the last handshake that this node started with name, or "" if that succeeded.
func (e *Endpoint) GetDialFailure(name string) string {
	if p := e.peers[name]; p != nil {
		return p.dialer.lastError
	}
	return ""
}
