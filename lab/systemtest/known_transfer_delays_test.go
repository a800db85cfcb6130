package systemtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

const (
	// patchTimeout bounds the wait for a payload that a known bug delays.
	patchTimeout = 2 * time.Minute
	// The backlog of a returning peer has one delta of missedChangeBytes from each of missedSeriesCount senders.
	missedSeriesCount, missedChangeBytes = 12, 450_000
)

// patchFleet publishes `bulk` versions, each of which replaces the first bytes of its sender's previous one.
type patchFleet struct {
	*testFleet
	payloads map[message.Sender][]byte
}

func startPatchFleet(t *testing.T, options fleetOptions) *patchFleet {
	options.robotClass, options.discardsLog = fastRobotClass, true
	return &patchFleet{testFleet: startFleet(t, options), payloads: map[message.Sender][]byte{}}
}

func (f *patchFleet) publishPatch(sender message.Sender, to string, changedBytes int) message.ID {
	previous := f.payloads[sender]
	f.payloads[sender] = slices.Concat(f.generatePayload(changedBytes), previous[min(changedBytes, len(previous)):])
	return f.publishMessage(protocol.Publish{Sender: sender, To: to, Priority: message.Bulk, Subject: fmt.Sprint("map@", len(f.digests)), Payload: f.payloads[sender]})
}

func (f *patchFleet) publishMissedSeries(to string, changedBytes int) (ids []message.ID) {
	for index := range missedSeriesCount {
		ids = append(ids, f.publishPatch(message.Sender(fmt.Sprint("s00/map", index)), to, changedBytes))
	}
	return ids
}

// measureCompletion returns the time from now until id is complete.
func (f *testFleet) measureCompletion(id message.ID) time.Duration {
	startedAt := f.Now()
	f.waitUntilComplete(patchTimeout, id)
	return f.Now() - startedAt
}

// findDelayBesideReturn returns an error if a peer that returns to a backlog of deltas delays the patches to liveTargets beyond P5.
func (f *patchFleet) findDelayBesideReturn(absentTargets, liveTargets string, liveChangeBytes int, startFault func() (undo func()), doesReturn bool) error {
	const liveSender = "s00/live"
	f.waitUntilComplete(patchTimeout, append(f.publishMissedSeries(absentTargets, versionBytes), f.publishPatch(liveSender, liveTargets, versionBytes))...)
	f.Run(3 * time.Second)
	undo := startFault()
	f.Run(4 * time.Second)
	f.publishMissedSeries(absentTargets, missedChangeBytes)
	baseline := f.measureCompletion(f.publishPatch(liveSender, liveTargets, liveChangeBytes))
	if doesReturn {
		undo()
	}
	for deadline := f.Now() + 15*time.Second; f.Now() < deadline; f.Run(500 * time.Millisecond) {
		if latency := f.measureCompletion(f.publishPatch(liveSender, liveTargets, liveChangeBytes)); latency > baseline+isolationLimit {
			return fmt.Errorf("a patch to %s took %v, and %v before the return", liveTargets, latency, baseline)
		}
	}
	return nil
}

func TestReturningSiteDelaysNoDeltaToAnotherSite(t *testing.T) {
	expectFailureOnlyWithTrigger(t, "delivery-10", func(doesReturn bool) error {
		f := startPatchFleet(t, fleetOptions{sites: []string{"{gateway: 3}", "{gateway: 1, scanner: 1}", "{gateway: 1, scanner: 1}"}})
		cutOff := func() func() { return newArtifactFleet(f.testFleet).cutOffSite("s02") }
		return f.findDelayBesideReturn("site=s02,class=scanner", "site=s01,class=scanner", 200_000, cutOff, doesReturn)
	})
}

func TestReturningRobotDelaysNoDeltaToAnotherRobot(t *testing.T) {
	expectFailureOnlyWithTrigger(t, "delivery-11", func(doesReturn bool) error {
		f := startPatchFleet(t, fleetOptions{sites: []string{"{gateway: 1, robot: 3}"}})
		pause := func() func() { return f.injectFault(scenario.ActionPause, robot1) }
		return f.findDelayBesideReturn("name="+robot1, "class=robot,name!="+robot1, 1000, pause, doesReturn)
	})
}

