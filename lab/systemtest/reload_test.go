package systemtest

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/lab/scenario"
)

// stallFeedReload gives s01 a new epoch, and cuts the WAN while the relays of s00 have only the start of its feed.
// The feed has one retained safety message for the robots.
func stallFeedReload(t *testing.T) *testFleet {
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, relay: 1, robot: 3}", "{gateway: 3}"}, manualApplications: []string{robot1}})
	f.waitUntilComplete(settleTimeout, f.publishMessage(protocol.Publish{Sender: "s01/orders"}))
	for range 2000 {
		f.startPublish("s01-gateway-0000", protocol.Publish{Sender: "s01/notices", To: "name=s00-gateway-0000", Priority: message.Normal, Size: 1})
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

// cutPowerWithoutWAN confirms publish from s01, and after delay cuts the WAN and the power of all of s00, which starts again.
func cutPowerWithoutWAN(t *testing.T, publish protocol.Publish, delay time.Duration) *testFleet {
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, relay: 1, robot: 3}", "{gateway: 3}"}, manualApplications: []string{robot1}})
	publish.Sender = "s01/orders"
	f.waitUntilComplete(settleTimeout, f.publishMessage(publish))
	f.Run(delay)
	f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
	f.cutPower(f.listNodes("s00")...)()
	return f
}

// restartWithoutWAN is cutPowerWithoutWAN, and then wipes robot1 and the nodes of wipedNames.
func restartWithoutWAN(t *testing.T, publish protocol.Publish, delay time.Duration, wipedNames ...string) *testFleet {
	f := cutPowerWithoutWAN(t, publish, delay)
	if slices.ContainsFunc(wipedNames, func(name string) bool { return strings.Contains(name, "gateway") }) {
		f.findLeader("s00") // An empty voter only joins a running leader.
	}
	f.injectFault(scenario.ActionWipe, append(wipedNames, robot1)...)()
	return f
}

// restrictRobotWithoutWAN cuts the WAN, and lets robot1 reach only relay.
func (f *testFleet) restrictRobotWithoutWAN(relay string) {
	f.SetFilter(func(from, to *scenario.Node, _ []byte) bool {
		return from.SiteIndex == to.SiteIndex && (from.Name != robot1 || to.Name == relay)
	})
}

func (f *testFleet) requireRobotIsReadyOnlyWithWAN() {
	f.t.Helper()
	f.waitUntilReady(robot2, robot3)
	closure := f.requireConfirmedWithin(isolationLimit, protocol.Publish{})
	f.Run(settleTimeout)
	if f.GetHealth(robot1).Ready {
		f.t.Fatalf("the robot is ready with %v, expected also the message from s01 beside %s", f.listDurableMessages(robot1), closure)
	}
	f.SetFilter(nil)
	f.waitUntilReady(robot1)
	if count := len(f.listDurableMessages(robot1)); count != 2 {
		f.t.Errorf("the robot is ready with %d of 2 retained safety messages", count)
	}
}

func TestWipedRobotIsNotReadyWithoutTheSafetyMessageOfAnUnreachableSite(t *testing.T) {
	t.Parallel()
	for _, relay := range []string{"s00-gateway-0000", "s00-gateway-0001", "s00-gateway-0002", "s00-relay-0000"} {
		t.Run("served by the wiped "+relay, func(t *testing.T) {
			t.Parallel()
			f := restartWithoutWAN(t, protocol.Publish{}, 0, relay)
			f.restrictRobotWithoutWAN(relay)
			f.requireRobotIsReadyOnlyWithWAN()
		})
	}
}

func TestRecoveryWithoutTheWANMakesNoWipedRobotReadyWithoutARemoteSafetyMessage(t *testing.T) {
	t.Parallel()
	for _, gateway := range []string{"s00-gateway-0000", "s00-gateway-0001", "s00-gateway-0002"} {
		t.Run("served by the wiped "+gateway, func(t *testing.T) {
			t.Parallel()
			f := cutPowerWithoutWAN(t, protocol.Publish{}, 0)
			f.injectFault(scenario.ActionWipe, gateway, robot1)()
			f.restrictRobotWithoutWAN(gateway)
			f.recoverAndResume(gateway) // An empty voter counts in no cold start.
			f.requireRobotIsReadyOnlyWithWAN()
		})
	}
}

func TestUnreachableSiteDelaysNoRobotThatLacksNoSafetyMessage(t *testing.T) {
	t.Parallel()
	for name, publish := range map[string]protocol.Publish{
		"expired": {Retention: time.Second}, "normal": {Priority: message.Normal}, "other target": {To: "name=" + robot2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := restartWithoutWAN(t, publish, 3*time.Second)
			f.waitUntilReady(f.listNodes("s00")...)
		})
	}
}

func TestSummaryOfALostHistoryDoesNotKeepARobotFromBeingReady(t *testing.T) {
	t.Parallel()
	var clockOffset time.Duration
	configure := func(config *engine.Config, _ *fleet.Authority) {
		getWallTime := config.WallTime
		config.WallTime = func() time.Time { return getWallTime().Add(clockOffset) }
	}
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, "{gateway: 3}"}, configure: configure})
	f.waitUntilComplete(settleTimeout, f.publishMessage(protocol.Publish{Sender: "s01/orders"}))
	// Only the summaries remember the lost epoch of s01.
	restartGateways := f.cutPower(f.listNodes("s00-gateway")...)
	restartOthers := f.injectFault(scenario.ActionWipe, append(f.listNodes("s01"), f.listNodes("s00-robot")...)...)
	clockOffset = -time.Hour
	restartGateways()
	restartOthers()
	f.recoverWipedSite("s01")
	f.waitUntilReady(f.listNodes("")...)
	f.requireConfirmedWithin(isolationLimit, protocol.Publish{Sender: "s01/orders"})
}

func TestGatewayOfAnotherSiteKnowsWhichSafetyMessageARobotLacks(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, "{gateway: 3}", "{gateway: 3}"}})
	f.waitUntilComplete(settleTimeout, f.publishMessage(protocol.Publish{Sender: "s02/orders", To: "name=" + robot1}))
	restart := f.injectFault(scenario.ActionKill, f.listNodes("s02")...)
	f.cutPaths([]string{robot1, robot2}, f.listNodes("s00-gateway"))
	f.injectFault(scenario.ActionWipe, robot1, robot2)()
	f.Run(settleTimeout)
	f.waitUntilReady(robot2)
	f.Run(settleTimeout)
	if f.GetHealth(robot1).Ready {
		t.Fatalf("the robot reports %+v without the message from s02", f.GetHealth(robot1))
	}
	restart()
	f.waitUntilReady(robot1)
}
