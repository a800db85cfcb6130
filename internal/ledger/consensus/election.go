package consensus

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/health"
)

const (
	// The election timeout doubles after every second term without a leader, maxTimeoutDoublings times.
	maxTimeoutDoublings = 2
	// newLeaderExtensionFactor must keep the replacement of a failed leader within health.PromisedDelay.
	newLeaderExtensionFactor = 2
	// betterLogStaggerDivisor shortens the stagger of the voters whose log is better than a candidate's, and keeps their order.
	betterLogStaggerDivisor = 8
	// clockDriftDivisor lets the clock offset to the leader grow by this fraction of the elapsed time.
	clockDriftDivisor = 64
)

// election decides when a voter campaigns. No decision of it affects safety: Raft tolerates a campaign at any time.
type election struct {
	deadline monotonic.Time
	// stagger orders the campaigns of the voters.
	stagger time.Duration
	// timeoutExtension is set by Group.SetTimeoutExtension.
	timeoutExtension time.Duration
	// leaderChangedAt is when the latest leader was first heard.
	leaderChangedAt monotonic.Time
	penalty         penalty
	campaignState

	// leaderName led in leaderTerm. leaderHeardAt estimates when it sent its latest message.
	leaderName    string
	leaderTerm    uint64
	leaderHeardAt monotonic.Time
	// clockOffset is the least difference between the arrival and the sentAt of its messages, as of offsetAt.
	clockOffset time.Duration
	offsetAt    monotonic.Time
	// joinedAt is when this run first heard of a voter that was leading already, or 0.
	joinedAt monotonic.Time
}

// campaignState is the part of an election that lasts until a leader is heard.
type campaignState struct {
	// campaignCount excludes the repetitions of a pre-vote. The latest campaign began at campaignedAt.
	campaignCount int
	campaignedAt  monotonic.Time
	// yieldedAt is when this voter first supported another candidate in this term, or 0.
	yieldedAt           monotonic.Time
	hasWaitedAfterStall bool
	// hasBetterLog means that a candidate had a worse log, so that this voter campaigns after its stagger alone.
	hasBetterLog bool
}

func (e *election) hasLiveLeader(now monotonic.Time) bool {
	return isRecent(now, e.leaderHeardAt, health.LeaderLease)
}

// awaitsLeader reports whether this voter ignores pre-votes, so that the one with the shortest timeout does not decide alone.
func (e *election) awaitsLeader(now monotonic.Time) bool {
	return isRecent(now, e.leaderHeardAt, health.LeaderLease+e.getTimeoutExtension(now))
}

// getStagger makes a penalized voter campaign last, so that it wins only if no other can. So does one that has
// just started: as the leader it would hold back every clearance until the relays have reported their devices' clocks.
func (e *election) getStagger(now monotonic.Time) time.Duration {
	if e.penalty.isActive(now) || isRecent(now, e.joinedAt, health.ReturnHold) {
		return e.stagger + health.ElectionTimeout
	}
	return e.stagger
}

func (e *election) restartTimer(now monotonic.Time, stagger time.Duration) {
	e.stagger, e.deadline, e.yieldedAt = stagger, now.Add(stagger), 0
	if !e.hasBetterLog {
		e.deadline = now.Add(health.ElectionTimeout<<min(e.campaignCount/2, maxTimeoutDoublings) + e.getStagger(now))
	}
}

// getTimeoutExtension is larger for a new leader, which gets all pending calls and claims at once.
// Where CPU time is short, each successor would otherwise be replaced during that same work.
func (e *election) getTimeoutExtension(now monotonic.Time) time.Duration {
	if !isRecent(now, e.leaderChangedAt, newLeaderPeriod) {
		return e.timeoutExtension
	}
	return e.timeoutExtension * newLeaderExtensionFactor
}

func (e *election) recordLeaderChange(now monotonic.Time) { e.leaderChangedAt = now }

func (e *election) recordOwnLeadership(self string) {
	e.leaderName, e.campaignState = self, campaignState{}
}

func (e *election) forgetLeader() { e.leaderHeardAt, e.campaignState = 0, campaignState{} }

