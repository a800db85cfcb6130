package link

import (
	"cmp"
	"errors"
	"net/netip"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/transport/datagram"
	"github.com/kernwick/kernwick/internal/transport/link/handshake"
	"github.com/kernwick/kernwick/internal/transport/link/recovery"
)

const (
	// A reply costs about 0.3 ms of CPU time. The rate must stay below what a busy relay can
	// compute: otherwise requests queue in its socket, and every reply comes too late to be used.
	relayRepliesPerSecond = 250
	relayReplyBurst       = 400
	// gatewayReplyReserve is the part of the burst that only gateways may use, so that a ledger forms first.
	gatewayReplyReserve = 100
	// maxQueuedReplyCount bounds the replies between two calls of Flush.
	maxQueuedReplyCount = 1024
)

var errBufferExhausted = errors.New("the receive buffer has no room for another link")

// initiator is the unverified origin of a handshake request.
type initiator struct {
	name    string
	address netip.AddrPort
}

// answeredInitiators has the initiators that got a reply in the current replySpacing. A node that resumes
// after a long pause reads many old requests of each, and a reply to every one would exceed the initiator's limits.
type answeredInitiators struct {
	members map[initiator]bool
	clearAt monotonic.Time
}

// add reports whether added is new in the current period.
func (a *answeredInitiators) add(now monotonic.Time, added initiator) bool {
	if a.members == nil || now >= a.clearAt {
		a.members, a.clearAt = map[initiator]bool{}, now.Add(replySpacing)
	}
	isNew := !a.members[added]
	a.members[added] = true
	return isNew
}

// AcceptLinks makes a relay answer handshake requests, pace patches, and shed the leaves that it serves badly.
// It is a separate call so that a device does not link that code.
func (e *Endpoint) AcceptLinks() {
	e.answerRequest, e.checkCongestion, e.checkThrottle = e.handleRequest, e.shedLeaves, e.shedSlowPatches
	e.grantPatchQuantum = func(now monotonic.Time) monotonic.Time {
		return e.bulk.patches.grantQuantum(now, now < e.bulk.limitedUntil, &e.bulk.leafProbeClock)
	}
}

// IgnoreLeafRequests sets whether the handshake requests of leaves go unanswered.
func (e *Endpoint) IgnoreLeafRequests(isIgnored bool) { e.ignoresLeafRequests = isIgnored }

func (e *Endpoint) handleRequest(now monotonic.Time, source path, data []byte) {
	if e.self.Role == identity.Leaf || e.isClosed {
		e.countDrop(DropRejected)
		return
	}
	key := handshake.GetRequestKey(data)
	if link := e.requests[key]; link != nil {
		if link.state == stateHalfOpen {
			e.sendReply(link.peer.name, source, link.reply)
			e.repeatLostReply(now, source, link.Peer(), link.reply)
		} else {
			e.countDrop(DropReplayed)
		}
		return
	}
	request, err := e.local.ReadRequest(data)
	if err != nil {
		e.countDrop(DropMalformed)
		return
	}
	requiredLevel := int64(1)
	if request.Peer.Certificate.Role != identity.Gateway {
		requiredLevel += gatewayReplyReserve
	}
	peerName := e.getPeerName(&request.Peer.Certificate)
	isLeaf := request.Peer.Certificate.Role == identity.Leaf
	if isLeaf && e.ignoresLeafRequests {
		e.countDrop(DropRejected)
		return
	}
	if isLeaf && !e.mayAnswerLeaf(now) || e.handshakeTokens.Level(now) < requiredLevel ||
		!e.answered.add(now, initiator{peerName, source.address}) {
		e.countDrop(DropOverloaded)
		return
	}
	if isLeaf {
		e.quota.HandshakeCount--
		e.quota.hasAnsweredLeaf = true
	}
	e.handshakeTokens.Take(now, 1)
	previous := e.peers[peerName]
	hasUnusedReply := previous != nil && previous.accepting != nil
	reply, err := e.acceptRequest(now, source, request, key)
	if err != nil {
		reply = e.rejectRequest(now, request, err)
	}
	if reply != nil {
		e.sendReply(request.Peer.Certificate.Name, source, reply)
	}
	if err == nil && hasUnusedReply {
		e.repeatLostReply(now, source, &request.Peer.Certificate, reply)
	}
}

