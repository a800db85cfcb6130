package members

import (
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/permit"
	"github.com/kernwick/kernwick/internal/ledger/position"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// memberTable has what changes too often to be in the roster, for the members of the own site.
type memberTable struct {
	// LockVersion changes with every lock. It is not replicated.
	LockVersion uint64
	// States is as long as the roster's Members.
	States []MemberState
	// ByZone and positioned index MemberState.Zones.
	ByZone     map[string]memberset.Set
	Positioned memberset.Set
	// Expiring has those of positioned whose position has a deadline.
	Expiring memberset.Set
	// disputed has the members whose concurrent reports list different zones.
	disputed memberset.Set
	// immobilized has the members with an Immobilization, and those whose one the command in progress has ended.
	immobilized memberset.Set
}

// MemberState is the replicated state of one member. Its slices and pointers are replaced, never modified.
type MemberState struct {
	Lock keylock.Lock `cbor:"1,keyasint,omitzero"`
	// HasWaitedForKey means that a start has got Lock by a grant, and not as the first one.
	HasWaitedForKey bool `cbor:"16,keyasint,omitempty"`
	// Nonce is that of the registration of Lock.Latest, or 0.
	Nonce        uint64                 `cbor:"2,keyasint,omitempty"`
	Applicant    keylock.Applicant      `cbor:"90,keyasint,omitzero"`
	Capabilities *identity.Capabilities `cbor:"4,keyasint,omitempty"`
	Position     position.Register      `cbor:"5,keyasint,omitzero"`
	// Zones is derived from Position, and empty if that is unknown. Only setPosition changes either.
	Zones          []string        `cbor:"-"`
	Immobilization *immobilization `cbor:"6,keyasint,omitempty"`
	// RegisteredAt is the time of the last registration.
	RegisteredAt ledgertime.Upper `cbor:"9,keyasint,omitempty"`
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
	// Permit follows the member's lease terms in the feed, and their limits.
	Permit permit.Permit `cbor:"12,keyasint,omitzero"`
	// IsSuspended means that the holder of Lock has been silent, and has not been heard since.
	IsSuspended bool              `cbor:"13,keyasint,omitempty"`
	Parking     *parkingStatement `cbor:"14,keyasint,omitempty"`
	// WasLocated means that a report has listed a zone for the member.
	WasLocated bool `cbor:"15,keyasint,omitempty"`
	// Certificate is nil until a relay of this history reports it, which needs an issuer. It is replaced, never modified.
	Certificate *protocol.CertificateUse `cbor:"150,keyasint,omitempty"`
}

// RestoreStates fills an empty table from a snapshot.
func (t *memberTable) RestoreStates(states []MemberState) {
	t.States = states
	for i, member := range states {
		t.setPosition(memberset.Index(i), member.Position)
		if member.Immobilization != nil {
			t.immobilized.Add(memberset.Index(i))
		}
	}
}

// MemberRegistry has the starts and positions of the own site's members. It knows no messages.
type MemberRegistry struct {
	*core.SiteTable
	Members memberTable
	// valid saves each answer to a position report a scan of all robots. It may be nil, and is not replicated.
	valid *validPositions
}
