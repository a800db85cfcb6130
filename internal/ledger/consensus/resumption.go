package consensus

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/health"
)

// resumer carries out the decisions of coldStart.
type resumer struct {
	logger     *slog.Logger
	random     *rand.Rand
	storage    *storage
	replica    *replica
	peers      *peerTable
	campaigner *campaigner
	snapshots  *snapshotter
	statuses   *statusExchange
	coldStart  *coldStart
	// baseTerm is below every term of the history, and founding is Config.Founding.
	baseTerm uint64
	founding *Founding
	// renewIdentity ends this run and begins another.
	renewIdentity func(now monotonic.Time)

	// coordinator waits for this node's promise, which is sent when the term is durable.
	coordinator *peer
}

func (r *resumer) advanceColdStart(now monotonic.Time) {
	state := r.coldStart
	if r.coordinator != nil && r.storage.isSynced() {
		r.statuses.sendStatus(now, r.coordinator, false)
		r.coordinator = nil
	}
	isTick := now >= state.tickAt
	if !isTick && !state.needsReview && !state.isCoordinating {
		return
	}
	state.needsReview = false
	if r.campaigner.hasLiveLeader(now) {
		state.recordLeader(r.campaigner.election.leaderHeardAt.Add(health.LeaderLease))
		return
	}
	if isTick {
		state.tickAt = now.Add(r.chooseStatusInterval(now))
		r.broadcastStatus(now)
	}
	r.reviewColdStart(now, isTick)
}

// chooseStatusInterval slows down a node that is not a member of a group which has a leader.
func (r *resumer) chooseStatusInterval(now monotonic.Time) time.Duration {
	hasLeader := slices.ContainsFunc(r.peers.entries, func(other *peer) bool { return other.hasStatus(now) && other.status.hasLeader })
	if hasLeader {
		return statusLifetime * 3 / 4
	}
	return health.HeartbeatInterval
}

func (r *resumer) broadcastStatus(now monotonic.Time) {
	quorum := r.findRecoveryQuorum()
	quorum.voterSets = slices.Insert(quorum.voterSets, 0, r.coldStart.rosterVoters)
	for _, voter := range quorum.listVoters() {
		if voter.Name != r.replica.self {
			r.statuses.sendStatus(now, r.peers.getPeer(voter.Name), true)
		}
	}
}

func (r *resumer) reviewColdStart(now monotonic.Time, isTick bool) {
	quorum := r.findRecoveryQuorum()
	view := coldStartView{
		self: r.replica.self, quorum: quorum, participants: r.statuses.listParticipants(now, quorum.listVoters()),
		witnesses: r.statuses.listParticipants(now, r.coldStart.rosterVoters),
		last:      r.storage.getLast(), term: r.storage.term,
		canJoin: r.canJoinColdStart(now),
	}
	switch r.coldStart.decideStep(now, &view) {
	case stepPrepare:
		r.joinColdStart(now, view.findHighestTerm()+1+r.random.Uint64N(termGapLimit), true)
		r.collectPromises(now, quorum, r.statuses.listParticipants(now, quorum.listVoters()), true)
	case stepCollectPromises:
		r.collectPromises(now, quorum, view.participants, isTick)
	}
}

func (r *resumer) canJoinColdStart(now monotonic.Time) bool {
	return r.statuses.isEligible() && !r.campaigner.hasLiveLeader(now) &&
		r.replica.isStorageUsable(now) && r.snapshots.activity != snapshotReplacing
}

// joinColdStart promises to take no further part in any history below term.
func (r *resumer) joinColdStart(now monotonic.Time, term uint64, isCoordinating bool) {
	r.storage.raiseTerm(term)
	r.renewIdentity(now)
	r.replica.identity.lineage = term
	r.coldStart.recordAttempt(now, isCoordinating)
}

func (r *resumer) handlePrepare(now monotonic.Time, coordinator *peer, term uint64, last position) {
	if term > r.storage.term && r.storage.getLast().compare(last) <= 0 && r.canJoinColdStart(now) {
		r.joinColdStart(now, term, false)
	}
	r.coordinator = coordinator
}

