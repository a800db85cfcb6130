package consensus

import "slices"

// recoveryQuorum holds the voters that decide a cold start or a forced recovery.
type recoveryQuorum struct {
	kind       changeKind
	generation uint64
	// voterSets are the sets that may be in force, the latest last. Each needs a quorum.
	voterSets [][]Voter
}

// participant is a voter of a recoveryQuorum that is able to take part.
type participant struct {
	Voter
	statusBody
	id, lineage uint64
}

func (e recoveryQuorum) getLatestVoters() []Voter { return e.voterSets[len(e.voterSets)-1] }

// listVoters returns the union of the sets.
func (e recoveryQuorum) listVoters() []Voter {
	var union []Voter
	for _, voters := range slices.Backward(e.voterSets) {
		for _, voter := range voters {
			if !containsVoter(union, voter.Name) {
				union = append(union, voter)
			}
		}
	}
	return union
}

// hasQuorum reports whether the participants suffice in every set.
func (e recoveryQuorum) hasQuorum(participants []participant, isLogEmpty bool) bool {
	for _, voters := range e.voterSets {
		count, emptyCount := 0, 0
		for _, candidate := range participants {
			if containsVoter(voters, candidate.Name) {
				count++
				if candidate.last.index == 0 && !isLogEmpty {
					emptyCount++
				}
			}
		}
		// Unless all voters take part, the quorum makes up for only one disk that is evidently empty.
		if count < len(voters) && (e.kind == changeForced || count-max(emptyCount-1, 0) <= computeMajority(len(voters))) {
			return false
		}
	}
	return true
}
