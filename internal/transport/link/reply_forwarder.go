package link

import (
	"bytes"
	"net/netip"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
	"github.com/kernwick/kernwick/internal/transport/link/handshake"
	"github.com/kernwick/kernwick/internal/transport/link/recovery"
)

// In a ring of one-way paths, no reply reaches its initiator, so no link exists that could carry a tunnel.
// A gateway of a third site then forwards the reply without a link. Acknowledgements use tunnels over the new links.

const (
	forwardedRepliesPerSecond = 50
	forwardedReplyBurst       = 20
	// furtherHopMarker precedes a forwarded reply that a second forwarder may get too.
	furtherHopMarker = 0
)

// Gateway is a current gateway of the fleet.
type Gateway struct {
	Name, Site string
	Address    netip.AddrPort
}

// replyForwarding is an interface so that a device does not link its implementation.
type replyForwarding interface {
	sendThroughThirdSite(now monotonic.Time, initiator *identity.Certificate, reply []byte)
	sendDirectly(initiator string, reply []byte)
	forwardReply(now monotonic.Time, source path, data []byte)
	isForwarded(source path, responder string) bool
	dialThirdSite(now monotonic.Time, target string)
	continueAlongRing(envelope *frame.Envelope)
}

type replyForwarder struct {
	endpoint     *Endpoint
	listGateways func() []Gateway
	// The buckets are separate, so that unauthenticated datagrams cannot exhaust that of the node's own replies.
	sendTokens, forwardTokens credit.Bucket
	dialTimer                 monotonic.PeriodicTimer
}

// EnableReplyForwarding lets a gateway exchange forwarded replies with those of listGateways, and with no other address.
func (e *Endpoint) EnableReplyForwarding(now monotonic.Time, listGateways func() []Gateway) {
	tokens := credit.NewBucket(now, forwardedRepliesPerSecond, forwardedReplyBurst)
	e.replyForwarder = &replyForwarder{endpoint: e, listGateways: listGateways, sendTokens: tokens, forwardTokens: tokens}
}

// repeatLostReply follows a reply to an initiator that has not used the previous one.
func (e *Endpoint) repeatLostReply(now monotonic.Time, source path, initiator *identity.Certificate, reply []byte) {
	switch {
	case e.replyForwarder == nil || initiator.Role != identity.Gateway || initiator.Site == e.self.Site:
	case !source.isTunnel():
		e.replyForwarder.sendThroughThirdSite(now, initiator, reply)
	case !e.Find(source.via[0]).canCarryEnvelopes():
		e.replyForwarder.sendDirectly(initiator.Name, reply)
		e.replyForwarder.sendThroughThirdSite(now, initiator, reply)
	}
}

// sendDirectly answers a request whose tunnel works in only one direction. The initiator must have a half-open link.
func (f *replyForwarder) sendDirectly(initiator string, reply []byte) {
	gateways := f.listGateways()
	if index := slices.IndexFunc(gateways, func(other Gateway) bool { return other.Name == initiator }); index >= 0 {
		f.endpoint.peers[initiator].accepting.path.address = gateways[index].Address
		f.endpoint.sendReply(initiator, path{address: gateways[index].Address}, reply)
	}
}

func (f *replyForwarder) sendThroughThirdSite(now monotonic.Time, initiator *identity.Certificate, reply []byte) {
	e := f.endpoint
	candidates := f.listThirdSiteGateways(initiator.Site)
	if len(candidates) == 0 || f.sendTokens.Level(now) < 1 {
		return
	}
	f.sendTokens.Take(now, 1)
	forwarder := candidates[e.random.IntN(len(candidates))]
	reply = append([]byte{furtherHopMarker}, reply...)
	e.sendReply(forwarder.Name, path{address: forwarder.Address}, append(codec.AppendBytes([]byte{handshake.TypeForwardedReply}, initiator.Name), reply...))
}

