package systemtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/lab/scenario"
)

const (
	versionBytes = 1 << 20
	// maxDeltaBytes is what a change of 2% may cost.
	maxDeltaBytes = versionBytes * 3 / 100
)

// versionSeries publishes the versions of one map to every robot.
type versionSeries struct {
	*testFleet
	sender  message.Sender
	current []byte
	log     []string
}

// startSeries returns once every robot has committed the first version.
func startSeries(t *testing.T, sender message.Sender, options fleetOptions) *versionSeries {
	options.robotClass = fastRobotClass
	s := &versionSeries{testFleet: startFleet(t, options), sender: sender}
	s.waitUntilComplete(settleTimeout, s.publishVersion(s.generatePayload(versionBytes)))
	s.Run(3 * time.Second)
	return s
}

func (s *versionSeries) publishVersion(data []byte) message.ID {
	id := s.publishMessage(protocol.Publish{Sender: s.sender, To: "class=robot", Priority: message.Bulk, Subject: fmt.Sprint("map@", len(s.log)), Payload: data})
	s.current, s.log = data, append(s.log, id.String())
	return id
}

// publishChange inserts 2% of new bytes, and removes as many at the end.
func (s *versionSeries) publishChange() message.ID {
	return s.publishVersion(slices.Insert(slices.Clone(s.current), versionBytes/3, s.generatePayload(versionBytes/50)...)[:versionBytes])
}

// measureBytes returns the payload bytes that each node receives until the message of publish is complete.
func (s *versionSeries) measureBytes(publish func() message.ID) map[string]uint64 {
	counts := map[string]uint64{}
	for _, name := range s.listNodes("") {
		counts[name] -= s.GetCounters(name).PayloadBytes
	}
	s.waitUntilComplete(settleTimeout, publish())
	for _, name := range s.listNodes("") {
		counts[name] += s.GetCounters(name).PayloadBytes
	}
	return counts
}

func TestOnlyARobotWithTheCapabilityAndTheBaseGetsADelta(t *testing.T) {
	t.Parallel()
	s := startSeries(t, "s00/maps", fleetOptions{configure: func(config *engine.Config, _ *fleet.Authority) {
		config.RefusesPayloadDeltas = config.Credentials.Certificate.Name == robot2
	}})
	s.cutPower(robot3)()
	s.waitUntilReady(robot3)
	counts := s.measureBytes(s.publishChange)
	if counts[robot1] > maxDeltaBytes || counts[robot3] > maxDeltaBytes || counts[robot2] < versionBytes {
		t.Errorf("the payload bytes are %v, expected the whole version only for %s", counts, robot2)
	}
	s.requireLog(s.log, robot1, robot2, robot3)
	var encodedCount uint64
	for _, gateway := range s.listNodes("s00-gateway") {
		encodedCount += s.GetCounters(gateway).EncodedDeltaCount
	}
	if encodedCount == 0 || encodedCount > 3 || s.GetCounters(robot1).RebuildCount != 1 {
		t.Errorf("3 gateways encoded %d deltas, and %s has the counters %+v", encodedCount, robot1, s.GetCounters(robot1))
	}
}

func TestUnrelatedVersionTravelsWhole(t *testing.T) {
	t.Parallel()
	s := startSeries(t, "s01/maps", fleetOptions{sites: []string{defaultSite, "{gateway: 3}"}})
	counts := s.measureBytes(func() message.ID { return s.publishVersion(s.generatePayload(versionBytes)) })
	if counts[robot1] < versionBytes || counts[robot1] > versionBytes*11/10 {
		t.Errorf("%s got %d payload bytes, expected %d", robot1, counts[robot1], versionBytes)
	}
	s.requireLog(s.log, robot1, robot2, robot3)
}

func TestWANAndRelaysCarryOnlyTheDelta(t *testing.T) {
	t.Parallel()
	const relay = "s00-slowrelay-0000"
	s := startSeries(t, "s01/maps", fleetOptions{sites: []string{"{gateway: 3, slowrelay: 1, robot: 3}", "{gateway: 3}"}})
	s.pinRelay(robot1, relay)
	for range 3 {
		wanBytes := s.countWANBytes("s00")
		counts := s.measureBytes(s.publishChange)
		if wanBytes = s.countWANBytes("s00") - wanBytes; max(wanBytes, counts[robot1], counts[robot2], counts[relay]) > maxDeltaBytes {
			t.Fatalf("%d payload bytes crossed the WAN, and the nodes got %v; expected at most %d", wanBytes, counts, maxDeltaBytes)
		}
		s.Run(time.Second)
	}
	s.requireLog(s.log, robot1, robot2, robot3)
}

func TestVersionArrivesWhenAnyGatewayFailsDuringItsDelta(t *testing.T) {
	t.Parallel()
	s := startSeries(t, "s01/maps", fleetOptions{sites: []string{defaultSite, "{gateway: 3}"}})
	for _, delayMillis := range []int{30, 70, 90, 120} {
		for _, gateway := range append(s.listNodes("s00-gateway"), s.findLeader("s01")) {
			id := s.publishChange()
			s.Run(time.Duration(delayMillis) * time.Millisecond)
			restart := s.injectFault(scenario.ActionKill, gateway)
			s.waitUntilComplete(isolationLimit+time.Second, id) // A robot needs 1 s for the whole version.
			restart()
			s.Run(settleTimeout)
		}
	}
	s.requireLog(s.log, robot1, robot2, robot3)
}

func TestArtifactVersionReachesAnotherSiteAndItsRobotsAsADelta(t *testing.T) {
	t.Parallel()
	f := newArtifactFleet(startFleet(t, fleetOptions{sites: twoArtifactSites, robotClass: fastRobotClass}))
	data := f.generatePayload(versionBytes)
	for index, name := range []string{"v1", "v2", "v3"} {
		wanBytes, robotBytes := f.countWANBytes("s01"), f.GetCounters(otherSiteRobot).PayloadBytes
		data = slices.Concat(f.generatePayload(versionBytes/50), data)
		operation := f.buildVersion(name, 1)
		operation.Payload, operation.Version.Size, operation.Version.Digest = data, uint32(len(data)), message.ComputeDigest(data)
		f.versionsByDigest[operation.Version.Digest.String()] = name
		f.callOrigin(operation)
		f.assignVersion("all", name, allRobots)
		f.waitUntilCurrent(settleTimeout, name, robot1, otherSiteRobot)
		wanBytes, robotBytes = f.countWANBytes("s01")-wanBytes, f.GetCounters(otherSiteRobot).PayloadBytes-robotBytes
		if index > 0 && max(wanBytes, robotBytes) > maxDeltaBytes {
			t.Errorf("%s took %d bytes on the WAN and %d to a robot, expected at most %d", name, wanBytes, robotBytes, maxDeltaBytes)
		}
		f.Run(3 * time.Minute) // Relays delete their unreferenced payloads meanwhile.
	}
	f.requireHandedVersions("v1 v2 v3", robot1, otherSiteRobot)
}
