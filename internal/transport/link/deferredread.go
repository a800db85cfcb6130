package link

import (
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
)

// deferrableKinds are the frames that a busy relay may read up to datagram.MaxRelayReadDelay late.
const deferrableKinds = frame.Ack | frame.Ping | frame.Note | frame.ElicitingNote | frame.Stream

// SendQuietly is Send for a message that a busy relay may leave in its socket until it wakes for another reason.
func (l *Link) SendQuietly(class Class, parts ...[]byte) {
	hadWakingData := l.lanes[class].hasWakingData
	l.Send(class, parts...)
	l.lanes[class].hasWakingData = hadWakingData
}

// checkDeferredRead is called for each sent packet, and reports whether a relay need not wake for it.
// Those are polls, keepalives, the data of SendQuietly, and acknowledgements that no window waits for.
func (b *packetBuilder) checkDeferredRead(packet *outgoingPacket) bool {
	// Every packet repeats the acknowledgements, and a peer that uses its whole grant may be waiting for a lost one.
	isDeferrable := b.connection.Peer().Role != identity.Leaf && packet.kinds&^deferrableKinds == 0 && !b.receiver.isAckAwaited &&
		!b.receiver.IsBusy()
	b.receiver.isAckAwaited = false
	if !packet.kinds.Has(frame.Stream) {
		return isDeferrable
	}
	lane := &b.sender.lanes[packet.class]
	isRetransmission := packet.chunk.offset+uint64(packet.streamBytes) <= lane.sentEnd
	isDeferrable = isDeferrable && !lane.hasWakingData && !isRetransmission && !packet.kinds.Has(frame.Ping)
	lane.hasWakingData = lane.hasWakingData && lane.messages.UnsentBytes() > 0
	lane.sentEnd = max(lane.sentEnd, packet.chunk.offset+uint64(packet.streamBytes))
	return isDeferrable
}
