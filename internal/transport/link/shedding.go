package link

import (
	"cmp"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/datagram"
	"github.com/kernwick/kernwick/internal/transport/health"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
)

// probedLeafCount leaves are unlikely to be all slow, or to lose their answers.
const probedLeafCount = 4

const sheddingReason = "congested"

// revocationGrantCount covers the last known grant, the end of a busy period, and the revocations of the window and the rate.
const revocationGrantCount = 4

// LocalCongestion returns the estimate of the queue on this relay's own network link.
func (e *Endpoint) LocalCongestion() *health.LocalCongestion { return &e.congestion }

func (l *Link) recordRoundTrip(now, sentAt monotonic.Time, rtt time.Duration) {
	e := l.endpoint
	l.recordPeerDelay(now, rtt)
	// A lack of CPU time looks like a queue, and each election or handshake would then add to the load.
	// After a pause, the socket is read before Flush records the lateness.
	if l.isFromLeaf() || e.lag.IsLagging(now) || now.Sub(e.deadline) >= health.MinQueueingDelay {
		e.congestion.DiscardSamples(now)
		return
	}
	sample := health.RoundTrip{SentAt: sentAt, QueueingDelay: rtt - l.rtt.Base(), IsLocal: l.Peer().Site == e.self.Site}
	if !l.hasLeaf() {
		sample.Relay = l.peer.name
	}
	e.congestion.RecordRoundTrip(now, sample)
}

// shedLeaves moves the leaves that a congested relay serves to their standbys. Behind a long queue it falls silent toward a busy leaf,
// which polls often: a CLOSE frame would wait in the queue, and the leaf would hold its large window for a packet lifetime after that.
func (e *Endpoint) shedLeaves(now monotonic.Time) {
	if e.congestion.TakeLeafProbe() {
		e.pingLeaves(probedLeafCount)
	}
	if !e.congestion.TryShed(now) {
		return
	}
	e.logger.Warn("this relay's network link is congested; moving its devices to other relays")
	for _, l := range e.listLeafLinks() {
		grant, limits := l.allowance.Grant, l.Capabilities()
		isBusy := grant.Window > int64(limits.BufferBytes)/2 || l.pending.Has(frame.Confirm) || l.lanes[Bulk].hasData()
		switch {
		case isBusy && !e.congestion.ProvesShortQueue(l.flight.ackedSentAt):
			l.shutDown(now, sheddingReason)
			l.drainedAt = now.Add(datagram.MaxLifetime)
		case grant.BytesPerSecond > int64(limits.BytesPerSecond)/2:
			l.closeTwice(now)
		}
	}
}

// closeTwice repeats the CLOSE frame, because a leaf that missed it would wait for its next poll.
func (l *Link) closeTwice(now monotonic.Time) {
	l.Close(now, sheddingReason)
	l.sendClose(now)
	l.pending = frame.Close
}

// confirmRevocation waits until the packets of a shed link have left the network. It then confirms the
// leaf's next grants, which a sender without further data obeys whatever they are. That frees the window for the successor.
// The revocation itself may never pass the queue, and a leaf of wire format v1 may hold the window for as long as any packet arrives.
func (l *Link) confirmRevocation(now monotonic.Time) {
	if now < l.drainedAt {
		return
	}
	for offset := range uint64(revocationGrantCount) {
		packet := l.newPacket()
		packet.buffer = frame.AppendConfirm(packet.buffer, l.allowance.Grant.Generation+offset)
		if l.admitPacket(now, credit.Probe, l.flight.bytes, packet.getSize()) > 0 {
			l.finishPacket(now, &packet, l.path)
		}
	}
	l.drainedAt = monotonic.Never
}

func (e *Endpoint) listLeafLinks() []*Link {
	var links []*Link
	for _, l := range e.links {
		if l.state == stateEstablished && l.Peer().Role == identity.Leaf {
			links = append(links, l)
		}
	}
	// The order of a map would make a simulation irreproducible.
	slices.SortFunc(links, func(a, b *Link) int { return cmp.Compare(a.peer.name, b.peer.name) })
	return links
}
