package link

import (
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
	"github.com/kernwick/kernwick/internal/transport/link/stream"
)

// lane is the sending side of one class, or of the tunnel stream.
type lane struct {
	messages stream.Sender
	// lostChunks are sent before chunks. chunkBytes sums the data of both.
	chunks, lostChunks queue.Queue[chunk]
	chunkBytes         int
	// hasWakingData means that some unsent message is not from SendQuietly. sentEnd is the first offset that was never sent.
	hasWakingData bool
	sentEnd       uint64
	// runLength counts the packets since the last one of the next class.
	runLength int
	// isAwake is true from Wake until Produce returns false.
	isAwake bool
	// wasBlocked is true if the lane's last turn ended before its data did.
	wasBlocked bool
	// isReady is true while the link is in the endpoint's queue for this lane.
	isReady bool
}

func (l *lane) getQueuedBytes() int {
	return l.messages.UnsentBytes() + l.messages.ResendBytes() + l.chunkBytes
}

func (l *lane) hasData() bool { return l.isAwake || l.getQueuedBytes() > 0 }

type chunk struct {
	transfer, offset uint64
	data             []byte
}

func (l *lane) appendChunk(packet *outgoingPacket, maxSize int) {
	queue := &l.lostChunks
	if queue.Len() == 0 {
		queue = &l.chunks
	}
	next := &queue.Items()[0]
	packet.buffer = frame.AppendChunkHeader(packet.buffer, next.transfer, next.offset)
	length := min(len(next.data), maxSize-packet.getSize())
	packet.buffer = append(packet.buffer, next.data[:length]...)
	packet.kinds |= frame.Chunk
	packet.chunk = chunk{transfer: next.transfer, offset: next.offset, data: next.data[:length]}
	l.chunkBytes -= length
	next.offset, next.data = next.offset+uint64(length), next.data[length:]
	if len(next.data) == 0 {
		queue.Drop(1)
	}
}
