package systemtest

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestCopyThatStartsAsItsOriginalReturnsClearsNoZone(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{0, 3 * time.Second, 40 * time.Second} {
		for _, leaderLifetime := range []time.Duration{100 * time.Millisecond, 2 * time.Second, 3 * time.Second, time.Hour} {
			t.Run(fmt.Sprintf("outage of %v, leader fails after %v", outage, leaderLifetime), func(t *testing.T) {
				t.Parallel()
				f := startFleet(t, fleetOptions{manualApplications: []string{robot1}})
				f.waitUntilClear(settleTimeout, f.publishMessage(ledger.Publish{Subject: "z00"}))
				reconnect := f.injectFault(scenario.ActionIsolate, robot1)
				f.Run(outage)
				query := &ledger.ClearanceQuery{ID: f.publishMessage(ledger.Publish{Subject: "z00"}), Zone: "z00", Watch: true}
				reconnect()
				f.waitUntilReady(f.StartClone(robot1))
				leader := f.findLeader("s00")
				f.Schedule(leaderLifetime, func() { f.injectFault(scenario.ActionKill, leader) })
				for clonedAt := f.Now(); f.Now() < clonedAt+6*time.Second; f.Run(50 * time.Millisecond) {
					if f.mustCall("s00", ledger.Request{Operation: query}).Clearance.Clear {
						t.Fatalf("the zone is clear %v after the copy became ready", f.Now()-clonedAt)
					}
				}
				if !f.isBlockedByDuplicate(query.ID) {
					t.Error("the duplicate is not detected")
				}
			})
		}
	}
}

func TestCopyThatRanBesideItsOriginalOnlyDuringAnOutageClearsNoZone(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{manualApplications: []string{robot1}})
	f.waitUntilClear(settleTimeout, f.publishMessage(ledger.Publish{Subject: "z00"}))
	f.SetFilter(func(from, to *scenario.Node, _ []byte) bool { return !from.Class.IsRelay || !to.Class.IsRelay })
	cloneName := f.StartClone(robot1)
	f.Run(5 * time.Second)
	resume := f.injectFault(scenario.ActionPause, robot1)
	f.Run(10 * time.Second)
	f.SetFilter(nil)
	f.waitUntilReady(cloneName)
	closure := f.publishMessage(ledger.Publish{Subject: "z00"})
	f.Run(10 * time.Second)
	if !f.isBlockedByDuplicate(closure) {
		t.Fatalf("clearance is %+v while only the copy runs, expected the cause duplicate", f.getClearance(closure))
	}
	f.injectFault(scenario.ActionKill, cloneName)
	resume()
	f.waitUntilClear(2*settleTimeout, closure)
}
