package systemtest

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestCopyThatStartsAsItsOriginalReturnsIsADuplicate(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{0, 3 * time.Second, 40 * time.Second} {
		for _, leaderLifetime := range []time.Duration{100 * time.Millisecond, 2 * time.Second, 3 * time.Second, time.Hour} {
			t.Run(fmt.Sprintf("outage of %v, leader fails after %v", outage, leaderLifetime), func(t *testing.T) {
				t.Parallel()
				f := startFleet(t, fleetOptions{manualApplications: []string{robot1}})
				f.waitUntilClear(settleTimeout, f.publishMessage(protocol.Publish{Subject: "z00"}))
				reconnect := f.injectFault(scenario.ActionIsolate, robot1)
				f.Run(outage)
				closure := f.publishMessage(protocol.Publish{Subject: "z00"})
				reconnect()
				cloneName := f.StartClone(robot1)
				leader := f.findLeader("s00")
				for failAt := f.Now() + leaderLifetime; leaderLifetime < time.Hour && f.Now() < failAt; f.Run(50 * time.Millisecond) {
					f.requireClosureOrNoLease(closure, robot1, cloneName)
				}
				if leaderLifetime < time.Hour {
					f.injectFault(scenario.ActionKill, leader)
				}
				f.runWithCopy(closure, cloneName)
			})
		}
	}
}

func TestCopyThatRanBesideItsOriginalOnlyDuringAnOutageLeavesThatNoLease(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{manualApplications: []string{robot1}})
	f.waitUntilClear(settleTimeout, f.publishMessage(protocol.Publish{Subject: "z00"}))
	f.SetFilter(func(from, to *scenario.Node, _ []byte) bool { return !from.Class.IsRelay || !to.Class.IsRelay })
	cloneName := f.StartClone(robot1)
	f.Run(5 * time.Second)
	resume := f.injectFault(scenario.ActionPause, robot1)
	f.Run(10 * time.Second)
	f.SetFilter(nil)
	f.waitUntilReady(cloneName)
	closure := f.publishMessage(protocol.Publish{Subject: "z00"})
	f.Run(10 * time.Second)
	resume()
	f.runWithCopy(closure, cloneName)
	f.injectFault(scenario.ActionKill, cloneName)
	f.confirmRobot1()
	f.waitUntilClear(2*settleTimeout, closure)
}
