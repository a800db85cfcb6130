package ledger

import (
	"net/netip"
	"slices"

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
	// disputed has the members with DisputedZones.
	disputed memberset.Set
}

// memberState's slices and pointers are replaced, never modified.
type memberState struct {
	Incarnation receipt.Incarnation `cbor:"1,keyasint,omitempty"`
	// Nonce and RegisteredEpoch belong to the last accepted registration.
	Nonce           uint64                 `cbor:"2,keyasint,omitempty"`
	RegisteredEpoch message.Epoch          `cbor:"3,keyasint,omitempty"`
	Capabilities    *identity.Capabilities `cbor:"4,keyasint,omitempty"`
	Zones           []string               `cbor:"5,keyasint,omitempty"`
	Immobilization  *immobilization        `cbor:"6,keyasint,omitempty"`
	// IsPositionInherited means that Zones was set before the last resumption.
	IsPositionInherited bool `cbor:"7,keyasint,omitempty"`
	// Report says how long Zones is valid.
	Report positionReport `cbor:"8,keyasint,omitzero"`
	// RegisteredAt is the time of the last registration, and MovedAt that of the last change of Zones by a report.
	RegisteredAt upperTime `cbor:"9,keyasint,omitempty"`
	MovedAt      upperTime `cbor:"10,keyasint,omitempty"`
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
	// IsPositionContradicted means that Zones is from a delayed report that differs from a newer one, or had lapsed when lapsing was switched off.
	IsPositionContradicted bool `cbor:"15,keyasint,omitempty"`
	// WithdrawnName is the name that a withdrawn enrollment has erased from the roster. The audit log needs it.
	WithdrawnName string `cbor:"60,keyasint,omitempty"`
	// ContradictedAt, unless zero, is the latest arrival of a report that differs from Zones. One that is issued later ends the contradiction.
	ContradictedAt upperTime `cbor:"22,keyasint,omitempty"`
	// DisputedZones has the zones that only some of the reports of a contradicted position list.
	DisputedZones []string `cbor:"70,keyasint,omitempty"`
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
	HasRoamed bool `cbor:"20,keyasint,omitempty"`
	// MinCallTime is the lowest Request.CallTime with which a call may change the member, or enroll its name again.
	MinCallTime uint64 `cbor:"40,keyasint,omitempty"`
	// ChangedAt is when a call last raised MinCallTime.
	ChangedAt upperTime `cbor:"42,keyasint,omitempty"`
	// ActiveAt is the time of the last start or change of zone, which contradicts an earlier statement of immobilization.
	ActiveAt wallTime `cbor:"41,keyasint,omitempty"`
	// Exemption has the time for the repetition of an immobilization that MinCallTime has refused. It is replaced, never modified.
	Exemption *callTimeExemption `cbor:"43,keyasint,omitempty"`
	Order     memberOrder        `cbor:"44,keyasint,omitzero"`
	// IsUnreachable is the state in the last connection event of the audit log.
	IsUnreachable bool `cbor:"30,keyasint,omitempty"`
}

func (t *memberTable) setZones(index memberset.Index, zones []string) {
	if t.byZone == nil {
		t.byZone = map[string]memberset.Set{}
	}
	for _, zone := range t.states[index].Zones {
		members := t.byZone[zone]
		members.Remove(index)
		t.byZone[zone] = members
	}
	t.positioned.Remove(index)
	t.setDisputedZones(index, nil)
	t.states[index].IsPositionInherited = false
	t.states[index].Zones = slices.Compact(slices.Sorted(slices.Values(zones)))
	for _, zone := range zones {
		members := t.byZone[zone]
		members.Add(index)
		t.byZone[zone] = members
		t.positioned.Add(index)
	}
}

// findMember returns the last member of the own site that was enrolled as name, even if it is removed.
func (s *siteTable) findMember(parameter, name string) (memberset.Index, *Error) {
	index, found := s.own.index.FindLatest(name)
	if !found {
		return 0, errorf(NotFound, parameter, "site %s has no member %q", s.siteName, name)
	}
	return index, nil
}
