package systemtest

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestCopyCannotConfirmTheMessageOfAnotherSite(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, "{gateway: 3}"}})
	cloneName := f.StartClone(robot1)
	f.Run(5 * time.Second)
	resume := f.injectFault(scenario.ActionPause, robot1)
	id := f.publishMessage(protocol.Publish{Sender: "s01/orders"})
	f.waitUntilDelivered(settleTimeout, id, robot2, robot3)
	f.Run(settleTimeout)
	f.requireLog(formatIDs(id), cloneName)
	f.requirePeerState(id, robot1, protocol.PeerPending, protocol.ReasonNone)
	f.injectFault(scenario.ActionKill, cloneName)
	resume()
	f.confirmRobot1()
	f.waitUntilComplete(2*settleTimeout, id)
}
