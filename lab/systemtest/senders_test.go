package systemtest

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestAccumulatedSenderNamesDoNotLockARobotOut(t *testing.T) {
	t.Parallel()
	for senderCount, priority := range map[int]message.Priority{3600: message.Safety, 20_000: message.Normal} {
		t.Run(fmt.Sprint(senderCount, " ", priority), func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{robotClass: fastRobotClass, limits: protocol.Limits{MaxSenderCount: 2 * senderCount}})
			for index := range senderCount {
				f.publishMessage(protocol.Publish{Sender: message.Sender(fmt.Sprintf("s00/%063d", index)), To: "name=" + robot1, Priority: priority, Size: 8})
			}
			f.Run(settleTimeout)
			for _, action := range []scenario.Action{scenario.ActionPause, scenario.ActionKill} {
				resume := f.injectFault(action, robot1)
				f.Run(4 * time.Second)
				resume()
				resumedAt := f.Now()
				f.requireConfirmedWithin(isolationLimit, protocol.Publish{})
				confirmedAt := f.Now()
				f.waitUntil(settleTimeout, "the robot is current", func() bool {
					health := f.GetHealth(robot1)
					return health.Ready && health.Staleness < time.Second
				})
				t.Logf("%v: confirmed after %v, current after %v", action, confirmedAt-resumedAt, f.Now()-resumedAt)
			}
			if entryCount := len(f.readApplicationLog(robot1)); entryCount != senderCount+2 {
				t.Errorf("the application got %d entries, expected %d", entryCount, senderCount+2)
			}
		})
	}
}