// followLeader is called with the first message of a term's leader.
func (e *election) followLeader(now monotonic.Time, name string, term uint64, sentAt monotonic.Time) {
	e.recordLeaderChange(now)
	e.leaderName, e.leaderTerm, e.clockOffset, e.campaignState = name, term, now.Sub(sentAt), campaignState{}
}

// observeLeader notes a message of the leader, and reports whether it is recent enough to postpone the election.
//
// The timeout runs from when the message was sent, not from when it arrived. A leader whose link is
// throttled delivers a steady stream of ever older messages, and its own notice of a transfer waits behind them.
func (e *election) observeLeader(now, sentAt monotonic.Time) bool {
	offset := now.Sub(sentAt)
	e.clockOffset, e.offsetAt = min(offset, e.clockOffset+now.Sub(e.offsetAt)/clockDriftDivisor), now
	queueingDelay := offset - e.clockOffset
	e.leaderHeardAt = max(e.leaderHeardAt, now.Add(-queueingDelay))
	if queueingDelay >= health.LeaderLease+e.getTimeoutExtension(now) {
		return false
	}
	e.deadline, e.campaignState = e.leaderHeardAt.Add(health.ElectionTimeout+e.getStagger(now)+e.getTimeoutExtension(now)), campaignState{}
	return true
}

func (e *election) handleUnreachable(now monotonic.Time, name string) {
	if name == e.leaderName && e.campaignState == (campaignState{}) {
		// The link has already waited for timeoutExtension.
		delay := e.getStagger(now) + e.getTimeoutExtension(now) - e.timeoutExtension
		e.leaderHeardAt, e.deadline = min(e.leaderHeardAt, now.Add(-health.LeaderLease-e.timeoutExtension)), min(e.deadline, now.Add(delay))
	}
}

// observeWorseLog notes a candidate that cannot get this voter's vote. The late appends of a throttled
// leader leave the followers with different logs, and the election would wait for the timeout of the best one.
func (e *election) observeWorseLog(now monotonic.Time) {
	if !e.hasBetterLog && !e.isCampaigning(now) {
		e.hasBetterLog, e.yieldedAt, e.deadline = true, 0, min(e.deadline, now.Add(e.stagger/betterLogStaggerDivisor))
	}
}

// admitPreVote reports whether to answer a candidate that can get this voter's vote. Over a WAN the campaigns
// of two voters overlap despite the stagger, and would split the vote. One of the two therefore yields.
// It does so once in a term, because a candidate that cannot win repeats its request forever.
func (e *election) admitPreVote(now monotonic.Time, outranksCandidate bool) bool {
	if outranksCandidate && e.campaignCount > 0 && !e.isYielding(now) {
		return !e.isCampaigning(now)
	}
	if e.yieldedAt == 0 {
		e.yieldedAt, e.deadline = now, max(e.deadline, now.Add(health.ElectionTimeout))
	}
	return true
}

func (e *election) isCampaigning(now monotonic.Time) bool {
	return isRecent(now, e.campaignedAt, health.ElectionTimeout)
}

func (e *election) isYielding(now monotonic.Time) bool {
	return isRecent(now, e.yieldedAt, health.ElectionTimeout)
}

// checkDeadline reports whether a campaign is due. A process that was stalled first reads its queued messages.
func (e *election) checkDeadline(now monotonic.Time) bool {
	if now.Sub(e.deadline) > health.StallLateness && !e.hasWaitedAfterStall {
		e.deadline, e.hasWaitedAfterStall = now.Add(health.StallLateness), true
	}
	e.hasBetterLog = e.hasBetterLog && now < e.deadline
	return now >= e.deadline
}

// recordPreVote schedules the repetition of a pre-vote, which a voter ignores while its own lease of the leader lasts.
func (e *election) recordPreVote(now monotonic.Time, isRepetition bool) {
	e.deadline = now.Add(health.ElectionStagger)
	if !isRepetition {
		e.campaignCount, e.campaignedAt = e.campaignCount+1, now
	}
}
