package consensus

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/health"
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
// The quorum is every voter. No disk shows that it is old, so an absent voter may have the only
// current one of the majority that committed an entry. The entry survives any minority of old disks.
// A log that is known to be incomplete, as on an empty disk, is not eligible, and so stops the cold start.
const (
	maxAttemptDoublings = 3
	// termGapLimit bounds the random gap between terms. It keeps the terms of
	// histories distinct even if all disks that knew one of them are lost.
	termGapLimit = 1 << 24
)

// coldStart decides when this node coordinates. resumption.go carries the decisions out.
type coldStart struct {
	tickAt monotonic.Time
	// needsReview says that a status arrived since the last review.
	needsReview bool
	// eligibleAt is since when this node could coordinate without interruption, or 0.
	eligibleAt     monotonic.Time
	retryAt        monotonic.Time
	attemptCount   int
	isCoordinating bool
	// isEligible is set by SetEligible.
	isEligible bool
	// rosterVoters is the latest voter set that is known from outside the log, or nil.
	rosterVoters []Voter
}

// coldStartView is all that those decisions know of the group.
type coldStartView struct {
	self         string
	quorum       recoveryQuorum
	participants []participant
	// witnesses are the rosterVoters that are reachable, in the quorum or not.
	witnesses []participant
	last      position
	term      uint64
	canJoin   bool
}

type coldStartStep int

const (
	stepWait coldStartStep = iota
	stepPrepare
	stepCollectPromises
)

// decideStep is called on a node without a leader.
func (c *coldStart) decideStep(now monotonic.Time, view *coldStartView) coldStartStep {
	if !view.canCoordinate() {
		c.endEligibility()
		return stepWait
	}
	if c.eligibleAt == 0 {
		c.eligibleAt = now
	}
	switch {
	case c.isCoordinating:
		return stepCollectPromises
	case now >= c.retryAt && now.Sub(c.eligibleAt) >= view.chooseWait():
		return stepPrepare
	}
	return stepWait
}

func (c *coldStart) endEligibility() { c.eligibleAt, c.isCoordinating = 0, false }

func (c *coldStart) recordNewRun(now monotonic.Time) { c.isCoordinating, c.tickAt = false, now }

// recordLeader suspends the reviews until the leader's lease ends.
func (c *coldStart) recordLeader(leaseEndsAt monotonic.Time) {
	c.endEligibility()
	c.attemptCount, c.tickAt = 0, leaseEndsAt
}

func (c *coldStart) recordAttempt(now monotonic.Time, isCoordinating bool) {
	c.tickAt, c.retryAt = now.Add(health.HeartbeatInterval), now.Add(attemptTimeout<<min(c.attemptCount, maxAttemptDoublings))
	c.attemptCount, c.isCoordinating = c.attemptCount+1, isCoordinating
}

func (c *coldStart) recordResumption(now monotonic.Time) {
	c.endEligibility()
	c.retryAt = max(c.retryAt, now.Add(attemptTimeout))
}

// findHighestTerm returns the term that a new attempt must exceed.
func (v *coldStartView) findHighestTerm() uint64 {
	term := v.term
	for _, candidate := range v.participants {
		term = max(term, candidate.term)
	}
	return term
}

// canCoordinate reports whether a quorum is present and has no leader, and this node has its best log.
func (v *coldStartView) canCoordinate() bool {
	if !v.canJoin || v.last.compare(v.quorum.base) < 0 {
		return false
	}
	voters := v.quorum.listVoters()
	ownRank := slices.IndexFunc(voters, func(voter Voter) bool { return voter.Name == v.self })
	for _, candidate := range v.participants {
		order := candidate.last.compare(v.last)
		isPreferred := ownRank < 0 || slices.Index(voters, candidate.Voter) < ownRank
		if candidate.hasLeader || order > 0 || order == 0 && isPreferred {
			return false
		}
	}
	return v.quorum.hasQuorum(v.participants) && !v.isContradicted()
}

// isContradicted reports whether a witness shows that the history continues beyond this log.
func (v *coldStartView) isContradicted() bool {
	return slices.ContainsFunc(v.witnesses, func(witness participant) bool {
		return witness.hasLeader || witness.commit.compare(v.last) > 0
	})
}

// chooseWait returns how long this node must have been able to coordinate before it does.
func (v *coldStartView) chooseWait() time.Duration {
	voters := v.quorum.listVoters()
	admittedCount := 0
	for _, candidate := range v.participants {
		if candidate.isVoter {
			admittedCount++
		}
	}
	switch {
	case admittedCount >= computeMajority(len(voters)):
		return stalledElectionTimeout
	case !containsVoter(voters, v.self):
		return missingVoterTimeout
	case admittedCount > 0:
		return electionWait
	default:
		return 0
	}
}
