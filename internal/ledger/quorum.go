package ledger

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// checkWorkingQuorumWithout complements state.CheckQuorumsWithout with what only the leader knows.
func (r *Replica) checkWorkingQuorumWithout(now monotonic.Time, name string) *protocol.Error {
	if _, isEnrolled := r.Roster().Find(name); !isEnrolled {
		return nil
	}
	return r.checkWorkingQuorum(now, name)
}

// checkWorkingQuorum requires a working majority of the group without name, which may be borrowed, and without other voters that are being removed.
func (r *Replica) checkWorkingQuorum(now monotonic.Time, name string) *protocol.Error {
	voters := slices.DeleteFunc(r.group.GetHealth(now), func(voter consensus.VoterHealth) bool { return voter.IsLearner })
	if !slices.ContainsFunc(voters, func(voter consensus.VoterHealth) bool { return voter.Name == name }) {
		return nil
	}
	workingCount := 0
	for _, voter := range voters {
		if voter.Name != name && (voter.IsLeader || voter.IsReachable) && !voter.IsRecovering && !voter.IsStorageFailed && !r.isBeingRemoved(voter.Name) {
			workingCount++
		}
	}
	return protocol.CheckQuorum(name, r.config.Site, workingCount, len(voters))
}

// listKnownRosters returns the newest roster of each site, committed or not.
func (r *Replica) listKnownRosters() []*roster.Roster {
	rosters := r.state.ListRosters()
	rosters = slices.DeleteFunc(rosters, func(siteRoster *roster.Roster) bool { return roster.FindSite(siteRoster.Site, r.offeredRosters) != nil })
	return append(rosters, r.offeredRosters...)
}
