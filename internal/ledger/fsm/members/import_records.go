package members

import (
	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/position"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// ImportMember adopts what outlives a history of one member.
func (s *MemberRegistry) ImportMember(record *export.Member) {
	index := memberset.Index(record.Index)
	member := &s.Members.States[index]
	member.Capabilities, member.IsUnreachable = importCapabilities(record.Capabilities), record.IsUnreachable
	member.IsOffSite, member.WithdrawnName = record.IsOffSite, record.WithdrawnName
	// The hold that follows assumes earlier leases for each member that is no spare.
	member.WasLocated = !record.IsSpare
	if parked := record.Parking; parked != nil {
		member.Parking = &parkingStatement{Reason: parked.Reason, Caller: parked.Caller, Since: ledgertime.Wall(parked.Since), AwaitsApproval: parked.AwaitsApproval}
	}
	if len(record.LastZones) > 0 {
		s.DeclarePosition(index, record.LastZones, position.Lapsed)
	}
	if use := record.Certificate; use != nil {
		validity := identity.Validity{Generation: identity.Generation(use.Generation), NotAfter: use.NotAfter}
		member.Certificate = &protocol.CertificateUse{Index: index, Validity: validity, CanRenew: use.CanRenew}
	}
	if record.IsDuplicate {
		member.Lock = member.Lock.Apply(keylock.Event{Kind: keylock.InheritDuplicate}, 0)
	}
}
