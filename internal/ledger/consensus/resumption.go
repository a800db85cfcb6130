package consensus

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/health"
)

func (g *Group) advanceColdStart(now monotonic.Time) {
	state := &g.coldStart
	if state.coordinator != nil && g.storage.isSynced() {
		g.sendStatus(now, state.coordinator, false)
		state.coordinator = nil
	}
	isTick := now >= state.tickAt
	if !isTick && !state.needsReview && !state.isCoordinating {
		return
	}
	state.needsReview = false
	if g.hasLiveLeader(now) {
		state.recordLeader(g.election.leaderHeardAt.Add(health.LeaderLease))
		return
	}
	if isTick {
		state.tickAt = now.Add(g.chooseStatusInterval(now))
		g.broadcastStatus(now)
	}
	g.reviewColdStart(now, isTick)
}

// chooseStatusInterval slows down a node that is not a member of a group which has a leader.
func (g *Group) chooseStatusInterval(now monotonic.Time) time.Duration {
	hasLeader := slices.ContainsFunc(g.peers, func(other *peer) bool { return other.hasStatus(now) && other.status.hasLeader })
	if hasLeader {
		return statusLifetime * 3 / 4
	}
	return health.HeartbeatInterval
}

func (g *Group) broadcastStatus(now monotonic.Time) {
	for _, voter := range g.findElectorate(now).listVoters() {
		if voter.Name != g.config.Self {
			g.sendStatus(now, g.getPeer(voter.Name), true)
		}
	}
}

func (g *Group) reviewColdStart(now monotonic.Time, isTick bool) {
	electors := g.findElectorate(now)
	view := coldStartView{
		self: g.config.Self, electors: electors, participants: g.listParticipants(now, electors.listVoters()),
		last: g.storage.getLast(), term: g.storage.term, lineage: g.identity.lineage, canJoin: g.canJoinColdStart(now),
	}
	switch g.coldStart.decideStep(now, &view) {
	case stepPrepare:
		g.joinColdStart(now, view.findHighestTerm()+1+g.random.Uint64N(termGapLimit), true)
		g.collectPromises(now, electors, g.listParticipants(now, electors.listVoters()), true)
	case stepCollectPromises:
		g.collectPromises(now, electors, view.participants, isTick)
	}
}

func (g *Group) canJoinColdStart(now monotonic.Time) bool {
	return !g.hasLiveLeader(now) && g.isStorageUsable(now) && g.snapshots.activity != snapshotReplacing
}

// joinColdStart promises to take no further part in any history below term.
func (g *Group) joinColdStart(now monotonic.Time, term uint64, isCoordinating bool) {
	g.storage.raiseTerm(term)
	g.renewIdentity(now)
	g.identity.lineage = term
	g.coldStart.recordAttempt(now, isCoordinating)
}

func (g *Group) handlePrepare(now monotonic.Time, coordinator *peer, term uint64, last position) {
	if term > g.storage.term && g.storage.getLast().compare(last) <= 0 && g.canJoinColdStart(now) {
		g.joinColdStart(now, term, false)
	}
	g.coldStart.coordinator = coordinator
}

// collectPromises asks for missing promises, and resumes the history once there are enough.
func (g *Group) collectPromises(now monotonic.Time, electors electorate, participants []participant, shouldAsk bool) {
	term, last := g.identity.lineage, g.storage.getLast()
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
				g.sendMessage(now, g.getPeer(candidate.Name), candidate.id, prepareBody{last: last})
			}
		}
	}
	hasQuorum := electors.hasQuorum(promised, last.index == 0)
	switch {
	case g.storage.term != term || !isWaiting && !hasQuorum:
		g.coldStart.isCoordinating = false
	case hasQuorum && g.storage.isSynced() && (!isWaiting || !isRecent(now, g.identity.createdAt, electionWait)):
		g.resumeHistory(now, electors, promised)
	}
}

// resumeHistory appends the resumption entry and campaigns.
func (g *Group) resumeHistory(now monotonic.Time, electors electorate, promised []participant) {
	voters, self := electors.getLatestVoters(), g.config.Self
	if !containsVoter(voters, self) {
		// The best log belongs to a node that was being added or removed. The next leader corrects the set.
		voters = append(slices.Clone(voters), Voter{Name: self, IsRemote: true})
	}
	members := newMembership(voters)
	for i := range members {
		if members[i].Name == self {
			members[i].voterID = g.identity.id
		}
		for _, candidate := range promised {
			if candidate.Name != members[i].Name || candidate.Name == self {
				continue
			}
			if g.storage.canExtend(candidate.commit) {
				members[i].voterID = candidate.id
			} else {
				g.sendMessage(now, g.getPeer(candidate.Name), candidate.id, discardBody{term: g.storage.term})
			}
		}
	}
	entry := membershipChange{kind: electors.kind, nonce: g.random.Uint64(), members: members}.buildEntry()
	entry.Term, entry.Index = new(g.storage.term), new(g.storage.getLast().index+1)
	g.config.Logger.Info("resuming the Raft history", "index", entry.GetIndex(), "term", entry.GetTerm(),
		"is_forced", electors.kind == changeForced, "log_count", len(promised))
	g.storage.appendEntries([]*pb.Entry{entry})
	g.identity.resumedMembers, g.identity.resumptionIndex = members, entry.GetIndex()
	g.coldStart.recordResumption(now)
	g.rebuildNode(now)
	g.startCampaign(now)
}
