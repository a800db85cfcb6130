package members

import (
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// RecordCertificateUses lets the latest report win, because a device that has lost its renewal presents an earlier certificate again.
func (s *MemberRegistry) RecordCertificateUses(uses []protocol.CertificateUse) {
	for _, use := range uses {
		if s.Own.Index.Live().Contains(use.Index) {
			s.Members.States[use.Index].Certificate = &use
		}
	}
}

// HasCertificateUses reports whether RecordCertificateUses would change nothing.
func (s *MemberRegistry) HasCertificateUses(uses []protocol.CertificateUse) bool {
	return !slices.ContainsFunc(uses, func(use protocol.CertificateUse) bool {
		if !s.Own.Index.Live().Contains(use.Index) {
			return false
		}
		known := s.Members.States[use.Index].Certificate
		return known == nil || *known != use
	})
}

// RequestCertificate makes the site's issuer sign one for a member that has joined.
func (s *MemberRegistry) RequestCertificate(index memberset.Index) {
	s.Members.States[index].Certificate = &protocol.CertificateUse{Index: index, CanRenew: true}
}

// ListCertificateUses answers a protocol.CertificatesQuery.
func (s *MemberRegistry) ListCertificateUses() (uses []protocol.CertificateUse) {
	for index := range s.Own.Index.Live().All() {
		if use := s.Members.States[index].Certificate; use != nil {
			uses = append(uses, *use)
		}
	}
	return uses
}
