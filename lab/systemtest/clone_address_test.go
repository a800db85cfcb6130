package systemtest

import (
	"net/netip"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestCopyAtTheFormerAddressOfARoamingRobotIsADuplicate(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{manualApplications: []string{robot1}})
	f.waitUntilClear(settleTimeout, f.publishMessage(protocol.Publish{Subject: "z00"}))
	formerAddress := f.SetAddress(robot1, netip.MustParseAddrPort("192.0.2.1:7400"))
	f.Run(5 * time.Second)
	reconnect := f.injectFault(scenario.ActionIsolate, robot1)
	closure := f.publishMessage(protocol.Publish{Subject: "z00"})
	reconnect()
	clone := f.StartClone(robot1)
	restartClone := f.injectFault(scenario.ActionKill, clone)
	f.SetAddress(clone, formerAddress)
	restartClone()
	f.runWithCopy(closure, clone)
}
