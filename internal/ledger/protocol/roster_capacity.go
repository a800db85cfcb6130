package protocol

import (
	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/model/roster"
)

const (
	// maxWithdrawalRosterBytes keeps a roster small enough for one log entry of another site's ledger.
	maxWithdrawalRosterBytes = consensus.MaxProposalBytes - 8<<10
	// maxRosterBytes leaves room for a rotation and for the revocations of unrecorded tokens. A removal needs none.
	maxRosterBytes = consensus.MaxProposalBytes - 64<<10
)

// CheckRosterSize returns NoCapacity if candidate has too many members, or too many bytes with the reserve for its recorded tokens.
func CheckRosterSize(candidate *roster.Roster) *Error {
	return checkRosterSize(candidate, maxRosterBytes, true)
}

// CheckWithdrawalSize is CheckRosterSize for a change that revokes a token or replaces an issuer.
func CheckWithdrawalSize(candidate *roster.Roster, keepsReserve bool) *Error {
	return checkRosterSize(candidate, maxWithdrawalRosterBytes, keepsReserve)
}

func checkRosterSize(candidate *roster.Roster, maxBytes int, keepsReserve bool) *Error {
	size := len(candidate.Append(nil))
	if keepsReserve {
		_, reservedBytes := candidate.ComputeRevocationReserve()
		size += reservedBytes
	}
	if size > maxBytes || uint64(len(candidate.Members)) > roster.MaxMemberCount {
		return Errorf(NoCapacity, "", "the roster of site %s would have %d members in %d bytes; the limits are %d and %d",
			candidate.Site, len(candidate.Members), size, roster.MaxMemberCount, maxBytes)
	}
	return nil
}