// mayAnswerLeaf gives a relay that runs late one handshake in each turn. Longer turns would make its
// other leaves dial too, and a leaf that needs the link repeats its request.
func (e *Endpoint) mayAnswerLeaf(now monotonic.Time) bool {
	return e.quota.HandshakeCount > 0 && (!e.quota.hasAnsweredLeaf || !e.lag.IsLagging(now))
}

// UnverifiedPeerObserver is an optional part of a Handler.
type UnverifiedPeerObserver interface {
	// HandleUnverifiedPeer reports a rejected request. Anyone can have made up certificate.
	HandleUnverifiedPeer(certificate *identity.Certificate)
}

// acceptRequest creates a half-open link, which replaces the peer's earlier one, and returns the reply.
func (e *Endpoint) acceptRequest(now monotonic.Time, source path, request *handshake.Request, key handshake.RequestKey) ([]byte, error) {
	if err := request.Verify(); err != nil {
		if observer, isObserver := e.handler.(UnverifiedPeerObserver); isObserver {
			observer.HandleUnverifiedPeer(&request.Peer.Certificate)
		}
		return nil, err
	}
	certificate := &request.Peer.Certificate
	if err := cmp.Or(e.handler.Authorize(certificate), request.CheckProtocol()); err != nil {
		return nil, err
	}
	peerName := e.getPeerName(certificate)
	if p := e.peers[peerName]; p != nil && p.accepting != nil {
		p.accepting.discardState(now)
	}
	p := e.ensurePeer(peerName)
	link := p.newLink(now, e.allocateID(), &request.Peer, source)
	if link == nil {
		p.reconcileState(now)
		return nil, errBufferExhausted
	}
	p.accepting, link.requestKey, e.requests[key] = link, key, link
	link.peerInterest = 1
	grant := link.account.Grant()
	e.budget.Confirm(link.account, grant.Generation)
	var err error
	if link.reply, link.session, err = request.Accept(link.id, grant); err != nil {
		link.discardState(now)
	}
	return link.reply, err
}

// rejectRequest returns the reply that carries cause, or nil if the request has an unusable key.
func (e *Endpoint) rejectRequest(now monotonic.Time, request *handshake.Request, cause error) []byte {
	if errors.Is(cause, errBufferExhausted) {
		e.countDrop(DropOverloaded)
	} else {
		e.countDrop(DropRejected)
	}
	e.recordIncompatibility(now, cause)
	e.logRejection(now, request.Peer.Certificate.Name, cause)
	reply, err := request.Reject(cause)
	if err != nil {
		return nil
	}
	return reply
}

func (e *Endpoint) sendReply(name string, destination path, reply []byte) {
	switch {
	case destination.isTunnel():
		e.sendThroughTunnel(name, destination, reply)
	case len(e.replies) < maxQueuedReplyCount:
		e.replies = append(e.replies, datagram.Datagram{Address: destination.address, Data: reply})
	default:
		e.countDrop(DropOverloaded)
	}
}

// completeAccept establishes a half-open link whose first packet has arrived.
// Of two dials whose requests may have crossed in the network, both nodes keep the one from the lower name.
func (l *Link) completeAccept(now monotonic.Time) {
	l.peer.accepting, l.reply = nil, nil
	l.rtt = recovery.NewRTT(now.Sub(l.createdAt))
	existing := l.peer.link
	if existing != nil && existing.isDialer && l.endpoint.self.Name < l.peer.name &&
		l.createdAt.Sub(existing.createdAt) < datagram.MaxLifetime {
		l.shutDown(now, "both nodes dialed")
		return
	}
	l.markEstablished(now)
}
