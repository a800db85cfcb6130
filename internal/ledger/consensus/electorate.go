package consensus

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// electorate is who decides a cold start or a forced recovery.
type electorate struct {
	kind       changeKind
	generation uint64
	// voterSets are the sets that may be in force, the latest last. Each needs a quorum.
	voterSets [][]Voter
}

// participant is a voter of an electorate that is able to take part.
type participant struct {
	Voter
	statusBody
	id, lineage uint64
}

func (g *Group) findElectorate(now monotonic.Time) electorate {
	generation := getGeneration(g.storage.getLast().term)
	if g.forced.isActive(now) && g.forced.generation > generation {
		return electorate{kind: changeForced, generation: g.forced.generation, voterSets: [][]Voter{g.forced.survivors}}
	}
	result := electorate{kind: changeColdStart, generation: generation, voterSets: [][]Voter{g.appliedMembers.listVoters()}}
	for _, entry := range g.storage.changeEntries {
		if entry.GetIndex() <= g.applied.index {
			continue
		}
		change, err := decodeMembershipChange(entry)
		mustSucceed(err)
		if change.kind == changeForced || entry.GetIndex() <= g.storage.commit {
			result.voterSets = nil
		}
		result.voterSets = append(result.voterSets, change.members.listVoters())
	}
	return result
}

func (e electorate) getLatestVoters() []Voter { return e.voterSets[len(e.voterSets)-1] }

// listVoters returns the union of the sets.
func (e electorate) listVoters() []Voter {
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
func (e electorate) hasQuorum(participants []participant, isLogEmpty bool) bool {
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

func (g *Group) listParticipants(now monotonic.Time, voters []Voter) []participant {
	var result []participant
	for _, voter := range voters {
		if voter.Name == g.config.Self {
			result = append(result, participant{voter, g.buildStatus(now), g.identity.id, g.identity.lineage})
		} else if other := g.getPeer(voter.Name); other.hasStatus(now) && !other.status.isStorageFailed {
			result = append(result, participant{voter, other.status, other.id, other.statusHeader.lineage})
		}
	}
	return result
}
