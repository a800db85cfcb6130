package link

import (
	"fmt"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
)

// sentPacket is what is needed to account for a packet and to send its content again.
type sentPacket struct {
	sentAt monotonic.Time
	// chunk is the content of a CHUNK frame. A STREAM frame uses only its offset, and streamBytes.
	chunk       chunk
	streamBytes int
	// size is the UDP payload. cost adds the IP and UDP headers.
	size, cost int32
	// burstBytes is what the link of the peer has to carry through this packet, at its advertised rate.
	burstBytes                    int32
	kinds                         frame.Set
	class                         Class
	isEliciting, needsDelayWindow bool
	// isResolved means acknowledged or overtaken.
	isResolved bool
}

// isDelayLimited reports whether the packet counts against the delay window.
func (p *sentPacket) isDelayLimited() bool {
	return p.kinds.Has(frame.Stream|frame.Chunk) && p.needsDelayWindow
}

// flight holds the sent packets from the oldest unresolved one on.
type flight struct {
	packets queue.Queue[sentPacket]
	// firstNumber is the number of the first item of packets.
	firstNumber uint32
	// bytes sums the cost of the unresolved packets, and elicitingCount counts those that elicit an acknowledgement.
	bytes          int64
	elicitingCount int
	// unrequestedBytes is the part of bytes that was sent after the last PING.
	unrequestedBytes int64
	// ackedEnd is the largest acknowledged number plus one. That packet was sent at ackedSentAt.
	ackedEnd    uint32
	ackedSentAt monotonic.Time
	// ackDelay is the delay in the latest acknowledgement of that packet.
	ackDelay time.Duration
	// lastLostNumber is the number of the latest lost packet, or 0.
	lastLostNumber uint32
	overtaken      overtakenPackets
	// lossRunLength counts the consecutive lost packets through lastLostNumber.
	lossRunLength int
	// bytesSinceOutage sums the cost of the packets that were acknowledged after the last outage, if hadOutage.
	bytesSinceOutage int64
	hadOutage        bool
	lossScore        lossScore
}

func (f *flight) getNextNumber() uint32 { return f.firstNumber + uint32(f.packets.Len()) }

func (f *flight) addPacket(packet *sentPacket) {
	f.packets.Extend(1)[0] = *packet
	f.bytes += int64(packet.cost)
	f.unrequestedBytes += int64(packet.cost)
	if packet.kinds.Has(frame.Ping) {
		f.unrequestedBytes = 0
	}
	if packet.isEliciting {
		f.elicitingCount++
	}
}

func (f *flight) resolvePacket(packet *sentPacket) {
	packet.isResolved = true
	f.bytes -= int64(packet.cost)
	f.unrequestedBytes = min(f.unrequestedBytes, f.bytes)
	if packet.isEliciting {
		f.elicitingCount--
	}
}

// getRange returns the recorded packets with the given numbers, which were all sent.
func (f *flight) getRange(numbers frame.Range) []sentPacket {
	if numbers.Last < f.firstNumber {
		return nil
	}
	return f.packets.Items()[max(numbers.First, f.firstNumber)-f.firstNumber : numbers.Last-f.firstNumber+1]
}

func (l *Link) handleAck(now monotonic.Time, ack *frame.Acknowledgement) error {
	f := &l.flight
	largest := ack.Ranges[0].Last
	if largest >= f.getNextNumber() {
		return fmt.Errorf("acknowledgement of packet %d, but only %d were sent", largest, f.getNextNumber())
	}
	var delayLimitedBytes int64
	for _, numbers := range ack.Ranges {
		packets := f.getRange(numbers)
		for index := range packets {
			delayLimitedBytes += l.handleAckedPacket(now, &packets[index])
		}
	}
	isOnPath := l.search.checkPathProbes(now, ack)
	if largest >= f.ackedEnd {
		f.ackedEnd, f.ackedSentAt = largest+1, f.packets.Items()[largest-f.firstNumber].sentAt
		l.leaseExpiresAt, l.probeCount = f.ackedSentAt.Add(credit.Lease), 0
		l.setReset(now, false)
		if isOnPath {
			l.addRoundTripSample(now, ack.Delay, delayLimitedBytes, f.packets.Items()[largest-f.firstNumber].burstBytes)
		}
	}
	if largest+1 == f.ackedEnd {
		f.ackDelay = ack.Delay
		if ack.Delay > now.Sub(f.ackedSentAt) {
			l.rtt.DiscardRecentSamples(now) // The peer has held the packet for longer than this clock has run.
		}
		l.detectLosses(now, ack.Delay)
	}
	f.overtaken.releasePackets(ack, f.ackedSentAt)
	return nil
}

