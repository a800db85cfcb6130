package core

import (
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// MembersBySite is by the name of the site.
type MembersBySite map[string]memberset.Set

// MayStillWithhold reports whether a receipt that a node began to withhold at startedAt can still be on its way.
func (s *StateCore) MayStillWithhold(startedAt ledgertime.Upper) bool {
	return s.Stamp.Upper < startedAt+ledgertime.Upper(WithheldReceiptTimeout)
}

// Withholding has members of another site that have withheld a receipt. It is immutable.
type Withholding struct {
	_       struct{} `cbor:",toarray"`
	Site    string
	Members memberset.Set
	// ReportedAt is the time of its command.
	ReportedAt ledgertime.Upper
}

// ApplyWithholdings also drops those that no longer count.
func (s *SiteTable) ApplyWithholdings(added []Withholding) {
	kept := slices.DeleteFunc(slices.Clone(s.Withholdings), func(known Withholding) bool { return !s.MayStillWithhold(known.ReportedAt) })
	for _, reported := range added {
		reported.ReportedAt = s.Stamp.Upper
		kept = append(kept, reported)
	}
	s.Withholdings = kept
}
