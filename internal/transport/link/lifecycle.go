package link

import (
	"context"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/datagram"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
	"github.com/kernwick/kernwick/internal/transport/link/handshake"
	"github.com/kernwick/kernwick/internal/transport/link/recovery"
	"github.com/kernwick/kernwick/internal/transport/link/stream"
)

const (
	// Hundreds of leaves on one radio may start a transfer together, so their delay window starts small.
	leafInitialDatagramCount  = 3
	relayInitialDatagramCount = 16
)

// newLink returns a half-open link without a session, or nil if the receive buffer is exhausted.
func (p *peer) newLink(now monotonic.Time, id handshake.ConnectionID, remote *handshake.Peer, source path) *Link {
	e := p.endpoint
	l := &Link{endpoint: e, peer: p, id: id, createdAt: now, ownCredentials: e.local.Credentials}
	l.connection = connection{self: e.self, ownCapabilities: e.local.Capabilities, remote: remote, path: source}
	l.receiver = receiver{ackDueAt: monotonic.Never, lastReceivedAt: now}
	l.sender = sender{connection: &l.connection, resumeAt: monotonic.Never, isToLeaf: remote.Certificate.Role == identity.Leaf}
	l.liveness = liveness{connection: &l.connection, sender: &l.sender, lag: &e.lag, leaseExpiresAt: now.Add(credit.Lease), lastElicitingAt: now}
	l.bulkPacing = bulkPacing{connection: &l.connection, sender: &l.sender, shared: &e.bulk, egress: &e.egress}
	l.admission = admission{
		connection: &l.connection, sender: &l.sender, liveness: &l.liveness, bulkPacing: &l.bulkPacing, congestion: &e.congestion,
	}
	l.packetBuilder = packetBuilder{
		connection: &l.connection, sender: &l.sender, liveness: &l.liveness, receiver: &l.receiver,
		output: &e.output, outgoingAck: &e.outgoingAck,
	}
	l.search = pathSearch{connection: &l.connection, sender: &l.sender, liveness: &l.liveness, receiver: &l.receiver}
	l.tracer = tracer{connection: &l.connection, sender: &l.sender, logger: e.logger, peerName: p.name}
	l.account = e.budget.Open(e.getWeight(&remote.Certificate), l.handleGrantChange)
	if l.account == nil {
		return nil
	}
	if remote.Capabilities.HasFlightLimits {
		e.budget.EnableFlightLimit(l.account)
	}
	l.timer.expire, l.isTraced = l.handleTimer, e.logger.Enabled(context.Background(), LevelMessage)
	if source.isTunnel() {
		l.path.address, l.search.probedAt = p.address, now
	}
	l.limits = stream.Limits{MessageBytes: MaxRelayMessageBytes, ReorderBytes: l.account.Grant().Window}
	initialDatagramCount := int64(relayInitialDatagramCount)
	if l.hasLeaf() {
		l.limits.MessageBytes, initialDatagramCount = MaxLeafMessageBytes, leafInitialDatagramCount
	}
	l.size = recovery.NewDatagramSize(l.negotiateDatagramBytes())
	l.packetLimit = handshake.ComputePacketLimit(l.size.Current())
	packetBytes, rate := l.getCost(l.size.Current()), int64(remote.Capabilities.BytesPerSecond)
	l.minPacerBytes = 2 * packetBytes
	l.pacer = credit.NewBucket(now, rate, l.getPacerCapacity(pacingBurst))
	l.delayWindow = recovery.NewDelayWindow(packetBytes, initialDatagramCount, rate)
	e.links[id] = l
	l.scheduleFlush()
	return l
}

func (e *Endpoint) getWeight(sender *identity.Certificate) credit.Weight {
	switch {
	case sender.Role == identity.Leaf:
		return credit.LeafWeight
	case sender.Role == identity.Relay:
		return credit.RelayWeight
	case sender.Site == e.self.Site:
		return credit.LocalGatewayWeight
	}
	return credit.RemoteGatewayWeight
}

func (l *Link) handleGrantChange() {
	l.limits.ReorderBytes = max(l.limits.ReorderBytes, l.account.Grant().Window)
	l.pending |= frame.Grant
	l.scheduleFlush()
}

