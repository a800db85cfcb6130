package link

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/health"
)

// isWANPathCongested reports a standing queue on the direct path to a gateway of another site.
// A queue on a node's own network link is left to health.LocalCongestion.
func (p *pathSearch) isWANPathCongested(now monotonic.Time) bool {
	return p.connection.joinsGateways() && !p.connection.JoinsLocalGateways() && !p.connection.path.isTunnel() &&
		p.sender.QueueingDelay() > health.SuspicionDelay && !p.liveness.lag.IsLagging(now)
}

// probeAroundCongestion tries, in turn, the other gateways of both sites. A third site would double the load of a shared WAN.
// The tunnel must avoid half of the queue, because a congested path also loses the packets around a probe.
func (l *Link) probeAroundCongestion(now monotonic.Time) {
	var forwarders []string
	for _, other := range l.endpoint.gateways {
		isNearby := other.JoinsLocalGateways() || other.Peer().Site == l.Peer().Site
		if isNearby && other.canCarryEnvelopes() && 2*other.QueueingDelay() < l.QueueingDelay() {
			forwarders = append(forwarders, other.peer.name)
		}
	}
	if len(forwarders) > 0 {
		l.search.forwarderIndex = (l.search.forwarderIndex + 1) % len(forwarders)
		fastUntil := now.Add(l.rtt.Base() + l.QueueingDelay()/2)
		l.sendPathProbe(now, pathProbe{via: []string{forwarders[l.search.forwarderIndex]}, fastUntil: fastUntil}, true)
	}
}
