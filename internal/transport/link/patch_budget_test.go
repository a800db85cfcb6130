package link

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/credit"
)

const (
	patchBytes     = 1 << 20
	patchRadioRate = 30 * megabit
	// groupRobotCount robots get each patch, from patchRelayCount relays.
	groupRobotCount, patchRelayCount = 12, 3
)

// robotGroup is the targets of one patch. gateways has the relay of each robot.
type robotGroup struct{ gateways, robots []*node }

// newRobotGroups returns an idle group on each of radios. All groups use the same relays.
func newRobotGroups(t *testing.T, radios ...*bottleneck) (*network, []robotGroup) {
	n, groups := newNetwork(t, 1), make([]robotGroup, len(radios))
	for relayIndex := range patchRelayCount {
		gateway := n.addNode(fmt.Sprint("a-gateway", relayIndex), gatewayProfile)
		for groupIndex, radio := range radios {
			for index := range groupRobotCount / patchRelayCount {
				robot := attachLeaf(n, fmt.Sprint("a", relayIndex, "-", groupIndex, "-", index), robotProfile, gateway)
				robot.bottlenecks = []*bottleneck{radio, robot.bottlenecks[0]}
				group := &groups[groupIndex]
				group.gateways, group.robots = append(group.gateways, gateway), append(group.robots, robot)
			}
		}
	}
	n.runFor(credit.ReclaimDelay + time.Second)
	return n, groups
}

func (g robotGroup) startPatch(size int) {
	for index, robot := range g.robots {
		g.gateways[index].startTransfer(robot, Bulk, size)
	}
}

func (g robotGroup) waitForPatch(size int) (duration time.Duration) {
	for _, robot := range g.robots {
		duration += waitForTransfer(robot, size, time.Minute)
	}
	return duration
}

// getRadioTime returns the time of size bytes for each robot of a group at share of patchRadioRate.
func getRadioTime(size int, share float64) time.Duration {
	return time.Duration(float64(groupRobotCount*size) / (share * patchRadioRate) * float64(time.Second))
}

func TestPatchesOnAFullRadioEndOldestFirst(t *testing.T) {
	radio := &bottleneck{bytesPerSecond: patchRadioRate}
	n, groups := newRobotGroups(t, radio, radio, radio)
	startedAt := n.now
	for index, group := range groups {
		n.runFor(startedAt.Add(getRadioTime(index*patchBytes, 1)).Sub(n.now))
		group.startPatch(2 * patchBytes)
	}
	// In equal turns, the first patch would end after over twice its own time.
	groups[0].waitForPatch(2 * patchBytes)
	checkAtMost(t, "the duration of the first patch", n.now.Sub(startedAt), getRadioTime(2*patchBytes, 0.65))
	groups[1].waitForPatch(2 * patchBytes)
	groups[2].waitForPatch(2 * patchBytes)
	checkAtMost(t, "the duration of all patches", n.now.Sub(startedAt), getRadioTime(6*patchBytes, 0.85))
}

func TestSmallPatchDoesNotWaitForAnOlderLargeOne(t *testing.T) {
	radio := &bottleneck{bytesPerSecond: patchRadioRate}
	n, groups := newRobotGroups(t, radio, radio)
	groups[0].startPatch(100 * patchBytes)
	n.runFor(3 * time.Second)
	groups[1].startPatch(patchBytes / 2)
	checkAtMost(t, "the duration of the small patch", groups[1].waitForPatch(patchBytes/2), getRadioTime(patchBytes/2, 0.5))
}

func TestFaultyTargetsOfTheOldestPatchDelayNoLaterOne(t *testing.T) {
	for name, startFault := range map[string]func(robot *node){
		"paused":    func(robot *node) { robot.isPaused = true },
		"throttled": func(robot *node) { robot.bottlenecks[1].bytesPerSecond = megabit / 4 },
		"slow":      func(robot *node) { robot.bottlenecks[1].bytesPerSecond = 2 * megabit },
	} {
		t.Run(name, func(t *testing.T) {
			radio := &bottleneck{bytesPerSecond: 10 * patchRadioRate}
			n, groups := newRobotGroups(t, radio, radio)
			groups[0].startPatch(patchBytes)
			n.runFor(200 * time.Millisecond)
			for _, robot := range groups[0].robots {
				startFault(robot)
			}
			n.runFor(time.Second)
			groups[1].startPatch(2 * patchBytes)
			// A link needs 1.8 s.
			checkAtMost(t, "the duration of the later patch", groups[1].waitForPatch(2*patchBytes), 2600*time.Millisecond)
		})
	}
}

