// Package receipt defines the positive facts that devices report, and merges them.
package receipt

import (
	"time"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// MaxDetailLength bounds Claim.Detail.
const MaxDetailLength = 200

// ReplayInterval is the period at which a relay repeats all claims of its devices.
const ReplayInterval = 2 * time.Second

// Outcome is what a device did with a range of messages.
type Outcome uint8

const (
	// Delivered means fsynced, digest verified, decoded and not blocked by an earlier message.
	Delivered Outcome = iota
	// Applied means Delivered, and committed by the application.
	Applied
	// Refused means unusable: no common format or content type, or a decoder error.
	Refused
	// Skipped means that the device recorded a gap for expired messages, or withholds
	// their receipts. It advances a relay's cursor and confirms nothing.
	Skipped
)

// Claim states one outcome for every message of Sender in Epoch, with a
// sequence in [First, Last], that targeted the claiming device.
type Claim struct {
	Sender      message.Sender
	Epoch       message.Epoch
	First, Last uint64
	Outcome     Outcome
	// Detail explains a Refused outcome.
	Detail string
}

// End returns the serial of the last message in the range.
func (c *Claim) End() message.Serial { return message.Serial{Epoch: c.Epoch, Sequence: c.Last} }

// Append appends the claim.
func (c *Claim) Append(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendBytes(buffer, c.Sender), c.Epoch)
	buffer = append(codec.AppendUint(codec.AppendUint(buffer, c.First), c.Last), byte(c.Outcome))
	if c.Outcome == Refused {
		buffer = codec.AppendBytes(buffer, c.Detail)
	}
	return buffer
}

// ReadClaim parses what Claim.Append wrote.
func ReadClaim(reader *codec.Reader) Claim {
	claim := Claim{
		Sender:  message.ReadSender(reader),
		Epoch:   message.Epoch(reader.Uint()),
		First:   reader.Uint(),
		Last:    reader.Uint(),
		Outcome: Outcome(reader.Bounded(uint64(Skipped))),
	}
	if claim.Outcome == Refused {
		claim.Detail = reader.Text(MaxDetailLength)
	}
	if claim.First > claim.Last {
		reader.Fail("claim range ends before it starts")
	}
	return claim
}

// Incarnation counts the registered starts of one device. Zero means not registered.
type Incarnation uint32

// Start is one registered run of a member's node.
type Start struct {
	_           struct{} `cbor:",toarray"`
	Member      memberset.Index
	Incarnation Incarnation
	// MachineID is the one that the start has advertised, or 0.
	MachineID uint64
}

// Fact is a claim that a set of members of one site have each made.
type Fact struct {
	Claim
	Members memberset.Set
	// Incarnations has, for each member in ascending order, the start that made
	// the claim. Clearance needs it, so it is present only in facts for the
	// members' own ledger.
	Incarnations []Incarnation
}

// SelectMembers returns the fact of subset, which is part of Members.
func (f *Fact) SelectMembers(subset memberset.Set) Fact {
	selected := Fact{Claim: f.Claim, Members: subset}
	position := 0
	for member := range f.Members.All() {
		if position < len(f.Incarnations) && subset.Contains(member) {
			selected.Incarnations = append(selected.Incarnations, f.Incarnations[position])
		}
		position++
	}
	return selected
}

// Append appends the fact.
func (f *Fact) Append(buffer []byte) []byte {
	buffer = codec.AppendUint(f.Members.Append(f.Claim.Append(buffer)), len(f.Incarnations))
	for _, incarnation := range f.Incarnations {
		buffer = codec.AppendUint(buffer, incarnation)
	}
	return buffer
}

// ReadFact parses what Fact.Append wrote.
func ReadFact(reader *codec.Reader) Fact {
	fact := Fact{Claim: ReadClaim(reader), Members: memberset.Read(reader)}
	if count := reader.Count(); count > 0 {
		if count != fact.Members.Len() {
			reader.Fail("incarnation count differs from member count")
			return fact
		}
		fact.Incarnations = make([]Incarnation, count)
		for i := range fact.Incarnations {
			fact.Incarnations[i] = Incarnation(reader.Uint32())
		}
	}
	return fact
}
