package protocol

import (
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// PrecedesMessage is false if the targets of the sender's message with sequence were frozen on the members in Names.
func (r *Replacement) PrecedesMessage(sender message.Sender, sequence uint64) bool {
	_, isLate := slices.BinarySearch(r.LateSequences[sender], sequence)
	return sequence > r.LastSequences[sender] || isLate
}

// MayHaveName is true for any name if only an answer had the former member with index.
func (r *Replacement) MayHaveName(index memberset.Index, name string) bool {
	return r.Names[index] == name || r.Names[index] == FormatUnknownName(r.Site, index)
}

// Replacement records that the ledger of another site has lost some members, and may assign their indexes again. It is immutable.
type Replacement struct {
	Site string `cbor:"Site"`
	// The targets that were frozen on a roster through RosterVersion, and the audit events through AuditHead, are the members in Names.
	RosterVersion uint64                     `cbor:"RosterVersion"`
	AuditHead     audit.Position             `cbor:"AuditHead"`
	Names         map[memberset.Index]string `cbor:"Names"`
	// LastSequences has the last message of each sender that had targets in Site.
	LastSequences map[message.Sender]uint64 `cbor:"LastSequences"`
	// LateSequences has, in order, those of these messages whose targets were frozen on a later roster.
	LateSequences map[message.Sender][]uint64 `cbor:"LateSequences,omitempty"`
	// Fingerprints has the same keys as Names.
	Fingerprints map[memberset.Index]uint32 `cbor:"Fingerprints,omitempty"`
}

// SumFingerprints identifies the keys of members. It returns 0 if site lacks one of them.
func SumFingerprints(site *roster.Roster, members memberset.Set) uint64 {
	sum := uint64(1)
	for index := range members.All() {
		member := site.GetMember(index)
		if member == nil {
			return 0
		}
		sum += uint64(member.GetFingerprint())
	}
	return sum
}
