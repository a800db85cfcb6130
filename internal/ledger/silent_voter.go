package ledger

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// A silent voter may have been recovered as another history, which the robots have then joined. A robot that returns
// from there halts this ledger, so one connected robot is a witness against that. This rule only stops a site.

// silentVoterTimeout is the duration of the survey that precedes a recovery without the other voters.
const silentVoterTimeout = 3 * time.Second

// CausePossibleFork concerns the whole clearance: a voter is silent, and no robot that can move is connected.
const CausePossibleFork Cause = "possible_fork"

// computeForkTimeout returns for how long after now a clearance has every voter, a connected robot, or no robot that can move.
func (r *Replica) computeForkTimeout(now monotonic.Time) time.Duration {
	timeout := silentVoterTimeout - r.group.GetLongestVoterSilence(now)
	if timeout >= MaxClearanceValidity {
		return timeout
	}
	upper, immobilizedFor := r.clock.getUpper(now), MaxClearanceValidity
	for index := range r.state.selectRobots().All() {
		if seenAt := r.presence.getMember(index).seenAt; seenAt != 0 {
			timeout = max(timeout, presenceTimeout-now.Sub(seenAt))
		}
		if statement := r.state.members.states[index].Immobilization; statement.isActive(upper) {
			immobilizedFor = min(immobilizedFor, time.Duration(statement.Deadline-upper))
		} else {
			immobilizedFor = 0
		}
	}
	return max(timeout, immobilizedFor)
}
