package clock

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/transport/health"
)

// A follower holds the votes of a new run for as long as hasEarlierRun is true.
func TestSilentVoterCannotVerifyANewRun(t *testing.T) {
	follower, now := &Clock{}, monotonic.Time(time.Hour)
	voters := []string{"leader", "new"}
	leader := clockReading{name: "leader", runID: 1, readAt: now}
	follower.observeReading(now, leader)
	follower.peers.recordRoundTrip(now, now, leader)
	now = now.Add(time.Second)
	follower.observeReading(now, clockReading{name: "new", runID: 2, readAt: now})
	ledgertest.ExpectEqual(t, "hasEarlierRun at the first probe", true, follower.peers.hasEarlierRun(now, voters))
	now = now.Add(health.MinSilenceTimeout)
	ledgertest.ExpectEqual(t, "hasEarlierRun without an answer", false, follower.peers.hasEarlierRun(now, voters))
	follower.observeReading(now, leader)
	ledgertest.ExpectEqual(t, "hasEarlierRun after a message", true, follower.peers.hasEarlierRun(now, voters))
	ledgertest.ExpectEqual(t, "hasEarlierRun of a former voter", false, follower.peers.hasEarlierRun(now, voters[1:]))
}
