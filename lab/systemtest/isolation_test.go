package systemtest

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/node/relayrole"
	"github.com/kernwick/kernwick/lab/scenario"
	"github.com/kernwick/kernwick/lab/sim"
)

// newTraffic returns 50 messages a second to the first site's robots.
func newTraffic(gateway string, receivers ...string) *traffic {
	return &traffic{template: protocol.Publish{Size: 256}, gateway: gateway, interval: 20 * time.Millisecond, receivers: receivers}
}

func TestPausedRobotCostsNoMemoryAndLosesNothing(t *testing.T) {
	const messageCount, messageBytes = 5000, 1024
	publishBacklog := func(isPaused bool) (f *testFleet, ids []message.ID, resume func(), heapBytes int64) {
		before := measureHeap()
		f = startFleet(t, fleetOptions{robotClass: fastRobotClass, discardsLog: true})
		template := protocol.Publish{To: "name=" + robot2, Size: messageBytes, Priority: message.Normal}
		resume = f.injectFault(scenario.ActionPause, robot1)
		if isPaused {
			template.To = "name in (" + robot1 + "," + robot2 + ")"
		}
		ids = f.publishMany(messageCount, template)
		f.waitUntilDelivered(time.Minute, ids[messageCount-1], robot2)
		return f, ids, resume, measureHeap() - before
	}
	_, _, _, baselineBytes := publishBacklog(false)
	f, ids, resume, heapBytes := publishBacklog(true)
	t.Logf("heap: %d B if the messages do not target the paused robot, %d B if they do", baselineBytes, heapBytes)
	if limit := int64(messageCount * messageBytes / 2); heapBytes-baselineBytes > limit {
		t.Errorf("the paused target costs %d B, expected at most %d", heapBytes-baselineBytes, limit)
	}
	f.requirePeerState(ids[0], robot1, protocol.PeerPending, protocol.ReasonNone)
	resume()
	f.waitUntilComplete(time.Minute, ids[messageCount-1], ids[0])
	f.requireLog(formatIDs(ids...), robot1, robot2)
}

func TestExhaustedRetentionRejectsPublishesAndKeepsTheSafetyReserve(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{limits: protocol.Limits{MaxRetainedBytes: 100_000}})
	resume := f.injectFault(scenario.ActionPause, robot1)
	bulk := protocol.Publish{Size: 10_000, Priority: message.Bulk}
	ids := f.publishMany(9, bulk)
	f.requirePublishError(bulk, protocol.NoCapacity)
	ids = append(ids, f.publishMessage(protocol.Publish{}))
	resume()
	f.waitUntilComplete(settleTimeout, ids...)
	f.requireLog(formatIDs(ids...), robot1)
}

func TestSlowSubscriberDoesNotDelayOthers(t *testing.T) {
	t.Parallel()
	tests := map[string]func(*testFleet){
		"application stops reading": func(*testFleet) {},
		"process is paused":         func(f *testFleet) { f.injectFault(scenario.ActionPause, robot1) },
		"link is throttled": func(f *testFleet) {
			f.Apply(scenario.Fault{Action: scenario.ActionThrottle, BytesPerSecond: 2000}, robot1)
		},
	}
	for name, startFault := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{manualApplications: []string{robot1}})
			f.requireIsolation(newTraffic(f.selectGateway("s00"), robot2, robot3), 20*time.Second, func() { startFault(f) })
		})
	}
}

func TestFailedRelayOrLeaderAddsAtMostTwoSeconds(t *testing.T) {
	t.Parallel()
	faults := []scenario.Fault{
		{Action: scenario.ActionPause}, {Action: scenario.ActionKill}, {Action: scenario.ActionIsolate},
		{Action: scenario.ActionDiskFull}, {Action: sim.ActionFailSync}, {Action: scenario.ActionThrottle, BytesPerSecond: 6250},
	}
	for _, fault := range faults {
		for _, role := range []string{"leader", "follower", "relay"} {
			t.Run(string(fault.Action)+" "+role, func(t *testing.T) {
				t.Parallel()
				f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, relay: 1, robot: 16}"}})
				f.Run(5 * time.Second) // The robots settle on their preferred relays.
				leader, robots := f.findLeader("s00"), f.listNodes("s00-robot")
				followers := excludeNames(f.listNodes("s00-gateway"), leader)
				failing := map[string]string{"leader": leader, "follower": followers[0], "relay": "s00-relay-0000"}[role]
				if !slices.ContainsFunc(robots, func(name string) bool { return f.GetHealth(name).Primary == failing }) {
					t.Fatalf("%s serves no robot", failing)
				}
				f.requireIsolation(newTraffic(followers[1], robots...), 6*time.Second, func() { f.Apply(fault, failing) })
			})
		}
	}
}

