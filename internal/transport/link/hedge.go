package link

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
)

// findUnhedgedPacket returns the oldest unacknowledged packet with safety data for a leaf that
// hedgeSafetyData has not repeated, and when to do so. Without such a packet it returns Never.
func (s *sender) findUnhedgedPacket() (*sentPacket, monotonic.Time) {
	if s.lanes[Safety].messages.BufferedBytes() == 0 || s.connection.Peer().Role != identity.Leaf {
		return nil, monotonic.Never
	}
	timeout := s.rtt.ProbeTimeout()
	if s.flight.getNextNumber()-s.flight.lastLostNumber < lossMemory {
		timeout -= hedgeAdvance
	}
	packets := s.flight.packets.Items()
	for index := range packets {
		packet := &packets[index]
		if !packet.isResolved && packet.class == Safety && packet.kinds.Has(frame.Stream) && packet.chunk.offset >= s.hedgedOffset {
			return packet, packet.sentAt.Add(timeout)
		}
	}
	return nil, monotonic.Never
}

func (s *sender) getHedgeDeadline() monotonic.Time {
	_, deadline := s.findUnhedgedPacket()
	return deadline
}

// hedgeSafetyData repeats overdue safety data once. The probe comes too late for that, because every later packet postpones it.
func (s *sender) hedgeSafetyData(now monotonic.Time) {
	for packet, deadline := s.findUnhedgedPacket(); deadline <= now; packet, deadline = s.findUnhedgedPacket() {
		s.lanes[Safety].messages.Resend(packet.chunk.offset, packet.streamBytes)
		s.hedgedOffset = packet.chunk.offset + uint64(max(packet.streamBytes, 1))
	}
}

// resendOldestUrgentData repeats unacknowledged data that was sent through sentBy,
// which saves the round trip that would prove its loss.
func (s *sender) resendOldestUrgentData(sentBy monotonic.Time) {
	var isResent [Safety + 1]bool
	packets := s.flight.packets.Items()
	for index := range packets {
		packet := &packets[index]
		if !packet.isResolved && packet.sentAt <= sentBy && packet.kinds.Has(frame.Stream) && packet.class <= Safety && !isResent[packet.class] {
			messages := &s.lanes[packet.class].messages
			messages.Resend(packet.chunk.offset, packet.streamBytes)
			isResent[packet.class] = messages.ResendBytes() > 0
		}
	}
}
