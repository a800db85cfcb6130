package systemtest

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/lab/scenario"
)

// startFleetWithReplacedMachine returns a fleet in which the former machine of robot1 still runs, and refuses every message.
func startFleetWithReplacedMachine(t *testing.T) (f *testFleet, successor string) {
	isSuccessor := false
	f = startFleet(t, fleetOptions{
		zoneCount: 2, manualApplications: []string{robot1},
		configure: func(config *engine.Config, _ *fleet.Authority) {
			if config.Capabilities.MachineID = otherMachineID; !isSuccessor && config.Credentials.Certificate.Name == robot1 {
				config.Capabilities.MachineID, config.Capabilities.ContentTypes = originalMachineID, []string{"image/png"}
			}
		},
	})
	f.Run(5 * time.Second)
	f.mustCall("s00", protocol.Request{Operation: &protocol.BindMachine{Name: robot1}})
	isSuccessor = true
	successor = f.StartClone(robot1)
	f.Run(settleTimeout)
	f.mustCall("s00", protocol.Request{Operation: &protocol.BindMachine{Name: robot1, Machine: identity.FormatMachineID(otherMachineID)}})
	f.Run(settleTimeout)
	return f, successor
}

func TestReplacedMachineRefusesNoOrdinaryMessage(t *testing.T) {
	t.Parallel()
	f, successor := startFleetWithReplacedMachine(t)
	resume := f.injectFault(scenario.ActionPause, successor)
	id := f.publishMessage(protocol.Publish{})
	f.Run(3 * time.Second)
	f.requirePeerState(id, robot1, protocol.PeerPending, protocol.ReasonNone)
	f.injectFault(scenario.ActionKill, robot1)
	resume()
	f.waitUntilDelivered(3*settleTimeout, id, robot1)
}

func TestReplacedMachineHasNoLeaseAndRefusesNoClosure(t *testing.T) {
	t.Parallel()
	f, successor := startFleetWithReplacedMachine(t)
	f.mustCall("s00", protocol.Request{Operation: &protocol.SetPositions{Positions: map[string][]string{robot1: {"z01"}, robot2: {"z00"}, robot3: {"z00"}}}})
	f.injectFault(scenario.ActionPause, successor)
	closure := f.publishMessage(protocol.Publish{Subject: "z00"})
	f.Run(settleTimeout)
	f.requireClosureOrNoLease(closure, robot1, successor)
	f.requirePeerState(closure, robot1, protocol.PeerPending, protocol.ReasonNone)
	if f.hasLease(robot1) {
		t.Errorf("the replaced machine of %s has a lease", robot1)
	}
}
