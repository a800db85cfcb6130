package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/health"
)

// A follower holds the votes of a new run for as long as hasEarlierRun is true.
func TestSilentVoterCannotVerifyANewRun(t *testing.T) {
	follower, now := &clock{}, monotonic.Time(time.Hour)
	voters := []string{"leader", "new"}
	leader := clockReading{name: "leader", runID: 1, readAt: now}
	follower.observeReading(now, leader)
	follower.peers.recordRoundTrip(now, now, leader)
	now = now.Add(time.Second)
	follower.observeReading(now, clockReading{name: "new", runID: 2, readAt: now})
	expectEqual(t, "hasEarlierRun at the first probe", true, follower.peers.hasEarlierRun(now, voters))
	now = now.Add(health.MinSilenceTimeout)
	expectEqual(t, "hasEarlierRun without an answer", false, follower.peers.hasEarlierRun(now, voters))
	follower.observeReading(now, leader)
	expectEqual(t, "hasEarlierRun after a message", true, follower.peers.hasEarlierRun(now, voters))
	expectEqual(t, "hasEarlierRun of a former voter", false, follower.peers.hasEarlierRun(now, voters[1:]))
}
