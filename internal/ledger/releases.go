package ledger

import "github.com/kernwick/kernwick/internal/model/roster"

// Release orders the releases by the kinds of consensus message that they accept. Zero means unknown.
type Release uint8

// The releases. RevisedRelease is any that supports the revised rules.
const (
	FirstRelease Release = iota + 1
	SecondRelease
	RevisedRelease
)

// GetMinRelease returns the earliest release that accepts this replica's consensus messages.
func (r *Replica) GetMinRelease() Release {
	switch {
	case r.state.Revision != 0:
		return RevisedRelease
	case r.state.isUpgraded():
		return SecondRelease
	}
	return FirstRelease
}

// MarkIncompatibleVoters reports each surveyed voter that ignores the consensus messages of the ledger of site as unreachable, as its leader would.
// It is only for display. A forced recovery must not take such a voter for a stopped one.
func MarkIncompatibleVoters(site *roster.Roster, voters []VoterHealth) {
	minRelease := FirstRelease
	if len(site.Edits) > 0 { // Only the revised rules record edits.
		minRelease = RevisedRelease
	} else if !site.Settings.IsZero() {
		minRelease = SecondRelease
	}
	for i := range voters {
		minRelease = max(minRelease, voters[i].MinRelease)
	}
	for i := range voters {
		if voters[i].Release != 0 && voters[i].Release < minRelease {
			voters[i].Reachable = false
		}
	}
}
