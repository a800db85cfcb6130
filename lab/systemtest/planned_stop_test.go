package systemtest

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/transport/health"
	"github.com/kernwick/kernwick/lab/scenario"
)

// handOver returns how long a planned stop of gateway waits before it closes the engine.
func (f *testFleet) handOver(gateway string) time.Duration {
	startedAt := f.Now()
	for isComplete := false; !isComplete && f.Now()-startedAt < engine.HandoverTimeout; f.Run(time.Millisecond) {
		f.Enter(gateway, func(now monotonic.Time, target *engine.Engine) { isComplete = target.HandOver(now) })
	}
	return f.Now() - startedAt
}

func TestPlannedStopHandsTheLedgerToAVoterThatHasNotJustStarted(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{})
	for round := range 4 {
		f.Run(12 * time.Second)
		leader := f.findLeader("s00")
		followers := excludeNames(f.listNodes("s00-gateway"), leader)
		restarted, expected := followers[round%2], followers[1-round%2]
		f.injectFault(scenario.ActionKill, restarted)()
		f.Run(health.ReturnHold / 3)
		if duration := f.handOver(leader); duration > health.ElectionStagger {
			t.Errorf("the handover of %s took %v, expected at most %v", leader, duration, health.ElectionStagger)
		}
		if actual := f.findLeader("s00"); actual != expected {
			t.Fatalf("%s leads after the handover of %s, expected %s", actual, leader, expected)
		}
		f.injectFault(scenario.ActionKill, leader)()
	}
}

func TestPlannedStopWithoutASuccessorDoesNotWait(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{})
	leader := f.findLeader("s00")
	for _, gateway := range append(excludeNames(f.listNodes("s00-gateway"), leader), leader) {
		f.Run(2 * health.HeartbeatInterval)
		if duration := f.handOver(gateway); duration > time.Millisecond {
			t.Errorf("the handover of %s took %v, expected no wait", gateway, duration)
		}
	}
}
