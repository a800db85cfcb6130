package ledger

import (
	"cmp"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// checkWorkingQuorumWithout complements state.checkQuorumsWithout with what only the leader knows.
func (r *Replica) checkWorkingQuorumWithout(now monotonic.Time, name string) *Error {
	if _, isEnrolled := r.Roster().Find(name); !isEnrolled {
		return nil
	}
	return r.checkWorkingQuorum(now, name)
}

// checkWorkingQuorum requires a working majority of the group without name, which may be borrowed, and without other voters that are being removed.
func (r *Replica) checkWorkingQuorum(now monotonic.Time, name string) *Error {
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
	return checkQuorum(name, r.config.Site, workingCount, len(voters))
}

func (r *Replica) forceRecovery(now monotonic.Time, survivors []string, caller string, c *call) *Error {
	names := slices.Compact(slices.Sorted(slices.Values(append([]string{r.config.Self}, survivors...))))
	rosters := r.listKnownRosters()
	for _, name := range names {
		if memberRoster, index := roster.FindMember(name, rosters); memberRoster == nil || memberRoster.Members[index].Role != identity.Gateway {
			return errorf(Invalid, "survivors", "survivor %q is not an enrolled gateway", name)
		}
	}
	r.config.Logger.Warn("audit: force recovery", "caller", caller, "survivors", names)
	r.hasNewWork, r.recoveryCaller = true, caller
	for _, name := range names {
		if name != r.config.Self {
			// The survivor with the best log proposes the epoch.
			r.config.Host.SendToVoter(name, false, append([]byte{recoveryCallerMessage}, caller...))
		}
	}
	r.group.ForceRecovery(now, r.describeVoters(names), func(_ monotonic.Time, err error) {
		c.sendResponse(&Response{Err: newError(Conflict, "", err)})
	})
	return nil
}

// listKnownRosters returns the newest roster of each site, committed or not.
func (r *Replica) listKnownRosters() []*roster.Roster {
	rosters := r.state.listRosters()
	rosters = slices.DeleteFunc(rosters, func(siteRoster *roster.Roster) bool { return roster.FindSite(siteRoster.Site, r.offeredRosters) != nil })
	return append(rosters, r.offeredRosters...)
}

func (r *Replica) describeVoters(names []string) []consensus.Voter {
	own := cmp.Or(roster.FindSite(r.config.Site, r.listKnownRosters()), r.Roster())
	voters := make([]consensus.Voter, len(names))
	for i, name := range names {
		_, isLocal := own.Find(name)
		voters[i] = consensus.Voter{Name: name, IsRemote: !isLocal}
	}
	return voters
}
