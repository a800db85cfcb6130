package memberset

import (
	"encoding/binary"
	"math/bits"

	"github.com/kernwick/kernwick/internal/model/codec"
)

// Append appends the shorter of two encodings. The first integer is 2n+1 for n
// little-endian bitmap words, or 2n for n runs. A run is its distance from the
// end of the previous run, then its length.
func (s Set) Append(buffer []byte) []byte {
	runCount := s.countRuns()
	if 2*runCount > 8*len(s) {
		buffer = codec.AppendUint(buffer, 2*len(s)+1)
		for _, word := range s {
			buffer = binary.LittleEndian.AppendUint64(buffer, word)
		}
		return buffer
	}
	buffer = codec.AppendUint(buffer, 2*runCount)
	previousBoundary, carry := 0, uint64(0)
	for wordIndex, word := range s {
		for boundaries := word ^ (word<<1 | carry); boundaries != 0; boundaries &= boundaries - 1 {
			boundary := wordIndex*64 + bits.TrailingZeros64(boundaries)
			buffer = codec.AppendUint(buffer, boundary-previousBoundary)
			previousBoundary = boundary
		}
		carry = word >> 63
	}
	if carry != 0 {
		buffer = codec.AppendUint(buffer, len(s)*64-previousBoundary)
	}
	return buffer
}

func (s Set) countRuns() int {
	count, carry := 0, uint64(0)
	for _, word := range s {
		count += bits.OnesCount64(word &^ (word<<1 | carry))
		carry = word >> 63
	}
	return count
}

// Read parses a set that Append wrote.
func Read(reader *codec.Reader) Set {
	const indexCount = uint64(MaxIndex) + 1
	tag := reader.Bounded(indexCount)
	var set Set
	if tag%2 == 1 {
		words := reader.Fixed(8 * int(tag/2))
		if tag/2 > indexCount/64 {
			reader.Fail("member bitmap exceeds the highest index")
			return nil
		}
		set = make(Set, len(words)/8)
		for i := range set {
			set[i] = binary.LittleEndian.Uint64(words[8*i:])
		}
		set.trimZeroWords()
		return set
	}
	end := uint64(0)
	for run := uint64(0); run < tag/2 && reader.Err() == nil; run++ {
		start := end + reader.Bounded(indexCount-end)
		end = start + reader.Bounded(indexCount-start)
		set.addRange(start, end)
	}
	return set
}

// addRange inserts the indexes in [start, end).
func (s *Set) addRange(start, end uint64) {
	if start == end {
		return
	}
	s.growToLength(int((end + 63) / 64))
	for start < end {
		length := min(end-start, 64-start%64)
		(*s)[start/64] |= ^uint64(0) >> (64 - length) << (start % 64)
		start += length
	}
}

// MarshalBinary implements encoding.BinaryMarshaler with the format of Append.
func (s Set) MarshalBinary() ([]byte, error) { return s.Append(nil), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (s *Set) UnmarshalBinary(data []byte) error {
	reader := codec.NewReader(data)
	*s = Read(&reader)
	return reader.Finish()
}