func (f *replyForwarder) forwardReply(now monotonic.Time, source path, data []byte) {
	e, reader := f.endpoint, codec.NewReader(data[1:])
	name := reader.Text(message.MaxNameLength)
	reply, hasFurtherHop := bytes.CutPrefix(data[len(data)-reader.Len():], []byte{furtherHopMarker})
	if reader.Err() != nil || len(reply) == 0 || len(reply) > recovery.V1DatagramBytes || reply[0] != handshake.TypeReply {
		e.countDrop(DropMalformed)
		return
	}
	gateways := f.listGateways()
	index := slices.IndexFunc(gateways, func(other Gateway) bool { return other.Name == name })
	sourceIndex := slices.IndexFunc(gateways, func(other Gateway) bool { return other.Address == source.address })
	switch {
	case index < 0 || name == e.self.Name || sourceIndex < 0:
		e.countDrop(DropUnroutable)
	case f.forwardTokens.Level(now) < 1:
		e.countDrop(DropOverloaded)
	default:
		f.forwardTokens.Take(now, 1)
		e.counters.ForwardedDatagrams++
		e.sendReply(name, path{address: gateways[index].Address}, bytes.Clone(reply))
		if hasFurtherHop {
			f.sendToFourthSite(gateways[sourceIndex].Site, gateways[index], reply)
		}
	}
}

// sendToFourthSite passes a reply to a second forwarder, in case this one cannot reach the initiator either.
func (f *replyForwarder) sendToFourthSite(responderSite string, initiator Gateway, reply []byte) {
	candidates := slices.DeleteFunc(f.listThirdSiteGateways(initiator.Site), func(other Gateway) bool { return other.Site == responderSite })
	if e := f.endpoint; len(candidates) > 0 {
		next := candidates[e.random.IntN(len(candidates))]
		e.sendReply(next.Name, path{address: next.Address}, append(codec.AppendBytes([]byte{handshake.TypeForwardedReply}, initiator.Name), reply...))
	}
}

func (f *replyForwarder) isForwarded(source path, responder string) bool {
	return slices.ContainsFunc(f.listGateways(), func(other Gateway) bool { return other.Address == source.address && other.Name != responder })
}

func (f *replyForwarder) listThirdSiteGateways(secondSite string) []Gateway {
	return slices.DeleteFunc(slices.Clone(f.listGateways()), func(other Gateway) bool { return other.Site == f.endpoint.self.Site || other.Site == secondSite })
}

// dialThirdSite gives a gateway that can send to no other site a forwarder for its tunnels to target.
func (f *replyForwarder) dialThirdSite(now monotonic.Time, target string) {
	e, gateways := f.endpoint, f.listGateways()
	index := slices.IndexFunc(gateways, func(other Gateway) bool { return other.Name == target && other.Site != e.self.Site })
	hasForwarder := slices.ContainsFunc(e.gateways, func(other *Link) bool { return other.Peer().Site != e.self.Site && other.canCarryEnvelopes() })
	if index < 0 || hasForwarder || !f.dialTimer.IsDue(now, outageDuration) {
		return
	}
	if candidates := f.listThirdSiteGateways(gateways[index].Site); len(candidates) > 0 {
		chosen := candidates[e.random.IntN(len(candidates))]
		forwarder := e.ensurePeer(chosen.Name)
		forwarder.address, forwarder.isDialedAsForwarder, forwarder.transitUntil = chosen.Address, true, now.Add(outageDuration)
		forwarder.reconcileState(now)
	}
}

// continueAlongRing adds a forwarder to an envelope whose target has no link here, if the envelope arrived over a one-way link.
// Without that condition, each dial to a dead gateway would make further gateways dial it.
func (f *replyForwarder) continueAlongRing(envelope *frame.Envelope) {
	e := f.endpoint
	if e.Find(envelope.Route[envelope.Hop-1]).canCarryEnvelopes() {
		return
	}
	if next := e.pickForwarder(envelope.Route[envelope.Hop], true); next != "" {
		if extendRoute(envelope, []string{next}); envelope.Route[envelope.Hop] == next {
			e.sendEnvelope(e.Find(next), envelope.Append(nil))
		}
	}
}
