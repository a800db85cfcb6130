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

// The ledger lacks its quorum, as on a machine that is full, so every relay is behind.
func TestStarvedDeviceDoesNotSearchForAnotherRelay(t *testing.T) {
	t.Parallel()
	const roundCount, roundDuration = 25, 400 * time.Millisecond
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 8, robot: 3}"}})
	f.Run(5 * time.Second)
	var resumeVoters []func()
	for _, voter := range f.scenario.Nodes[:3] {
		resumeVoters = append(resumeVoters, f.injectFault(scenario.ActionPause, voter.Name))
	}
	starvedBefore, otherBefore := f.GetCounters(robot1).Link, f.GetCounters(robot2).Link
	for range roundCount {
		f.Schedule(roundDuration*9/10, f.injectFault(scenario.ActionPause, robot1))
		f.Run(roundDuration)
	}
	starvedCount, otherCount := f.GetCounters(robot1).Link.OpenedLinks-starvedBefore.OpenedLinks, f.GetCounters(robot2).Link.OpenedLinks-otherBefore.OpenedLinks
	if 3*starvedCount >= 2*otherCount {
		t.Errorf("the starved robot opened %d links and another %d, expected less than two thirds of that", starvedCount, otherCount)
	}
	for _, resume := range resumeVoters {
		resume()
	}
	f.Run(2 * time.Second)
	f.requireConfirmedWithin(2*time.Second, protocol.Publish{})
}
