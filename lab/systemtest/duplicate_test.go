package systemtest

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

// startClonedFleet returns a fleet in which a copy of robot1 has just become ready.
func startClonedFleet(t *testing.T) (f *testFleet, cloneName string) {
	t.Parallel()
	f = startFleet(t, fleetOptions{manualApplications: []string{robot1}})
	f.waitUntilClear(settleTimeout, f.publishMessage(ledger.Publish{Subject: "z00"}))
	cloneName = f.StartClone(robot1)
	f.waitUntilReady(cloneName)
	return f, cloneName
}

func (f *testFleet) waitUntilClear(timeout time.Duration, closure message.ID) time.Duration {
	f.t.Helper()
	return f.waitUntil(timeout, "the zone is clear", func() bool { return f.getClearance(closure).Clear })
}

func (f *testFleet) isBlockedByDuplicate(closure message.ID) bool {
	return slices.ContainsFunc(f.getClearance(closure).Blocking, func(robot ledger.BlockingRobot) bool {
		return robot.Name == robot1 && robot.Cause == "duplicate"
	})
}

func TestClonedRobotBlocksItsZoneUntilTheCopyStops(t *testing.T) {
	f, cloneName := startClonedFleet(t)
	clonedAt, detectedAt := f.Now(), time.Duration(0)
	for range 60 {
		closure := f.publishMessage(ledger.Publish{Subject: "z00"})
		f.Run(100 * time.Millisecond)
		if f.getClearance(closure).Clear && !slices.Contains(f.listDurableMessages(robot1), closure.String()) {
			t.Fatalf("t=%v: the zone is clear although only the copy has %s", f.Now(), closure)
		}
		if isBlocked := f.isBlockedByDuplicate(closure); isBlocked && detectedAt == 0 {
			detectedAt = f.Now()
		} else if !isBlocked && detectedAt != 0 {
			t.Fatalf("t=%v: the duplicate no longer blocks although both machines run", f.Now())
		}
	}
	if logCount := f.countLogLines(f.findLeader("s00"), "duplicate identity"); detectedAt == 0 || logCount == 0 {
		t.Fatalf("the duplicate blocked at t=%v and has %d log lines, expected both to be nonzero", detectedAt, logCount)
	}
	f.injectFault(scenario.ActionKill, cloneName)
	recoveryTime := f.waitUntilClear(2*settleTimeout, f.publishMessage(ledger.Publish{Subject: "z00"}))
	t.Logf("detection took %v and recovery %v", detectedAt-clonedAt, recoveryTime)
}

func TestCopyCannotClearTheZoneOfAPausedRobot(t *testing.T) {
	f, cloneName := startClonedFleet(t)
	f.Run(5 * time.Second)
	resume := f.injectFault(scenario.ActionPause, robot1)
	closure := f.publishMessage(ledger.Publish{Subject: "z00"})
	f.waitUntilDelivered(settleTimeout, closure, robot2, robot3)
	f.injectFault(scenario.ActionKill, f.findLeader("s00"))
	f.Run(30 * time.Second)
	if !f.isBlockedByDuplicate(closure) {
		t.Fatalf("clearance is %+v while only the copy runs, expected the cause duplicate", f.getClearance(closure))
	}
	f.requirePeerState(closure, robot1, ledger.PeerPending, ledger.ReasonNone)
	f.injectFault(scenario.ActionKill, cloneName)
	resume()
	f.waitUntilClear(2*settleTimeout, closure)
}

func TestRestartsAreNotDuplicates(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{})
	closure := f.publishMessage(ledger.Publish{Subject: "z00"})
	for round := range 6 {
		// A paused relay reads the packets of the ended start after the next one has registered.
		resume := f.injectFault(scenario.ActionPause, f.GetHealth(robot1).Primary)
		f.Run(time.Duration(round) * 100 * time.Millisecond)
		f.injectFault(scenario.ActionKill, robot1)()
		f.waitUntilReady(robot1)
		f.Run(2 * time.Second)
		resume()
		f.Run(3 * time.Second)
		f.waitUntilClear(settleTimeout, closure)
	}
	if count := f.countLogLines("s00-gateway", "duplicate identity"); count > 0 {
		t.Errorf("%d log lines report a duplicate, expected none", count)
	}
}

func TestWithheldClaimsCountAsSoonAsTheDuplicateEnds(t *testing.T) {
	t.Parallel()
	// The overlaps cover every phase of the relays' periodic replay.
	for overlap := 4 * time.Second; overlap < 6*time.Second; overlap += 500 * time.Millisecond {
		t.Run(overlap.String(), func(t *testing.T) {
			f, cloneName := startClonedFleet(t)
			f.Run(overlap)
			f.injectFault(scenario.ActionKill, cloneName)
			closure := f.publishMessage(ledger.Publish{Subject: "z00"})
			f.waitUntil(2*settleTimeout, "the duplicate has ended", func() bool { return !f.isBlockedByDuplicate(closure) })
			f.waitUntilClear(400*time.Millisecond, closure)
		})
	}
}
