package zonestate

import (
	"bytes"
	"fmt"

	"github.com/kernwick/kernwick/internal/model/codec"
)

// A delta describes an encoded state by an earlier one, its base, so that a change costs a robot's radio its own size
// and not that of the state. It is a sequence of instructions, each of which appends a part of the base and then a literal:
//
//	uint offset | uint length | bytes literal

// A relay sends a delta only between states of MinDeltaStateBytes to MaxDeltaStateBytes, and a device keeps only those as bases.
const (
	MinDeltaStateBytes = 256
	MaxDeltaStateBytes = 128 << 10
)

// IsDeltaSize reports whether a state of size bytes can be the base or the target of a delta.
func IsDeltaSize(size int) bool { return MinDeltaStateBytes <= size && size <= MaxDeltaStateBytes }

// AppendDelta appends the delta from base to target. It is correct for any bytes, and short if they share most of their comma-separated fields.
func AppendDelta(buffer, base, target []byte) []byte {
	separator, offsets, baseOffset := []byte{','}, map[string]int{}, 0
	for field := range bytes.SplitAfterSeq(base, separator) {
		offsets[string(field)] = baseOffset
		baseOffset += len(field)
	}
	// The instruction in progress copies base[start:end], and its literal is the literalLength bytes before position.
	var start, end, literalLength, position int
	appendInstruction := func() {
		buffer = codec.AppendBytes(codec.AppendUint(codec.AppendUint(buffer, start), end-start), target[position-literalLength:position])
	}
	for field := range bytes.SplitAfterSeq(target, separator) {
		if literalLength == 0 && bytes.HasPrefix(base[end:], field) {
			end += len(field)
		} else if offset, found := offsets[string(field)]; found {
			appendInstruction()
			start, end, literalLength = offset, offset+len(field), 0
		} else {
			literalLength += len(field)
		}
		position += len(field)
	}
	appendInstruction()
	return buffer
}

// ApplyDelta appends to buffer the target of delta, which must have at most maxSize bytes.
func ApplyDelta(buffer, base, delta []byte, maxSize int) ([]byte, error) {
	reader, limit := codec.NewReader(delta), len(buffer)+maxSize
	for reader.Len() > 0 && reader.Err() == nil {
		offset := reader.Bounded(uint64(len(base)))
		copied := base[offset : offset+reader.Bounded(uint64(len(base))-offset)]
		literal := reader.Bytes()
		if len(buffer)+len(copied)+len(literal) > limit {
			return nil, fmt.Errorf("delta of a zone state exceeds its size of %d bytes", maxSize)
		}
		buffer = append(append(buffer, copied...), literal...)
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("delta of a zone state: %w", err)
	}
	return buffer, nil
}
