package link

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
)

// A starved node often shares its processors with its peers, whose answers are then late and not lost. Each repetition
// takes CPU time from the node that must answer, so a starved node repeats less (journal/bugs/full-machine.md).
const (
	// starvedAttemptBurst covers the primary and the standby.
	starvedAttemptBurst = 2
)

// waitForStarvedTurn reports whether the dial may send a request now. Otherwise it schedules the next check.
// The repetition of a request needs no public-key operation, and is not limited.
func (p *peer) waitForStarvedTurn(now monotonic.Time) bool {
	e := p.endpoint
	if !p.needsStarvedAttempt(now) || now >= e.starvedAttemptAt {
		return true
	}
	// All dials check at the same times, so the one that has waited longest is first.
	remainingTime := e.starvedAttemptAt.Sub(now) - 1
	p.waitForTurn(now, now.Add(remainingTime%starvationCheckInterval+1))
	return false
}

func (p *peer) needsStarvedAttempt(now monotonic.Time) bool {
	return p.endpoint.self.Role == identity.Leaf && p.endpoint.lag.IsStarved(now) && !p.dialer.canRepeatRequest(now)
}

// recordStarvedAttempt charges one attempt to the limit.
func (e *Endpoint) recordStarvedAttempt(now monotonic.Time) {
	const burstTime = time.Duration(starvedAttemptBurst-1) * starvedAttemptInterval
	e.starvedAttemptAt = max(e.starvedAttemptAt, now.Add(-burstTime)).Add(starvedAttemptInterval)
}
