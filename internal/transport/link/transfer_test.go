package link

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/transport/credit"
)

// closureBytes is a 1 KiB payload with its offer prefix.
const closureBytes = 1024 + 115

// attachLeaf connects a new leaf to gateway, which it prefers.
func attachLeaf(n *network, name string, class profile, gateway *node) *node {
	leaf := n.addNode(name, class)
	link, _ := n.connect(leaf, gateway)
	link.SetPreferred(true)
	leaf.receiveAndFlush()
	return leaf
}

// newAttachedPair returns a gateway and its leaf after their start-up period.
func newAttachedPair(t testing.TB, seed uint64, class profile) (n *network, gateway, leaf *node) {
	n = newNetwork(t, seed)
	gateway = n.addNode("a-gateway", gatewayProfile)
	leaf = attachLeaf(n, "a-leaf", class, gateway)
	n.runFor(credit.ReclaimDelay + time.Second)
	return n, gateway, leaf
}

func waitForTransfer(receiver *node, size int, timeout time.Duration) time.Duration {
	receiver.network.t.Helper()
	return receiver.network.waitUntil(timeout, "the whole transfer", func() bool { return receiver.distinctChunkBytes == size })
}

// measureClosures sends closures at intervals and returns their sorted one-way delays.
func measureClosures(sender, receiver *node, count int, interval time.Duration) []time.Duration {
	n := sender.network
	n.t.Helper()
	var delays []time.Duration
	start := n.now
	receiver.handleMessage = func(*Link, Class, []byte) error {
		delays = append(delays, n.now.Sub(start)-time.Duration(len(delays))*interval)
		return nil
	}
	for range count {
		sender.sendMessage(receiver, Safety, testPayload[:closureBytes])
		n.runFor(interval)
	}
	n.waitUntil(2*time.Second, "every closure", func() bool { return len(delays) == count })
	slices.Sort(delays)
	n.t.Logf("closure delay: p50 %s, p99 %s, maximum %s", delays[count/2], delays[count*99/100], delays[count-1])
	return delays
}

func checkAtMost[T int | uint64 | float64 | time.Duration](t testing.TB, name string, actual, limit T) {
	t.Helper()
	t.Logf("%s: %v", name, actual)
	if actual > limit {
		t.Errorf("%s is %v, expected at most %v", name, actual, limit)
	}
}

func TestTransferUsesTheRateWithoutDuplicates(t *testing.T) {
	jittery := robotProfile
	jittery.latency, jittery.jitter = 5*time.Millisecond, 20*time.Millisecond
	for _, test := range []struct {
		name    string
		class   profile
		size    int
		timeout time.Duration
	}{
		{"robot", robotProfile, 4 << 20, 4 * time.Second},
		{"slow robot", slowRobotProfile, 4 << 20, 45 * time.Second},
		{"jitter far above the latency", jittery, 4 << 20, 7 * time.Second},
		{"scanner", scannerProfile, 4 << 20, 1500 * time.Millisecond},
	} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(test.name, seed), func(t *testing.T) {
				_, gateway, leaf := newAttachedPair(t, seed, test.class)
				gateway.startTransfer(leaf, Bulk, test.size)
				checkAtMost(t, "duration", waitForTransfer(leaf, test.size, time.Minute), test.timeout)
				checkAtMost(t, "amplification", float64(leaf.chunkBytes)/float64(test.size), 1.01)
				checkAtMost(t, "datagrams from the receiver", leaf.endpoint.Counters().SentDatagrams, gateway.endpoint.Counters().SentDatagrams*2/3)
				checkAtMost(t, "silences", gateway.silenceCount+leaf.silenceCount, 0)
			})
		}
	}
}

func TestWANRateIsUsable(t *testing.T) {
	n := newNetwork(t, 1)
	remote := gatewayProfile
	remote.latency, remote.loss = 20*time.Millisecond, 0.0005
	sender, receiver := n.addNode("a", gatewayProfile), n.addNode("b", remote)
	receiver.bottlenecks = append(receiver.bottlenecks, &bottleneck{bytesPerSecond: 200 * megabit})
	n.connect(sender, receiver)
	n.runFor(credit.ReclaimDelay)
	const size = 32 << 20 // 1.4 s at the full rate.
	sender.startTransfer(receiver, Bulk, size)
	checkAtMost(t, "closure delay", slices.Max(measureClosures(sender, receiver, 60, 20*time.Millisecond)), 80*time.Millisecond)
	checkAtMost(t, "duration", 1200*time.Millisecond+waitForTransfer(receiver, size, time.Minute), 1900*time.Millisecond)
}

