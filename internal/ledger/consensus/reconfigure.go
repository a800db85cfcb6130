package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/health"
)

// isDesired reports whether name should be a voter. Without a desired set, the current voters should.
func (g *Group) isDesired(name string) bool {
	if g.desiredVoters == nil {
		return g.getMembers().findByName(name).voterID != 0
	}
	return containsVoter(g.desiredVoters, name)
}

// listMembersAndDesired returns the members, followed by the other desired voters as members without IDs.
func (g *Group) listMembersAndDesired() []member {
	members := g.getMembers()
	result := append([]member(nil), members...)
	for _, voter := range g.desiredVoters {
		if members.findByName(voter.Name).Name == "" {
			result = append(result, member{Voter: voter})
		}
	}
	return result
}

// reviewMembership proposes the next step toward the desired voters and toward their current runs.
func (g *Group) reviewMembership(now monotonic.Time) {
	if g.leader.isChangePending || g.leader.transferDeadline != 0 || !g.isStorageUsable(now) {
		return
	}
	for _, current := range g.listMembersAndDesired() {
		updated := g.planMember(now, current)
		if g.role != raft.StateLeader {
			return
		}
		if updated == current {
			continue
		}
		change := membershipChange{members: g.getMembers().withMember(updated)}
		if len(change.members) < maxMembers {
			g.leader.isChangePending = g.proposeEntries([]*pb.Entry{change.buildEntry()}) == nil
			return
		}
	}
}

// planMember returns a member as it should be after one change.
func (g *Group) planMember(now monotonic.Time, current member) member {
	updated := current
	for _, voter := range g.desiredVoters {
		if voter.Name == current.Name && voter != current.Voter {
			updated.Voter = voter
			return updated
		}
	}
	if current.Name == g.config.Self {
		// Only a learner entry for a run that has ended can be left over. Another leader removes this voter.
		updated.learnerID = 0
		return updated
	}
	other := g.getPeer(current.Name)
	switch {
	case !g.isDesired(current.Name) && (current.voterID == 0 || g.canRemoveVoter(now, current)):
		updated.voterID, updated.learnerID = 0, 0
	case current.learnerID != 0 && other.hasResponded(now, current.voterID, health.LeaderLease) && other.id == current.voterID:
		// A delayed status made a learner of a run that has ended.
		updated.learnerID = 0
	case g.isReadyToVote(now, current) && (current.voterID != 0 || !g.shouldDelayAddition(now)):
		// The learner acknowledged an entry that followed the admission of voterID, so that run has ended.
		// It cannot have acknowledged this change, so every quorum that commits it holds all that it promised.
		updated.voterID, updated.learnerID = current.learnerID, 0
	case other.id != current.voterID && other.id != current.learnerID && g.checkAdmission(now, other):
		updated.learnerID = other.id
	}
	return updated
}

func (g *Group) isReadyToVote(now monotonic.Time, candidate member) bool {
	id := candidate.learnerID
	return id != 0 && g.getPeer(candidate.Name).hasResponded(now, id, health.LeaderLease) &&
		g.isCaughtUp(id) && g.getMatchIndex(id) >= g.leader.changeIndex
}

// shouldDelayAddition reports whether one more voter would leave an even number for as long as another one needs to catch up.
// Four voters tolerate no more failures than three, and two of them may share a site.
func (g *Group) shouldDelayAddition(now monotonic.Time) bool {
	return len(g.getMembers().listVoters())%2 == 1 && slices.ContainsFunc(g.listMembersAndDesired(), func(added member) bool {
		other := g.getPeer(added.Name)
		isRunning := other.hasStatus(now) && !other.status.isStorageFailed || other.hasResponded(now, added.learnerID, health.LeaderLease)
		return added.voterID == 0 && g.isDesired(added.Name) && isRunning && !g.isReadyToVote(now, added)
	})
}

// canRemoveVoter reports whether the group keeps a quorum without a voter, and its replacements are ready.
// An unresponsive voter leaves before they are promoted, so that no quorum or cold start ever depends on it.
func (g *Group) canRemoveVoter(now monotonic.Time, leaving member) bool {
	isResponsive := func(candidate member) bool {
		return candidate.Name == g.config.Self || g.getPeer(candidate.Name).hasResponded(now, candidate.voterID, health.LeaderLease)
	}
	if isResponsive(leaving) && !g.areDesiredVotersComplete(now) {
		return false
	}
	voterCount, responsiveCount, missingCount, readyCount := 0, 0, 0, 0
	for _, candidate := range g.listMembersAndDesired() {
		switch {
		case candidate.Name == leaving.Name:
		case candidate.voterID != 0:
			voterCount++
			if isResponsive(candidate) {
				responsiveCount++
			}
		case g.isDesired(candidate.Name):
			missingCount++
			if g.isReadyToVote(now, candidate) {
				readyCount++
			}
		}
	}
	if responsiveCount < computeMajority(voterCount) {
		return false
	}
	return missingCount == 0 || voterCount >= len(g.desiredVoters) || readyCount > 0 && !isResponsive(leaving) && voterCount > 1
}

// checkAdmission reports whether a peer's current run can become a learner, and otherwise removes the obstacle.
func (g *Group) checkAdmission(now monotonic.Time, candidate *peer) bool {
	status, lineage := candidate.status, candidate.statusHeader.lineage
	switch {
	case !candidate.hasStatus(now) || status.isStorageFailed || lineage != 0 && lineage != g.identity.lineage:
	case status.term > g.storage.term:
		// The run took part in a cold start or an election that failed. It accepts no leader of a lower term.
		g.storage.raiseTerm(status.term)
		g.rebuildNode(now)
		g.startCampaign(now)
	case !g.storage.canExtend(status.commit):
		candidate.statusAt = 0
		g.sendMessage(now, candidate, candidate.id, discardBody{term: g.storage.term})
	default:
		return true
	}
	return false
}
