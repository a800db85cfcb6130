// Package frame encodes the plaintext of a link packet: a sequence of frames.
package frame

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/transport/credit"
)

// The first byte of each frame. The values are frozen in format v1.
const (
	typePing          = 0x01
	typeAck           = 0x02
	typeGrant         = 0x03
	typeConfirm       = 0x04
	typeBlocked       = 0x05
	typeInterest      = 0x06
	typeClose         = 0x07
	typeNote          = 0x08
	typeElicitingNote = 0x09
	typeChunk         = 0x0a
	// typeLimitedGrant is no part of format v1, and only for a relay with identity.Capabilities.HasFlightLimits.
	typeLimitedGrant = 0x0b
	// typeParity is followed by the type of the second row. Only a leaf with identity.Capabilities.HasParity gets them.
	typeParity = 0x0c
	// typeStream is followed by one type for each further stream.
	typeStream = 0x10
)

const (
	// StreamCount is the number of streams in each direction.
	StreamCount = 6
	// MaxAckRangeCount bounds Ack.Ranges.
	MaxAckRangeCount = 32
	// MaxAckDelay bounds Ack.Delay.
	MaxAckDelay = time.Minute

	maxOffset     = 1 << 62
	maxGrantValue = 1 << 40
)

// Set is a set of kinds of frames.
type Set uint16

// The kinds.
const (
	// Ping requests an acknowledgement without delay.
	Ping Set = 1 << iota
	Ack
	Grant
	// Confirm says that the sender obeys a grant.
	Confirm
	// Blocked says that the sender's grant is too small.
	Blocked
	// Interest says whether the sender needs the link.
	Interest
	Close
	Note
	ElicitingNote
	Chunk
	Stream
	// Parity protects a group of bytes of the safety stream.
	Parity

	// Eliciting holds the kinds that the receiver must acknowledge.
	Eliciting = Ping | Grant | Confirm | Blocked | Interest | ElicitingNote | Chunk | Stream
)

// Has reports whether s contains any of kinds.
func (s Set) Has(kinds Set) bool { return s&kinds != 0 }

// String returns the names of the kinds, joined by "+".
func (s Set) String() string {
	var names []string
	for bit, name := range [...]string{"ping", "ack", "grant", "confirm", "blocked", "interest", "close", "note", "eliciting_note", "chunk", "stream", "parity"} {
		if s.Has(1 << bit) {
			names = append(names, name)
		}
	}
	return strings.Join(names, "+")
}

// Covers reports whether the packet with the given number is acknowledged.
func (a *Acknowledgement) Covers(number uint32) bool {
	return slices.ContainsFunc(a.Ranges, func(numbers Range) bool { return numbers.First <= number && number <= numbers.Last })
}

// Range is the packet numbers in [First, Last].
type Range struct{ First, Last uint32 }

// Acknowledgement lists received packets.
type Acknowledgement struct {
	// Delay is the time since the packet with the largest number arrived.
	Delay time.Duration
	// Ranges is not empty, descends, and has at least one missing number between neighbours.
	Ranges []Range
}

// Packet holds the frames of one packet. A field is meaningful if Kinds has its kind.
type Packet struct {
	Kinds               Set
	Ack                 Acknowledgement
	Grant               credit.Grant
	ConfirmedGeneration uint64
	// InterestSequence counts the changes of the sender's interest. It is odd while the sender needs the link.
	InterestSequence uint64
	Notes            [][]byte
	// StreamIndex, Transfer, Offset and Data belong to the Stream, Chunk or Close frame that ends the packet.
	StreamIndex      uint8
	Transfer, Offset uint64
	Data             []byte
	// A Parity frame also ends the packet. Its Data is a row of the GroupLength bytes at Offset.
	RowIndex    uint8
	GroupLength int
}

// AppendPing appends a PING frame.
func AppendPing(buffer []byte) []byte { return append(buffer, typePing) }

// AppendBlocked appends a BLOCKED frame.
func AppendBlocked(buffer []byte) []byte { return append(buffer, typeBlocked) }

// AppendAck appends an ACK frame.
func AppendAck(buffer []byte, ack Acknowledgement) []byte {
	buffer = codec.AppendUint(append(buffer, typeAck), min(ack.Delay, MaxAckDelay).Microseconds())
	buffer = codec.AppendUint(codec.AppendUint(buffer, len(ack.Ranges)-1), ack.Ranges[0].Last)
	for index, numbers := range ack.Ranges {
		if index > 0 {
			buffer = codec.AppendUint(buffer, ack.Ranges[index-1].First-numbers.Last-2)
		}
		buffer = codec.AppendUint(buffer, numbers.Last-numbers.First)
	}
	return buffer
}

// AppendGrant appends a GRANT frame.
func AppendGrant(buffer []byte, grant credit.Grant) []byte {
	if grant.FlightLimit != 0 {
		return codec.AppendUint(AppendGrantFields(append(buffer, typeLimitedGrant), grant), grant.FlightLimit)
	}
	return AppendGrantFields(append(buffer, typeGrant), grant)
}

// AppendGrantFields appends grant without a frame type.
func AppendGrantFields(buffer []byte, grant credit.Grant) []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, grant.Generation), grant.Window), grant.BytesPerSecond)
}

// AppendConfirm appends a CONFIRM frame.
func AppendConfirm(buffer []byte, generation uint64) []byte {
	return codec.AppendUint(append(buffer, typeConfirm), generation)
}