// collectPromises asks for missing promises, and resumes the history once there are enough.
func (r *resumer) collectPromises(now monotonic.Time, quorum recoveryQuorum, participants []participant, shouldAsk bool) {
	term, last := r.replica.identity.lineage, r.storage.getLast()
	var promised []participant
	isWaiting := false
	for _, candidate := range participants {
		switch {
		case candidate.lineage == term && candidate.isSynced:
			promised = append(promised, candidate)
		case candidate.lineage == term:
			isWaiting = true
		case candidate.term < term:
			isWaiting = true
			if shouldAsk {
				r.peers.sendMessage(now, r.peers.getPeer(candidate.Name), candidate.id, prepareBody{last: last})
			}
		}
	}
	hasQuorum := quorum.hasQuorum(promised)
	switch {
	case r.storage.term != term || !isWaiting && !hasQuorum:
		r.coldStart.isCoordinating = false
	case hasQuorum && r.storage.isSynced():
		r.resumeHistory(now, quorum, promised)
	}
}

// resumeHistory appends the resumption entry and campaigns.
func (r *resumer) resumeHistory(now monotonic.Time, quorum recoveryQuorum, promised []participant) {
	voters, self := quorum.getLatestVoters(), r.replica.self
	if !containsVoter(voters, self) {
		// The best log belongs to a node that was being added or removed. The next leader corrects the set.
		voters = append(slices.Clone(voters), Voter{Name: self, IsRemote: true})
	}
	members := newMembership(voters)
	for i := range members {
		if members[i].Name == self {
			members[i].voterID = r.replica.identity.id
		}
		for _, candidate := range promised {
			if candidate.Name != members[i].Name || candidate.Name == self {
				continue
			}
			if r.storage.canExtend(candidate.commit) {
				members[i].voterID = candidate.id
			} else {
				r.peers.sendMessage(now, r.peers.getPeer(candidate.Name), candidate.id, discardBody{term: r.storage.term})
			}
		}
	}
	change := membershipChange{kind: quorum.kind, nonce: r.random.Uint64(), members: members}
	if quorum.kind == changeFounding {
		change.founding = r.founding.Data
	}
	entry := change.buildEntry()
	entry.Term, entry.Index = new(r.storage.term), new(r.storage.getLast().index+1)
	r.logger.Info("resuming the Raft history", "index", entry.GetIndex(), "term", entry.GetTerm(),
		"is_founding", quorum.kind == changeFounding, "log_count", len(promised))
	r.storage.appendEntries([]*pb.Entry{entry})
	r.replica.identity.resumedMembers, r.replica.identity.resumptionIndex = members, entry.GetIndex()
	r.coldStart.recordResumption(now)
	r.campaigner.restartAsFollower(now)
	r.campaigner.startCampaign(now)
}

func (r *resumer) findRecoveryQuorum() recoveryQuorum {
	if founding := r.founding; founding != nil && r.storage.getLast().term < r.baseTerm {
		return recoveryQuorum{
			kind: changeFounding, base: position{term: founding.Base.Term, index: founding.Base.Index},
			voterSets: [][]Voter{newMembership(founding.Voters).listVoters()},
		}
	}
	return r.readLogQuorum()
}

// readLogQuorum returns the voters of the last committed membership, and of each later one in the log.
func (r *resumer) readLogQuorum() recoveryQuorum {
	result := recoveryQuorum{
		kind: changeColdStart, base: position{term: r.baseTerm + 1}, voterSets: [][]Voter{r.replica.appliedMembers.listVoters()},
	}
	for _, entry := range r.storage.changeEntries {
		if entry.GetIndex() <= r.replica.applied.index {
			continue
		}
		change, err := decodeMembershipChange(entry)
		mustSucceed(err)
		if change.kind == changeFounding || entry.GetIndex() <= r.storage.commit {
			result.voterSets = nil
		}
		result.voterSets = append(result.voterSets, change.members.listVoters())
	}
	return result
}
