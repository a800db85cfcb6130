package wire

import (
	"math"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// TypeStalls is no part of format v1. A device sends it only to a relay with identity.Capabilities.HasStallReports.
const TypeStalls Type = 16

// MaxStallCount bounds the elements of Stalls.
const MaxStallCount = 4

// StallCause says what a stalled message waits for.
type StallCause uint8

const (
	// StallDecoder means that its decoder gives no verdict, so it is pending.
	StallDecoder StallCause = iota
	// StallApplication means that it is delivered, and that the application cannot take it.
	StallApplication
)

// Stall says why a device does not get past a message, and so past the later ones of its sender. It only explains a state.
type Stall struct {
	ID    message.ID `cbor:"1,keyasint"`
	Cause StallCause `cbor:"2,keyasint,omitempty"`
	// Detail has at most receipt.MaxDetailLength bytes.
	Detail string `cbor:"3,keyasint,omitempty"`
}

// Stalls replaces the device's earlier ones.
type Stalls []Stall

// Append appends the message.
func (s Stalls) Append(buffer []byte) []byte { return s.appendFields(append(buffer, byte(TypeStalls))) }

func (s Stalls) appendFields(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, len(s))
	for _, stall := range s {
		buffer = codec.AppendBytes(codec.AppendUint(stall.ID.Append(buffer), stall.Cause), stall.Detail)
	}
	return buffer
}

// ReadStalls parses Stalls.
func ReadStalls(reader *codec.Reader) (stalls Stalls) {
	for count := reader.Bounded(MaxStallCount); count > 0 && reader.Err() == nil; count-- {
		stalls = append(stalls, Stall{
			ID: message.ReadID(reader), Cause: StallCause(reader.Bounded(uint64(StallApplication))), Detail: reader.Text(receipt.MaxDetailLength),
		})
	}
	return stalls
}

// MaxStalledMemberCount bounds the stalls of a Presence to about 400 KiB. Each is usually far smaller than its limit.
const MaxStalledMemberCount = 256

// MemberStalls has the stalls of one member in a Presence.
type MemberStalls struct {
	Member memberset.Index
	Stalls Stalls
}

func appendMemberStalls(buffer []byte, members []MemberStalls) []byte {
	buffer = codec.AppendUint(buffer, len(members))
	for _, stalled := range members {
		buffer = stalled.Stalls.appendFields(codec.AppendUint(buffer, stalled.Member))
	}
	return buffer
}

func readMemberStalls(reader *codec.Reader) (members []MemberStalls) {
	for count := reader.Bounded(MaxStalledMemberCount); count > 0 && reader.Err() == nil; count-- {
		members = append(members, MemberStalls{Member: memberset.Index(reader.Bounded(math.MaxInt32)), Stalls: ReadStalls(reader)})
	}
	return members
}
