package systemtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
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

// The ledger lacks its quorum, as on a machine that is full, so every relay is behind.
func TestStarvedDeviceDoesNotSearchForAnotherRelay(t *testing.T) {
	t.Parallel()
	const roundCount, roundDuration = 25, 400 * time.Millisecond
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 8, robot: 12}"}})
	f.Run(5 * time.Second)
	var resumeVoters []func()
	for _, voter := range f.scenario.Nodes[:3] {
		resumeVoters = append(resumeVoters, f.injectFault(scenario.ActionPause, voter.Name))
	}
	countLinks := func(robots []string) (count uint64) {
		for _, robot := range robots {
			count += f.GetCounters(robot).Link.OpenedLinks
		}
		return count
	}
	starved, others := f.listNodes("s00-robot")[:6], f.listNodes("s00-robot")[6:]
	starvedBefore, otherBefore := countLinks(starved), countLinks(others)
	for range roundCount {
		f.Schedule(roundDuration*9/10, f.injectFault(scenario.ActionPause, starved...))
		f.Run(roundDuration)
	}
	starvedCount, otherCount := countLinks(starved)-starvedBefore, countLinks(others)-otherBefore
	if 3*starvedCount >= 2*otherCount {
		t.Errorf("the starved robots opened %d links and the others %d, expected less than two thirds of that", starvedCount, otherCount)
	}
	for _, resume := range resumeVoters {
		resume()
	}
	f.Run(2 * time.Second)
	f.requireConfirmedWithin(2*time.Second, protocol.Publish{})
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
	id := f.publishMessage(protocol.Publish{})
	var symptom error
	if delay := f.waitUntil(2*time.Minute, "the robot has the message", func() bool { return len(f.ListHandoffs(robot1)) > 0 }); delay > 2*isolationLimit {
		symptom = fmt.Errorf("%s reached the starved robot after %v", id, delay)
	}
	knownbug.ExpectFailure(t, "starved-1", symptom)
}

func TestStarvedDeviceMovesToItsStandbyWithinTheDelayOfAFault(t *testing.T) {
	t.Parallel()
	f, _, _ := startStarvedFleet(t)
	f.injectFault(scenario.ActionKill, f.GetHealth(robot1).Primary)
	f.requireConfirmedWithin(isolationLimit, protocol.Publish{})
}

func TestStarvedDeviceWaitsForItsRelaysBeforeItDialsOthers(t *testing.T) {
	t.Parallel()
	f, voters, nonVoters := startStarvedFleet(t)
	f.injectFault(scenario.ActionPause, slices.Concat(voters, nonVoters)...)
	destinations := map[string]bool{}
	f.SetFilter(func(_, to *scenario.Node, _ []byte) bool {
		destinations[to.Name] = true
		return true
	})
	if f.Run(2500 * time.Millisecond); len(destinations) != 2 {
		t.Errorf("the robot has sent datagrams to %v, expected only its primary and its standby", destinations)
	}
}
