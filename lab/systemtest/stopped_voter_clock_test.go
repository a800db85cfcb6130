package systemtest

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

// clearByImmobilization returns a closure that is clear only by an immobilization, and a time by which that has ended.
func (f *testFleet) clearByImmobilization(duration time.Duration) (id message.ID, endedAt time.Duration) {
	f.t.Helper()
	f.injectFault(scenario.ActionKill, robot1)
	id = f.publishMessage(protocol.Publish{Subject: "z00"})
	f.Run(settleTimeout)
	f.mustCall("s00", protocol.Request{Operation: &protocol.Immobilize{Name: robot1, Reason: "test", Duration: duration}})
	endedAt = f.Now() + duration
	if !f.getClearance(id).Clear {
		f.t.Fatal("the zone is not clear during the immobilization")
	}
	return id, endedAt
}

// requireBlockedByRobot also fails if the closure has lapsed, which one stopped clock must not cause.
func (f *testFleet) requireBlockedByRobot(id message.ID) {
	f.t.Helper()
	if clearance := f.getClearance(id); clearance.Clear || clearance.Cause != "" {
		f.t.Fatalf("leader %s answers %+v after the immobilization has ended, expected that only %s blocks", f.findLeader("s00"), clearance, robot1)
	}
}

func TestImmobilizationStaysEndedWhenAVoterWithAStoppedClockLeads(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 3 * time.Second} {
		for followerIndex := range 2 {
			f := startFleet(t, fleetOptions{})
			id, _ := f.clearByImmobilization(5 * time.Second)
			leader := f.findLeader("s00")
			resume := f.injectFault(scenario.ActionStopClock, excludeNames(f.listNodes("s00-gateway"), leader)[followerIndex])
			f.Run(15 * time.Second)
			resume()
			f.Run(delay)
			f.injectFault(scenario.ActionKill, leader)
			f.requireBlockedByRobot(id)
		}
	}
}

func TestImmobilizationEndsOnTimeWhileTheLeadersClockStopsTooBrieflyForAnElection(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{})
	id, endedAt := f.clearByImmobilization(10 * time.Second)
	resume := f.injectFault(scenario.ActionStopClock, f.findLeader("s00"))
	f.Run(150 * time.Millisecond)
	resume()
	f.Run(endedAt - f.Now() - 50*time.Millisecond)
	if !f.getClearance(id).Clear {
		t.Fatalf("the immobilization has ended at least %v early", endedAt-f.Now())
	}
	f.Run(endedAt - f.Now())
	f.requireBlockedByRobot(id)
}

func TestLeaderWithAStoppedClockDoesNotContinueItsDeadlines(t *testing.T) {
	t.Parallel()
	// The followers cannot elect a successor: one is dead, or both restart and forget the leader's clock.
	for _, shouldRestart := range []bool{false, true} {
		f := startFleet(t, fleetOptions{})
		id, _ := f.clearByImmobilization(20 * time.Second)
		leader := f.findLeader("s00")
		followers := excludeNames(f.listNodes("s00-gateway"), leader)
		resume := f.injectFault(scenario.ActionStopClock, leader)
		if shouldRestart {
			restart := f.injectFault(scenario.ActionKill, followers...)
			f.Run(5 * time.Second)
			restart()
		} else {
			f.injectFault(scenario.ActionKill, followers[0])
		}
		f.Run(time.Minute)
		resume()
		for deadline := f.Now() + 15*time.Second; f.Now() < deadline; f.Run(100 * time.Millisecond) {
			if f.getClearance(id).Clear {
				t.Fatalf("with shouldRestart=%t, leader %s answers clear a minute after an immobilization of 20 s", shouldRestart, f.findLeader("s00"))
			}
		}
	}
}
