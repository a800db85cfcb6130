package consensus

import (
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/health"
)

// reconfigurer changes a leader's membership, one step at a time.
type reconfigurer struct {
	logger     *slog.Logger
	storage    *storage
	replica    *replica
	peers      *peerTable
	campaigner *campaigner
	followers  *followerTracker
	holdings   *holdingsTracker

	desiredVoters []Voter
	// leavingVoters are not desired, but vote until enough of the desired ones do.
	leavingVoters []Voter
	// isRemovalUrgent is set by HastenRemoval, until the next desired set.
	isRemovalUrgent bool
	// needsReview asks for a review of the membership before the next tick.
	needsReview bool
	// changeIndex is at least the index of the latest applied membership change.
	changeIndex     uint64
	isChangePending bool
	// silentTickCounts has, by the ID of each voting run, the consecutive heartbeats of this term without its response.
	silentTickCounts   map[uint64]int
	maxSilentTickCount int
}

func (r *reconfigurer) beginTerm(lastIndex uint64) {
	r.changeIndex, r.isChangePending, r.needsReview = lastIndex, false, false
	r.silentTickCounts = map[uint64]int{}
}

func (r *reconfigurer) recordAppliedChange(index uint64) {
	r.changeIndex, r.isChangePending, r.needsReview = max(r.changeIndex, index), false, true
}

// recordResponse asks for a review if the run id of the node name is a learner.
func (r *reconfigurer) recordResponse(name string, id uint64) {
	r.needsReview = r.needsReview || r.replica.getMembers().findByName(name).learnerID == id
}

// isDesired reports whether name should be a voter. Without a desired set, the current voters should.
func (r *reconfigurer) isDesired(name string) bool {
	if r.desiredVoters == nil {
		return r.replica.getMembers().findByName(name).voterID != 0
	}
	return containsVoter(r.desiredVoters, name)
}

// listSubstitutes returns the leaving voters while the group has fewer voters than desired, so that a demoted one returns.
func (r *reconfigurer) listSubstitutes() []Voter {
	if len(r.leavingVoters) == 0 || len(r.replica.getMembers().listVoters()) >= len(r.desiredVoters) {
		return nil
	}
	return r.leavingVoters
}

// listMembersAndDesired returns the members, followed by the other desired voters and substitutes as members without IDs.
func (r *reconfigurer) listMembersAndDesired() []member {
	members := r.replica.getMembers()
	result := append([]member(nil), members...)
	for _, voter := range slices.Concat(r.desiredVoters, r.listSubstitutes()) {
		if members.findByName(voter.Name).Name == "" {
			result = append(result, member{Voter: voter})
		}
	}
	return result
}

// reviewMembership proposes the next step toward the desired voters and toward their current runs.
func (r *reconfigurer) reviewMembership(now monotonic.Time, isTransferring bool) {
	r.needsReview = false
	if r.isChangePending || isTransferring || !r.replica.isStorageUsable(now) {
		return
	}
	for _, current := range r.listMembersAndDesired() {
		updated := r.planMember(now, current)
		if r.replica.role != raft.StateLeader {
			return
		}
		if updated == current {
			continue
		}
		change := membershipChange{members: r.replica.getMembers().withMember(updated)}
		if len(change.members) < maxMembers {
			r.isChangePending = r.replica.proposeEntries([]*pb.Entry{change.buildEntry()}) == nil
			return
		}
	}
}

// planMember returns a member as it should be after one change.
func (r *reconfigurer) planMember(now monotonic.Time, current member) member {
	updated := current
	for _, voter := range r.desiredVoters {
		if voter.Name == current.Name && voter != current.Voter {
			updated.Voter = voter
			return updated
		}
	}
	if current.Name == r.replica.self {
		// Only a learner entry for a run that has ended can be left over. Another leader removes this voter.
		updated.learnerID = 0
		return updated
	}
	other := r.peers.getPeer(current.Name)
	switch {
	case !r.isDesired(current.Name) && (current.voterID == 0 && !containsVoter(r.listSubstitutes(), current.Name) ||
		current.voterID != 0 && r.canRemoveVoter(now, current)):
		updated.voterID, updated.learnerID = 0, 0
	case current.learnerID != 0 && other.hasResponded(now, current.voterID, health.LeaderLease) && other.id == current.voterID:
		// A delayed status made a learner of a run that has ended.
		updated.learnerID = 0
	case r.isReadyToVote(now, current) && (current.voterID != 0 || !r.shouldDelayAddition(now)):
		// The learner acknowledged an entry that followed the admission of voterID, so that run has ended.
		// It cannot have acknowledged this change, so every quorum that commits it holds all that it promised.
		updated.voterID, updated.learnerID = current.learnerID, 0
	case other.id != current.voterID && other.id != current.learnerID && r.checkAdmission(now, other):
		updated.learnerID = other.id
	case r.shouldDemote(now, current):
		r.logger.Warn("demoting a voter that is down; it votes again once it has caught up", "voter", current.Name, "timeout", demotionTimeout)
		updated.voterID = 0
	}
	return updated
}

