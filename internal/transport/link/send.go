package link

import (
	"encoding/binary"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
	"github.com/kernwick/kernwick/internal/transport/link/handshake"
	"github.com/kernwick/kernwick/internal/transport/link/recovery"
)

const (
	// maxChunkHeaderBytes is the longest header of a CHUNK frame, and so of any data frame.
	maxChunkHeaderBytes = 1 + 2*binary.MaxVarintLen64
	// maxProduceCount bounds the calls of Handler.Produce that fill one packet.
	maxProduceCount     = 32
	maxCloseReasonBytes = 100
)

// sendData sends one packet of class. It reports whether another call may make progress.
func (l *Link) sendData(now monotonic.Time, class Class) bool {
	lane := &l.lanes[class]
	if l.state != stateEstablished {
		return false
	}
	if class == Safety && l.isParityDue() {
		l.sendParity(now)
		return true
	}
	if lane.getQueuedBytes() == 0 {
		if !lane.isAwake || l.admitData(now, class, recovery.MinDatagramBytes, l.getMaxSize()) == 0 {
			return false
		}
		l.produceData(now, class)
		if l.state != stateEstablished || lane.getQueuedBytes() == 0 {
			return l.state == stateEstablished && lane.isAwake
		}
	}
	isPatch := l.hasPatchNext(class)
	// A route probe is due at a fixed time, also on a link that waits for a quantum.
	if isPatch && (l.waitForRouteProbe(now) || !l.requestQuantum(now)) {
		return false
	}
	maxSize := l.getMaxSize()
	packet := l.startPacket(now, maxSize)
	size := min(packet.getSize()+1+maxChunkHeaderBytes+lane.getQueuedBytes(), maxSize)
	admittedSize := l.admitData(now, class, packet.getSize()+1+maxChunkHeaderBytes+minFragmentBytes, size)
	if admittedSize == 0 {
		return false
	}
	packet.class, packet.needsDelayWindow = class, l.needsDelayWindow(class)
	limit := min(admittedSize, maxSize)
	if !l.isShortBurst(class) {
		l.requestAck(&packet, size, packet.needsDelayWindow)
	} else if l.isNormalWindowFull(now, l.getCost(size)) {
		packet.addPing() // An earlier one would reach a leaf that sleeps, and its size would split the burst's system call.
	}
	l.protectLeafData(now, &packet)
	l.notes.appendNotes(&packet, packet.getSize()+limit-size) // Notes get only the space that the data leaves.
	if messages := &lane.messages; messages.ResendBytes() > 0 || messages.UnsentBytes() > 0 {
		l.appendStream(&packet, limit)
	} else {
		lane.appendChunk(&packet, limit)
	}
	l.finishPacket(now, &packet, l.path)
	if isPatch {
		l.patch.chargePacket(&packet.sentPacket)
	} else if class == Safety && l.isToLeaf {
		l.recordSafetyPacket(now, packet.cost)
	}
	l.chargeBulkLimits(now, &packet.sentPacket)
	l.recordPatchBytes(now, &packet.sentPacket)
	lane.runLength = min(lane.runLength+1, maxRunLength)
	if class > Control {
		l.lanes[class-1].runLength = 0
	}
	return true
}

// produceData asks the handler for data until the lane can fill a packet.
func (l *Link) produceData(now monotonic.Time, class Class) {
	lane := &l.lanes[class]
	for range maxProduceCount {
		lane.isAwake = false
		if !l.endpoint.handler.Produce(now, l, class) {
			return
		}
		lane.isAwake = true
		if l.state != stateEstablished || lane.getQueuedBytes() >= l.getMaxSize()*3/4 {
			return
		}
	}
}

func (s *sender) appendStream(packet *outgoingPacket, maxSize int) {
	messages := &s.lanes[packet.class].messages
	offset := messages.GetNextOffset()
	packet.buffer = frame.AppendStreamHeader(packet.buffer, uint8(packet.class), offset)
	var data []byte
	if limit := maxSize - packet.getSize(); packet.class == Safety {
		data = s.takeSafetyData(limit)
	} else {
		data = messages.Take(limit)
	}
	packet.buffer = append(packet.buffer, data...)
	packet.kinds |= frame.Stream
	packet.chunk.offset, packet.streamBytes = offset, len(data)
}

// sendSignals sends a packet without data if one is due, and reports whether it did.
func (l *Link) sendSignals(now monotonic.Time) bool {
	noteSize := l.notes.getFirstNoteSize()
	isSignalDue := l.getDueSignals() != 0 || l.ackDueAt <= now
	if !isSignalDue && noteSize == 0 {
		return false
	}
	packet := l.startPacket(now, l.getMaxSize())
	size, tier := packet.getSize()+1, credit.Signal
	if l.isProbeDue {
		tier = credit.Probe
	} else if !isSignalDue {
		size += noteSize
	}
	if size > l.getMaxNoteSize() && !isSignalDue {
		l.notes.dropFirstNote()
		return true
	}
	admittedSize := l.admitPacket(now, tier, l.flight.bytes, size)
	if admittedSize == 0 {
		return tier != credit.Probe && l.isProbeDue
	}
	l.requestAck(&packet, size, false)
	if tier == credit.Probe {
		admittedSize -= int(l.allowance.GetLimit(credit.Probe) - l.allowance.GetLimit(credit.Signal))
	}
	l.notes.appendNotes(&packet, min(admittedSize, l.size.Current()))
	l.finishPacket(now, &packet, l.path)
	return true
}

// getMaxNoteSize returns the largest datagram that a note can ever be sent in under the current grant.
func (s *sender) getMaxNoteSize() int {
	return int(min(int64(s.size.Current()), s.allowance.Grant.Burst()-s.connection.getCost(0)))
}

// sendClose sends a CLOSE frame if one is pending and the grant allows it.
func (l *Link) sendClose(now monotonic.Time) {
	if !l.pending.Has(frame.Close) {
		return
	}
	const minSize = handshake.HeaderBytes + 1 + handshake.TagBytes
	if admittedSize := l.admitPacket(now, credit.Probe, l.flight.bytes, minSize); admittedSize > 0 {
		packet := l.newPacket()
		reasonLength := min(len(l.closeReason), maxCloseReasonBytes, admittedSize-minSize)
		packet.buffer, packet.kinds = frame.AppendClose(packet.buffer, l.closeReason[:reasonLength]), frame.Close
		l.finishPacket(now, &packet, l.path)
	}
	l.pending = 0
}
