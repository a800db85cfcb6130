package link

import (
	"errors"
	"fmt"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
)

var errLinkClosed = errors.New("link is closed")

func (l *Link) handlePacket(now monotonic.Time, source path, data []byte) {
	e := l.endpoint
	plaintext, number, isAuthentic := l.session.Open(data)
	if !isAuthentic {
		e.countDrop(DropUnauthenticated)
		return
	}
	// After a pause, the packets in the socket must not postpone the release of the peer's credit.
	l.checkLease(now)
	if now >= l.leaseExpiresAt {
		e.sendReset(now, source, data)
	}
	isFirst := l.received.IsEmpty()
	isInOrder := isFirst || l.received.IsNewest(number-1)
	skippedCount := l.received.CountSkipped(number)
	if !l.received.Add(now, number, l.flight.getNextNumber()) {
		e.countDrop(DropReplayed)
		return
	}
	packet := &e.incoming
	if err := packet.Parse(plaintext); err != nil {
		e.countDrop(DropMalformed)
		l.closeWithError(now, err)
		return
	}
	l.traceReceivedPacket(number, packet)
	l.scheduleFlush()
	if l.state == stateClosed || packet.Kinds.Has(frame.Close) {
		l.handleClosingPacket(now, packet)
		return
	}
	l.lastReceivedAt, l.isAckPinned = now, l.isAckPinned || !isInOrder
	l.search.followPath(now, source, number, packet.Kinds)
	if l.state == stateHalfOpen {
		l.completeAccept(now)
	}
	if l.state != stateEstablished {
		return
	}
	if isFirst {
		l.peer.discardClosedLinks(now)
	}
	l.recordPacketOrder(now, number, skippedCount)
	if l.isOvertaken = !l.received.IsNewest(number); !l.isOvertaken {
		l.flight.lossScore.addPackets(skippedCount, 1)
	} else {
		l.flight.lossScore.addPackets(-1, 1) // A reordered packet was counted as lost.
	}
	if err := l.handleFrames(now, packet); err != nil {
		l.closeWithError(now, err)
	}
}

// handleClosingPacket answers a CLOSE frame once, and repeats ours to a peer that has missed it.
func (l *Link) handleClosingPacket(now monotonic.Time, packet *frame.Packet) {
	switch {
	case !packet.Kinds.Has(frame.Close):
		l.pending = frame.Close
	case l.state == stateEstablished:
		l.Close(now, "closed by the peer: "+string(packet.Data))
		l.closeReason = ""
		l.releaseCredit(now)
	default:
		l.discardState(now)
	}
}

func (l *Link) handleFrames(now monotonic.Time, packet *frame.Packet) error {
	if packet.Kinds.Has(frame.Ping) {
		l.ackDueAt = now
		// With Normal stream data, a PING only keeps the window open. Any other is a probe or clocks the delay window.
		l.isAckPinned = l.isAckPinned || !packet.Kinds.Has(frame.Stream) || Class(packet.StreamIndex) != Normal
	} else if packet.Kinds.Has(getElicitingKinds(l.Peer().Role)) {
		l.scheduleAck(now)
	}
	l.isAckAwaited = l.isAckAwaited || packet.Kinds.Has(frame.Chunk) || packet.Kinds.Has(frame.Ping) && (len(packet.Data) > 0 || l.isFromLeaf())
	previousAckedEnd := l.flight.ackedEnd
	if packet.Kinds.Has(frame.Ack) {
		if err := l.handleAck(now, &packet.Ack); err != nil {
			return err
		}
	}
	if packet.Kinds.Has(frame.Ping) && l.isFromLeaf() {
		if len(packet.Notes) == 0 && len(packet.Data) == 0 {
			l.alertedAt = now
		}
		// The relay may be probing because the packet with our acknowledgement, and with a receipt, was lost.
		l.resendOldestUrgentData(now.Add(-l.rtt.Smoothed() - l.rtt.ReorderWindow()))
	}
	l.handleCreditFrames(now, packet)
	if packet.Kinds.Has(frame.Interest) {
		l.peerInterest = max(l.peerInterest, packet.InterestSequence)
	}
	l.scheduleLanes()
	l.markHeard(now, l.flight.ackedEnd > previousAckedEnd)
	for _, data := range packet.Notes {
		if l.state != stateEstablished {
			break
		}
		l.traceMessage("received message", Control, data, len(data))
		if err := l.endpoint.handler.HandleNote(now, l, data); err != nil {
			return err
		}
	}
	return l.handleData(now, packet)
}

// getElicitingKinds returns the frames that need a timely acknowledgement when a node of role sends them.
// A leaf's stream data needs none: it is mostly receipts, and each answer would wake the device.
func getElicitingKinds(role identity.Role) frame.Set {
	if role == identity.Leaf {
		return frame.Eliciting &^ frame.Stream
	}
	return frame.Eliciting
}

func (l *Link) handleCreditFrames(now monotonic.Time, packet *frame.Packet) {
	if packet.Kinds.Has(frame.Grant) && l.allowance.Update(now, packet.Grant) {
		l.pending |= frame.Confirm
	}
	if packet.Kinds.Has(frame.Confirm) {
		l.endpoint.budget.Confirm(l.account, packet.ConfirmedGeneration)
	}
	if packet.Kinds.Has(frame.Blocked) {
		l.endpoint.budget.ReportBlocked(now, l.account)
	}
}

func (l *Link) handleData(now monotonic.Time, packet *frame.Packet) error {
	l.endpoint.budget.RecordData(now, l.account, len(packet.Data), packet.Kinds.Has(frame.Chunk), l.RTT())
	switch {
	case l.state != stateEstablished:
	case packet.Kinds.Has(frame.Chunk):
		l.endpoint.throttle.recordChunk(now, packet.Offset)
		l.endpoint.handler.HandleChunk(now, l, packet.Transfer, packet.Offset, packet.Data)
	case packet.Kinds.Has(frame.Stream):
		class := Class(packet.StreamIndex)
		duplicateBytes, err := l.receiveStreamData(now, class, packet.Offset, packet.Data)
		if class != Control && class != tunnelLane {
			l.endpoint.counters.DuplicateStreamBytes += uint64(duplicateBytes)
		}
		if err != nil || class != Safety {
			return err
		}
		return l.restoreSafetyData(now, packet)
	case packet.Kinds.Has(frame.Parity):
		return l.restoreSafetyData(now, packet)
	}
	return nil
}

func (l *Link) receiveStreamData(now monotonic.Time, class Class, offset uint64, data []byte) (duplicateBytes int, err error) {
	duplicateBytes, err = l.receivers[class].Receive(offset, data, l.limits, func(message []byte) error {
		return l.deliverMessage(now, class, message)
	})
	if l.receivers[class].HasHole() {
		l.scheduleAck(now)
	}
	if l.isFromLeaf() {
		l.endpoint.budget.SetReorderedBytes(l.account, l.countReorderedBytes())
	}
	if err != nil {
		return duplicateBytes, fmt.Errorf("stream %d: %w", class, err)
	}
	return duplicateBytes, nil
}

func (l *Link) deliverMessage(now monotonic.Time, class Class, data []byte) error {
	switch {
	case l.state != stateEstablished:
		return errLinkClosed
	case class == tunnelLane:
		return l.handleEnvelope(now, data)
	}
	l.traceMessage("received message", class, data, len(data))
	return l.endpoint.handler.HandleMessage(now, l, class, data)
}
