// Package history identifies the histories of a site's ledger.
//
// Only an operator's command creates a history, and gives it a Number above all earlier ones of its site. That
// number prefixes every counter that leaves the ledger, so each value of a later history exceeds every value of an
// earlier one, whatever the earlier one has lost, and each value names the history that assigned it.
package history

import (
	"fmt"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// Number orders the histories of one site. 0 stands for no history, and for the unnumbered data of earlier releases.
type Number uint16

// MaxNumber is the highest Number that every prefixed counter can hold in wire format v1.
const MaxNumber Number = 1<<numberBits - 1

const numberBits = 12

// The bit positions of the Number in each counter.
const (
	epochShift = 48
	termShift  = 48
	// A RelayList's 64-bit version holds a roster version above 20 other bits.
	rosterVersionShift = 32
	// Go devices store an incarnation in 32 bits.
	incarnationShift = 20
)

// ID is random and not 0. It distinguishes histories to which two commands have given one Number.
type ID uint64

// Identity names one history. The zero value stands for none.
type Identity struct {
	Number Number `cbor:"1,keyasint,omitempty"`
	ID     ID     `cbor:"2,keyasint,omitempty"`
}

func (i Identity) String() string { return fmt.Sprintf("%d (%s)", i.Number, i.ID) }

func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// Relation is what one history of a site is to another.
type Relation uint8

// The relations.
const (
	// Same is the relation of a history to itself.
	Same Relation = iota
	// Earlier means a lower number. That history is superseded.
	Earlier
	// Later means a higher number.
	Later
	// Conflicting means an equal number with another ID. Neither history supersedes the other.
	Conflicting
)

// RelateTo returns what i is to other.
func (i Identity) RelateTo(other Identity) Relation {
	switch {
	case i.Number < other.Number:
		return Earlier
	case i.Number > other.Number:
		return Later
	case i.ID != other.ID:
		return Conflicting
	}
	return Same
}

// BaseEpoch is below every epoch of history n, and above those of earlier ones.
func (n Number) BaseEpoch() message.Epoch { return message.Epoch(n) << epochShift }

// BaseTerm is below every Raft term of history n, and above those of earlier ones.
func (n Number) BaseTerm() uint64 { return uint64(n) << termShift }

// BaseRosterVersion is the first roster version of history n.
func (n Number) BaseRosterVersion() uint64 { return uint64(n) << rosterVersionShift }

// BaseIncarnation is below every incarnation that history n assigns, and above those of earlier ones.
func (n Number) BaseIncarnation() receipt.Incarnation {
	return receipt.Incarnation(n) << incarnationShift
}

// OfEpoch returns the history that assigned epoch. The result exceeds MaxNumber if none can have.
func OfEpoch(epoch message.Epoch) Number { return Number(epoch >> epochShift) }

// OfTerm returns the history to which a Raft term belongs.
func OfTerm(term uint64) Number { return Number(term >> termShift) }

// OfRosterVersion returns the history that assigned a roster version.
func OfRosterVersion(version uint64) Number {
	return Number(min(version>>rosterVersionShift, uint64(MaxNumber)+1))
}

// OfIncarnation returns the history that assigned incarnation.
func OfIncarnation(incarnation receipt.Incarnation) Number {
	return Number(incarnation >> incarnationShift)
}

const (
	// minEpochStep separates a ledger's epoch from the message epochs of leaders whose elections it has lost.
	minEpochStep = 1 << 16
	// epochRandomBits keep two cold starts from the same rolled-back disks from choosing one epoch.
	epochRandomBits = 30
)

// NextEpoch returns the epoch with which a ledger of history n starts, after its last epoch previous, which may belong
// to an earlier history or be 0. A history has room for about 500,000 starts. isValid is false once they are used up.
func (n Number) NextEpoch(previous message.Epoch, random uint64) (next message.Epoch, isValid bool) {
	next = max(previous, n.BaseEpoch()) + minEpochStep + message.Epoch(random%(1<<epochRandomBits))
	return next, OfEpoch(next+minEpochStep) == n
}
