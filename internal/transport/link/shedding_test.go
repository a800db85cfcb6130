package link

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/transport/datagram"
	"github.com/kernwick/kernwick/internal/transport/health"
)

// The network checks the robot's buffer while the shed link's last packets take their whole lifetime.
func TestShedLinkFreesItsWindowWithoutLearningOfTheRevocation(t *testing.T) {
	class := robotProfile
	class.loss = 0
	n, primary, robot := newAttachedPair(t, 1, class)
	standby := n.addNode("b-gateway", gatewayProfile)
	successor, _ := n.connect(robot, standby)
	primary.startTransfer(robot, Normal, 1<<30)
	n.runFor(time.Second)
	n.isLate = func(from *node) bool { return from == primary }
	n.runFor(100 * time.Millisecond)
	n.isLate, n.isDropped = nil, func(_, to *node, _ []byte) bool { return to == primary }
	n.runFor(health.CongestionHold)
	for _, peer := range []string{"", "first", "second"} {
		primary.endpoint.LocalCongestion().RecordRoundTrip(n.now, health.RoundTrip{Relay: peer, QueueingDelay: time.Second, IsLocal: true})
	}
	primary.sendMessage(robot, Control, []byte{1})
	former := robot.findLink(primary)
	former.SetPreferred(false)
	successor.SetPreferred(true)
	standby.startTransfer(robot, Normal, 1<<30)
	n.runFor(datagram.MaxLifetime)
	wasConfirmed := former.account.IsConfirmed()
	n.runFor(50 * time.Millisecond)
	if wasConfirmed || !former.account.IsConfirmed() {
		t.Errorf("IsConfirmed is %t after the packet lifetime and %t 50 ms later, expected false and true", wasConfirmed, former.account.IsConfirmed())
	}
}
