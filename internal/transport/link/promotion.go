package link

import (
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
)

// PromoteChunks raises the Bulk chunks that are queued or in flight to Promoted, because a safety message waits for some of them.
// Bulk gets no packet while a higher class has data. The lane holds about one call of Handler.Produce, so this moves few bytes.
func (l *Link) PromoteChunks() {
	if l.state != stateEstablished {
		return
	}
	bulk, promoted := &l.lanes[Bulk], &l.lanes[Promoted]
	promoted.lostChunks.Push(bulk.lostChunks.Items()...)
	promoted.chunks.Push(bulk.chunks.Items()...)
	promoted.chunkBytes += bulk.chunkBytes
	bulk.chunks, bulk.lostChunks, bulk.chunkBytes = queue.Queue[chunk]{}, queue.Queue[chunk]{}, 0
	// The class of a packet selects the lane of its retransmission.
	for index := range l.flight.packets.Items() {
		if packet := &l.flight.packets.Items()[index]; packet.class == Bulk && packet.kinds.Has(frame.Chunk) {
			packet.class = Promoted
		}
	}
	l.scheduleLane(Promoted)
}
