package systemtest

import (
	"errors"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger"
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
	isSuccessor = true
	successor = f.StartClone(robot1)
	f.Run(settleTimeout)
	f.mustCall("s00", ledger.Request{Operation: &ledger.ConfirmOriginal{Name: robot1, MachineID: otherMachineID}})
	f.Run(settleTimeout)
	return f, successor
}

func TestReplacedMachineRefusesNoOrdinaryMessage(t *testing.T) {
	t.Parallel()
	f, successor := startFleetWithReplacedMachine(t)
	resume := f.injectFault(scenario.ActionPause, successor)
	id := f.publishMessage(ledger.Publish{})
	f.Run(3 * time.Second)
	f.requirePeerState(id, robot1, ledger.PeerPending, ledger.ReasonNone)
	f.injectFault(scenario.ActionKill, robot1)
	resume()
	f.waitUntilDelivered(3*settleTimeout, id, robot1)
}

func TestReplacedMachineBlocksAZoneWithoutRefusingItsClosure(t *testing.T) {
	t.Parallel()
	f, successor := startFleetWithReplacedMachine(t)
	f.mustCall("s00", ledger.Request{Operation: &ledger.SetPositions{Positions: map[string][]string{robot1: {"z01"}, robot2: {"z00"}, robot3: {"z00"}}}})
	f.injectFault(scenario.ActionPause, successor)
	closure := f.publishMessage(ledger.Publish{Subject: "z00"})
	f.Run(settleTimeout)
	if f.getClearance(closure).Clear {
		t.Fatalf("z00 is clear although a running machine of %s lacks the closure", robot1)
	}
	var symptom error
	if f.getPeer(closure, robot1).State == ledger.PeerRefused {
		symptom = errors.New("the replaced machine has refused the closure for its successor")
	}
	knownbug.ExpectFailure(t, "batch17-1", symptom)
}
