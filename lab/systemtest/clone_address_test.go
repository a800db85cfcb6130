package systemtest

import (
	"net/netip"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestCopyAtTheFormerAddressOfARoamingRobotClearsNoZone(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{manualApplications: []string{robot1}})
	f.waitUntilClear(settleTimeout, f.publishMessage(ledger.Publish{Subject: "z00"}))
	formerAddress := f.SetAddress(robot1, netip.MustParseAddrPort("192.0.2.1:7400"))
	f.Run(5 * time.Second)
	reconnect := f.injectFault(scenario.ActionIsolate, robot1)
	query := &ledger.ClearanceQuery{ID: f.publishMessage(ledger.Publish{Subject: "z00"}), Zone: "z00", Watch: true}
	reconnect()
	clone := f.StartClone(robot1)
	restartClone := f.injectFault(scenario.ActionKill, clone)
	f.SetAddress(clone, formerAddress)
	restartClone()
	f.waitUntilReady(clone)
	for clonedAt := f.Now(); f.Now() < clonedAt+6*time.Second; f.Run(50 * time.Millisecond) {
		if f.mustCall("s00", ledger.Request{Operation: query}).Clearance.Clear {
			t.Fatalf("the zone is clear %v after the copy became ready", f.Now()-clonedAt)
		}
	}
	if !f.isBlockedByDuplicate(query.ID) {
		t.Error("the duplicate is not detected")
	}
}
