package link

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/datagram"
)

func checkEqual[T comparable](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s is %v, expected %v", name, actual, expected)
	}
}

// checkDelivery sends a message each way and waits for both.
func checkDelivery(first, second *node) {
	n := first.network
	n.t.Helper()
	firstCount, secondCount := len(first.messages[Safety]), len(second.messages[Safety])
	first.sendMessage(second, Safety, testPayload[:closureBytes])
	second.sendMessage(first, Safety, testPayload[:closureBytes])
	n.waitUntil(time.Second, "a message in each direction", func() bool {
		return len(first.messages[Safety]) > firstCount && len(second.messages[Safety]) > secondCount
	})
}

func TestHandshakeTakesOneRoundTrip(t *testing.T) {
	n := newNetwork(t, 1)
	gateway, robot := n.addNode("a-gateway", gatewayProfile), n.addNode("a-robot", robotProfile)
	robot.loss, robot.jitter = 0, 0
	robot.dial(gateway)
	checkAtMost(t, "duration", n.waitUntil(time.Second, "a link", func() bool { return robot.findLink(gateway) != nil }), 22*time.Millisecond)
	checkEqual(t, "the responder has a link before the first packet", gateway.findLink(robot) != nil, false)
	robotLink, gatewayLink := n.connect(robot, gateway)
	checkEqual(t, "peer of the robot", *robotLink.Peer(), gateway.credentials.Certificate)
	checkEqual(t, "buffer of the robot", gatewayLink.Capabilities().BufferBytes, 64<<10)
	checkEqual(t, "format", gatewayLink.Format(), 1)
}

func TestRejectedDialerLogsTheReason(t *testing.T) {
	for expected, prepare := range map[string]func(dialer, listener *node){
		"rejected by a-gateway: removed": func(_, listener *node) { listener.authorizeError = errors.New("removed") },
		"not a relay":                    func(dialer, _ *node) { dialer.authorizeError = errors.New("not a relay") },
		"certificate of a-robot expired": func(dialer, _ *node) {
			dialer.credentials.Certificate.NotAfter -= 2
			dialer.credentials.Certificate.Sign(testAuthority)
		},
		"not signed by this fleet's authority": func(dialer, _ *node) { dialer.credentials.Certificate.Index++ },
		"certificate of a-gateway expired": func(_, listener *node) {
			listener.credentials.Certificate.NotAfter -= 2
			listener.credentials.Certificate.Sign(testAuthority)
		},
		"belongs to a-other, expected a-gateway": func(_, listener *node) {
			listener.credentials.Certificate.Name = "a-other"
			listener.credentials.Certificate.Sign(testAuthority)
		},
	} {
		t.Run(expected, func(t *testing.T) {
			n := newNetwork(t, 1)
			gateway, robot := n.addNode("a-gateway", gatewayProfile), n.addNode("a-robot", robotProfile)
			var log bytes.Buffer
			robot.endpoint.logger = slog.New(slog.NewTextHandler(&log, nil))
			prepare(robot, gateway)
			robot.dial(gateway)
			n.runFor(10 * time.Second)
			checkEqual(t, "links", robot.upCount+gateway.upCount, 0)
			checkEqual(t, "occurrences in the log "+log.String(), strings.Count(log.String(), expected), 1)
			checkAtMost(t, "requests", robot.endpoint.Counters().SentDatagrams, 18)
		})
	}
}

func TestCertificateWithoutItsKeyOpensNoLink(t *testing.T) {
	n := newNetwork(t, 1)
	gateway, robot := n.addNode("a-gateway", gatewayProfile), n.addNode("a-robot", robotProfile)
	robot.credentials.PrivateKey = drawSeed(n.random)
	robot.dial(gateway)
	n.runFor(5 * time.Second)
	checkEqual(t, "links", robot.upCount+gateway.upCount, 0)
	checkAtMost(t, "half-open links", len(gateway.endpoint.links), 1)
}

func TestBadDatagramsAreCountedAndHarmless(t *testing.T) {
	n := newNetwork(t, 1)
	gateway, robot := n.addNode("a-gateway", gatewayProfile), n.addNode("a-robot", robotProfile)
	robot.loss = 0
	var captured [][]byte
	n.isDropped = func(from, _ *node, data []byte) bool {
		if from == robot {
			captured = append(captured, bytes.Clone(data))
		}
		return false
	}
	n.connect(robot, gateway)
	request, packet := captured[0], captured[1]
	flipByte := func(data []byte, index int) []byte {
		data = bytes.Clone(data)
		data[index] ^= 0x40
		return data
	}
	for _, test := range []struct {
		data   []byte
		reason DropReason
	}{
		{nil, DropMalformed}, {packet[:24], DropMalformed}, {flipByte(packet, 0), DropMalformed}, {flipByte(request, 9)[:80], DropMalformed},
		{flipByte(packet, 1), DropUnknownConnection}, {flipByte(packet, 8), DropUnauthenticated},
		{flipByte(packet, 10), DropUnauthenticated}, {packet, DropReplayed}, {request, DropReplayed},
	} {
		expected := gateway.endpoint.Counters().Drops
		expected[test.reason]++
		gateway.endpoint.HandleDatagram(n.now, datagram.Datagram{Address: gateway.address, Data: bytes.Clone(test.data)})
		checkEqual(t, fmt.Sprintf("drops after %x", test.data), gateway.endpoint.Counters().Drops, expected)
	}
	// A request that is not a repetition, but whose sender lacks the keys, replaces nothing.
	gateway.endpoint.HandleDatagram(n.now, datagram.Datagram{Address: gateway.address, Data: flipByte(request, 9)})
	n.runFor(5 * time.Second)
	checkDelivery(robot, gateway)
	checkEqual(t, "closed links", gateway.downCount, 0)
}

