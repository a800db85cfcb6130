package ledger

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// A wall clock that is behind can put a new epoch before a lost one. Devices ignore the messages of such an epoch even after it is raised,
// so the first publishes wait for the claims that relays repeat to a new leader. See journal/bug-t-history-3-epoch-behind-devices.md.

// epochWitnessTimeout covers the discovery of the leader and a report over the WAN.
const epochWitnessTimeout = 400 * time.Millisecond

// IsAwaitingEpochWitnesses reports whether the leader must not yet be given a publish.
// It is false unless the disks had no epoch, or one that is ahead of the wall clock.
func (r *Replica) IsAwaitingEpochWitnesses(now monotonic.Time) bool {
	h := &r.state.History
	return r.clock.getLower(now) < h.ResumedAt+lowerTime(epochWitnessTimeout) && (h.PreviousEpoch == 0 || r.isClockBehind(getEpochTime(h.PreviousEpoch)))
}
