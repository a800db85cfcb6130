package ledger

import (
	"net/netip"

	"github.com/kernwick/kernwick/internal/ledger/position"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// memberTable has what changes too often to be in the roster, for the members of the own site.
type memberTable struct {
	// states is as long as the roster's Members.
	states []memberState
	// byZone and positioned index memberState.Zones.
	byZone     map[string]memberset.Set
	positioned memberset.Set
	// expiring has those of positioned whose position has a deadline.
	expiring memberset.Set
}

// memberState's slices and pointers are replaced, never modified.
type memberState struct {
	Incarnation receipt.Incarnation `cbor:"1,keyasint,omitempty"`
	// Nonce and RegisteredEpoch belong to the last accepted registration.
	Nonce           uint64                 `cbor:"2,keyasint,omitempty"`
	RegisteredEpoch message.Epoch          `cbor:"3,keyasint,omitempty"`
	Capabilities    *identity.Capabilities `cbor:"4,keyasint,omitempty"`
	Position        position.Register      `cbor:"5,keyasint,omitzero"`
	// Zones is derived from Position, and empty if that is unknown. Only setPosition changes either.
	Zones          []string        `cbor:"-"`
	Immobilization *immobilization `cbor:"6,keyasint,omitempty"`
	// RegisteredAt is the time of the last registration.
	RegisteredAt upperTime `cbor:"9,keyasint,omitempty"`
	// IsOffSite means that the member is removed and has left the site.
	IsOffSite bool `cbor:"11,keyasint,omitempty"`
	// Duplicate is set while several machines may be using the member's identity.
	Duplicate *duplicate `cbor:"12,keyasint,omitempty"`
	// HighestIncarnation is set while Incarnation is an earlier one, which has outlived a duplicate.
	HighestIncarnation receipt.Incarnation `cbor:"13,keyasint,omitempty"`
	// LostIncarnation is the highest start whose missing registration a declared loss accounts for. Later registrations exceed it.
	LostIncarnation receipt.Incarnation `cbor:"80,keyasint,omitempty"`
	// UnprovenUntil, unless zero, is when a previous start that still runs will have been detected.
	UnprovenUntil upperTime `cbor:"14,keyasint,omitempty"`
	// WithdrawnName is the name that a withdrawn enrollment has erased from the roster. The audit log needs it.
	WithdrawnName string `cbor:"60,keyasint,omitempty"`
	// Address is the one from which the start Incarnation registered, if that is known.
	Address  netip.AddrPort `cbor:"16,keyasint,omitzero"`
	Original original       `cbor:"17,keyasint,omitzero"`
	// FormerOriginal is the machine that ran alone before Original did.
	FormerOriginal original `cbor:"18,keyasint,omitzero"`
	// IsAtKnownRelayAddress means that the start Incarnation is of a relay at its enrolled or previous address. Its receipts do not wait for UnprovenUntil.
	IsAtKnownRelayAddress bool `cbor:"72,keyasint,omitempty"`
	// EmptyStartEpoch is the epoch of the last registration without any zone state on the disk.
	EmptyStartEpoch message.Epoch `cbor:"73,keyasint,omitempty"`
	// Machine is zero unless the member is a robot that has registered with a machine ID.
	Machine machineBinding `cbor:"71,keyasint,omitzero"`
	// Identified is the last start with a machine ID. Capabilities can belong to another start than Incarnation, such as an ended copy.
	Identified identifiedStart `cbor:"81,keyasint,omitzero"`
	// CompleteIncarnation is the start to which Capabilities belongs, or 0 if that is unknown or fields may be missing.
	CompleteIncarnation receipt.Incarnation `cbor:"82,keyasint,omitempty"`
	// ReportedAddress is that of the start CompleteIncarnation, if a relay has repeated its capabilities. Address may then be missing or outdated.
	ReportedAddress netip.AddrPort `cbor:"83,keyasint,omitzero"`
	// Withdrawals has the entry numbers of the closures that the start Incarnation has refused. It is immutable.
	Withdrawals []uint64 `cbor:"19,keyasint,omitempty"`
	// HasRoamed means that the start Incarnation was heard from another address than Address, which a copy may then have.
	HasRoamed bool        `cbor:"20,keyasint,omitempty"`
	Order     memberOrder `cbor:"44,keyasint,omitzero"`
	// IsUnreachable is the state in the last connection event of the audit log.
	IsUnreachable bool `cbor:"30,keyasint,omitempty"`
}

// findMember returns the last member of the own site that was enrolled as name, even if it is removed.
func (s *siteTable) findMember(parameter, name string) (memberset.Index, *Error) {
	index, found := s.own.index.FindLatest(name)
	if !found {
		return 0, errorf(NotFound, parameter, "site %s has no member %q", s.siteName, name)
	}
	return index, nil
}
