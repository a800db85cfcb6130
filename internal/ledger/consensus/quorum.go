package consensus

import "slices"

// recoveryQuorum holds the voters that decide a cold start or a founding.
type recoveryQuorum struct {
	kind changeKind
	// base is the least log from which the history may continue.
	base position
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

// hasQuorum reports whether every voter is among participants, and is eligible.
func (e recoveryQuorum) hasQuorum(participants []participant) bool {
	return !slices.ContainsFunc(e.listVoters(), func(voter Voter) bool {
		return !slices.ContainsFunc(participants, func(candidate participant) bool {
			return candidate.Name == voter.Name && candidate.isEligible
		})
	})
}
