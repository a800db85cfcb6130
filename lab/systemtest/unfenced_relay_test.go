package systemtest

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/zonestate"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/lab/scenario"
)

// startUnfencedFleet serves robot1 through relay, which other relays take for one of 0.4.0 if isUnfenced.
// If isIndirect, relay has no path to the leader. robot1 then gets the ages that a follower passes on.
func startUnfencedFleet(t *testing.T, relay string, isUnfenced, isIndirect bool) *testFleet {
	f := startFleet(t, fleetOptions{
		sites: []string{"{gateway: 3, relay: 1, robot: 3}", "{gateway: 1}"}, zoneCount: 2,
		configure: func(config *engine.Config, _ *fleet.Authority) {
			config.LacksRefusalFencing = isUnfenced && config.Credentials.Certificate.Name == relay
		},
	})
	f.reportPositions("s00")
	leader := f.findLeader("s00")
	f.SetFilter(func(from, to *scenario.Node, _ []byte) bool {
		isPassed := func(first, second string) bool {
			return (first != robot1 || second == relay) && (!isIndirect || first != relay || second != leader)
		}
		return isPassed(from.Name, to.Name) && isPassed(to.Name, from.Name)
	})
	f.Run(settleTimeout)
	if health := f.GetHealth(robot1); health.Primary != relay || !f.hasLease(robot1) {
		t.Fatalf("%s has the health %+v, expected a lease from %s", robot1, health, relay)
	}
	return f
}

// A relay of 0.4.0 gives its own age to a robot that has refused a payload. That age must therefore precede
// the payload until each robot has confirmed it or has lost its lease.
func TestUnfencedRelayGetsNoAgeAfterAPayloadThatARobotCanRefuse(t *testing.T) {
	for _, path := range []struct {
		relay      string
		isIndirect bool
	}{{"s00-relay-0000", false}, {"s00-relay-0000", true}, {"s01-gateway-0000", false}} {
		for _, isUnfenced := range []bool{false, true} {
			t.Run(fmt.Sprintf("%+v isUnfenced=%t", path, isUnfenced), func(t *testing.T) {
				t.Parallel()
				f := startUnfencedFleet(t, path.relay, isUnfenced, path.isIndirect)
				f.injectFault(scenario.ActionPause, robot2)
				f.closeEmptyZone()
				const elapsed = zonestate.DefaultMaxStaleness - 100*time.Millisecond
				f.Run(elapsed)
				if staleness := f.GetHealth(robot1).Staleness; (staleness >= elapsed) != isUnfenced {
					t.Errorf("%v after the close, %s has a staleness of %v", elapsed, robot1, staleness)
				}
				f.Run(1500 * time.Millisecond)
				// robot2 has no lease now, so further payloads wait only for the receipts of the others.
				for index := range 50 {
					if !f.hasLease(robot1) {
						t.Fatalf("after %d further closures, %s has no lease", index, robot1)
					}
					holder := f.mustCall("s00", protocol.Request{Operation: &protocol.ClearanceQuery{Zone: emptyZone, Watch: true}}).Clearance.Holders[0]
					f.mustCall("s00", protocol.Request{Operation: &protocol.ReleaseZone{Zone: emptyZone, Holder: holder.Name, ClosureID: holder.ClosureID}})
					f.closeEmptyZone()
					f.Run(100 * time.Millisecond)
				}
			})
		}
	}
}

func TestUnconfirmedPayloadStopsNoOtherRobot(t *testing.T) {
	expectFailureOnlyWithTrigger(t, "tclears-03", func(isUnfenced bool) error {
		f := startUnfencedFleet(t, "s00-relay-0000", isUnfenced, false)
		f.injectFault(scenario.ActionPause, robot2)
		f.closeEmptyZone()
		for deadline := f.Now() + 4*time.Second; f.Now() < deadline; f.Run(pollInterval) {
			if staleness := f.GetHealth(robot1).Staleness; staleness > zonestate.DefaultMaxStaleness {
				return fmt.Errorf("%s has a staleness of %v while %s lacks the payload", robot1, staleness, robot2)
			}
		}
		return nil
	})
}