func TestClosuresOvertakeBulkData(t *testing.T) {
	testtier.SkipUnlessLong(t)
	for _, test := range []struct {
		name     string
		class    profile
		throttle uint64
		p99      time.Duration
		// unusedShare is higher on a fast link, where bulk data gets half of the rate beside closures.
		unusedShare float64
	}{
		{"robot", robotProfile, 10 * megabit, 25 * time.Millisecond, 0.55},
		{"throttled robot", robotProfile, megabit, 70 * time.Millisecond, 0.45},
		{"slow robot", slowRobotProfile, megabit, 120 * time.Millisecond, 0.45},
	} {
		t.Run(test.name, func(t *testing.T) {
			// The p99 of one run is its second highest sample, which varies by 10 ms between seeds.
			var delays []time.Duration
			for seed := range uint64(12) {
				_, gateway, leaf := newAttachedPair(t, seed, test.class)
				leaf.bottlenecks[0].bytesPerSecond = test.throttle
				gateway.startTransfer(leaf, Bulk, 1<<30)
				runDelays := measureClosures(gateway, leaf, 100, 203*time.Millisecond)
				delays = append(delays, runDelays...)
				if seed == 1 {
					checkAtMost(t, "p99 of seed 1", runDelays[98], test.p99)
				}
				checkAtMost(t, "unused share of the rate", 1-float64(leaf.distinctChunkBytes)/20.3/float64(test.throttle), test.unusedShare)
			}
			slices.Sort(delays)
			checkAtMost(t, "p99", delays[len(delays)*99/100-1], test.p99)
		})
	}
}

func TestNormalMessagesPassAPromotedTransfer(t *testing.T) {
	n, gateway, robot := newAttachedPair(t, 1, slowRobotProfile)
	gateway.startTransfer(robot, Promoted, 1<<30)
	n.runFor(2 * time.Second)
	sendMessages(gateway, robot, Normal, 20)
	startBytes := robot.distinctChunkBytes
	n.waitUntil(2*time.Second, "the normal messages", func() bool { return len(robot.messages[Normal]) == 20 })
	if promotedBytes := robot.distinctChunkBytes - startBytes; promotedBytes < 20*closureBytes {
		t.Errorf("the promoted transfer got %d bytes meanwhile, expected more than the normal messages", promotedBytes)
	}
}

func TestSharedRadioKeepsAShortQueue(t *testing.T) {
	n := newNetwork(t, 1)
	gateway, radio := n.addNode("a-gateway", gatewayProfile), &bottleneck{bytesPerSecond: 100 * megabit}
	var robots []*node
	for index := range 41 {
		robot := attachLeaf(n, fmt.Sprint("a", index), robotProfile, gateway)
		robot.bottlenecks = []*bottleneck{radio}
		robots = append(robots, robot)
	}
	n.runFor(credit.ReclaimDelay + time.Second)
	const size = 1 << 20 // 3.6 s for all at the full rate.
	for _, robot := range robots[1:] {
		gateway.startTransfer(robot, Bulk, size)
	}
	start := n.now
	delays := measureClosures(gateway, robots[0], 100, 30*time.Millisecond)
	checkAtMost(t, "p50", delays[50], 30*time.Millisecond)
	checkAtMost(t, "p99", delays[98], 50*time.Millisecond)
	for _, robot := range robots[1:] {
		waitForTransfer(robot, size, time.Minute)
	}
	checkAtMost(t, "duration", n.now.Sub(start), 4500*time.Millisecond)
}

