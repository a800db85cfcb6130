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

func TestReplacedMachineRefusesNothing(t *testing.T) {
	t.Parallel()
	isSuccessor := false
	f := startFleet(t, fleetOptions{
		manualApplications: []string{robot1},
		configure: func(config *engine.Config, _ *fleet.Authority) {
			if config.Capabilities.MachineID = otherMachineID; !isSuccessor && config.Credentials.Certificate.Name == robot1 {
				config.Capabilities.MachineID, config.Capabilities.ContentTypes = originalMachineID, []string{"image/png"}
			}
		},
	})
	f.Run(5 * time.Second)
	isSuccessor = true
	successor := f.StartClone(robot1)
	f.Run(settleTimeout)
	f.mustCall("s00", ledger.Request{Operation: &ledger.ConfirmOriginal{Name: robot1, MachineID: otherMachineID}})
	f.Run(settleTimeout)
	f.injectFault(scenario.ActionPause, successor)
	id := f.publishMessage(ledger.Publish{})
	f.Run(3 * time.Second)
	var symptom error
	if f.getPeer(id, robot1).State == ledger.PeerRefused {
		symptom = errors.New("the replaced machine has refused the message")
	}
	knownbug.ExpectFailure(t, "batch17-1", symptom)
}
