package consensus

import "github.com/kernwick/kernwick/internal/base/monotonic"

// A round costs each voter a sync and several wake-ups, and what it commits then wakes every relay and client.
// Proposals that share a round share all of those. journal/decisions/shared-wake-ups.md has the measurements.
const (
	// maxDeferredBytes bounds what an urgent proposal can find in front of it.
	maxDeferredBytes = 32 << 10
)

// proposalDeferral decides when the queued proposals start their round. The zero value has no deferrable proposal.
type proposalDeferral struct {
	hasUrgentProposal bool
	byteCount         int
	// hasNewProposal means a deferrable one. It lasts until the next attempt to submit the queued proposals, which sets joinedAt.
	hasNewProposal bool
	joinedAt       monotonic.Time
	// idleRoundCount is the number of consecutive rounds that have waited idleWait in vain. Those that start early do not count.
	idleRoundCount              int
	nextRoundAt, suspendedUntil monotonic.Time
}

func (d *proposalDeferral) addProposal(byteCount int, isDeferrable bool) {
	d.byteCount, d.hasNewProposal = d.byteCount+byteCount, d.hasNewProposal || isDeferrable
	d.hasUrgentProposal = d.hasUrgentProposal || !isDeferrable
}

// getDueTime returns 0 if the queued proposals must not wait.
func (d *proposalDeferral) getDueTime() monotonic.Time {
	if d.hasUrgentProposal || d.byteCount >= maxDeferredBytes || d.nextRoundAt < d.suspendedUntil {
		return 0
	}
	return d.nextRoundAt
}

func (d *proposalDeferral) recordAttempt(now monotonic.Time) {
	if d.hasNewProposal {
		d.hasNewProposal, d.joinedAt = false, now
	}
}

func (d *proposalDeferral) recordRound(now monotonic.Time) {
	switch {
	case d.joinedAt == 0 || now < d.nextRoundAt:
	case now.Sub(d.joinedAt) < idleWait:
		d.idleRoundCount = 0
	case d.idleRoundCount < maxIdleRoundCount-1:
		d.idleRoundCount++
	default:
		d.idleRoundCount, d.suspendedUntil = 0, now.Add(deferralSuspension)
	}
	*d = proposalDeferral{nextRoundAt: now.Add(deferredRoundSpacing), suspendedUntil: d.suspendedUntil, idleRoundCount: d.idleRoundCount}
}
