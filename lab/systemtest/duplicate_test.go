package systemtest

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/zonestate"
	"github.com/kernwick/kernwick/internal/transport/health"
	"github.com/kernwick/kernwick/lab/scenario"
)

// startClonedFleet returns a fleet in which a copy of robot1 has just started.
func startClonedFleet(t *testing.T) (f *testFleet, cloneName string) {
	t.Parallel()
	f = startFleet(t, fleetOptions{manualApplications: []string{robot1}})
	f.waitUntilClear(settleTimeout, f.publishMessage(protocol.Publish{Subject: "z00"}))
	cloneName = f.StartClone(robot1)
	return f, cloneName
}

func (f *testFleet) waitUntilClear(timeout time.Duration, closure message.ID) time.Duration {
	f.t.Helper()
	return f.waitUntil(timeout, "the zone is clear", func() bool { return f.getClearance(closure).Clear })
}

// hasLease reports whether a robot with the default limit may move.
func (f *testFleet) hasLease(name string) bool {
	health := f.GetHealth(name)
	return health.Ready && health.Staleness < zonestate.DefaultMaxStaleness
}

// requireClosureOrNoLease checks the invariant of a key's lock for the running machines with one key.
func (f *testFleet) requireClosureOrNoLease(closure message.ID, machines ...string) {
	f.t.Helper()
	if !f.mustCall("s00", protocol.Request{Operation: &protocol.ClearanceQuery{ID: closure, Zone: "z00", Watch: true}}).Clearance.Clear {
		return
	}
	for _, name := range machines {
		if f.hasLease(name) && !slices.Contains(f.listDurableMessages(name), closure.String()) {
			f.t.Fatalf("t=%v: the zone is clear although %s has a lease and lacks %s", f.Now(), name, closure)
		}
	}
}

// runWithCopy checks that invariant for 6 s, and then that robot1 is a duplicate.
func (f *testFleet) runWithCopy(closure message.ID, cloneName string) {
	f.t.Helper()
	for end := f.Now() + 6*time.Second; f.Now() < end; f.Run(50 * time.Millisecond) {
		f.requireClosureOrNoLease(closure, robot1, cloneName)
	}
	if !f.isBlockedByDuplicate(closure) {
		f.t.Fatalf("clearance is %+v, expected the cause duplicate", f.getClearance(closure))
	}
}

func (f *testFleet) confirmRobot1() {
	f.t.Helper()
	f.mustCall("s00", protocol.Request{Operation: &protocol.ConfirmOriginal{Name: robot1}})
}

func (f *testFleet) isBlockedByDuplicate(closure message.ID) bool {
	return slices.ContainsFunc(f.getClearance(closure).Blocking, func(robot protocol.BlockingRobot) bool {
		return robot.Name == robot1 && robot.Cause == "duplicate"
	})
}