// markEstablished makes l the peer's link, in place of any other.
func (l *Link) markEstablished(now monotonic.Time) {
	e, p := l.endpoint, l.peer
	if p.link != nil {
		e.replaced.addLink(now, p.link)
		p.link.shutDown(now, "replaced by a new link")
	}
	e.reportClosedLinks(now)
	l.state, p.link = stateEstablished, l
	delete(e.incompatiblePeers, l.Peer().Name)
	e.resets.links[l.session.RemoteID()] = l
	e.baselines.restoreBaseline(&l.connection, &l.rtt)
	if l.joinsGateways() {
		e.gateways = append(e.gateways, l)
	}
	e.counters.OpenedLinks++
	e.logger.Debug("link is up", "peer", p.name, "address", l.path.address, "via", l.path.via)
	p.stopDialing()
	e.handler.HandleUp(now, l)
	if p.heldEnvelope != nil {
		e.sendEnvelope(l, p.heldEnvelope)
		p.heldEnvelope, p.transitUntil = nil, now.Add(credit.Lease)
	}
}

// updateInterest tells the peer when our need for the link changes, and closes a link that neither side needs.
func (l *Link) updateInterest(now monotonic.Time) {
	isNeeded := l.peer.isNeeded(now)
	if !isNeeded && l.peerInterest%2 == 0 {
		l.Close(now, "no longer needed")
	} else if isNeeded != (l.ownInterest%2 == 1) {
		l.ownInterest++
		l.pending |= frame.Interest
		l.scheduleFlush()
	}
}

// shutDown closes a half-open or established link without telling the peer.
func (l *Link) shutDown(now monotonic.Time, reason string) {
	e, p := l.endpoint, l.peer
	if l.state == stateEstablished {
		p.link = nil
		delete(e.resets.links, l.session.RemoteID())
		e.baselines.saveBaseline(&l.connection, &l.rtt)
		e.gateways = slices.DeleteFunc(e.gateways, func(other *Link) bool { return other == l })
		e.unreported.Push(l)
		e.logger.Debug("link is down", "peer", p.name, "reason", reason)
		// Dialing at once after a link that has outlasted the longest backoff exceeds no rate.
		if now.Sub(l.createdAt) >= maxDialInterval {
			p.dialer.backoff = 0
		}
	}
	if p.accepting == l {
		p.accepting = nil
	}
	l.state, l.pending, l.closeReason = stateClosed, 0, reason
	e.budget.Close(l.account)
	p.closed = append(p.closed, l)
	l.scheduleFlush()
	p.reconcileState(now)
}

// closeWithError closes the link because of a defect in this node or in the peer.
func (l *Link) closeWithError(now monotonic.Time, err error) {
	if l.state == stateEstablished {
		l.endpoint.logger.Warn("closing a link", "peer", l.peer.name, "error", err)
		l.Close(now, err.Error())
	}
}

// discardState forgets a link on which the peer can send no more, and releases its credit.
func (l *Link) discardState(now monotonic.Time) {
	if l.state < stateClosed {
		l.shutDown(now, "discarded")
	}
	e, p := l.endpoint, l.peer
	l.state = stateDiscarded
	l.releaseCredit(now)
	e.timers.setDeadline(&l.timer, monotonic.Never)
	delete(e.links, l.id)
	if !l.isDialer {
		delete(e.requests, l.requestKey)
	}
	p.closed = slices.DeleteFunc(p.closed, func(other *Link) bool { return other == l })
	p.reconcileState(now)
}

// releaseCredit frees the window of a link on which the peer has stopped sending. The packet that
// showed this may have overtaken others, so they get their lifetime, unless the lease has covered it.
func (l *Link) releaseCredit(now monotonic.Time) {
	if l.received.IsEmpty() && !l.isDialer || now >= l.lastReceivedAt.Add(credit.ReclaimDelay) {
		l.endpoint.budget.Release(l.account)
	} else {
		l.endpoint.budget.ReleaseAt(l.account, now.Add(datagram.MaxLifetime))
	}
}

// discardClosedLinks is called when the peer has proved that it uses a newer link.
func (p *peer) discardClosedLinks(now monotonic.Time) {
	for len(p.closed) > 0 {
		p.closed[0].discardState(now)
	}
}

func (e *Endpoint) reportClosedLinks(now monotonic.Time) {
	for e.unreported.Len() > 0 {
		e.counters.ClosedLinks++
		e.handler.HandleDown(now, e.unreported.Pop())
	}
}
