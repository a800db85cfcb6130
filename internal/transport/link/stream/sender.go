package stream

import "encoding/binary"

// Sender keeps a stream's bytes until they are acknowledged. The zero value is an empty stream.
type Sender struct {
	// buffer starts at offset base, below which everything is acknowledged.
	buffer sendBuffer
	base   uint64
	// next is the first offset that was never sent. Invariant: base <= next <= boundary.
	next uint64
	// boundary is the first offset at or after next at which a message starts or the buffer ends.
	boundary uint64
	// acknowledged and resend are disjoint subsets of [base, next).
	acknowledged, resend spanSet
}

// Write appends one message, the concatenation of parts, whose lengths sum to size.
func (s *Sender) Write(size int, parts ...[]byte) {
	var prefix [binary.MaxVarintLen64]byte
	prefixLength := binary.PutUvarint(prefix[:], uint64(size))
	added := s.buffer.extend(prefixLength + size)
	offset := copy(added, prefix[:prefixLength])
	for _, part := range parts {
		offset += copy(added[offset:], part)
	}
}

// BufferedBytes returns the number of bytes in memory.
func (s *Sender) BufferedBytes() int { return s.buffer.Len() }

// UnsentBytes returns the number of bytes that were never sent.
func (s *Sender) UnsentBytes() int { return s.buffer.Len() - int(s.next-s.base) }

// ResendBytes returns the number of bytes that wait for retransmission.
func (s *Sender) ResendBytes() int { return int(s.resend.size) }

// HeldBytes returns the bytes that are not in flight but need space in the
// receiver's reassembly buffer: the holes and what was acknowledged behind them.
func (s *Sender) HeldBytes() int { return int(s.acknowledged.size + s.resend.size) }

// GetNextOffset returns the offset of the bytes that Take will return.
func (s *Sender) GetNextOffset() uint64 {
	if s.resend.size > 0 {
		return s.resend.spans[0].start
	}
	return s.next
}

// Take returns up to limit bytes to send, retransmissions first. It splits only
// a message that is longer than limit. The result is valid until the next call of a method.
func (s *Sender) Take(limit int) []byte {
	start := s.GetNextOffset()
	end := start + uint64(limit)
	if s.resend.size > 0 {
		end = min(end, s.resend.spans[0].end)
		s.resend.remove(start, end)
	} else {
		end = s.advanceNext(limit)
	}
	return s.buffer.getBytes()[start-s.base : end-s.base]
}

func (s *Sender) advanceNext(limit int) uint64 {
	end := s.next + uint64(min(limit, s.UnsentBytes()))
	for s.boundary < end {
		size, prefixLength := binary.Uvarint(s.buffer.getBytes()[s.boundary-s.base:])
		length := size + uint64(prefixLength)
		if s.boundary+length > end && length <= uint64(limit) {
			break
		}
		s.boundary += length
	}
	s.next = min(end, s.boundary)
	return s.next
}

// Acknowledge records that the receiver has length bytes at offset.
func (s *Sender) Acknowledge(offset uint64, length int) {
	start, end := max(offset, s.base), offset+uint64(length)
	if start >= end {
		return
	}
	s.resend.remove(start, end)
	s.acknowledged.add(start, end)
	base := s.acknowledged.takePrefix(s.base)
	s.buffer.drop(int(base - s.base))
	s.base = base
}

// Resend queues again those of the length sent bytes at offset that are not acknowledged.
func (s *Sender) Resend(offset uint64, length int) {
	start, end := max(offset, s.base), offset+uint64(length)
	for _, acknowledged := range s.acknowledged.spans {
		s.resend.add(start, min(end, acknowledged.start))
		start = max(start, acknowledged.end)
		if start >= end {
			return
		}
	}
	s.resend.add(start, end)
}