func TestClonedRobotBlocksItsZoneUntilAnOperatorConfirms(t *testing.T) {
	f, cloneName := startClonedFleet(t)
	clonedAt, detectedAt := f.Now(), time.Duration(0)
	for range 60 {
		closure := f.publishMessage(protocol.Publish{Subject: "z00"})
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
	f.Run(3 * settleTimeout)
	if closure := f.publishMessage(protocol.Publish{Subject: "z00"}); !f.isBlockedByDuplicate(closure) || f.hasLease(robot1) {
		t.Fatal("the duplicate has ended without an operator")
	}
	f.confirmRobot1()
	recoveryTime := f.waitUntilClear(2*settleTimeout, f.publishMessage(protocol.Publish{Subject: "z00"}))
	t.Logf("detection took %v and recovery %v", detectedAt-clonedAt, recoveryTime)
}

func TestCopyCannotClearTheZoneOfAPausedRobot(t *testing.T) {
	f, cloneName := startClonedFleet(t)
	f.Run(5 * time.Second)
	resume := f.injectFault(scenario.ActionPause, robot1)
	closure := f.publishMessage(protocol.Publish{Subject: "z00"})
	f.waitUntilDelivered(settleTimeout, closure, robot2, robot3)
	f.injectFault(scenario.ActionKill, f.findLeader("s00"))
	f.Run(30 * time.Second)
	if !f.isBlockedByDuplicate(closure) {
		t.Fatalf("clearance is %+v while only the copy runs, expected the cause duplicate", f.getClearance(closure))
	}
	f.requirePeerState(closure, robot1, protocol.PeerPending, protocol.ReasonNone)
	f.injectFault(scenario.ActionKill, cloneName)
	resume()
	f.confirmRobot1()
	f.waitUntilClear(2*settleTimeout, closure)
}

func TestRestartsAreNotDuplicates(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{})
	closure := f.publishMessage(protocol.Publish{Subject: "z00"})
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

func TestWithheldClaimsCountAsSoonAsTheKeyIsGranted(t *testing.T) {
	t.Parallel()
	// The overlaps cover every phase of the relays' periodic replay.
	for overlap := 4 * time.Second; overlap < 6*time.Second; overlap += 500 * time.Millisecond {
		t.Run(overlap.String(), func(t *testing.T) {
			f, cloneName := startClonedFleet(t)
			f.Run(overlap)
			f.injectFault(scenario.ActionKill, cloneName)
			closure := f.publishMessage(protocol.Publish{Subject: "z00"})
			f.confirmRobot1()
			f.waitUntil(2*settleTimeout, "the robot has its key", func() bool { return f.hasLease(robot1) })
			f.waitUntilClear(400*time.Millisecond, closure)
		})
	}
}

func TestCrashLoopsRoamingAndFailoversAreNotDuplicates(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{})
	closure := f.publishMessage(protocol.Publish{Subject: "z00"})
	for round := range 12 {
		restart := f.injectFault(scenario.ActionKill, []string{f.findLeader("s00"), f.GetHealth(robot2).Primary}[round%2])
		for step := range 4 {
			f.SetAddress(robot1, netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(7400+4*round+step)))
			f.Run(time.Duration(round) * 100 * time.Millisecond)
			f.injectFault(scenario.ActionKill, robot1)()
		}
		restart()
		f.Run(3 * time.Second)
	}
	f.waitUntilClear(settleTimeout, closure)
	if count := f.countLogLines("s00-gateway", "duplicate identity"); count > 0 {
		t.Errorf("%d log lines report a duplicate, expected none", count)
	}
}

func TestRestartedRobotConfirmsWhileItWaitsForItsKey(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, "{gateway: 3}"}})
	f.Run(settleTimeout)
	restart := f.injectFault(scenario.ActionKill, robot1)
	f.SetAddress(robot1, netip.MustParseAddrPort("192.0.2.1:7400"))
	restart()
	ids := []message.ID{f.publishMessage(protocol.Publish{Subject: "z00"}), f.publishMessage(protocol.Publish{Sender: "s01/closures"})}
	f.Run(health.PromisedDelay - 500*time.Millisecond)
	for _, id := range ids {
		f.requirePeerState(id, robot1, protocol.PeerDelivered, protocol.ReasonNone)
	}
	if f.hasLease(robot1) {
		t.Errorf("%s has a lease before its former start is silent", robot1)
	}
	f.waitUntilClear(3*time.Second, ids[0])
}

func TestZoneIsClearWithinFiveSecondsOfAPowerCut(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, relay: 2, robot: 20}"}})
	closure := f.publishMessage(protocol.Publish{Subject: "z00"})
	f.waitUntilClear(settleTimeout, closure)
	restore := f.cutPower(f.listNodes("s00-")...)
	f.Run(time.Minute)
	restore()
	restoredAt := f.Now()
	f.waitUntilClear(settleTimeout, closure)
	if elapsed := f.Now() - restoredAt; elapsed > 5*time.Second {
		t.Errorf("the zone is clear %v after the power has returned, expected at most 5s", elapsed)
	} else {
		t.Logf("the zone is clear after %v", elapsed)
	}
}

func TestClaimsOfACopyDoNotCountAfterTheConfirmation(t *testing.T) {
	f, cloneName := startClonedFleet(t)
	f.Run(5 * time.Second)
	f.injectFault(scenario.ActionPause, robot1)
	f.Run(3 * time.Second)
	id := f.publishMessage(protocol.Publish{})
	f.waitUntil(settleTimeout, "the copy has the message", func() bool { return slices.Contains(f.listDurableMessages(cloneName), id.String()) })
	f.Run(100 * time.Millisecond)
	f.injectFault(scenario.ActionKill, cloneName)
	f.confirmRobot1()
	f.Run(2 * settleTimeout)
	f.requirePeerState(id, robot1, protocol.PeerPending, protocol.ReasonNone)
}
