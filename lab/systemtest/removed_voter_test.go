package systemtest

import (
	"fmt"
	"testing"

	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestColdStartOmitsARemovedLeaderUnlessADiskIsOld(t *testing.T) {
	t.Parallel()
	for _, isDiskOld := range []bool{false, true} {
		t.Run(fmt.Sprintf("old_disk=%t", isDiskOld), func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3}"}})
			leader := f.findLeader("s00")
			others := excludeNames(f.listNodes("s00-gateway"), leader)
			volume := f.GetDisk(others[1]).Clone()
			f.mustCallGateway(leader, &ledger.CloseZone{Zone: "z00", Holder: "door"})
			f.mustCallGateway(leader, &ledger.Remove{Name: leader})
			f.Run(pollInterval)
			restart := f.injectFault(scenario.ActionKill, f.listNodes("s00-gateway")...)
			if isDiskOld {
				f.SetDisk(others[1], volume)
			}
			restart()
			f.Run(settleTimeout)
			if !isDiskOld && f.getClosureIDs(others[0])["door"] == "" {
				t.Error("the closure is lost")
			}
			if response := f.tryCall(others[0], "s00", ledger.Request{Operation: &ledger.ZonesQuery{}}, settleTimeout); isDiskOld && response != nil && response.Err == nil {
				t.Error("the ledger resumed from an old disk and one other")
			}
		})
	}
}
