package link

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
	"github.com/kernwick/kernwick/internal/transport/link/handshake"
)

const (
	// A PING is added after a third of the window, or a sixth for bulk data, within these bounds. The lower
	// bound exceeds a packet with only an ACK, which must not elicit another.
	minAckRequestBytes, maxAckRequestBytes = 200, 64 << 10
)

// outgoingPacket is a packet under construction. Nothing changes until finishPacket,
// except that appended notes and data leave their queues.
type outgoingPacket struct {
	sentPacket
	// buffer is space for the header, followed by the frames.
	buffer []byte
}

// getSize returns the size of the datagram if nothing is added.
func (p *outgoingPacket) getSize() int { return len(p.buffer) + handshake.TagBytes }

// packetBuilder writes the frames of a packet other than notes and data.
type packetBuilder struct {
	connection *connection
	sender     *sender
	liveness   *liveness
	receiver   *receiver
	// output and outgoingAck belong to the endpoint.
	output      *output
	outgoingAck *frame.Acknowledgement

	// ownInterest is odd while this node needs the link.
	ownInterest uint64
}

func (b *packetBuilder) newPacket() outgoingPacket {
	return outgoingPacket{buffer: b.output.reserveBuffer(b.sender.size.Current())[:handshake.HeaderBytes]}
}

// getDueSignals returns the pending frames that justify a packet now.
func (b *packetBuilder) getDueSignals() frame.Set {
	signals := b.sender.pending
	if signals.Has(frame.Grant) && b.receiver.account.IsConfirmed() {
		signals &^= frame.Grant
	}
	if signals.Has(frame.Confirm) && !b.sender.obeysGrant() {
		signals &^= frame.Confirm
	}
	return signals
}

// startPacket writes the due signals and the reports into well under maxSize bytes.
func (b *packetBuilder) startPacket(now monotonic.Time, maxSize int) outgoingPacket {
	packet := b.newPacket()
	packet.kinds = b.getDueSignals()
	if packet.kinds.Has(frame.Ping) {
		packet.buffer = frame.AppendPing(packet.buffer)
	}
	if packet.kinds.Has(frame.Confirm) {
		packet.buffer = frame.AppendConfirm(packet.buffer, b.sender.allowance.Grant.Generation)
	}
	if packet.kinds.Has(frame.Blocked) {
		packet.buffer = frame.AppendBlocked(packet.buffer)
	}
	if packet.kinds.Has(frame.Interest) {
		packet.buffer = frame.AppendInterest(packet.buffer, b.ownInterest)
	}
	b.appendReports(now, &packet, maxSize)
	return packet
}

// appendReports writes what every packet repeats until the peer has it: the ACK, and
// the grant. A sender that learns of an acknowledgement thus also learns of a lower rate.
func (b *packetBuilder) appendReports(now monotonic.Time, packet *outgoingPacket, maxSize int) {
	if !b.receiver.account.IsConfirmed() {
		packet.kinds |= frame.Grant
		packet.buffer = frame.AppendGrant(packet.buffer, b.receiver.account.Grant())
	}
	// A range takes at most 10 bytes, and usually 2.
	spareBytes := maxSize - packet.getSize() - 2*maxChunkHeaderBytes
	ack := b.outgoingAck
	if b.receiver.received.BuildAck(now, ack, b.sender.flight.ackedEnd, min(max(spareBytes/10, 1), frame.MaxAckRangeCount)) {
		packet.kinds |= frame.Ack
		packet.buffer = frame.AppendAck(packet.buffer, *ack)
	}
}

// requestAck adds a PING to a packet of about size bytes if the delayed acknowledgement could stall a window.
func (s *sender) requestAck(packet *outgoingPacket, size int, isDelayLimited bool) {
	threshold := min(s.allowance.Grant.Window/3, s.getFlightLimit(credit.Ordinary)/2, maxAckRequestBytes)
	if isDelayLimited {
		threshold = min(threshold/2, s.delayWindow.Size()/4)
		// The wait for an acknowledgement would exhaust the window. Under heavy jitter, each further one may report a false loss.
		if charge := s.getOvertakenCharge(); s.flight.bytes+charge > s.allowance.Grant.Window*2/3 && s.rtt.ReorderWindow() < s.rtt.Base()*2/3 {
			threshold /= 2
			if charge > 0 {
				threshold /= 3
			}
		}
	}
	// The wait for an acknowledgement would otherwise take a quarter of a flight limit.
	if limit := s.allowance.Grant.FlightLimit; limit != 0 && s.flight.bytes > limit/2 {
		threshold = min(threshold, limit/10)
	}
	if s.flight.unrequestedBytes+s.connection.getCost(size) >= max(threshold, minAckRequestBytes) {
		packet.addPing()
	}
}

// protectLeafData adds a PING to a leaf's stream data, unless the relay is waiting for
// this packet's acknowledgement and will therefore probe if the packet is lost.
func (b *packetBuilder) protectLeafData(now monotonic.Time, packet *outgoingPacket) {
	if b.connection.isFromLeaf() && b.receiver.ackDueAt == monotonic.Never && b.liveness.answeredAt != now {
		packet.addPing()
	}
}

func (p *outgoingPacket) addPing() {
	if !p.kinds.Has(frame.Ping) {
		p.kinds |= frame.Ping
		p.buffer = frame.AppendPing(p.buffer)
	}
}

// finishPacket encrypts the packet, charges it and sends it over destination.
func (l *Link) finishPacket(now monotonic.Time, packet *outgoingPacket, destination path) {
	e := l.endpoint
	data := l.session.Seal(packet.buffer, l.flight.getNextNumber())
	cost := l.getCost(len(data))
	packet.sentAt, packet.size, packet.cost = now, int32(len(data)), int32(cost)
	packet.isEliciting = packet.kinds.Has(getElicitingKinds(e.self.Role))
	l.pacer.Take(now, cost)
	packet.burstBytes = int32(l.pacer.Capacity() - l.pacer.Level(now))
	l.flight.addPacket(&packet.sentPacket)
	l.flight.overtaken.exemptBytes = l.flight.overtaken.bytes - l.getOvertakenCharge()
	l.traceSentPacket("sent packet", l.flight.getNextNumber()-1, &packet.sentPacket)
	l.allowance.Tokens.Take(now, cost)
	if packet.isDelayLimited() {
		l.delayWindow.HandleSent(cost)
	}
	l.pending &^= packet.kinds
	if l.ackDueAt != monotonic.Never {
		l.answeredAt = now
	}
	l.ackDueAt, l.isAckPinned, l.isProbeDue = monotonic.Never, false, false
	if packet.kinds.Has(frame.Confirm) {
		l.allowance.Confirm()
	}
	if packet.isEliciting {
		l.lastElicitingAt = now
		if l.unansweredSince == 0 {
			l.unansweredSince = now
		}
	}
	isQuiet := l.checkDeferredRead(packet)
	if destination.isTunnel() {
		e.sendThroughTunnel(l.peer.name, destination, data)
		return
	}
	e.egress.Take(now, cost)
	e.output.commitReservation(len(data))
	sent := e.emitDatagram(destination.address, data)
	sent.IsQuiet, sent.IsFromDialer = isQuiet, l.isDialer
}
