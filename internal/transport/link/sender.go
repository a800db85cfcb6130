package link

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
	"github.com/kernwick/kernwick/internal/transport/link/recovery"
)

// sender is the sending side of a link: what waits, what is in flight, and the credit and windows that limit both.
type sender struct {
	connection *connection

	isToLeaf bool
	lanes    [laneCount]lane
	// burstBytes counts the Normal datagrams since that lane last had no more data.
	burstBytes int
	notes      noteTable
	// pending holds the kinds of frames, other than data and notes, that wait for a packet.
	pending   frame.Set
	allowance credit.Allowance
	// pacer spreads data that is not urgent at the peer's advertised rate.
	pacer         credit.Bucket
	minPacerBytes int64
	delayWindow   recovery.DelayWindow
	// messageRunBytes counts the data since the last packet of a patch.
	messageRunBytes int64
	// exemptionCutBytes is by how much a queue has reduced unlimitedWANFlightBytes.
	exemptionCutBytes int64
	size              recovery.DatagramSize
	// resumeAt is when a bucket that blocked a packet has refilled, or Never.
	resumeAt monotonic.Time
	// hedgedOffset is the end of the safety data that hedgeSafetyData has repeated.
	hedgedOffset uint64
	redundancy   redundancy
	// isPatchStarved means that the link has a late patch, and that safety data takes much of its rate.
	isPatchStarved bool
	ackedBytes     uint64

	flight flight
	rtt    recovery.RTT
}

// RTT returns the smoothed round-trip time.
func (s *sender) RTT() time.Duration { return s.rtt.Smoothed() }

// LatestRTT returns the last sample of the round-trip time.
func (s *sender) LatestRTT() time.Duration { return s.rtt.Latest() }

// BaseRTT returns the round-trip time with empty queues.
func (s *sender) BaseRTT() time.Duration { return s.rtt.Base() }

// QueueingDelay returns by how much both the last and the smoothed round-trip time exceed the base.
func (s *sender) QueueingDelay() time.Duration {
	return min(s.rtt.Smoothed(), s.rtt.Latest()) - s.rtt.Base()
}

// QueuedBytes returns the message and chunk bytes of class that wait for transmission or retransmission.
func (s *sender) QueuedBytes(class Class) int { return s.lanes[class].getQueuedBytes() }

// getOutstandingBytes returns the bytes that the peer may have to buffer.
func (s *sender) getOutstandingBytes() int64 {
	bytes := s.flight.bytes
	for index := range s.lanes {
		bytes += int64(s.lanes[index].messages.HeldBytes())
	}
	return bytes
}

// obeysGrant reports whether the packets that were sent under earlier grants fit the current one.
func (s *sender) obeysGrant() bool {
	return s.allowance.CanConfirm(s.getOutstandingBytes()+s.getOvertakenCharge()) && s.allowance.FitsFlightLimit(s.flight.bytes)
}

// getReorderAllowance returns the bytes of overtaken packets that do not count against the window.
func (s *sender) getReorderAllowance() int64 {
	if !s.isToLeaf {
		return 0
	}
	return max(credit.GetReorderAllowance(s.allowance.Grant.Window), s.flight.overtaken.exemptBytes)
}

// getOvertakenCharge returns the part of the overtaken packets that counts against the window.
func (s *sender) getOvertakenCharge() int64 {
	if s.flight.overtaken.bytes == 0 {
		return 0
	}
	return max(s.flight.overtaken.bytes-s.getReorderAllowance(), 0)
}

// handleAckedPacket returns the bytes that the packet frees in the delay window.
func (s *sender) handleAckedPacket(now monotonic.Time, packet *sentPacket) int64 {
	if packet.isResolved {
		return 0
	}
	s.flight.resolvePacket(packet)
	s.flight.bytesSinceOutage += int64(packet.cost)
	s.ackedBytes += uint64(packet.cost)
	s.size.HandleAcked(now, int(packet.size))
	if packet.kinds.Has(frame.Stream) {
		s.lanes[packet.class].messages.Acknowledge(packet.chunk.offset, packet.streamBytes)
	}
	if !packet.isDelayLimited() {
		return 0
	}
	s.delayWindow.HandleAcked(int64(packet.cost))
	return int64(packet.cost)
}

// getMaxSize returns the largest datagram that the path and the grant allow.
func (s *sender) getMaxSize() int {
	return int(min(int64(s.size.Current()), s.allowance.GetMaxPacketBytes()-s.connection.getCost(0)))
}
