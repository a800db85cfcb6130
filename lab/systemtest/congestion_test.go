package systemtest

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/lab/scenario"
)

const sheddingLogLine = "moving its devices"

func (f *testFleet) throttleGateways(bytesPerSecond uint64, names ...string) {
	for _, name := range names {
		f.Apply(scenario.Fault{Action: scenario.ActionThrottle, BytesPerSecond: bytesPerSecond}, name)
		f.faultCounts[name]++
	}
}

// A robot of the first release keeps the window of its former relay for as long as any packet of that relay arrives.
func TestCongestedGatewayFallsSilentTowardItsDevices(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 12}"}, robotClass: fastRobotClass})
	f.Run(5 * time.Second)
	throttled := f.GetHealth(robot1).Primary
	stream := newTraffic(excludeNames(f.listNodes("s00-gateway"), throttled)[0], f.listNodes("s00-robot")...)
	stream.template.Size = 4000
	sentCount, throttledAt := 0, f.Now()+time.Second
	f.SetFilter(func(from, to *scenario.Node, _ []byte) bool {
		if elapsed := f.Now() - throttledAt; from.Name == throttled && to.Name == robot1 && elapsed > failoverTarget && elapsed < time.Second {
			sentCount++
		}
		return true
	})
	f.Schedule(time.Second, func() { f.throttleGateways(125_000, throttled) })
	f.runTraffic(stream, 3*time.Second)
	if sentCount > 0 {
		t.Errorf("%s sent %d packets to %s between %v and 1 s after it was throttled, expected 0", throttled, sentCount, robot1, failoverTarget)
	}
}

func TestGatewayWhosePeersAreAllThrottledKeepsItsDevices(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 12}"}, robotClass: fastRobotClass})
	f.Run(5 * time.Second)
	leader := f.findLeader("s00")
	stream := newTraffic(leader, f.listNodes("s00-robot")...)
	stream.template.Size, stream.interval, stream.receivers = 4000, 20*time.Millisecond, nil
	f.Schedule(time.Second, func() { f.throttleGateways(250_000, excludeNames(f.listNodes("s00-gateway"), leader)...) })
	f.runTraffic(stream, 4*time.Second)
	if count := f.countLogLines(leader, sheddingLogLine); count > 0 {
		t.Errorf("%s shed its devices %d times, expected 0", leader, count)
	}
}

// The lower rate is a few percent below the Raft appends, and the higher one below those and the feeds together.
func TestSlightlyThrottledLeaderIsReplacedWithinASecond(t *testing.T) {
	t.Parallel()
	for index, bytesPerSecond := range []uint64{500_000, 500_000, 1_250_000} {
		f := startFleet(t, fleetOptions{robotClass: fastRobotClass})
		leader := f.findLeader("s00")
		stream := newTraffic(excludeNames(f.listNodes("s00-gateway"), leader)[0], robot1)
		stream.template.Size, stream.interval, stream.receivers = 1024, 4*time.Millisecond, nil
		f.runTraffic(stream, time.Second+time.Duration(index%2)*437*time.Millisecond)
		f.throttleGateways(bytesPerSecond, leader)
		f.runTraffic(stream, time.Second)
		// findLeader would wait for an election in progress, so the log shows whether it has ended.
		changeCount := f.countLogLines(stream.gateway, "Raft leader changed")
		f.runTraffic(stream, 2*time.Second)
		successor, finalCount := f.findLeader("s00"), f.countLogLines(stream.gateway, "Raft leader changed")
		if successor == leader || changeCount == 0 || finalCount != changeCount {
			t.Errorf("at %d B/s, %s follows %s, with %d leader changes after 1 s and %d after 3 s; expected another leader and equal counts",
				bytesPerSecond, successor, leader, changeCount, finalCount)
		}
	}
}

func TestBrieflyPausedLeaderKeepsItsDevices(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 12}"}, robotClass: fastRobotClass})
	leader := f.findLeader("s00")
	stream := newTraffic(leader, f.listNodes("s00-robot")...)
	stream.interval, stream.receivers = 5*time.Millisecond, nil
	for index := range 4 {
		f.Schedule(time.Duration(index+1)*1501*time.Millisecond, func() { f.Schedule(200*time.Millisecond, f.injectFault(scenario.ActionPause, leader)) })
	}
	f.runTraffic(stream, 7*time.Second)
	if count := f.countLogLines(leader, "is congested"); count > 0 {
		t.Errorf("%s logged congestion %d times, expected 0", leader, count)
	}
}

func TestThrottledOnlyGatewayOfASiteHandsOverToAnotherSite(t *testing.T) {
	t.Parallel()
	const throttled = "s00-gateway-0000"
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 1, robot: 4}", defaultSite}, robotClass: fastRobotClass})
	f.Run(5 * time.Second)
	stream := newTraffic("s01-gateway-0000", f.listNodes("s00-robot")...)
	stream.template.Size, stream.interval = 2000, 50*time.Millisecond
	f.requireIsolation(stream, 6*time.Second, func() { f.throttleGateways(200_000, throttled) })
	if f.countLogLines(throttled, "its link is congested") == 0 {
		t.Errorf("%s did not resign because of its link", throttled)
	}
}
