package ledger

import (
	"cmp"
	"slices"
)

// CanSurvive reports whether a voter that a survey describes takes part in a forced recovery.
func (v VoterHealth) CanSurvive() bool { return v.Reachable && !v.StorageFailed }

// CompareLogs orders two voters that a survey describes as a Raft election does.
func CompareLogs(a, b VoterHealth) int {
	return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex))
}

// SelectSurvivors returns the voters with which a forced recovery continues. It fails if another voter has a better log than all of them.
func SelectSurvivors(voters []VoterHealth) (names []string, err *Error) {
	best, isBestLogKept := slices.MaxFunc(voters, CompareLogs), false
	for _, voter := range voters {
		if voter.CanSurvive() {
			names, isBestLogKept = append(names, voter.Name), isBestLogKept || CompareLogs(voter, best) == 0
		}
	}
	if !isBestLogKept {
		return nil, errorf(Conflict, "site", "voter %s has the best log, which ends at index %d, but its disk is failing; "+
			"repair the disk, or stop the gateway to recover without that log", best.Name, best.LastIndex)
	}
	return names, nil
}
