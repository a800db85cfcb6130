package systemtest

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

// The robot stays down, so it repeats no more of its old claims than one on a released binary.
func TestOldClaimsOutlastTheLossOfTheirRelayDuringAWANCut(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, "{gateway: 3}"}})
	startRobot := f.injectFault(scenario.ActionKill, robot1)
	var ids []message.ID
	for range 10 {
		ids = append(ids, f.publishMessage(protocol.Publish{Sender: "s01/orders"}), f.publishMessage(protocol.Publish{Sender: "s01/orders", MinFormat: message.FormatV2}))
	}
	f.Run(time.Second)
	f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
	startRobot()
	f.waitUntilReady(robot1)
	f.Run(2 * time.Second)
	f.injectFault(scenario.ActionKill, robot1, f.GetHealth(robot1).Primary)
	f.Run(settleTimeout)
	f.SetFilter(nil)
	f.waitUntilDelivered(settleTimeout, ids[0], robot1)
}