func (l *Link) addRoundTripSample(now monotonic.Time, ackDelay time.Duration, delayLimitedBytes int64, burstBytes int32) {
	// Clock drift over a long delay could make the difference negative.
	sample := max(now.Sub(l.flight.ackedSentAt)-ackDelay, time.Microsecond)
	patches := &l.endpoint.bulk.patches
	if now < patches.radioFullUntil {
		l.rtt.HoldInheritedBase(now)
	}
	l.rtt.AddSample(now, sample)
	l.recordThrottleSample(now, sample)
	// On a slow path between relays, the base of a transfer includes the transmission of a full datagram, which a small one would remove.
	if delayLimitedBytes > 0 || l.hasLeaf() || l.delayWindow.IsIdle(now) {
		l.delayWindow.AddRouteSample(now, l.flight.ackedSentAt, sample, &l.rtt)
	}
	if l.isToLeaf && (l.patch.activeAt != 0 || delayLimitedBytes > 0) {
		// A route probe on a full radio can take the queue for the route, which would hide that queue from all patches.
		burstDelay := time.Duration(burstBytes) * time.Second / time.Duration(l.Capabilities().BytesPerSecond)
		patches.addQueueSample(now, &l.patch, sample-l.delayWindow.GetHeldBase(&l.rtt), burstDelay)
	}
	l.adjustExemption(sample)
	l.adjustSlowPath(now, sample)
	if delayLimitedBytes > 0 {
		l.adjustDelayWindow(now, sample, delayLimitedBytes)
		if l.hasLeaf() {
			l.delayWindow.AddHoldSample(now, l.flight.ackedSentAt, sample, &l.rtt, &l.endpoint.bulk.leafProbeClock)
		}
	}
}

// detectLosses resolves each packet that was still missing a reorder window after
// it should have arrived. The peer wrote its report ackDelay after the arrival of
// the largest acknowledged packet. So the test needs no timer, and neither a slow
// return path nor a pause of either node can cause a retransmission.
func (l *Link) detectLosses(now monotonic.Time, ackDelay time.Duration) {
	f := &l.flight
	lostBefore := f.ackedSentAt.Add(ackDelay - l.rtt.ReorderWindow())
	for f.firstNumber < f.ackedEnd {
		if packet := &f.packets.Items()[0]; !packet.isResolved {
			if packet.sentAt > lostBefore {
				return
			}
			f.recordLoss(f.firstNumber)
			f.overtaken.addPacket(f.firstNumber, packet)
			l.handleLostPacket(now, packet)
			l.traceSentPacket("overtaken packet", f.firstNumber, packet)
		} else {
			f.lossScore.addPackets(0, 1)
		}
		f.packets.Drop(1)
		f.firstNumber++
	}
}

func (l *Link) handleLostPacket(now monotonic.Time, packet *sentPacket) {
	l.flight.resolvePacket(packet)
	l.endpoint.counters.LostPackets++
	l.pending |= packet.kinds & (frame.Grant | frame.Confirm | frame.Blocked | frame.Interest)
	lane := &l.lanes[packet.class]
	if packet.kinds.Has(frame.Stream) {
		lane.messages.Resend(packet.chunk.offset, packet.streamBytes)
	} else if packet.kinds.Has(frame.Chunk) {
		lane.lostChunks.Push(packet.chunk)
		lane.chunkBytes += len(packet.chunk.data)
	}
	if packet.isDelayLimited() {
		l.delayWindow.HandleLost(int64(packet.cost))
	}
	if l.size.HandleLost(now, packet.sentAt, int(packet.size)) {
		l.endpoint.logger.Warn("the path drops large datagrams", "peer", l.peer.name, "datagram_bytes", l.size.Current())
	}
}
