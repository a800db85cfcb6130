package payload

import (
	"encoding/binary"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// block describes payloads that were evicted together. They arrived together, so they are mostly read and released together.
type block struct {
	number uint64
	// pageID names the immutable list of their locations. A payload's index in it is its slot.
	pageID paging.ID
	// slots has runs of a length and a state, which is 0 for a payload that has left the block, and otherwise 1 plus its reference count.
	slots []byte
	// The segments from firstSegmentID to lastSegmentID include those of the payloads.
	firstSegmentID, lastSegmentID uint64
	// sweepAt is 0, or the end of the grace period of the unreferenced payloads.
	sweepAt monotonic.Time
	// locations and blobs are by slot, and nil unless the block is loaded. slots is then outdated.
	locations []location
	blobs     []*Blob
}

// location is a complete payload in one record.
type location struct {
	digest message.Digest
	size   uint32
	store.Address
}

func hashDigest(digest message.Digest) uint64 { return binary.BigEndian.Uint64(digest[:]) }

func encodeLocations(locations []location) []byte {
	const typicalLocationBytes = 48
	page, previous := codec.AppendUint(make([]byte, 0, typicalLocationBytes*len(locations)), len(locations)), &location{}
	for index := range locations {
		current := &locations[index]
		page = codec.AppendUint(codec.AppendUint(append(page, current.digest[:]...), current.size), current.Size-current.size)
		page = codec.AppendDelta(codec.AppendDelta(page, current.SegmentID, previous.SegmentID), current.Sequence, previous.Sequence)
		page = codec.AppendUint(codec.AppendDelta(page, uint64(current.Offset), uint64(previous.Offset)), current.Checksum)
		previous = current
	}
	return page
}

// decodeLocations requires a result of encodeLocations from this process.
func decodeLocations(page []byte) []location {
	reader := codec.NewReader(page)
	locations, previous := make([]location, reader.Count()), &location{}
	for index := range locations {
		current := &locations[index]
		current.digest, current.size = message.ReadDigest(&reader), reader.Uint32()
		current.Size = current.size + reader.Uint32()
		current.SegmentID, current.Sequence = codec.ReadDelta(&reader, previous.SegmentID), codec.ReadDelta(&reader, previous.Sequence)
		current.Offset, current.Checksum = uint32(codec.ReadDelta(&reader, uint64(previous.Offset))), reader.Uint32()
		previous = current
	}
	return locations
}

func encodeSlots(states []uint32) (slots []byte) {
	for start, end := 0, 1; end <= len(states); end++ {
		if end == len(states) || states[end] != states[start] {
			slots, start = codec.AppendUint(codec.AppendUint(slots, end-start), states[start]), end
		}
	}
	return slots
}

func decodeSlots(slots []byte) (states []uint32) {
	for reader := codec.NewReader(slots); reader.Len() > 0; {
		length := int(reader.Uint32())
		states = append(states, slices.Repeat([]uint32{reader.Uint32()}, length)...)
	}
	return states
}

func hasUnreferencedSlot(slots []byte) bool {
	for reader := codec.NewReader(slots); reader.Len() > 0; {
		if _, state := reader.Uint32(), reader.Uint32(); state == 1 {
			return true
		}
	}
	return false
}
