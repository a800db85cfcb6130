package wire

import (
	"math"
	"time"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// These types are no part of format v1. They need identity.Capabilities.HasPositions.
const (
	TypePosition       Type = 26
	TypePositionAnswer Type = 27
)

const (
	// MaxPositionZoneCount bounds the zones of one position.
	MaxPositionZoneCount = 64
	// MaxTicketLength bounds the text of a ticket.
	MaxTicketLength = 192
	// MaxRefusalLength bounds PositionAnswer.Refusal.
	MaxRefusalLength = 400
)

// Position is a device's report of its own zones. Without a Ticket it only asks for one.
type Position struct {
	// Call is repeated in the answer.
	Call        uint64
	Incarnation receipt.Incarnation
	Ticket      string
	// TTL and Lookahead are rounded down to milliseconds.
	TTL, Lookahead time.Duration
	Zones          []string
}

// Append appends the message.
func (p Position) Append(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(append(buffer, byte(TypePosition)), p.Call), p.Incarnation)
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendBytes(buffer, p.Ticket), p.TTL.Milliseconds()), p.Lookahead.Milliseconds())
	buffer = codec.AppendUint(buffer, len(p.Zones))
	for _, zone := range p.Zones {
		buffer = codec.AppendBytes(buffer, zone)
	}
	return buffer
}

// ReadPosition parses a Position after its type.
func ReadPosition(reader *codec.Reader) Position {
	readDuration := func() time.Duration { return time.Duration(reader.Bounded(math.MaxUint32)) * time.Millisecond }
	position := Position{
		Call: reader.Uint(), Incarnation: receipt.Incarnation(reader.Uint()), Ticket: reader.Text(MaxTicketLength), TTL: readDuration(), Lookahead: readDuration(),
	}
	for range reader.Bounded(MaxPositionZoneCount) {
		position.Zones = append(position.Zones, reader.Text(message.MaxNameLength))
	}
	return position
}

// PositionAnswer says that the ledger has committed a Position, unless it has a Refusal.
type PositionAnswer struct {
	Call uint64
	// Ticket is for the next report. A refusal may lack it.
	Ticket  string
	Refusal string
}

// Append appends the message.
func (a PositionAnswer) Append(buffer []byte) []byte {
	buffer = codec.AppendBytes(codec.AppendUint(append(buffer, byte(TypePositionAnswer)), a.Call), a.Ticket)
	return codec.AppendBytes(buffer, a.Refusal[:min(len(a.Refusal), MaxRefusalLength)])
}

// ReadPositionAnswer parses a PositionAnswer after its type.
func ReadPositionAnswer(reader *codec.Reader) PositionAnswer {
	return PositionAnswer{Call: reader.Uint(), Ticket: reader.Text(MaxTicketLength), Refusal: reader.Text(MaxRefusalLength)}
}
