package link

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/datagram"
)

func TestSuccessorGetsTheWindowOfASilentBusyPrimaryBeforeItsLeaseLapses(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		n, primary, robot := newAttachedPair(t, 1, robotProfile)
		standby := n.addNode("b-gateway", gatewayProfile)
		successor, _ := n.connect(robot, standby)
		primary.startTransfer(robot, Normal, 1<<30)
		n.runFor(time.Second)
		former := robot.findLink(primary)
		primary.isPaused = true
		silence := n.now.Sub(former.lastReceivedAt)
		former.SetPreferred(false)
		successor.SetPreferred(true)
		if isClosed {
			former.Close(n.now, "test")
		}
		standby.startTransfer(robot, Normal, 1<<30)
		delay := n.waitUntil(credit.ReclaimDelay+time.Second, "a large window", func() bool { return successor.account.Grant().Window > 30<<10 })
		if silence+delay < credit.FullWindowReclaimDelay || delay > credit.FullWindowReclaimDelay+100*time.Millisecond {
			t.Errorf("isClosed %t: the window grew after %v, expected %v", isClosed, delay, credit.FullWindowReclaimDelay)
		}
		// The network checks the limits while both send.
		primary.resume()
		n.runFor(time.Second)
	}
}

func TestLeafWhoseBusyPrimaryAndStandbyAreSilentHasCreditForAThirdLink(t *testing.T) {
	n, primary, robot := newAttachedPair(t, 1, robotProfile)
	standby, third := n.addNode("b-gateway", gatewayProfile), n.addNode("c-gateway", gatewayProfile)
	n.connect(robot, standby)
	primary.startTransfer(robot, Normal, 1<<30)
	n.runFor(time.Second)
	for _, relay := range []*node{primary, standby} {
		relay.isPaused = true
		robot.findLink(relay).SendNote([]byte{1}, NoteEliciting)
	}
	robot.dial(third)
	delay := n.waitUntil(credit.ReclaimDelay+time.Second, "the third link", func() bool { return robot.findLink(third) != nil })
	checkAtMost(t, "time until the third link", delay, datagram.MaxLifetime+150*time.Millisecond)
	checkAtMost(t, "dropped replies", robot.endpoint.Counters().Drops[DropOverloaded], 0)
}

func TestReclaimedWindowHoldsNoDataBehindAHole(t *testing.T) {
	n, primary, robot := newLosslessPair(t)
	sentCount := 0
	n.isDropped = func(*node, *node, []byte) bool { sentCount++; return sentCount == 1 }
	sendMessages(primary, robot, Control, 5)
	primary.isPaused = true
	former := robot.findLink(primary)
	n.waitUntil(time.Second, "a hole", former.receivers[Control].HasHole)
	former.SetPreferred(false)
	n.runFor(credit.FullWindowReclaimDelay + 50*time.Millisecond)
	if former.receivers[Control].HasHole() || former.state == stateEstablished {
		t.Errorf("HasHole is %t in state %d, expected a closed link without data", former.receivers[Control].HasHole(), former.state)
	}
}

func TestSafetyBacklogIsNotCopiedInTheSmallWindowAfterAFailover(t *testing.T) {
	class := robotProfile
	class.loss, class.jitter = 0, 0
	n, primary, robot := newAttachedPair(t, 1, class)
	// The losses of the primary keep its reorder allowance in use.
	n.isDropped = func(from, _ *node, _ []byte) bool { return from == primary && n.random.IntN(25) == 0 }
	standby := failOverFromBusyPrimary(n, primary, robot)
	// Each closure is written only when the link asks for it, as a relay does.
	const closureCount = 10
	link := standby.findLink(robot)
	for sentCount := 0; len(robot.messages[Safety]) < closureCount; n.runFor(time.Millisecond) {
		if sentCount < closureCount && link.QueuedBytes(Safety) == 0 {
			standby.sendMessage(robot, Safety, testPayload[:closureBytes])
			sentCount++
		}
	}
	checkAtMost(t, "duplicate bytes", robot.endpoint.Counters().DuplicateStreamBytes, 2*closureBytes)
}

func TestSuccessorOfABusyPrimaryGetsAFifthOfASmallBufferAtOnce(t *testing.T) {
	class := robotProfile
	class.capabilities.BufferBytes = 32 << 10
	n, primary, robot := newAttachedPair(t, 1, class)
	successor := failOverFromBusyPrimary(n, primary, robot)
	if window := robot.findLink(successor).account.Grant().Window; window < 32<<10/5 {
		t.Errorf("the successor's window is %d, expected at least %d", window, 32<<10/5)
	}
}

func TestSuccessorGetsTheUnusedReorderAllowanceOfASilentPrimaryAtOnce(t *testing.T) {
	n, primary, robot := newLosslessPair(t)
	successor := failOverFromBusyPrimary(n, primary, robot)
	if window := robot.findLink(successor).account.Grant().Window; window < 8<<10 {
		t.Errorf("the successor's window is %d, expected at least %d", window, 8<<10)
	}
}

func TestLossesDoNotDelayTheHandoverFromAWorkingPrimary(t *testing.T) {
	n, primary, robot := newAttachedPair(t, 1, robotProfile)
	successor, _ := n.connect(robot, n.addNode("b-gateway", gatewayProfile))
	primary.startTransfer(robot, Normal, 600<<10)
	waitForTransfer(robot, 600<<10, 2*time.Second)
	robot.findLink(primary).SetPreferred(false)
	successor.SetPreferred(true)
	robot.receiveAndFlush()
	delay := n.waitUntil(credit.ReclaimDelay, "a steady window", func() bool { return successor.account.Grant().Window > 20<<10 })
	checkAtMost(t, "time of the handover", delay, 150*time.Millisecond)
}

// failOverFromBusyPrimary pauses primary during a transfer, and returns the standby 100 ms after robot has preferred it.
func failOverFromBusyPrimary(n *network, primary, robot *node) *node {
	standby := n.addNode("b-gateway", gatewayProfile)
	successor, _ := n.connect(robot, standby)
	primary.startTransfer(robot, Normal, 1<<30)
	n.runFor(time.Second)
	primary.isPaused = true
	robot.findLink(primary).SetPreferred(false)
	successor.SetPreferred(true)
	n.runFor(100 * time.Millisecond)
	return standby
}