func (r *reconfigurer) isReadyToVote(now monotonic.Time, candidate member) bool {
	id := candidate.learnerID
	return id != 0 && r.peers.getPeer(candidate.Name).hasResponded(now, id, health.LeaderLease) &&
		r.followers.isCaughtUp(id) && r.replica.getMatchIndex(id) >= r.changeIndex
}

// shouldDelayAddition reports whether one more voter would leave an even number for as long as another one needs to catch up.
// Four voters tolerate no more failures than three, and two of them may share a site.
func (r *reconfigurer) shouldDelayAddition(now monotonic.Time) bool {
	return len(r.replica.getMembers().listVoters())%2 == 1 && slices.ContainsFunc(r.listMembersAndDesired(), func(added member) bool {
		other := r.peers.getPeer(added.Name)
		isRunning := other.hasStatus(now) && !other.status.isStorageFailed || other.hasResponded(now, added.learnerID, health.LeaderLease)
		return added.voterID == 0 && r.isDesired(added.Name) && isRunning && !r.isReadyToVote(now, added)
	})
}

// isResponsive reports whether the voting run of candidate answers this leader.
func (r *reconfigurer) isResponsive(now monotonic.Time, candidate member) bool {
	return candidate.Name == r.replica.self || r.peers.getPeer(candidate.Name).hasResponded(now, candidate.voterID, health.LeaderLease)
}

func (r *reconfigurer) countOtherVoters(now monotonic.Time, name string) (voterCount, responsiveCount int) {
	for _, candidate := range r.replica.getMembers() {
		if candidate.Name == name || candidate.voterID == 0 {
			continue
		}
		voterCount++
		if r.isResponsive(now, candidate) {
			responsiveCount++
		}
	}
	return voterCount, responsiveCount
}

// canRemoveVoter reports whether the group keeps a quorum without a voter, and its replacements are ready.
// An unresponsive voter leaves before they are promoted, so that no quorum or cold start ever depends on it.
func (r *reconfigurer) canRemoveVoter(now monotonic.Time, leaving member) bool {
	if r.isResponsive(now, leaving) && !r.isRemovalUrgent && !r.areDesiredVotersComplete(now) {
		return false
	}
	voterCount, responsiveCount := r.countOtherVoters(now, leaving.Name)
	missingCount, readyCount := 0, 0
	for _, candidate := range r.listMembersAndDesired() {
		if candidate.Name != leaving.Name && candidate.voterID == 0 && r.isDesired(candidate.Name) {
			missingCount++
			if r.isReadyToVote(now, candidate) {
				readyCount++
			}
		}
	}
	if responsiveCount < computeMajority(voterCount) {
		return false
	}
	return missingCount == 0 || voterCount >= len(r.desiredVoters) || readyCount > 0 && !r.isResponsive(now, leaving) && voterCount > 1
}

// checkAdmission reports whether a peer's current run can become a learner, and otherwise removes the obstacle.
func (r *reconfigurer) checkAdmission(now monotonic.Time, candidate *peer) bool {
	status, lineage := candidate.status, candidate.statusHeader.lineage
	switch {
	case !candidate.hasStatus(now) || status.isStorageFailed || lineage != 0 && lineage != r.replica.identity.lineage:
	case status.term > r.storage.term:
		// The run took part in a cold start or an election that failed. It accepts no leader of a lower term.
		r.storage.raiseTerm(status.term)
		r.campaigner.restartAsFollower(now)
		r.campaigner.startCampaign(now)
	case !r.storage.canExtend(status.commit):
		candidate.statusAt = 0
		r.peers.sendMessage(now, candidate, candidate.id, discardBody{term: r.storage.term})
	default:
		return true
	}
	return false
}

// areDesiredVotersComplete reports whether a majority of the desired voters, and each
// one that is reachable, has all the data that was accepted under an earlier membership.
func (r *reconfigurer) areDesiredVotersComplete(now monotonic.Time) bool {
	completeCount := 0
	for _, voter := range r.desiredVoters {
		if !r.peers.isReachable(now, voter.Name) {
			continue
		}
		if _, isComplete := r.holdings.getHoldings(now, voter.Name, r.holdings.barrierIndex); !isComplete {
			return false
		}
		completeCount++
	}
	return completeCount >= computeMajority(len(r.desiredVoters))
}

func (r *reconfigurer) isChangeComplete(now monotonic.Time) bool {
	return r.replica.isServing() && !r.isChangePending && r.areDesiredVotersComplete(now) &&
		slices.Equal(r.replica.getMembers().listVoters(), r.desiredVoters)
}