// AppendInterest appends an INTEREST frame.
func AppendInterest(buffer []byte, sequence uint64) []byte {
	return codec.AppendUint(append(buffer, typeInterest), sequence)
}

// AppendNote appends a NOTE frame. data must not be empty.
func AppendNote(buffer, data []byte, elicitAck bool) []byte {
	if elicitAck {
		return codec.AppendBytes(append(buffer, typeElicitingNote), data)
	}
	return codec.AppendBytes(append(buffer, typeNote), data)
}

// AppendClose appends a CLOSE frame, which ends the packet.
func AppendClose(buffer []byte, reason string) []byte {
	return append(append(buffer, typeClose), reason...)
}

// AppendStreamHeader starts a STREAM frame. The rest of the packet is its data.
func AppendStreamHeader(buffer []byte, streamIndex uint8, offset uint64) []byte {
	return codec.AppendUint(append(buffer, typeStream+streamIndex), offset)
}

// AppendChunkHeader starts a CHUNK frame. The rest of the packet is its data.
func AppendChunkHeader(buffer []byte, transfer, offset uint64) []byte {
	return codec.AppendUint(codec.AppendUint(append(buffer, typeChunk), transfer), offset)
}

// AppendParityHeader starts a PARITY frame. The rest of the packet is its row.
func AppendParityHeader(buffer []byte, rowIndex uint8, offset uint64, groupLength int) []byte {
	return codec.AppendUint(codec.AppendUint(append(buffer, typeParity+rowIndex), offset), groupLength)
}

// Parse replaces p with the frames in plaintext. It reuses p's slices, and the result aliases plaintext.
func (p *Packet) Parse(plaintext []byte) error {
	p.Kinds, p.Notes, p.Data = 0, p.Notes[:0], nil
	reader := codec.NewReader(plaintext)
	for reader.Len() > 0 {
		p.Kinds |= p.readFrame(&reader)
	}
	return reader.Err()
}

func (p *Packet) readFrame(reader *codec.Reader) Set {
	switch frameType := reader.Byte(); frameType {
	case typePing:
		return Ping
	case typeAck:
		p.readAck(reader)
		return Ack
	case typeGrant:
		p.Grant = ReadGrantFields(reader)
		return Grant
	case typeLimitedGrant:
		p.Grant = ReadGrantFields(reader)
		if p.Grant.FlightLimit = int64(reader.Bounded(maxGrantValue)); p.Grant.FlightLimit < credit.MinFlightLimit {
			reader.Fail(fmt.Sprintf("flight limit %d is below the minimum of %d", p.Grant.FlightLimit, credit.MinFlightLimit))
		}
		return Grant
	case typeConfirm:
		p.ConfirmedGeneration = reader.Uint()
		return Confirm
	case typeBlocked:
		return Blocked
	case typeInterest:
		p.InterestSequence = reader.Uint()
		return Interest
	case typeClose:
		p.Data = reader.Rest()
		return Close
	case typeNote:
		p.readNote(reader)
		return Note
	case typeElicitingNote:
		p.readNote(reader)
		return ElicitingNote
	case typeChunk:
		p.Transfer, p.Offset, p.Data = reader.Uint(), reader.Bounded(maxOffset), reader.Rest()
		return Chunk
	case typeParity, typeParity + 1:
		p.RowIndex, p.Offset, p.GroupLength, p.Data = frameType-typeParity, reader.Bounded(maxOffset), int(reader.Bounded(math.MaxUint16)), reader.Rest()
		return Parity
	default:
		p.StreamIndex = frameType - typeStream
		if p.StreamIndex >= StreamCount {
			reader.Fail(fmt.Sprintf("unknown frame type 0x%02x", frameType))
		}
		p.Offset, p.Data = reader.Bounded(maxOffset), reader.Rest()
		return Stream
	}
}

func (p *Packet) readNote(reader *codec.Reader) {
	note := reader.Bytes()
	if len(note) == 0 {
		reader.Fail("empty note")
	}
	p.Notes = append(p.Notes, note)
}

func (p *Packet) readAck(reader *codec.Reader) {
	p.Ack.Delay = time.Duration(reader.Bounded(uint64(MaxAckDelay.Microseconds()))) * time.Microsecond
	p.Ack.Ranges = p.Ack.Ranges[:0]
	rangeCount := reader.Bounded(MaxAckRangeCount-1) + 1
	last := int64(reader.Uint32())
	for index := range rangeCount {
		if index > 0 {
			last -= int64(reader.Uint32()) + 2
		}
		first := last - int64(reader.Uint32())
		if first < 0 {
			reader.Fail("acknowledged range starts below packet number 0")
			return
		}
		p.Ack.Ranges = append(p.Ack.Ranges, Range{First: uint32(first), Last: uint32(last)})
		last = first
	}
}

// ReadGrantFields parses what AppendGrantFields wrote.
func ReadGrantFields(reader *codec.Reader) credit.Grant {
	grant := credit.Grant{
		Generation:     reader.Uint(),
		Window:         int64(reader.Bounded(maxGrantValue)),
		BytesPerSecond: int64(reader.Bounded(maxGrantValue)),
	}
	if grant.Generation == 0 || grant.Window < credit.MinWindow || grant.BytesPerSecond == 0 {
		reader.Fail(fmt.Sprintf("grant with generation %d, window %d and rate %d is below the minimum",
			grant.Generation, grant.Window, grant.BytesPerSecond))
	}
	return grant
}
