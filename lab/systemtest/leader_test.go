package systemtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/node/relayrole"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/lab/scenario"
)

// streamEndLimit is the probe's timeout of 600 ms, and two ticks of a gateway.
const streamEndLimit = 700 * time.Millisecond

// statusStream is a watch of one message through one gateway.
type statusStream struct {
	eventCount int
	err        *protocol.Error
}

func (s *statusStream) isUnavailable() bool {
	return s.err != nil && s.err.Code == protocol.Unavailable
}

func (f *testFleet) openStatusStream(gateway string, id message.ID) *statusStream {
	stream := &statusStream{}
	f.Enter(gateway, func(now monotonic.Time, target *engine.Engine) {
		request := &protocol.Request{Operation: &protocol.StatusQuery{ID: id, Watch: true}}
		relayrole.Engine{Engine: target}.Call(now, id.Sender.Site(), request, func(response *protocol.Response) {
			stream.eventCount, stream.err = stream.eventCount+1, response.Err
		})
	})
	return stream
}

// publishPendingMessage returns a message whose streams do not end by themselves.
func (f *testFleet) publishPendingMessage() message.ID {
	f.injectFault(scenario.ActionPause, robot1)
	return f.publishMessage(protocol.Publish{})
}

func TestStreamThroughAnIsolatedLeaderEndsAndOthersOutlastTheElection(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{})
	id, leader := f.publishPendingMessage(), f.findLeader("s00")
	isolated, healthy := f.openStatusStream(leader, id), f.openStatusStream(excludeNames(f.listNodes("s00-gateway"), leader)[1], id)
	f.Run(2 * time.Second)
	if isolated.err != nil {
		t.Fatalf("the stream of a healthy leader ended with %v", isolated.err)
	}
	f.injectFault(scenario.ActionIsolate, leader)
	f.waitUntil(streamEndLimit, "the stream of the isolated leader ends", isolated.isUnavailable)
	f.Run(2 * time.Second)
	if healthy.err != nil {
		t.Errorf("the stream of a follower ended with %v", healthy.err)
	}
}

func TestStreamTimeoutIncludesTheTimeWithoutALeader(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{})
	id := f.publishPendingMessage()
	isolated := excludeNames(f.listNodes("s00-gateway"), f.findLeader("s00"))[1]
	f.injectFault(scenario.ActionIsolate, isolated)
	// The gateway has then just lost its leader, so the 750 ms for finding another one end later than the ping's timeout.
	f.Run(320 * time.Millisecond)
	stream := f.openStatusStream(isolated, id)
	f.waitUntil(streamEndLimit, "the stream ends", stream.isUnavailable)
}

func TestStreamOfADistantLedgerStaysOpen(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite}, wanLatency: 330 * time.Millisecond})
	id := f.publishPendingMessage()
	f.Run(5 * time.Second)
	stream := f.openStatusStream("s01-gateway-0000", id)
	f.Run(5 * time.Second)
	if stream.eventCount == 0 || stream.err != nil {
		t.Errorf("the stream has %d events and error %v, expected events and no error", stream.eventCount, stream.err)
	}
}

// startSerialPublisher keeps one publish of size bytes in flight through gateway, as a sender does.
func (f *testFleet) startSerialPublisher(gateway string, sender message.Sender, size uint32) {
	publish := f.buildPublish(protocol.Publish{Sender: sender, To: "name=" + robot1, Size: size})
	f.Enter(gateway, func(now monotonic.Time, target *engine.Engine) {
		relayrole.Engine{Engine: target}.Call(now, sender.Site(), &protocol.Request{Operation: publish}, func(*protocol.Response) {
			f.Schedule(10*time.Millisecond, func() { f.startSerialPublisher(gateway, sender, size) })
		})
	})
}

// Senders that wait for their answers keep the queue of a throttled leader short and constant.
func TestOnlyALeaderWithAStandingQueueOfItsOwnIsReplaced(t *testing.T) {
	t.Parallel()
	for _, isLeaderThrottled := range []bool{true, false} {
		t.Run(fmt.Sprint("leader is throttled: ", isLeaderThrottled), func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{robotClass: fastRobotClass})
			leader := f.findLeader("s00")
			followers := excludeNames(f.listNodes("s00-gateway"), leader)
			for index := range 8 {
				f.startSerialPublisher(followers[0], message.Sender(fmt.Sprint("s00/orders-", index)), 1024)
			}
			f.Run(time.Second)
			throttled := followers[1]
			if isLeaderThrottled {
				throttled = leader
			}
			f.Apply(scenario.Fault{Action: scenario.ActionThrottle, BytesPerSecond: 500_000}, throttled)
			f.faultCounts[throttled]++ // findLeader must ask a gateway that can answer.
			f.Run(time.Second)
			if actual := f.findLeader("s00"); (actual != leader) != isLeaderThrottled {
				t.Errorf("%s leads 1 s after %s was throttled, and %s led before", actual, throttled, leader)
			}
		})
	}
}

func TestLeaderThatIsShortOfCPUTimeIsNotTakenForCongested(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{robotClass: fastRobotClass})
	leader := f.findLeader("s00")
	for index := range 8 {
		f.startSerialPublisher(excludeNames(f.listNodes("s00-gateway"), leader)[0], message.Sender(fmt.Sprint("s00/orders-", index)), 1024)
	}
	f.Run(time.Second)
	for range 100 {
		resume := f.injectFault(scenario.ActionPause, leader)
		f.Run(45 * time.Millisecond)
		resume()
		f.Run(200 * time.Microsecond)
	}
	if count := f.countLogLines(leader, "its link is congested"); count > 0 {
		t.Errorf("%s resigned %d times because of its link", leader, count)
	}
}

func TestAnotherSiteFindsTheSuccessorOfAThrottledLeader(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite}, robotClass: fastRobotClass})
	f.Run(5 * time.Second)
	leader := f.findLeader("s01")
	stream := newTraffic(excludeNames(f.listNodes("s01-gateway"), leader)[0], robot1, robot2, robot3)
	stream.template.Sender, stream.template.Size = "s01/orders", 1024
	f.requireIsolation(stream, 5*time.Second, func() {
		f.Apply(scenario.Fault{Action: scenario.ActionThrottle, BytesPerSecond: 16_000}, leader)
	})
}

func TestRestartedVoterCountsWithinASecond(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"same", "old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{robotClass: fastRobotClass})
			leader := f.findLeader("s00")
			followers := excludeNames(f.listNodes("s00-gateway"), leader)
			stream := newTraffic(followers[0], robot1, robot2, robot3)
			f.runTraffic(stream, time.Second)
			disks := map[string]*store.MemFS{"old": f.GetDisk(followers[1]).Clone(), "empty": store.NewMemFS()}
			f.runTraffic(stream, 10*time.Second)
			restart := f.injectFault(scenario.ActionKill, followers[1])
			if disks[disk] != nil {
				f.SetDisk(followers[1], disks[disk])
			}
			f.runTraffic(stream, 2*time.Second)
			restart()
			t.Log("admitted after", f.waitUntil(time.Second, "the voter is admitted", func() bool {
				voters := f.mustCall("s00", protocol.Request{Operation: &protocol.HealthQuery{}}).Health.Voters
				return !slices.ContainsFunc(voters, func(voter protocol.VoterHealth) bool { return !voter.Reachable || voter.Recovering })
			}))
			f.injectFault(scenario.ActionPause, leader)
			f.requireConfirmedWithin(isolationLimit, protocol.Publish{})
		})
	}
}