func TestSafetyMessagePromotesTheDeltaOfItsSender(t *testing.T) {
	expectFailureOnlyWithTrigger(t, "delivery-05", func(hasBase bool) error {
		// The whole payload takes a robot 0.84 s.
		const sender, limit = "s00/maps", 1600 * time.Millisecond
		f := startPatchFleet(t, fleetOptions{sites: []string{"{gateway: 1, robot: 20}"}})
		changedBytes := versionBytes
		if hasBase {
			changedBytes = versionBytes * 2 / 5
		}
		f.waitUntilComplete(patchTimeout, f.publishPatch(sender, firstRobots, versionBytes))
		f.Run(3 * time.Second)
		f.publishPatch(sender, firstRobots, changedBytes)
		f.Run(100 * time.Millisecond)
		latency := f.measureCompletion(f.publishMessage(protocol.Publish{Sender: sender}))
		if latency > limit {
			return fmt.Errorf("a safety message took %v behind a patch with %d new bytes", latency, changedBytes)
		}
		return nil
	})
}

func TestSlowDeviceKeepsItsDelta(t *testing.T) {
	expectFailureOnlyWithTrigger(t, "delivery-08", func(isSlow bool) error {
		const sender, changedBytes = "s00/maps", 400_000
		f := startPatchFleet(t, fleetOptions{sites: []string{"{gateway: 1, robot: 1}"}})
		f.waitUntilComplete(patchTimeout, f.publishPatch(sender, firstRobots, versionBytes))
		f.Run(3 * time.Second)
		// The delta takes over 2 minutes only at the lower rate.
		throttle := scenario.Fault{Action: scenario.ActionThrottle, BytesPerSecond: 7500}
		if isSlow {
			throttle.BytesPerSecond = 2500
		}
		f.Apply(throttle, robot1)
		previousBytes := f.GetCounters(robot1).PayloadBytes
		f.payloads[sender] = slices.Concat(f.generatePayload(changedBytes), f.payloads[sender][changedBytes:])
		id := f.publishMessage(protocol.Publish{Sender: sender, Priority: message.Bulk, Subject: "map@last", Payload: f.payloads[sender], Retention: time.Hour})
		for deadline := f.Now() + 20*time.Minute; f.getStatus(id).Outcome != protocol.OutcomeComplete; f.Run(5 * time.Second) {
			if receivedBytes := f.GetCounters(robot1).PayloadBytes - previousBytes; receivedBytes > changedBytes*5/4 {
				return fmt.Errorf("%s has received %d bytes for a delta of %d, and still lacks the version", robot1, receivedBytes, changedBytes)
			} else if f.Now() > deadline {
				t.Fatalf("%s has received only %d bytes", robot1, receivedBytes)
			}
		}
		return nil
	})
}

func TestSmallBacklogDoesNotWaitForTheLargeMessagesOfAnotherSender(t *testing.T) {
	expectFailureOnlyWithTrigger(t, "disks-11", func(hasLargeMessages bool) error {
		f := startPatchFleet(t, fleetOptions{sites: []string{"{gateway: 1, robot: 1}"}})
		restart := f.injectFault(scenario.ActionKill, robot1)
		smallIDs := f.publishMany(30, protocol.Publish{Priority: message.Normal, Size: 900})
		if hasLargeMessages {
			f.publishMany(150, protocol.Publish{Sender: "s00/maps", Priority: message.Normal, Size: 200_000})
		}
		f.Run(6 * time.Second) // A message is catch-up traffic from an age of 5 s.
		restart()
		if latency := f.measureCompletion(smallIDs[len(smallIDs)-1]); latency > 5*time.Second {
			return fmt.Errorf("30 messages of 900 bytes took %v", latency)
		}
		return nil
	})
}

func TestSitesLeaveAThrottledGatewayOfTheOrigin(t *testing.T) {
	expectFailureOnlyWithTrigger(t, "tcore-08", func(isThrottled bool) error {
		f := startPatchFleet(t, fleetOptions{sites: []string{"{gateway: 3}", "{gateway: 1}", "{gateway: 1}"}, wanRate: "1Gbit"})
		template := protocol.Publish{Sender: "s00/maps", To: "site in (s01,s02)", Priority: message.Normal, Size: 4_000_000}
		baseline := f.measureCompletion(f.publishMessage(template))
		// The source of a pull depends on the payload's digest.
		for _, gateway := range slices.Repeat(f.listNodes("s00-gateway"), 4) {
			id, undo := f.publishMessage(template), func() {}
			if isThrottled {
				undo = f.Apply(scenario.Fault{Action: scenario.ActionThrottle, BytesPerSecond: 750_000}, gateway)
			}
			if latency := f.measureCompletion(id); latency > baseline+isolationLimit {
				return fmt.Errorf("a patch took %v while %s had 6 Mbit/s, and %v before", latency, gateway, baseline)
			}
			undo()
			f.Run(3 * time.Second)
		}
		return nil
	})
}
