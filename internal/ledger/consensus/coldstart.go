package consensus

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// A cold start resumes a group in which too few admitted runs are left to elect a leader.
// It is an election with a larger quorum, among disks instead of runs:
//
//  1. Nodes without a leader exchange statuses. The one with the best log coordinates.
//  2. It draws a term above all that it has heard of, and sends a prepare message.
//  3. A node whose log is no better renews its identity, which ends its part in the old
//     lineage, makes the term durable, and says so in its status.
//  4. With a quorum of such promises, the coordinator appends a resumption entry whose
//     membership holds the new IDs, and campaigns among them as an ordinary Raft node.
//
// The quorum is one more than a majority. It shares two nodes with the majority
// that committed any entry, so the entry survives one old or empty disk.
const (
	// electionWait leaves time for an ordinary election if some voters did not restart.
	electionWait = 500 * time.Millisecond
	// missingVoterTimeout leaves time for missing voters to return: with all logs, any minority of disks may be old.
	missingVoterTimeout = 2 * time.Second
	// stalledElectionTimeout applies if a majority claims to be voters, and yet elects nobody.
	stalledElectionTimeout = 10 * time.Second
	// A node that joined a cold start begins no other for attemptTimeout, doubled for each attempt in a row.
	attemptTimeout      = 1500 * time.Millisecond
	maxAttemptDoublings = 3
	// termGapLimit bounds the random gap between terms. It keeps the terms of
	// histories distinct even if all disks that knew one of them are lost.
	termGapLimit = 1 << 24
)

type coldStartState struct {
	tickAt monotonic.Time
	// needsReview says that a status arrived since the last review.
	needsReview bool
	// eligibleAt is since when this node could coordinate without interruption, or 0.
	eligibleAt     monotonic.Time
	retryAt        monotonic.Time
	attemptCount   int
	isCoordinating bool
	// coordinator waits for this node's promise, which is sent when the term is durable.
	coordinator *peer
}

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
		state.eligibleAt, state.attemptCount, state.isCoordinating = 0, 0, false
		state.tickAt = g.election.leaderHeardAt.Add(leaderLease)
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
	return statusInterval
}

func (g *Group) broadcastStatus(now monotonic.Time) {
	for _, voter := range g.findElectorate(now).listVoters() {
		if voter.Name != g.config.Self {
			g.sendStatus(now, g.getPeer(voter.Name), true)
		}
	}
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

func (g *Group) reviewColdStart(now monotonic.Time, isTick bool) {
	state, electors := &g.coldStart, g.findElectorate(now)
	participants := g.listParticipants(now, electors.listVoters())
	if !g.canCoordinate(now, electors, participants) {
		state.eligibleAt, state.isCoordinating = 0, false
		return
	}
	if state.eligibleAt == 0 {
		state.eligibleAt = now
	}
	if state.isCoordinating && getGeneration(g.identity.lineage) == electors.generation {
		g.collectPromises(now, electors, participants, isTick)
	} else if now >= state.retryAt && now.Sub(state.eligibleAt) >= g.chooseWait(electors, participants) {
		term := max(g.storage.term, electors.generation<<generationShift)
		for _, candidate := range participants {
			term = max(term, candidate.term)
		}
		g.joinColdStart(now, term+1+g.random.Uint64N(termGapLimit))
		state.isCoordinating = true
		g.collectPromises(now, electors, g.listParticipants(now, electors.listVoters()), true)
	}
}

// canCoordinate reports whether a quorum is present and has no leader, and this node has its best log.
func (g *Group) canCoordinate(now monotonic.Time, electors electorate, participants []participant) bool {
	if !g.canJoinColdStart(now) || getGeneration(g.storage.term) > electors.generation {
		return false
	}
	last, voters := g.storage.getLast(), electors.listVoters()
	ownRank := slices.IndexFunc(voters, func(voter Voter) bool { return voter.Name == g.config.Self })
	for _, candidate := range participants {
		order := candidate.last.compare(last)
		isPreferred := ownRank < 0 || slices.Index(voters, candidate.Voter) < ownRank
		if candidate.hasLeader || getGeneration(candidate.term) > electors.generation || order > 0 || order == 0 && isPreferred {
			return false
		}
	}
	return electors.hasQuorum(participants, last.index == 0)
}

func (g *Group) canJoinColdStart(now monotonic.Time) bool {
	return !g.hasLiveLeader(now) && g.isStorageUsable(now) && g.snapshots.activity != snapshotReplacing
}

// chooseWait returns how long this node must have been able to coordinate before it does.
func (g *Group) chooseWait(electors electorate, participants []participant) time.Duration {
	voters := electors.listVoters()
	admittedCount := 0
	for _, candidate := range participants {
		if candidate.isVoter {
			admittedCount++
		}
	}
	switch {
	case electors.kind == changeForced:
		return 0
	case admittedCount >= computeMajority(len(voters)):
		return stalledElectionTimeout
	case len(participants) < len(voters) || !containsVoter(voters, g.config.Self):
		return missingVoterTimeout
	case admittedCount > 0:
		return electionWait
	default:
		return 0
	}
}

// joinColdStart promises to take no further part in any history below term.
func (g *Group) joinColdStart(now monotonic.Time, term uint64) {
	g.storage.raiseTerm(term)
	g.renewIdentity(now)
	g.identity.lineage = term
	state := &g.coldStart
	state.tickAt = now.Add(statusInterval)
	state.retryAt = now.Add(attemptTimeout << min(state.attemptCount, maxAttemptDoublings))
	state.attemptCount++
}

func (g *Group) handlePrepare(now monotonic.Time, coordinator *peer, term uint64, last position) {
	if term > g.storage.term && g.storage.getLast().compare(last) <= 0 && g.canJoinColdStart(now) {
		g.joinColdStart(now, term)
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
	state := &g.coldStart
	state.isCoordinating, state.eligibleAt, state.retryAt = false, 0, max(state.retryAt, now.Add(attemptTimeout))
	g.election.campaignCount = 0
	g.rebuildNode(now)
	g.startCampaign(now)
}
