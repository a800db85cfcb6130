package link

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// newLosslessPair returns a gateway and a robot whose link is idle, and stays so for 100 ms.
func newLosslessPair(t *testing.T) (n *network, gateway, robot *node) {
	class := robotProfile
	class.loss, class.jitter = 0, 0
	n, gateway, robot = newAttachedPair(t, 1, class)
	for _, pair := range [][2]*node{{gateway, robot}, {robot, gateway}} {
		pair[0].findLink(pair[1]).SendNote([]byte{1}, NoteEliciting)
		pair[0].receiveAndFlush()
	}
	n.runFor(100 * time.Millisecond)
	robot.arrivalWakeCount, gateway.arrivalWakeCount = 0, 0
	return n, gateway, robot
}

func sendMessages(from, to *node, class Class, count int) {
	for range count {
		from.findLink(to).Send(class, testPayload[:closureBytes])
	}
	from.receiveAndFlush()
}

func TestBurstWakesALeafOnceAndWithoutAProbe(t *testing.T) {
	for count := 1; count <= 40; count++ {
		n, gateway, robot := newLosslessPair(t)
		sendMessages(gateway, robot, Normal, count)
		n.waitUntil(time.Second, "the whole burst", func() bool { return len(robot.messages[Normal]) == count })
		if probeCount := gateway.endpoint.Counters().ProbeTimeouts; probeCount > 0 || count <= 10 && robot.arrivalWakeCount != 1 {
			t.Errorf("a burst of %d messages took %d probes and %d wake-ups", count, probeCount, robot.arrivalWakeCount)
		}
	}
}

func TestSafetyDataIsNeverQuiet(t *testing.T) {
	n, gateway, robot := newLosslessPair(t)
	sendMessages(gateway, robot, Safety, 3)
	n.runFor(robot.latency + 2*time.Millisecond)
	if len(robot.messages[Safety]) == 0 {
		t.Error("the first closure waited for a later datagram")
	}
}

func TestProbeWakesALeafWhoseLastDatagramWasLost(t *testing.T) {
	n, gateway, robot := newLosslessPair(t)
	sentCount := 0
	n.isDropped = func(*node, *node, []byte) bool { sentCount++; return sentCount == 3 }
	sendMessages(gateway, robot, Normal, 3)
	n.waitUntil(150*time.Millisecond, "the whole burst", func() bool { return len(robot.messages[Normal]) == 3 })
}

func TestDeferAckPostponesOnlyAWindowRequestWithoutALoss(t *testing.T) {
	for _, test := range []struct {
		class                Class
		hasLoss, isPostponed bool
	}{{Normal, false, true}, {Normal, true, false}, {Safety, false, false}} {
		n, gateway, robot := newLosslessPair(t)
		sentCount := 0
		n.isDropped = func(*node, *node, []byte) bool { sentCount++; return test.hasLoss && sentCount == 1 }
		gateway.sendMessage(robot, Control, []byte{1})
		wasRequested, isPostponed := false, false
		robot.handleMessage = func(link *Link, _ Class, _ []byte) error {
			if link.ackDueAt <= n.now && !wasRequested {
				link.DeferAck(n.now)
				wasRequested, isPostponed = true, link.ackDueAt > n.now && link.ackDueAt != monotonic.Never
			}
			return nil
		}
		sendMessages(gateway, robot, test.class, 20)
		n.runFor(30 * time.Millisecond)
		if !wasRequested || isPostponed != test.isPostponed {
			t.Errorf("%+v: wasRequested is %t and isPostponed is %t", test, wasRequested, isPostponed)
		}
	}
}
