package systemtest

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

// policeNode drops the datagrams of name that exceed bytesPerSecond and a burst of 20 ms, in each direction. It delays none.
func (f *testFleet) policeNode(name string, bytesPerSecond int) {
	idleAt := map[bool]time.Duration{}
	f.SetFilter(func(from, to *scenario.Node, data []byte) bool {
		isOutbound := from.Name == name
		if !isOutbound && to.Name != name {
			return true
		}
		if idleAt[isOutbound]-f.Now() > 20*time.Millisecond {
			return false
		}
		idleAt[isOutbound] = max(idleAt[isOutbound], f.Now()) + time.Duration(len(data))*time.Second/time.Duration(bytesPerSecond)
		return true
	})
}

// measureDelayOfLeaderFault returns the latency that a fault of the sender's leader adds for the robots of another site.
func measureDelayOfLeaderFault(t *testing.T, startFault func(f *testFleet, leader string)) time.Duration {
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, "{gateway: 3}"}})
	leader, gateways := f.findLeader("s01"), f.listNodes("s01")
	stream := &traffic{
		template: protocol.Publish{Sender: "s01/orders", Priority: message.Normal},
		gateway:  gateways[0], interval: 25 * time.Millisecond, receivers: f.listNodes("s00-robot"),
	}
	if stream.gateway == leader {
		stream.gateway = gateways[1]
	}
	baseline := f.runTraffic(stream, time.Second)
	startFault(f, leader)
	return f.runTraffic(stream, 15*time.Second) - baseline
}

func TestThrottledLeaderWithoutAQueueAddsAtMostTwoSeconds(t *testing.T) {
	t.Parallel()
	for _, bytesPerSecond := range []int{150_000, 175_000, 200_000, 225_000} {
		if delay := measureDelayOfLeaderFault(t, func(f *testFleet, leader string) { f.policeNode(leader, bytesPerSecond) }); delay > isolationLimit {
			t.Errorf("a limit of %d bytes/s added %v", bytesPerSecond, delay)
		}
	}
}

func TestThrottledLeaderWithAQueueAddsAtMostTwoSecondsForAnotherSite(t *testing.T) {
	t.Parallel()
	delay := measureDelayOfLeaderFault(t, func(f *testFleet, leader string) {
		f.Apply(scenario.Fault{Action: scenario.ActionThrottle, BytesPerSecond: 175_000}, leader)
	})
	if delay > isolationLimit {
		t.Errorf("the throttle added %v, expected at most %v", delay, isolationLimit)
	}
}
