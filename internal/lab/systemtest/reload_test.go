package systemtest

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/lab/scenario"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/message"
)

// stallFeedReload gives s01 a new epoch, and cuts the WAN while the relays of s00 have only the start of its feed.
// The feed has one retained safety message for the robots.
func stallFeedReload(t *testing.T) *testFleet {
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, relay: 1, robot: 3}", "{gateway: 3}"}, manualApplications: []string{robot1}})
	f.waitUntilComplete(settleTimeout, f.publishMessage(ledger.Publish{Sender: "s01/orders"}))
	for range 2000 {
		f.startPublish("s01-gateway-0000", ledger.Publish{Sender: "s01/notices", To: "name=s00-gateway-0000", Priority: message.Normal, Size: 1})
		f.Run(time.Millisecond)
	}
	f.Run(time.Second)
	remainingBytes := 40_000
	f.SetFilter(func(from, to *scenario.Node, data []byte) bool {
		if from.SiteIndex == to.SiteIndex {
			return true
		}
		if from.SiteIndex == 1 && len(data) > 1000 {
			remainingBytes -= len(data)
		}
		return remainingBytes > 0
	})
	f.cutPower(f.listNodes("s01")...)()
	f.waitUntil(settleTimeout, "the reload has begun", func() bool { return remainingBytes <= 0 })
	f.Run(200 * time.Millisecond)
	return f
}

func TestWipedRobotIsNotReadyWhileAFeedIsReloaded(t *testing.T) {
	t.Parallel()
	f := stallFeedReload(t)
	f.injectFault(scenario.ActionWipe, robot1)()
	f.Schedule(settleTimeout, func() { f.SetFilter(nil) })
	duration := f.waitUntil(2*settleTimeout, "the robot is ready", func() bool { return f.GetHealth(robot1).Ready })
	if count := len(f.listDurableMessages(robot1)); count != 1 {
		t.Errorf("the robot is ready after %v with %d of 1 retained safety messages", duration, count)
	}
}

func TestStalledFeedReloadDelaysNoCurrentRobot(t *testing.T) {
	t.Parallel()
	f := stallFeedReload(t)
	f.injectFault(scenario.ActionKill, robot1)()
	for end := f.Now() + settleTimeout; f.Now() < end; f.Run(pollInterval) {
		if health := f.GetHealth(robot2); health.Staleness > time.Second {
			t.Fatalf("t=%v: a robot that has every message reports %+v", f.Now(), health)
		}
	}
	if health := f.GetHealth(robot1); !health.Ready {
		t.Errorf("a robot that restarted with every message reports %+v", health)
	}
}
