package link

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
)

const (
	// maxTunnelBacklogBytes bounds the unsent envelopes of a link. Further ones are dropped.
	maxTunnelBacklogBytes = 256 << 10
	// maxPeerCount bounds the peer table when envelopes name unknown targets.
	maxPeerCount = 1 << 14
)

type tunnelledDatagram struct {
	via  []string
	data []byte
}

// canCarryEnvelopes is true for a working direct link between gateways. Tunnels are never nested, so they cannot loop.
func (l *Link) canCarryEnvelopes() bool {
	return l != nil && l.IsResponsive() && l.joinsGateways() && !l.path.isTunnel()
}

// pickForwarder returns a random neighbour other than target, or "". It prefers
// the gateways of other sites, or those of this site, as preferRemote says.
func (e *Endpoint) pickForwarder(target string, preferRemote bool) string {
	name, bestScore := "", -1.0
	for _, link := range e.gateways {
		if link.peer.name == target || !link.canCarryEnvelopes() {
			continue
		}
		score := e.random.Float64()
		if preferRemote == (link.Peer().Site != e.self.Site) {
			score++
		}
		if score > bestScore {
			name, bestScore = link.peer.name, score
		}
	}
	return name
}

func (p *peer) sendRequestThroughTunnels(now monotonic.Time) {
	e, elapsed := p.endpoint, now.Sub(p.dialer.startedAt)
	if elapsed > outageDuration && e.replyForwarder != nil {
		e.replyForwarder.dialThirdSite(now, p.name)
	}
	if elapsed < tunnelDialDelay || len(e.gateways) == 0 {
		return
	}
	preferences := []bool{true, true, false}
	if elapsed > outageDuration {
		// The target is probably dead, so every second request tries one forwarder.
		preferences = preferences[e.random.IntN(len(preferences)):][:e.random.IntN(2)]
	}
	var used []string
	for _, preferRemote := range preferences {
		if forwarder := e.pickForwarder(p.name, preferRemote); forwarder != "" && !slices.Contains(used, forwarder) {
			used = append(used, forwarder)
			e.sendThroughTunnel(p.name, path{address: p.address, via: []string{forwarder}}, p.dialer.attempt.Datagram)
		}
	}
}

func (e *Endpoint) sendThroughTunnel(target string, tunnel path, data []byte) {
	envelope := frame.Envelope{
		Route: slices.Concat([]string{e.self.Name}, tunnel.via, []string{target}), Hop: 1, Address: tunnel.address, Datagram: data,
	}
	e.sendEnvelope(e.Find(tunnel.via[0]), envelope.Append(nil))
}

// sendEnvelope drops the envelope unless next, which may be nil, can carry it.
func (e *Endpoint) sendEnvelope(next *Link, envelope []byte) {
	if !next.canCarryEnvelopes() || next.QueuedBytes(tunnelLane) > maxTunnelBacklogBytes {
		e.countDrop(DropUnroutable)
		return
	}
	next.Send(tunnelLane, envelope)
}

func (l *Link) handleEnvelope(now monotonic.Time, data []byte) error {
	e := l.endpoint
	envelope, err := frame.ParseEnvelope(data)
	if err != nil {
		return err
	}
	route, hop := envelope.Route, envelope.Hop
	if !l.joinsGateways() || route[hop] != e.self.Name || route[hop-1] != l.peer.name {
		return fmt.Errorf("hop %d of route %q is not this link between gateways", hop, route)
	}
	if hop < len(route)-1 {
		e.forwardEnvelope(now, &envelope)
		return nil
	}
	via := route[1:hop]
	slices.Reverse(via)
	e.tunnelled.Push(tunnelledDatagram{via: via, data: bytes.Clone(envelope.Datagram)})
	return nil
}

func (e *Endpoint) forwardEnvelope(now monotonic.Time, envelope *frame.Envelope) {
	e.counters.ForwardedDatagrams++
	envelope.Hop++
	if envelope.Hop == len(envelope.Route)-1 {
		target := e.requestTransit(now, envelope)
		if target != nil && target.link == nil {
			target.heldEnvelope = envelope.Append(nil)
			if e.replyForwarder != nil {
				e.replyForwarder.continueAlongRing(envelope)
			}
			return
		}
		if target != nil {
			extendRoute(envelope, target.link.path.via)
		}
	}
	e.sendEnvelope(e.Find(envelope.Route[envelope.Hop]), envelope.Append(nil))
}

// requestTransit keeps or dials a link to the envelope's target. It returns nil if there can be none.
func (e *Endpoint) requestTransit(now monotonic.Time, envelope *frame.Envelope) *peer {
	name := envelope.Route[envelope.Hop]
	if e.Find(name) == nil && (!envelope.Address.IsValid() || name == e.self.Name || len(e.peers) >= maxPeerCount) {
		return nil
	}
	target := e.ensurePeer(name)
	if !target.isRequested && envelope.Address.IsValid() {
		target.address = envelope.Address
	}
	target.transitUntil = now.Add(credit.Lease)
	if target.link == nil {
		target.transitUntil = now.Add(transitDialPeriod)
	}
	target.reconcileState(now)
	return target
}

// extendRoute inserts the forwarders of our own tunnel to the target, unless the route would repeat a node or grow too long.
func extendRoute(envelope *frame.Envelope, via []string) {
	isRepeated := slices.ContainsFunc(via, func(name string) bool { return slices.Contains(envelope.Route, name) })
	if !isRepeated && len(envelope.Route)+len(via) <= frame.MaxRouteLength {
		envelope.Route = slices.Insert(envelope.Route, envelope.Hop, via...)
	}
}
