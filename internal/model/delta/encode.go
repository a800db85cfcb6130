package delta

import (
	"encoding/binary"
	"io"
	"math/bits"

	"github.com/klauspost/compress/zstd"
)

const (
	// The index has the hash of each aligned block of the base, so it finds every common range of two blocks.
	blockBytes = 32
	// minNearBytes is the shortest range that continues the previous one. A shorter one costs more than its bytes.
	minNearBytes = 8
	// minFarBytes is the shortest range more than nearBytes away. Each costs the decoder a read from its disk.
	minFarBytes = 128
	nearBytes   = 4 << 10
)

// Encode returns the delta from base to target, or nil if it would exceed half of target.
// Equal arguments give equal bytes, so a transfer can resume at another relay.
func Encode(base, target []byte) []byte {
	output := limitedBuffer{limit: len(target) / 2}
	encoder, err := zstd.NewWriter(&output, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(windowBytes), zstd.WithEncoderCRC(false))
	if err != nil {
		panic(err) // Only invalid options fail.
	}
	if writeInstructions(encoder, base, target) != nil || encoder.Close() != nil {
		return nil
	}
	return output.data
}

// limitedBuffer fails the write that would exceed limit.
type limitedBuffer struct {
	data  []byte
	limit int
}

func (b *limitedBuffer) Write(data []byte) (int, error) {
	if len(b.data)+len(data) > b.limit {
		return 0, io.ErrShortBuffer
	}
	b.data = append(b.data, data...)
	return len(data), nil
}

// blockIndex maps the hash of a block to its offset in the base, plus 1.
type blockIndex struct {
	offsets []uint32
	shift   int
}

func newBlockIndex(base []byte) blockIndex {
	bitCount := bits.Len(uint(len(base)/blockBytes)) + 1
	index := blockIndex{offsets: make([]uint32, 1<<bitCount), shift: 64 - bitCount}
	// Of equal blocks the first stays, from which a run extends furthest.
	for offset := (len(base)/blockBytes - 1) * blockBytes; offset >= 0; offset -= blockBytes {
		index.offsets[index.hashBlock(base[offset:])] = uint32(offset) + 1
	}
	return index
}

func (x blockIndex) hashBlock(data []byte) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	var hash uint64
	for offset := 0; offset < blockBytes; offset += 8 {
		hash = (bits.RotateLeft64(hash, 29) ^ binary.LittleEndian.Uint64(data[offset:])) * multiplier
	}
	return hash >> x.shift
}

// match is a range that the base has at baseStart, and the target at targetStart.
type match struct{ baseStart, targetStart, length int }

func writeInstructions(output io.Writer, base, target []byte) error {
	index := newBlockIndex(base)
	// Instructions cover target[:covered]. displacement is the base offset minus the target offset of the last copy.
	covered, displacement := 0, 0
	for position := 0; position+blockBytes <= len(target); {
		best := match{position + displacement, position, countEqualBytes(base[min(position+displacement, len(base)):], target[position:])}
		if best.length < minNearBytes {
			best.length = 0
		}
		if offset := int(index.offsets[index.hashBlock(target[position:])]) - 1; offset >= 0 && best.length < nearBytes {
			found := extendMatch(base, target, match{baseStart: offset, targetStart: position}, covered)
			minLength := minFarBytes
			if distance := offset - position - displacement; -nearBytes < distance && distance < nearBytes {
				minLength = blockBytes
			}
			// In repetitive data a jump must gain clearly, or the next change would have to jump back.
			if found.length >= max(minLength, 2*best.length) {
				best = found
			}
		}
		if best.length == 0 {
			position++
			continue
		}
		if err := writeInstruction(output, target[covered:best.targetStart], best.length, best.baseStart-best.targetStart-displacement); err != nil {
			return err
		}
		covered, displacement = best.targetStart+best.length, best.baseStart-best.targetStart
		position = covered
	}
	if covered == len(target) {
		return nil
	}
	return writeInstruction(output, target[covered:], 0, 0)
}

func writeInstruction(output io.Writer, literal []byte, copyBytes, shift int) error {
	suffix := binary.AppendUvarint(nil, uint64(copyBytes))
	if copyBytes > 0 {
		suffix = binary.AppendVarint(suffix, int64(shift))
	}
	for _, part := range [...][]byte{binary.AppendUvarint(nil, uint64(len(literal))), literal, suffix} {
		if _, err := output.Write(part); err != nil {
			return err
		}
	}
	return nil
}

// extendMatch grows an empty match in both directions, but not below minTargetStart. It stays empty unless a block is equal.
func extendMatch(base, target []byte, found match, minTargetStart int) match {
	if found.length = countEqualBytes(base[found.baseStart:], target[found.targetStart:]); found.length < blockBytes {
		return match{}
	}
	for found.baseStart > 0 && found.targetStart > minTargetStart && base[found.baseStart-1] == target[found.targetStart-1] {
		found = match{found.baseStart - 1, found.targetStart - 1, found.length + 1}
	}
	return found
}

func countEqualBytes(a, b []byte) (count int) {
	limit := min(len(a), len(b))
	for ; count+8 <= limit; count += 8 {
		if difference := binary.LittleEndian.Uint64(a[count:]) ^ binary.LittleEndian.Uint64(b[count:]); difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	for count < limit && a[count] == b[count] {
		count++
	}
	return count
}
