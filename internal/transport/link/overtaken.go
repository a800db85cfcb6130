package link

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/datagram"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
)

// overtakenPackets holds the credit of packets whose content was sent again because later packets overtook
// them. Such a packet may only be late, so it can still take space in the peer's buffer.
type overtakenPackets struct {
	// packets ascend by number.
	packets []overtakenPacket
	bytes   int64
	// exemptBytes is the part of bytes that the reorder allowance covered when a packet was last sent. A lower
	// grant does not charge it: the leaf reserves it for a packet lifetime, and the window must keep room for a probe.
	exemptBytes int64
	// lostCount counts the packets that were added and not acknowledged afterwards.
	lostCount uint32
}

// CountPackets returns how many packets the link has sent and lost. The latter falls if a packet was only late.
func (l *Link) CountPackets() (sentCount, lostCount uint32) {
	return l.flight.getNextNumber(), l.flight.overtaken.lostCount
}

type overtakenPacket struct {
	// expiresAt is when the network no longer holds the packet.
	expiresAt monotonic.Time
	number    uint32
	cost      int32
}

func (o *overtakenPackets) addPacket(number uint32, packet *sentPacket) {
	o.packets = append(o.packets, overtakenPacket{expiresAt: packet.sentAt.Add(datagram.MaxLifetime), number: number, cost: packet.cost})
	o.bytes += int64(packet.cost)
	o.lostCount++
}

// releasePackets frees the packets that ack covers, and those that had expired when an acknowledged packet was
// sent at ackedSentAt. A timeout would not do: the packet may have reached the socket of a paused peer.
func (o *overtakenPackets) releasePackets(ack *frame.Acknowledgement, ackedSentAt monotonic.Time) {
	o.packets = slices.DeleteFunc(o.packets, func(packet overtakenPacket) bool {
		isAcknowledged := ack.Covers(packet.number)
		if isAcknowledged {
			o.lostCount--
		}
		isReleased := packet.expiresAt <= ackedSentAt || isAcknowledged
		if isReleased {
			o.bytes -= int64(packet.cost)
			o.exemptBytes = max(o.exemptBytes-int64(packet.cost), 0)
		}
		return isReleased
	})
}

// getReleaseTime returns the time from which an acknowledged packet frees the oldest packet.
func (o *overtakenPackets) getReleaseTime() monotonic.Time {
	if len(o.packets) == 0 {
		return monotonic.Never
	}
	return o.packets[0].expiresAt
}
