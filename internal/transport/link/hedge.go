package link

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
	"github.com/kernwick/kernwick/internal/transport/link/recovery"
)

// hedgeAdvance shortens the probe timeout for safety data on a lossy link. Its receipt usually brings the acknowledgement early.
const hedgeAdvance = recovery.MaxAckDelay / 2

// findUnhedgedPacket returns the oldest unacknowledged packet with safety data for a leaf that
// hedgeSafetyData has not repeated, and when to do so. Without such a packet it returns Never.
func (l *Link) findUnhedgedPacket() (*sentPacket, monotonic.Time) {
	if l.lanes[Safety].messages.BufferedBytes() == 0 || l.Peer().Role != identity.Leaf {
		return nil, monotonic.Never
	}
	timeout := l.rtt.ProbeTimeout()
	if l.flight.getNextNumber()-l.flight.lastLostNumber < lossMemory {
		timeout -= hedgeAdvance
	}
	packets := l.flight.packets.Items()
	for index := range packets {
		packet := &packets[index]
		if !packet.isResolved && packet.class == Safety && packet.kinds.Has(frame.Stream) && packet.chunk.offset >= l.hedgedOffset {
			return packet, packet.sentAt.Add(timeout)
		}
	}
	return nil, monotonic.Never
}

func (l *Link) getHedgeDeadline() monotonic.Time {
	_, deadline := l.findUnhedgedPacket()
	return deadline
}

// hedgeSafetyData repeats overdue safety data once. The probe comes too late for that, because every later packet postpones it.
func (l *Link) hedgeSafetyData(now monotonic.Time) {
	for packet, deadline := l.findUnhedgedPacket(); deadline <= now; packet, deadline = l.findUnhedgedPacket() {
		l.lanes[Safety].messages.Resend(packet.chunk.offset, packet.streamBytes)
		l.hedgedOffset = packet.chunk.offset + uint64(max(packet.streamBytes, 1))
	}
}
