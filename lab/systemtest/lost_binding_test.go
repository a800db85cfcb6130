package systemtest

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestRunningRobotKeepsItsKeyThroughALossOfHistory(t *testing.T) {
	t.Parallel()
	for name, isCopyRunning := range map[string]bool{"the copy starts afterwards": false, "the copy keeps running": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleetWithMachineIDs(t)
			enrolled := f.mustCall("s00", protocol.Request{Operation: &protocol.MembersQuery{Selector: "name=" + robot1}}).Members.Members[0]
			binding := roster.Binding{PublicKey: enrolled.PublicKey, MachineID: enrolled.MachineID}
			if isCopyRunning {
				f.StartClone(robot1)
				f.Run(5 * time.Second)
			}
			f.injectFault(scenario.ActionWipe, f.listNodes("s00-gateway")...)()
			f.Run(settleTimeout)
			f.recoverThrough(f.selectGateway("s00"), "s00", charter.Request{Bindings: []roster.Binding{binding}})
			f.Run(2 * settleTimeout)
			f.injectFault(scenario.ActionPause, robot1)
			if !isCopyRunning {
				f.StartClone(robot1)
			}
			id := f.publishMessage(protocol.Publish{})
			f.Run(2 * settleTimeout)
			f.requirePeerState(id, robot1, protocol.PeerPending, protocol.ReasonNone)
			members := f.mustCall("s00", protocol.Request{Operation: &protocol.MembersQuery{Selector: "name=" + robot1}}).Members.Members
			if refused := members[0].RefusedMachineIDs; len(refused) != 1 || refused[0] != otherMachineID {
				t.Fatalf("the refused machines are %v, expected only %d", refused, otherMachineID)
			}
		})
	}
}
