package consensus

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// A round costs each voter a sync and several wake-ups, and what it commits then wakes every relay and client.
// Proposals that share a round share all of those. journal/decisions/shared-wake-ups.md has the measurements.
const (
	// deferredRoundSpacing is the least time between a round and the next one that only deferrable proposals start.
	deferredRoundSpacing = 25 * time.Millisecond
	// maxDeferredBytes bounds what an urgent proposal can find in front of it.
	maxDeferredBytes = 32 << 10
	// deferralSuspension follows a wait that no other proposal has joined. Its caller may need each answer before it proposes again.
	deferralSuspension = time.Second
)

// proposalDeferral decides when the queued proposals start their round. The zero value has no deferrable proposal.
type proposalDeferral struct {
	hasUrgentProposal bool
	byteCount         int
	// hasWaited means that the queued proposals were not due at an earlier attempt to submit them.
	hasWaited                   bool
	nextRoundAt, suspendedUntil monotonic.Time
}

func (d *proposalDeferral) addProposal(byteCount int, isDeferrable bool) {
	d.byteCount += byteCount
	d.hasUrgentProposal = d.hasUrgentProposal || !isDeferrable
}

// getDueTime returns 0 if the queued proposals must not wait.
func (d *proposalDeferral) getDueTime() monotonic.Time {
	if d.hasUrgentProposal || d.byteCount >= maxDeferredBytes || d.nextRoundAt < d.suspendedUntil {
		return 0
	}
	return d.nextRoundAt
}

func (d *proposalDeferral) recordRound(now monotonic.Time, proposalCount int) {
	if d.hasWaited && proposalCount == 1 {
		d.suspendedUntil = now.Add(deferralSuspension)
	}
	*d = proposalDeferral{nextRoundAt: now.Add(deferredRoundSpacing), suspendedUntil: d.suspendedUntil}
}