func TestSimultaneousDialsConverge(t *testing.T) {
	for seed := range uint64(60) {
		n := newNetwork(t, seed)
		class := gatewayProfile
		class.latency, class.jitter, class.loss = 10*time.Millisecond, 10*time.Millisecond, 0.05
		first, second := n.addNode("a", class), n.addNode("b", class)
		if seed%2 == 0 {
			first, second = second, first
		}
		first.dial(second)
		n.runFor(time.Duration(seed) * time.Millisecond)
		second.dial(first)
		n.runFor(time.Second)
		upCount := first.upCount + second.upCount
		checkDelivery(first, second)
		n.runFor(5 * time.Second)
		checkEqual(t, fmt.Sprint("links opened later with seed ", seed), first.upCount+second.upCount, upCount)
	}
}

func TestLinkLastsWhileEitherSideNeedsIt(t *testing.T) {
	n := newNetwork(t, 1)
	first, second := n.addNode("a", gatewayProfile), n.addNode("b", gatewayProfile)
	n.connect(first, second)
	second.dial(first)
	n.runFor(time.Second)
	first.endpoint.Disconnect(n.now, second.name)
	first.receiveAndFlush()
	n.runFor(5 * time.Second)
	checkEqual(t, "closed links", first.downCount+second.downCount, 0)
	second.endpoint.Disconnect(n.now, first.name)
	second.receiveAndFlush()
	n.runFor(10 * time.Millisecond)
	checkEqual(t, "closed links", first.downCount+second.downCount, 2)
	n.runFor(credit.ReclaimDelay)
	for _, e := range []*Endpoint{first.endpoint, second.endpoint} {
		checkEqual(t, "remaining entries", len(e.peers)+len(e.links)+len(e.dials)+len(e.requests)+len(e.timers)+len(e.gateways), 0)
	}
}

func TestHandlerErrorAndOversizedMessageCloseTheLink(t *testing.T) {
	n, gateway, robot := newAttachedPair(t, 1, robotProfile)
	gateway.handleMessage = func(*Link, Class, []byte) error { return errors.New("invalid message") }
	closed := robot.findLink(gateway)
	closed.Send(Control, []byte("first"))
	robot.sendMessage(gateway, Control, []byte("second"))
	n.waitUntil(time.Second, "a new link", func() bool { return robot.upCount == 2 && gateway.upCount == 2 })
	checkEqual(t, "delivered messages", len(gateway.messages[Control]), 1)

	closed.Send(Control, []byte("ignored"))
	closed.Wake(Bulk)
	closed.Close(n.now, "ignored")
	gateway.sendMessage(robot, Normal, testPayload[:MaxLeafMessageBytes+1])
	n.runFor(100 * time.Millisecond)
	checkEqual(t, "closed links of the robot", robot.downCount, 2)
}

func TestEndpointCloseNotifiesPeers(t *testing.T) {
	n, gateway, robot := newAttachedPair(t, 1, robotProfile)
	gateway.endpoint.Close(n.now)
	gateway.receiveAndFlush()
	n.runFor(20 * time.Millisecond)
	checkEqual(t, "closed links", robot.downCount+gateway.downCount, 2)
	n.runFor(5 * time.Second)
	checkEqual(t, "opened links", robot.upCount, 1)
}

func TestLinkFollowsANewAddress(t *testing.T) {
	n, gateway, robot := newAttachedPair(t, 1, robotProfile)
	gateway.startTransfer(robot, Bulk, 1<<20)
	n.runFor(300 * time.Millisecond)
	robot.moveToNewAddress()
	waitForTransfer(robot, 1<<20, 3*time.Second)
	checkEqual(t, "closed links", gateway.downCount, 0)
}

func TestLinkEndsWithItsCertificateUnlessItIsRenewed(t *testing.T) {
	n := newNetwork(t, 1)
	gateway, renewed, expiring := n.addNode("a-gateway", gatewayProfile), n.addNode("a-renewed", robotProfile), n.addNode("a-expiring", robotProfile)
	wallTime := testWallTime
	for _, each := range []*node{gateway, renewed, expiring} {
		each.endpoint.local.WallTime = func() time.Time { return wallTime }
	}
	n.connect(renewed, gateway)
	n.connect(expiring, gateway)
	for _, each := range []*node{gateway, renewed} {
		credentials := *each.credentials
		credentials.Certificate.NotAfter += 3600
		credentials.Certificate.Sign(testAuthority)
		each.endpoint.RenewCredentials(&credentials)
	}
	n.runFor(5 * time.Second)
	checkEqual(t, "expiry that the gateway sees", gateway.findLink(renewed).Peer().NotAfter, testWallTime.Unix()+3601)
	checkEqual(t, "expiry that the robot sees", expiring.findLink(gateway).Peer().NotAfter, testWallTime.Unix()+3601)

	link := gateway.findLink(renewed)
	wallTime = wallTime.Add(time.Minute)
	n.waitUntil(2*time.Second, "the end of the link", func() bool { return gateway.findLink(expiring) == nil })
	n.runFor(5 * time.Second)
	checkEqual(t, "link of the renewed robot", gateway.findLink(renewed), link)
	checkEqual(t, "link of the expired robot", gateway.findLink(expiring), nil)
	if err := expiring.endpoint.DialError(); err == nil || !strings.Contains(err.Error(), "authentication failed: certificate of a-expiring expired") {
		t.Errorf("dial error is %v, expected an authentication error", err)
	}
}