func TestFullRadioDelaysNoPatchOnAnotherRadio(t *testing.T) {
	n, groups := newRobotGroups(t, &bottleneck{bytesPerSecond: patchRadioRate / 2}, &bottleneck{bytesPerSecond: 10 * patchRadioRate})
	groups[0].startPatch(2 * patchBytes)
	n.runFor(3 * time.Second)
	groups[1].startPatch(2 * patchBytes)
	// A link needs 1.8 s.
	checkAtMost(t, "the duration on the idle radio", groups[1].waitForPatch(2*patchBytes), 3*time.Second)
}

// Most rounds of samples lack the one robot whose path has no queue.
func TestManyRobotsOnAFullRadioDelayNoSingleRobotOnAnother(t *testing.T) {
	const crowdedRobotCount, size = 24, 4 * patchBytes
	// The robot's link needs 3.7 s, and 6.3 s at its share beside closures.
	for hasClosures, limit := range map[bool]time.Duration{false: 5700 * time.Millisecond, true: 8300 * time.Millisecond} {
		for seed := range uint64(3) {
			n, radio := newNetwork(t, seed+1), &bottleneck{bytesPerSecond: 100 * patchRadioRate}
			gateway := n.addNode("a-gateway", gatewayProfile)
			var crowded robotGroup
			for index := range crowdedRobotCount {
				robot := attachLeaf(n, fmt.Sprint("a-crowded", index), robotProfile, gateway)
				robot.bottlenecks = []*bottleneck{radio, robot.bottlenecks[0]}
				crowded.gateways, crowded.robots = append(crowded.gateways, gateway), append(crowded.robots, robot)
			}
			healthy := attachLeaf(n, "a-healthy", robotProfile, gateway)
			n.runFor(credit.ReclaimDelay + time.Second)
			if hasClosures {
				gateway.endpoint.bulk.limitedUntil = monotonic.Never
			}
			crowded.startPatch(size)
			n.runFor(300 * time.Millisecond)
			radio.bytesPerSecond = patchRadioRate
			n.runFor(3 * time.Second)
			gateway.startTransfer(healthy, Bulk, size)
			checkAtMost(t, "the duration on the idle radio", waitForTransfer(healthy, size, time.Minute), limit)
		}
	}
}

func TestReturnToAnOlderPatchAddsAtMostTwoSecondsToANewOne(t *testing.T) {
	measurePatch := func(hasReturn bool) time.Duration {
		radio := &bottleneck{bytesPerSecond: 2 * patchRadioRate}
		n, groups := newRobotGroups(t, radio, radio)
		var healthy robotGroup // It has one robot of each relay.
		for index := 0; index < groupRobotCount; index += groupRobotCount / patchRelayCount {
			healthy.gateways, healthy.robots = append(healthy.gateways, groups[0].gateways[index]), append(healthy.robots, groups[0].robots[index])
		}
		returning, publishedAt := groups[1], n.now
		healthy.startPatch(6 * patchBytes)
		healthy.waitForPatch(6 * patchBytes)
		if hasReturn {
			for index, gateway := range returning.gateways {
				link := gateway.findLink(returning.robots[index])
				gateway.sources[sourceKey{link, Bulk}] = &source{size: 6 * patchBytes, startedAt: publishedAt}
				link.Wake(Bulk)
				gateway.receiveAndFlush()
			}
		}
		n.runFor(1500 * time.Millisecond)
		for _, robot := range healthy.robots {
			robot.hasByte, robot.distinctChunkBytes = nil, 0
		}
		healthy.startPatch(2 * patchBytes)
		return healthy.waitForPatch(2 * patchBytes)
	}
	var symptom error
	if usual, actual := measurePatch(false), measurePatch(true); actual > usual+2*time.Second {
		symptom = fmt.Errorf("the patch took %v, and %v without the return", actual, usual)
	}
	knownbug.ExpectFailure(t, "tradio-02", symptom)
}

func TestWakeReleasesTheBlockOfAWaitingPatch(t *testing.T) {
	radio := &bottleneck{bytesPerSecond: patchRadioRate / 2}
	n, groups := newRobotGroups(t, radio, radio)
	groups[0].startPatch(2 * patchBytes)
	n.runFor(3 * time.Second)
	groups[1].startPatch(100 * patchBytes)
	n.runFor(time.Second)
	gateway, robot := groups[1].gateways[0], groups[1].robots[0]
	link := gateway.findLink(robot)
	blockEnd := gateway.sources[sourceKey{link, Bulk}].offset
	link.Wake(Bulk)
	gateway.receiveAndFlush()
	delay := n.waitUntil(time.Minute, "the next call of Produce", func() bool { return gateway.sources[sourceKey{link, Bulk}].offset > blockEnd })
	checkAtMost(t, "the wait for the next call of Produce", delay, 500*time.Millisecond)
}
