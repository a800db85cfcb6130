package stream

import (
	"encoding/binary"
	"fmt"
)

const (
	// MaxUnorderedBytes bounds an unordered message with its length prefix.
	MaxUnorderedBytes = 16 << 10
	// maxPartialCount bounds the incomplete messages. Each has a piece that is in flight or lost, and a sender repeats lost pieces first.
	maxPartialCount = 1024
)

// Assembler joins the pieces of numbered messages, and returns each once, in the order in which they become complete.
// A lost piece thus delays no other message. The zero value is ready for use.
type Assembler struct {
	partial  map[uint64]*partialMessage
	complete spanSet
}

type partialMessage struct {
	data     []byte
	received spanSet
}

// AppendUnordered appends the bytes whose pieces an Assembler turns into message.
func AppendUnordered(buffer, message []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(message))), message...)
}

// AddPiece accepts data at offset of the message number, and returns that message if the piece completes it.
func (a *Assembler) AddPiece(number, offset uint64, data []byte) (message []byte, err error) {
	if offset > MaxUnorderedBytes || offset+uint64(len(data)) > MaxUnorderedBytes {
		return nil, fmt.Errorf("unordered message %d exceeds the limit of %d bytes", number, MaxUnorderedBytes)
	}
	partial := a.partial[number]
	if partial == nil {
		if a.complete.contains(number) {
			return nil, nil
		}
		if max(len(a.partial), len(a.complete.spans)) >= maxPartialCount {
			return nil, fmt.Errorf("more than %d unordered messages are incomplete", maxPartialCount)
		}
		if a.partial == nil {
			a.partial = map[uint64]*partialMessage{}
		}
		partial = &partialMessage{data: make([]byte, MaxUnorderedBytes)}
		a.partial[number] = partial
	}
	copy(partial.data[offset:], data)
	partial.received.add(offset, offset+uint64(len(data)))
	if spans := partial.received.spans; len(spans) != 1 || spans[0].start != 0 {
		return nil, nil
	}
	_, err = splitMessages(partial.data[:partial.received.size], MaxUnorderedBytes, func(whole []byte) error {
		message = whole
		return nil
	})
	if message != nil {
		delete(a.partial, number)
		a.complete.add(number, number+1)
	}
	return message, err
}
