package ledger

import (
	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/ledger/position"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// memberTable has what changes too often to be in the roster, for the members of the own site.
type memberTable struct {
	// lockVersion changes with every lock. It is not replicated.
	lockVersion uint64
	// states is as long as the roster's Members.
	states []memberState
	// byZone and positioned index memberState.Zones.
	byZone     map[string]memberset.Set
	positioned memberset.Set
	// expiring has those of positioned whose position has a deadline.
	expiring memberset.Set
	// disputed has the members whose concurrent reports list different zones.
	disputed memberset.Set
}

// memberState's slices and pointers are replaced, never modified.
type memberState struct {
	Lock keylock.Lock `cbor:"1,keyasint,omitzero"`
	// RevokedAt is that of the last grant of Lock, or nil if no start had to wait for it.
	RevokedAt *lowerTime `cbor:"3,keyasint,omitempty"`
	// Nonce is that of the registration of Lock.Latest, or 0.
	Nonce        uint64                 `cbor:"2,keyasint,omitempty"`
	Capabilities *identity.Capabilities `cbor:"4,keyasint,omitempty"`
	Position     position.Register      `cbor:"5,keyasint,omitzero"`
	// Zones is derived from Position, and empty if that is unknown. Only setPosition changes either.
	Zones          []string        `cbor:"-"`
	Immobilization *immobilization `cbor:"6,keyasint,omitempty"`
	// RegisteredAt is the time of the last registration.
	RegisteredAt upperTime `cbor:"9,keyasint,omitempty"`
	// IsOffSite means that the member is removed and has left the site.
	IsOffSite bool `cbor:"11,keyasint,omitempty"`
	// WithdrawnName is the name that a withdrawn enrollment has erased from the roster. The audit log needs it.
	WithdrawnName string `cbor:"60,keyasint,omitempty"`
	// EmptyStartEpoch is the epoch of the last registration without any zone state on the disk.
	EmptyStartEpoch message.Epoch `cbor:"73,keyasint,omitempty"`
	// ReportedMachineID is that of Lock.Start, or 0.
	ReportedMachineID uint64 `cbor:"71,keyasint,omitempty"`
	// RefusedMachineIDs has the last machines that the binding has refused since the latest start. 0 is one without an ID.
	RefusedMachineIDs []uint64 `cbor:"81,keyasint,omitempty"`
	// CapabilitiesIncarnation is the start to which Capabilities belongs, or 0.
	CapabilitiesIncarnation receipt.Incarnation `cbor:"82,keyasint,omitempty"`
	// Withdrawals has the entry numbers of the closures that Lock.Start has refused. It is immutable.
	Withdrawals []uint64    `cbor:"19,keyasint,omitempty"`
	Order       memberOrder `cbor:"44,keyasint,omitzero"`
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
