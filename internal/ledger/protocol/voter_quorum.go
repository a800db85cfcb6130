package protocol

import (
	"cmp"
	"slices"
)

// CheckQuorum refuses the removal of name unless remainingCount is a majority of voterCount.
func CheckQuorum(name, site string, remainingCount, voterCount int) *Error {
	if remainingCount > voterCount/2 {
		return nil
	}
	return Errorf(Conflict, "name", "removing %q would leave the ledger of site %s with %d working voters of %d, which is no quorum; add a voter first",
		name, site, remainingCount, voterCount)
}

// ExcludeVoter precedes the Remove of a gateway. It is answered once the consensus group
// has dropped that voter, or after exclusionTimeout. It changes neither the state nor the roster.
type ExcludeVoter struct {
	Name string
	// RemovalNonce is that of the Remove, if a removed member had Name. The home site refuses with PreconditionFailed if that call may have meant the earlier member.
	RemovalNonce uint64 `cbor:",omitempty"`
	// AttemptID is random for each attempt at the removal. The copies of one call are separate attempts.
	AttemptID uint64 `cbor:",omitempty"`
	// IsAborted means that the attempt will send no Remove. The voter is added again once every attempt is aborted.
	IsAborted bool `cbor:",omitempty"`
}

// CheckBorrowedQuorum refuses to remove a reachable voter of site unless a majority is active without it.
func CheckBorrowedQuorum(site string, voters []VoterHealth, name string) *Error {
	if !slices.ContainsFunc(voters, func(voter VoterHealth) bool { return voter.Name == name && voter.Reachable }) {
		return nil
	}
	activeCount := 0
	for _, voter := range voters {
		if voter.Name != name && voter.Reachable && !voter.Recovering && !voter.StorageFailed {
			activeCount++
		}
	}
	return CheckQuorum(name, site, activeCount, len(voters))
}

// CheckVoterRemoval refuses to remove a running voter of site while fewer than a majority of the staying voters have all that it may have.
func CheckVoterRemoval(site string, voters []VoterHealth, name string) *Error {
	var isSource bool
	var stayingCount, completeCount int
	var incomplete *VoterHealth
	for _, voter := range voters {
		if !voter.Leaving {
			stayingCount++
		}
		switch {
		case voter.Name == name:
			isSource = voter.Reachable && !voter.Recovering
		case voter.Leaving || !voter.Reachable:
		case voter.Recovering:
			incomplete = cmp.Or(incomplete, &voter)
		default:
			completeCount++
		}
	}
	if isSource && incomplete != nil && completeCount <= stayingCount/2 {
		return Errorf(Conflict, "name", "removing %q could lose messages of site %s, because voter %s is catching up and lacks %d bytes of payloads; try again when it is active",
			name, site, incomplete.Name, incomplete.MissingBytes)
	}
	return nil
}
