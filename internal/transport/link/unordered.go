package link

import (
	"encoding/binary"

	"github.com/kernwick/kernwick/internal/transport/link/stream"
)

// An unordered message travels as the chunks of an odd transfer, so the data behind a lost packet does not occupy the window.
// Only a leaf with identity.Capabilities.HasOfferBatches gets them. Its own transfers are even.

// MaxUnorderedBytes bounds the argument of SendUnordered.
const MaxUnorderedBytes = stream.MaxUnorderedBytes - binary.MaxVarintLen16

// unorderedMessages is the state of both directions.
type unorderedMessages struct {
	sentCount uint64
	assembler stream.Assembler
}

// SendUnordered copies a reliable message that may overtake others. Callers bound the queue by sending from Handler.Produce.
func (l *Link) SendUnordered(class Class, message []byte) {
	l.traceMessage("queued message", class, message, len(message))
	l.SendChunk(class, 2*l.unordered.sentCount+1, 0, stream.AppendUnordered(nil, message))
	l.unordered.sentCount++
}

// AssembleUnordered takes the arguments of Handler.HandleChunk for an odd transfer. It returns the message that they complete, or nil.
func (l *Link) AssembleUnordered(transfer, offset uint64, data []byte) ([]byte, error) {
	message, err := l.unordered.assembler.AddPiece(transfer/2, offset, data)
	if message != nil {
		l.traceMessage("received message", Bulk, message, len(message))
	}
	return message, err
}