func TestClosureIsSentTwiceOnlyOnALossyLink(t *testing.T) {
	n, gateway, robot := newAttachedPair(t, 1, robotProfile)
	checkAtMost(t, "p99.9", measureClosures(gateway, robot, 5000, 100*time.Millisecond)[4994], 18*time.Millisecond)
	if actual := robot.endpoint.Counters().DuplicateStreamBytes; actual < 4800*closureBytes {
		t.Errorf("DuplicateStreamBytes is %d, expected a copy of almost every closure", actual)
	}

	robot.loss, robot.jitter = 0, 0
	measureClosures(gateway, robot, lossMemory, 100*time.Millisecond)
	var largeCount int
	n.isDropped = func(from, _ *node, data []byte) bool {
		if len(data) > closureBytes {
			largeCount++
		}
		return false
	}
	measureClosures(gateway, robot, 100, 100*time.Millisecond)
	if largeCount != 100 {
		t.Errorf("100 closures took %d datagrams that can hold one, expected 100", largeCount)
	}
}

func TestMessagesArriveOnceAndInOrder(t *testing.T) {
	for seed := range uint64(6) {
		class := []profile{robotProfile, slowRobotProfile, scannerProfile}[seed%3]
		n, gateway, device := newAttachedPair(t, seed, class)
		n.duplication = 0.05
		n.isDropped = func(*node, *node, []byte) bool {
			return time.Duration(n.now)%(1700*time.Millisecond) < 150*time.Millisecond
		}
		expected := map[*node]*[ClassCount][][]byte{gateway: {}, device: {}}
		for range 300 {
			from, to := gateway, device
			if n.random.IntN(2) == 0 {
				from, to = to, from
			}
			class, data := Class(n.random.IntN(int(ClassCount))), testPayload[n.random.IntN(1000):][:n.random.IntN(1<<n.random.IntN(17))]
			expected[to][class] = append(expected[to][class], data)
			from.sendMessage(to, class, data)
			n.runFor(time.Duration(n.random.IntN(20)) * time.Millisecond)
		}
		n.waitUntil(time.Minute, fmt.Sprint("every message with seed ", seed), func() bool {
			return len(slices.Concat(gateway.messages[:]...))+len(slices.Concat(device.messages[:]...)) >= 300
		})
		for receiver, messages := range expected {
			for class := range ClassCount {
				if !slices.EqualFunc(receiver.messages[class], messages[class], bytes.Equal) {
					t.Errorf("seed %d: messages of class %d at %s differ from those sent", seed, class, receiver.name)
				}
			}
		}
	}
}

func TestBlackHoleReducesTheDatagramSize(t *testing.T) {
	for _, maxSize := range []int{1400, 1200, 1172, 600} {
		n, gateway, scanner := newAttachedPair(t, 1, scannerProfile)
		n.isDropped = func(_, _ *node, data []byte) bool { return len(data) > maxSize }
		gateway.sendMessage(scanner, Normal, testPayload[:100_000])
		gateway.startTransfer(scanner, Bulk, 100_000)
		waitForTransfer(scanner, 100_000, 2*time.Second)
		n.waitUntil(time.Second, "the message", func() bool { return len(scanner.messages[Normal]) == 1 })
	}
}

func TestNewerNoteReplacesUnsentOne(t *testing.T) {
	n, gateway, robot := newAttachedPair(t, 1, robotProfile)
	robot.loss = 0
	for _, data := range []string{"a1", "b1", "a2"} {
		robot.findLink(gateway).SendNote([]byte(data), NotePlain)
	}
	robot.receiveAndFlush()
	n.runFor(time.Second)
	if actual := string(bytes.Join(gateway.notes, []byte(" "))); actual != "a2 b1" {
		t.Errorf("notes are %q, expected %q", actual, "a2 b1")
	}
}

func TestSafetyMessagesPassAControlBacklogBetweenRelays(t *testing.T) {
	n, gateway, relay := newAttachedPair(t, 1, scannerProfile)
	gateway.sendMessage(relay, Control, testPayload)
	gateway.sendMessage(relay, Safety, testPayload[:closureBytes])
	n.waitUntil(time.Second, "the safety message", func() bool { return len(relay.messages[Safety]) == 1 })
	checkAtMost(t, "received bytes", relay.endpoint.Counters().ReceivedBytes, uint64(len(testPayload)/4))
}
