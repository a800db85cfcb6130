package systemtest

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestBacklogArrivesWholeWithAndWithoutBatches(t *testing.T) {
	t.Parallel()
	const messageCount = 500
	for getsBatches, maxBytesPerMessage := range map[bool]uint64{true: 1090, false: 1250} {
		f := startFleet(t, fleetOptions{
			robotClass: "{formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms}",
			configure:  func(config *engine.Config, _ *fleet.Authority) { config.RefusesOfferBatches = !getsBatches },
		})
		resume := f.injectFault(scenario.ActionPause, robot1)
		ids := f.publishMany(messageCount, protocol.Publish{To: "name=" + robot1, Size: 1024, Priority: message.Normal})
		f.Run(6 * time.Second)
		bytesBefore := f.GetCounters(robot1).Link.ReceivedBytes
		resume()
		f.waitUntilComplete(5*time.Second, ids[messageCount-1], ids[0])
		f.requireLog(formatIDs(ids...), robot1)
		if actual := (f.GetCounters(robot1).Link.ReceivedBytes - bytesBefore) / messageCount; actual > maxBytesPerMessage {
			t.Errorf("a message took %d bytes with getsBatches %t, expected at most %d", actual, getsBatches, maxBytesPerMessage)
		}
	}
}

// The ledger lacks its quorum, as in an overload, so every relay is behind.
func TestDeviceWithLateRelaysRarelySearchesForAnother(t *testing.T) {
	t.Parallel()
	const roundCount, roundDuration = 25, 400 * time.Millisecond
	countNewLinks := func(areRelaysLate bool) (count uint64) {
		f := startFleet(t, fleetOptions{sites: []string{"{gateway: 8, robot: 12}"}})
		f.Run(5 * time.Second)
		gateways, robots := f.listNodes("s00-gateway"), f.listNodes("s00-robot")
		resumeVoters := f.injectFault(scenario.ActionPause, gateways[:3]...)
		for _, robot := range robots {
			count -= f.GetCounters(robot).Link.OpenedLinks
		}
		for range roundCount {
			if areRelaysLate {
				f.Schedule(roundDuration*9/10, f.injectFault(scenario.ActionPause, gateways[3:]...))
			}
			f.Run(roundDuration)
		}
		for _, robot := range robots {
			count += f.GetCounters(robot).Link.OpenedLinks
		}
		resumeVoters()
		f.Run(2 * time.Second)
		f.requireConfirmedWithin(2*time.Second, protocol.Publish{})
		return count
	}
	if lateCount, otherCount := countNewLinks(true), countNewLinks(false); 3*lateCount >= 2*otherCount {
		t.Errorf("the robots opened %d links with late relays and %d with prompt ones, expected less than two thirds of that", lateCount, otherCount)
	}
}

// startStarvedFleet returns a fleet in which robot1 is starved, and has its two relays among nonVoters.
func startStarvedFleet(t *testing.T) (f *testFleet, voters, nonVoters []string) {
	f = startFleet(t, fleetOptions{sites: []string{"{gateway: 8, robot: 1}"}, robotClass: fastRobotClass})
	gateways := f.listNodes("s00-gateway")
	voters, nonVoters = gateways[:3], gateways[3:]
	f.cutPaths([]string{robot1}, voters)
	f.Run(8 * time.Second)
	f.SetFilter(nil)
	var pauseRobot func()
	pauseRobot = func() {
		f.Schedule(250*time.Millisecond, f.Apply(scenario.Fault{Action: scenario.ActionPause}, robot1))
		f.Schedule(350*time.Millisecond, pauseRobot)
	}
	pauseRobot()
	f.Run(4 * time.Second)
	return f, voters, nonVoters
}

// A robot that is not starved probes the other gateways, and needs about 1.5 s.
func TestStarvedDeviceLeavesRelaysThatAreCutOffFromTheLedger(t *testing.T) {
	t.Parallel()
	f, voters, nonVoters := startStarvedFleet(t)
	f.cutPaths(voters, nonVoters)
	f.publishMessage(protocol.Publish{})
	f.waitUntil(2*isolationLimit, "the robot has the message", func() bool { return len(f.ListHandoffs(robot1)) > 0 })
}

func TestStarvedDeviceMovesToItsStandbyWithinTheDelayOfAFault(t *testing.T) {
	t.Parallel()
	f, _, _ := startStarvedFleet(t)
	f.injectFault(scenario.ActionKill, f.GetHealth(robot1).Primary)
	f.requireConfirmedWithin(isolationLimit, protocol.Publish{})
}

func TestStarvedDeviceFindsAThirdRelay(t *testing.T) {
	t.Parallel()
	f, _, nonVoters := startStarvedFleet(t)
	f.injectFault(scenario.ActionKill, nonVoters...)
	f.requireConfirmedWithin(2*isolationLimit, protocol.Publish{To: "name=" + robot1})
}

// The robot reaches only the dedicated voters.
func TestDedicatedVotersServeNoDeviceJustAfterAStall(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 8, robot: 1}"}, robotClass: fastRobotClass})
	gateways := f.listNodes("s00-gateway")
	f.cutPaths([]string{robot1}, gateways[3:])
	restart := f.injectFault(scenario.ActionKill, robot1)
	resume := f.injectFault(scenario.ActionPause, gateways...)
	f.Run(5 * time.Second)
	resume()
	f.Run(500 * time.Millisecond)
	restart()
	if f.Run(3 * time.Second); f.GetCounters(robot1).Link.OpenedLinks > 0 {
		t.Errorf("the robot has a link to %s, expected none", f.GetHealth(robot1).Primary)
	}
	f.waitUntil(3*time.Second, "the robot has a primary", func() bool { return f.GetHealth(robot1).Primary != "" })
}
