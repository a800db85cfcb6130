package systemtest

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestClosureOvertakesNormalMessagesOnAThrottledPath(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{})
	f.Apply(scenario.Fault{Action: scenario.ActionThrottle, BytesPerSecond: 32_000}, robot1)
	const warmUpCount, limit = 10, 150 * time.Millisecond
	for round := range 3 * warmUpCount {
		f.publishMany(2, protocol.Publish{Sender: "s00/updates", Priority: message.Normal, Size: 4000})
		f.Run(150 * time.Millisecond)
		closure := f.publishMessage(protocol.Publish{Sender: "s00/closures", Priority: message.Safety, Size: 100})
		delay := f.waitUntil(settleTimeout, "the closure is delivered", func() bool { return f.getPeer(closure, robot1).State == protocol.PeerDelivered })
		if round >= warmUpCount && delay > limit {
			t.Errorf("closure %d takes %v, expected at most %v", round, delay, limit)
		}
	}
}

func TestPathGetsItsFullRateWhenAThrottleEnds(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{robotClass: fastRobotClass})
	endThrottle := f.Apply(scenario.Fault{Action: scenario.ActionThrottle, BytesPerSecond: 32_000}, robot1)
	var last message.ID
	sendRound := func() {
		f.publishMessage(protocol.Publish{Sender: "s00/closures", Priority: message.Safety, Size: 100})
		f.Run(100 * time.Millisecond)
	}
	for range 30 {
		last = f.publishMessage(protocol.Publish{Sender: "s00/updates", Priority: message.Normal, Size: 8000})
		sendRound()
	}
	endThrottle()
	for range 10 {
		sendRound()
	}
	f.requirePeerState(last, robot1, protocol.PeerDelivered, 0)
}