func TestStreamThroughAGatewayWithSlowRepliesEnds(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{})
	f.injectFault(scenario.ActionPause, robot1)
	id := f.publishMessage(protocol.Publish{})
	followers := excludeNames(f.listNodes("s00-gateway"), f.findLeader("s00"))
	errs := map[string]*protocol.Error{}
	for _, gateway := range followers {
		f.Enter(gateway, func(now monotonic.Time, target *engine.Engine) {
			request := &protocol.Request{Operation: &protocol.StatusQuery{ID: id, Watch: true}}
			relayrole.Engine{Engine: target}.Call(now, "s00", request, func(response *protocol.Response) { errs[gateway] = response.Err })
		})
	}
	f.Run(time.Second)
	// Acknowledgements pass, so the link stays responsive while the replies wait behind a large one.
	slow, healthy := followers[0], followers[1]
	f.SetFilter(func(_, to *scenario.Node, data []byte) bool { return to.Name != slow || len(data) < 200 })
	f.publishMessage(protocol.Publish{Size: 1000})
	f.Enter(slow, func(now monotonic.Time, target *engine.Engine) {
		relayrole.Engine{Engine: target}.Call(now, "s00", &protocol.Request{Operation: &protocol.HealthQuery{}}, func(*protocol.Response) {})
	})
	f.waitUntil(1200*time.Millisecond, "the stream ends", func() bool { return errs[slow] != nil })
	f.Run(time.Second)
	if errs[slow].Code != protocol.Unavailable || errs[healthy] != nil {
		t.Errorf("the streams ended with %v and %v, expected Unavailable and no error", errs[slow], errs[healthy])
	}
}

func TestLeafThatLosesBothRelaysFindsAThird(t *testing.T) {
	t.Parallel()
	for _, action := range []scenario.Action{scenario.ActionKill, scenario.ActionPause} {
		t.Run(string(action), func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{sites: []string{"{gateway: 5, relay: 3, robot: 3}"}})
			f.Run(10 * time.Second)
			var relays []string
			f.SetFilter(func(from, to *scenario.Node, _ []byte) bool {
				if from.Name == robot1 && !slices.Contains(relays, to.Name) {
					relays = append(relays, to.Name)
				}
				return true
			})
			f.Run(2 * time.Second)
			f.SetFilter(nil)
			if len(relays) != 2 {
				t.Fatalf("%s has links to %v, expected a primary and a standby", robot1, relays)
			}
			gateway := excludeNames(f.listNodes("s00-gateway"), relays...)[0]
			f.requireIsolation(newTraffic(gateway, robot1, robot2, robot3), 4*time.Second, func() { f.injectFault(action, relays...) })
			f.waitUntilComplete(isolationLimit, f.publishMessage(protocol.Publish{}))
		})
	}
}

func TestRestartOfABusyGatewayDoesNotDelayAnotherSite(t *testing.T) {
	const gateway, outage = "s00-gateway-0000", 3 * time.Second
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 1, robot: 600}", defaultSite}, discardsLog: true})
	robots := f.listNodes("s00-robot")
	f.Run(5 * time.Second)
	stream := newTraffic("s01-gateway-0000", f.listNodes("s01-robot")...)
	stream.template.Sender, stream.template.To, stream.interval = "s01/orders", "class=robot", 250*time.Millisecond
	f.runTraffic(stream, time.Second)
	heapBytes := measureHeap()

	// retryCounts has the datagrams to the dead gateway in each 10 ms, once its links have lapsed.
	retryCounts := map[time.Duration]int{}
	f.requireIsolation(stream, 8*time.Second, func() {
		killedAt := f.Now()
		f.Schedule(outage, f.injectFault(scenario.ActionKill, gateway))
		f.SetFilter(func(from, to *scenario.Node, _ []byte) bool {
			if age := f.Now() - killedAt; from.IsRobot() && to.Name == gateway && age > 2*time.Second && age < outage {
				retryCounts[age.Truncate(10*time.Millisecond)]++
			}
			return true
		})
	})
	totalCount, peakCount := 0, 0
	for _, count := range retryCounts {
		totalCount, peakCount = totalCount+count, max(peakCount, count)
	}
	if totalCount == 0 || totalCount > 6*len(robots) || peakCount > len(robots)/5 {
		t.Errorf("%d robots retried %d times in 1 s and up to %d times in 10 ms, expected jittered backoff", len(robots), totalCount, peakCount)
	}
	f.waitUntil(settleTimeout, "every robot is back at its gateway with every message", func() bool {
		return !slices.ContainsFunc(robots, func(name string) bool {
			return len(f.ListHandoffs(name)) != len(stream.sentAt) || f.GetHealth(name).Primary != gateway
		})
	})
	if grownBytes := measureHeap(); grownBytes > heapBytes*3/2 {
		t.Errorf("the heap grew from %d B to %d B", heapBytes, grownBytes)
	}
}
