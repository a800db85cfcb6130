package core

import (
	"fmt"

	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// Voters whose volumes were rolled back cannot tell that from a power cut, and excluded voters cannot tell that they
// were replaced. Relays and devices can: they have feed positions, serials and incarnations. A lower history explains
// any of those, because the hold that followed it assumed the worst. Anything else that the state lacks halts the ledger.
//
// A halt stops a warehouse, so these tests have no false positive. They miss a lost message whose sequence is purged.

// MaxPossibleSequence exceeds that of a million messages a second for 2,000 years.
const MaxPossibleSequence = 1 << 56

// NeedsNoExplanation reports whether epoch belongs to a replaced history, or to the time since the last resumption.
func (s *StateCore) NeedsNoExplanation(epoch message.Epoch) bool {
	return epoch == 0 || history.OfEpoch(epoch) < s.GetHistory().Number || s.isCurrentEpoch(epoch)
}

// LacksRecord reports whether a relay had a feed record that this history never wrote.
func (s *StateCore) LacksRecord(witness *protocol.FeedWitness) bool {
	h := &s.History
	return !s.NeedsNoExplanation(witness.Epoch) && (!h.HasEndedRunOf(witness.Epoch) || witness.Head > h.InheritedHeads[witness.Site])
}

// FindStartEvidence considers a running start of a member whose registration the state lacks.
func (s *SiteTable) FindStartEvidence(index memberset.Index, incarnation receipt.Incarnation) (found Evidence, isFound bool) {
	number, own := history.OfIncarnation(incarnation), s.GetHistory().Number
	if number < own || s.Own.Index.Removed().Contains(index) {
		return Evidence{}, false
	}
	detail := DescribeEvidence(fmt.Sprintf("incarnation %d", incarnation), number, own)
	return Evidence{Witness: s.Own.GetRoster().Members[index].Name, Detail: detail, History: number}, true
}

// DescribeEvidence returns the Evidence.Detail for a subject of the history witnessed.
func DescribeEvidence(subject string, witnessed, own history.Number) string {
	if witnessed > own {
		return fmt.Sprintf("has %s of history %d, which has replaced this history %d", subject, witnessed, own)
	}
	return fmt.Sprintf("has %s, which this ledger lacks", subject)
}

// GetWitnessDeadline returns when the wait for evidence of a rollback ends.
func (h *Inheritance) GetWitnessDeadline() ledgertime.Lower {
	return h.ResumedAt + ledgertime.Lower(WitnessTimeout)
}
