package stream

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/kernwick/kernwick/internal/base/queue"
)

// maxHoleCount bounds the holes in a stream, and so the time to insert a piece.
const maxHoleCount = 8192

// Limits bounds the memory of a Receiver.
type Limits struct {
	MessageBytes int
	// ReorderBytes bounds the distance from the first missing byte to the end of a piece.
	ReorderBytes int64
}

// Receiver reassembles messages. The zero value expects offset 0.
type Receiver struct {
	// buffer starts at offset base, the start of the first undelivered message.
	buffer queue.Queue[byte]
	base   uint64
	// contiguous is the first missing offset.
	contiguous uint64
	ahead      spanSet
}

// HasHole reports whether data waits behind a missing piece.
func (r *Receiver) HasHole() bool { return len(r.ahead.spans) > 0 }

// CountReorderedBytes returns the distance from the first missing byte to the end of the data behind it.
func (r *Receiver) CountReorderedBytes() int { return r.buffer.Len() - int(r.contiguous-r.base) }

// Receive accepts data at offset and calls deliver for each message that it
// completes. A message that arrives whole and in order is not copied. Receive
// returns the number of bytes that it already had. After an error the stream is unusable.
func (r *Receiver) Receive(offset uint64, data []byte, limits Limits, deliver func([]byte) error) (duplicateBytes int, err error) {
	end := offset + uint64(len(data))
	if end <= r.contiguous || len(data) == 0 {
		return len(data), nil
	}
	if end-r.contiguous > uint64(limits.ReorderBytes) || len(r.ahead.spans) > maxHoleCount {
		return 0, fmt.Errorf("stream data ends at offset %d with %d holes from offset %d, beyond the window of %d bytes",
			end, len(r.ahead.spans), r.contiguous, limits.ReorderBytes)
	}
	if offset < r.contiguous {
		duplicateBytes = int(r.contiguous - offset)
		offset, data = r.contiguous, data[duplicateBytes:]
	}
	if offset == r.base && r.buffer.Len() == 0 {
		consumed, err := splitMessages(data, limits.MessageBytes, deliver)
		r.buffer.Push(data[consumed:]...)
		r.base, r.contiguous = r.base+uint64(consumed), end
		return duplicateBytes, err
	}
	r.buffer.Extend(max(int(end-r.base)-r.buffer.Len(), 0))
	copy(r.buffer.Items()[offset-r.base:], data)
	duplicateBytes += len(data) - int(r.ahead.add(offset, end))
	r.contiguous = r.ahead.takePrefix(r.contiguous)
	consumed, err := splitMessages(r.buffer.Items()[:r.contiguous-r.base], limits.MessageBytes, deliver)
	r.buffer.Drop(consumed)
	r.base += uint64(consumed)
	return duplicateBytes, err
}

// splitMessages delivers the complete messages in data and returns their total length.
func splitMessages(data []byte, maxMessageBytes int, deliver func([]byte) error) (consumed int, err error) {
	for err == nil {
		size, prefixLength := binary.Uvarint(data[consumed:])
		if prefixLength < 0 {
			return consumed, errors.New("message length overflows 64 bits")
		}
		if size > uint64(maxMessageBytes) {
			return consumed, fmt.Errorf("message of %d bytes exceeds the limit of %d", size, maxMessageBytes)
		}
		start := consumed + prefixLength
		end := start + int(size)
		if prefixLength == 0 || end > len(data) {
			break
		}
		consumed, err = end, deliver(data[start:end:end])
	}
	return consumed, err
}
