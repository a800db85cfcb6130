package systemtest

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/lab/scenario"
)

// changeVoters makes names the voters of site, and waits until the ledger reports all of them as caught up.
func (f *testFleet) changeVoters(timeout time.Duration, site string, names ...string) {
	f.t.Helper()
	f.mustCall(site, protocol.Request{Operation: &protocol.SetVoters{Names: names}})
	f.waitUntil(timeout, "the new voters of "+site+" are in force", func() bool {
		voters := f.mustCall(site, protocol.Request{Operation: &protocol.HealthQuery{}}).Health.Voters
		return len(voters) == len(names) && !slices.ContainsFunc(voters, func(voter protocol.VoterHealth) bool {
			return voter.Recovering || !slices.Contains(names, voter.Name)
		})
	})
}

func TestLedgerWorksWithoutAReplacedVoter(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 4, robot: 3}"}})
	gateways := f.listNodes("s00-gateway")
	f.changeVoters(settleTimeout, "s00", gateways[1:]...)
	f.injectFault(scenario.ActionKill, gateways[:2]...)
	f.requireConfirmedWithin(settleTimeout, protocol.Publish{})
}

func TestStopClockFaultStopsTheMonotonicClock(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{})
	var times []monotonic.Time
	recordTime := func(now monotonic.Time, _ *engine.Engine) { times = append(times, now) }
	f.Enter(robot1, recordTime)
	resume := f.injectFault(scenario.ActionStopClock, robot1)
	f.Run(5 * time.Second)
	resume()
	f.Run(time.Second)
	f.Enter(robot1, recordTime)
	if times[1].Sub(times[0]) != time.Second {
		t.Errorf("the clock advanced by %v, expected 1s", times[1].Sub(times[0]))
	}
}
