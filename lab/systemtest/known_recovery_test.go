package systemtest

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestRecoveryThatLosesNoEntryKeepsAMessageForAnUnresolvedSite(t *testing.T) {
	expectFailureOnlyWithTrigger(t, "J73", func(isDiskLost bool) error {
		f := startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite}})
		f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
		f.Run(5 * time.Second)
		id := f.publishMessage(protocol.Publish{To: "site=s01,zone=z00", Priority: message.Normal, Retention: time.Hour})
		f.Run(time.Second)
		gateways := f.listNodes("s00-gateway")
		restart := f.cutPower(gateways...)
		if isDiskLost {
			f.SetDisk(gateways[2], store.NewMemFS())
		}
		if restart(); isDiskLost {
			f.recoverAndResume(gateways[0])
		}
		f.SetFilter(nil)
		f.Run(3 * settleTimeout)
		if outcome := f.getStatus(id).Outcome; outcome != protocol.OutcomeComplete {
			return fmt.Errorf("%s has the outcome %v", id, outcome)
		}
		return nil
	})
}

func TestWipedRobotFindsTheSuccessorsOfItsConfiguredGateway(t *testing.T) {
	expectFailureOnlyWithTrigger(t, "J45", func(isWiped bool) error {
		var configured string
		f := startFleet(t, fleetOptions{sites: []string{"{gateway: 4, robot: 1}"}, configure: func(config *engine.Config, _ *fleet.Authority) {
			if config.Credentials.Certificate.Name == robot1 {
				config.Relays = config.Relays[:1]
				configured = config.Relays[0].Name
			}
		}})
		f.Run(settleTimeout) // The robot learns of the other gateways.
		f.changeVoters(settleTimeout, "s00", excludeNames(f.listNodes("s00-gateway"), configured)...)
		f.injectFault(scenario.ActionKill, configured)
		f.mustCall("s00", protocol.Request{Operation: &protocol.Remove{Name: configured}})
		f.Run(settleTimeout)
		restart := f.injectFault(scenario.ActionKill, robot1)
		if isWiped {
			f.SetDisk(robot1, store.NewMemFS())
		}
		restart()
		if f.Run(time.Minute); !f.GetHealth(robot1).Ready {
			return fmt.Errorf("%s is not ready after a minute", robot1)
		}
		return nil
	})
}
