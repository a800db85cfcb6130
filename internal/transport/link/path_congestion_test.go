package link

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/transport/credit"
)

// measureBacklog throttles the path from one gateway to another site to 128 Kbit/s, and that of its neighbor too if isShared.
// It sends 40 KB/s for 10 s, and returns the most messages that were in transit at once.
func measureBacklog(t *testing.T, isShared bool) (maxBacklog int, hasTunnelled bool) {
	n := newNetwork(t, 1)
	remoteProfile := gatewayProfile
	remoteProfile.latency = 20 * time.Millisecond
	sender, neighbor, receiver := n.addNode("a-0", gatewayProfile), n.addNode("a-1", gatewayProfile), n.addNode("b-0", remoteProfile)
	n.connect(sender, neighbor)
	n.connect(neighbor, receiver)
	link, _ := n.connect(sender, receiver)
	n.runFor(credit.ReclaimDelay)
	throttle := &bottleneck{bytesPerSecond: 16_000}
	receiver.pathBottlenecks = map[*node]*bottleneck{sender: throttle}
	if isShared {
		receiver.pathBottlenecks[neighbor] = throttle
	}
	n.isDropped = func(from, to *node, _ []byte) bool {
		return to.pathBottlenecks[from] != nil && throttle.idleAt.Sub(n.now) > 200*time.Millisecond
	}
	for sentCount := range 400 {
		maxBacklog = max(maxBacklog, sentCount-len(receiver.messages[Safety]))
		hasTunnelled = hasTunnelled || link.path.isTunnel()
		sender.sendMessage(receiver, Safety, testPayload[:1000])
		n.runFor(25 * time.Millisecond)
	}
	return maxBacklog, hasTunnelled
}

func TestLinkTunnelsAroundAThrottledWANPath(t *testing.T) {
	if maxBacklog, _ := measureBacklog(t, false); maxBacklog > 40 {
		t.Errorf("up to %d messages were in transit, expected at most the 40 of one second", maxBacklog)
	}
}

func TestLinkStaysDirectOnACongestedSharedWAN(t *testing.T) {
	_, hasTunnelled := measureBacklog(t, true)
	checkEqual(t, "the link has used a tunnel", hasTunnelled, false)
}
