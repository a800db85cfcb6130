package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/health"
)

const (
	leaderLease         = health.LeaderLease
	baseElectionTimeout = health.ElectionTimeout
	staggerStep         = health.ElectionStagger
	// penaltyDelay postpones the campaigns of a penalized voter, so that it wins only if no other can.
	// It exceeds every stagger, and adds to the failover if every voter is penalized.
	penaltyDelay = 400 * time.Millisecond
	// The interval between unsuccessful campaigns doubles from minRetryInterval, maxRetryDoublings times.
	minRetryInterval  = 250 * time.Millisecond
	maxRetryDoublings = 2
	// stallGrace is the time to read queued messages after this process itself was stalled for longer.
	stallGrace = health.StallLateness
	// clockDriftDivisor lets the clock offset to the leader grow by this fraction of the elapsed time.
	clockDriftDivisor = 64
)

type electionState struct {
	deadline monotonic.Time
	// stagger is this voter's share of the election timeout.
	stagger       time.Duration
	campaignCount int
	campaignedAt  monotonic.Time
	hasUsedGrace  bool
	// hasBetterLog means that a candidate had a worse log, so that this voter campaigns after its stagger alone.
	hasBetterLog bool

	// leaderName led in leaderTerm. leaderHeardAt estimates when it sent its latest message.
	leaderName    string
	leaderTerm    uint64
	leaderHeardAt monotonic.Time
	// clockOffset is the least difference between the arrival and the sentAt of its messages, as of offsetAt.
	clockOffset time.Duration
	offsetAt    monotonic.Time
}

// SetTimeoutExtension makes a node that lacks CPU time wait longer before it campaigns, resigns or gives up on its quorum.
func (g *Group) SetTimeoutExtension(extension time.Duration) { g.health.timeoutExtension = extension }

func (g *Group) hasLiveLeader(now monotonic.Time) bool {
	return g.role == raft.StateLeader || isRecent(now, g.election.leaderHeardAt, leaderLease)
}

// resetElectionTimer draws a new stagger and starts the election timeout.
func (g *Group) resetElectionTimer(now monotonic.Time) {
	state := &g.election
	state.stagger = g.drawDuration(staggerStep / 2)
	self := g.getMembers().findByName(g.config.Self)
	for _, other := range g.getMembers() {
		if other.voterID != 0 && other.Name != state.leaderName && compareVoters(other.Voter, self.Voter) < 0 {
			state.stagger += staggerStep
			if self.IsRemote && !other.IsRemote {
				state.stagger += staggerStep
			}
		}
	}
	if state.hasBetterLog {
		state.deadline = now.Add(state.stagger)
		return
	}
	if now < g.health.penaltyEndsAt {
		state.stagger += penaltyDelay
	}
	state.deadline = now.Add(baseElectionTimeout<<min(state.campaignCount/2, maxRetryDoublings) + state.stagger)
}

// observeCandidate notes a request for a vote. The late appends of a throttled leader leave the followers with
// different logs, and the election would wait for the timeout of the best one. That leader's own log does not count.
func (g *Group) observeCandidate(now monotonic.Time, request *pb.Message) {
	state := &g.election
	isWorse := position{term: request.GetLogTerm(), index: request.GetIndex()}.compare(g.storage.getLast()) < 0
	if isWorse && request.GetTerm() > g.storage.term && state.leaderName != g.config.Self && !state.hasBetterLog {
		state.hasBetterLog = true
		g.resetElectionTimer(now)
	}
}

// observeLeader notes a message from a leader, and reports whether the library should handle it.
//
// The timeout runs from when the message was sent, not from when it arrived. A leader whose link is
// throttled delivers a steady stream of ever older messages, and its own notice of a transfer waits behind them.
func (g *Group) observeLeader(now monotonic.Time, sender *peer, term uint64, sentAt monotonic.Time) bool {
	state := &g.election
	if term < g.storage.term {
		return true
	}
	offset := now.Sub(sentAt)
	if term != state.leaderTerm {
		state.leaderName, state.leaderTerm, state.clockOffset, state.campaignCount = sender.name, term, offset, 0
		state.hasBetterLog = false
		g.resetElectionTimer(now)
	}
	state.clockOffset, state.offsetAt = min(offset, state.clockOffset+now.Sub(state.offsetAt)/clockDriftDivisor), now
	queueingDelay := offset - state.clockOffset
	if queueingDelay >= leaderLease && g.role == raft.StatePreCandidate && isRecent(now, state.campaignedAt, minRetryInterval) {
		// The library would abandon the campaign.
		return false
	}
	state.leaderHeardAt = max(state.leaderHeardAt, now.Add(-queueingDelay))
	if queueingDelay < leaderLease {
		state.deadline = state.leaderHeardAt.Add(baseElectionTimeout + state.stagger + g.health.timeoutExtension)
		state.campaignCount, state.hasUsedGrace, state.hasBetterLog = 0, false, false
	}
	return true
}

// HandleUnreachable reports that the link to name is down or unresponsive.
func (g *Group) HandleUnreachable(now monotonic.Time, name string) {
	state := &g.election
	if g.role == raft.StateLeader {
		g.node.ReportUnreachable(g.getMembers().findByName(name).voterID)
	} else if name == state.leaderName && g.hasLiveLeader(now) {
		state.leaderHeardAt = now.Add(-leaderLease)
		state.deadline = min(state.deadline, now.Add(state.stagger))
	}
}

func (g *Group) advanceElection(now monotonic.Time) {
	state := &g.election
	if now < state.deadline {
		return
	}
	if now.Sub(state.deadline) > stallGrace && !state.hasUsedGrace {
		state.deadline, state.hasUsedGrace = now.Add(stallGrace), true
		return
	}
	if state.hasBetterLog = false; !g.isVoter() || !g.isStorageUsable(now) {
		g.resetElectionTimer(now)
		mustSucceed(g.node.ForgetLeader())
		return
	}
	g.startCampaign(now)
}

func (g *Group) startCampaign(now monotonic.Time) {
	state := &g.election
	interval := minRetryInterval << min(state.campaignCount/2, maxRetryDoublings)
	state.deadline = now.Add(interval + g.drawDuration(interval))
	state.campaignCount++
	state.campaignedAt = now
	mustSucceed(g.node.Campaign())
}
