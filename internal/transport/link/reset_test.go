package link

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/datagram"
	"github.com/kernwick/kernwick/internal/transport/link/handshake"
)

func TestPeerReconnectsToARestartedRelayBeforeItsLeaseLapses(t *testing.T) {
	for _, class := range []profile{gatewayProfile, robotProfile} {
		t.Run(fmt.Sprint(class.role), func(t *testing.T) {
			n, gateway, dialer := newAttachedPair(t, 1, class)
			gateway.startTransfer(dialer, Bulk, 1<<30)
			n.runFor(300 * time.Millisecond)
			gateway.restart()
			dialer.sendMessage(gateway, Control, []byte("receipt"))
			delay := n.waitUntil(2*credit.Lease, "a new link", func() bool { return gateway.findLink(dialer) != nil })
			checkAtMost(t, "time to reconnect", delay, 200*time.Millisecond)
			checkDelivery(dialer, gateway)
		})
	}
}

func TestFalseResetDoesNotCloseALink(t *testing.T) {
	n, gateway, robot := newAttachedPair(t, 1, robotProfile)
	n.isDropped = func(from, _ *node, data []byte) bool {
		if from == robot && !IsHandshake(data) {
			n.transmit(gateway, datagram.Datagram{Address: robot.address, Data: data[:resetBytes]})
		}
		return IsHandshake(data)
	}
	n.runFor(5 * time.Second)
	checkEqual(t, "closed links", robot.downCount, 0)
}

func TestResetsAreBoundedAndNeverAnswerAReset(t *testing.T) {
	for size, expectedCount := range map[int]int{resetBytes: 0, 100: int(5 * time.Second / resetInterval)} {
		n := newNetwork(t, 1)
		gateway, sender := n.addNode("a", gatewayProfile), n.addNode("b", gatewayProfile)
		sender.isPaused = true
		packet := make([]byte, size)
		packet[0] = handshake.TypePacket
		for range 5000 {
			n.transmit(sender, datagram.Datagram{Address: gateway.address, Data: packet})
			n.runFor(time.Millisecond)
		}
		checkEqual(t, "resets", len(sender.socket), expectedCount)
	}
}
