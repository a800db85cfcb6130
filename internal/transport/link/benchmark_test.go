package link

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/datagram"
	"github.com/kernwick/kernwick/internal/transport/link/handshake"
)

// discardingHandler drops what arrives.
type discardingHandler struct{ *recorder }

func (discardingHandler) HandleMessage(monotonic.Time, *Link, Class, []byte) error  { return nil }
func (discardingHandler) HandleChunk(monotonic.Time, *Link, uint64, uint64, []byte) {}

// newExchange returns a function that sends one full datagram and a receipt-sized answer between two endpoints.
func newExchange(t testing.TB, send func(*Link)) func() {
	n, gateway, robot := newAttachedPair(t, 1, robotProfile)
	gateway.endpoint.handler, robot.endpoint.handler = discardingHandler{gateway.recorder}, discardingHandler{robot.recorder}
	gatewayLink, robotLink, now := gateway.findLink(robot), robot.findLink(gateway), n.now
	deliver := func(from, to *node) {
		datagrams, _ := from.endpoint.Flush(now)
		now = now.Add(time.Millisecond)
		for _, sent := range datagrams {
			to.endpoint.HandleDatagram(now, datagram.Datagram{Address: from.address, Data: sent.Data})
		}
	}
	exchange := func() {
		send(gatewayLink)
		deliver(gateway, robot)
		robotLink.Send(Control, testPayload[:40])
		deliver(robot, gateway)
		if !gatewayLink.IsResponsive() || gatewayLink.QueuedBytes(Safety)+gatewayLink.QueuedBytes(Bulk) > 0 {
			t.Fatal("the link is down or has a backlog")
		}
	}
	for range 2 * lossMemory {
		now = now.Add(5 * time.Millisecond)
		exchange()
	}
	return exchange
}

var senders = map[string]func(*Link){
	"message": func(link *Link) { link.Send(Safety, testPayload[:115], testPayload[:1024]) },
	"chunk":   func(link *Link) { link.SendChunk(Bulk, 1, 0, testPayload[:1100]) },
}

// BenchmarkExchange measures two datagrams, each sent and received.
func BenchmarkExchange(b *testing.B) {
	for name, send := range senders {
		b.Run(name, func(b *testing.B) {
			exchange := newExchange(b, send)
			b.ReportAllocs()
			for b.Loop() {
				exchange()
			}
		})
	}
}

func BenchmarkHandshake(b *testing.B) {
	n, gateway, robot := newAttachedPair(b, 1, robotProfile)
	robot.loss = 0
	for b.Loop() {
		robot.restart()
		n.connect(robot, gateway)
	}
}

// FuzzHandleDatagram checks that input without the keys cannot disturb a link.
func FuzzHandleDatagram(f *testing.F) {
	_, _, robot := newAttachedPair(f, 1, robotProfile)
	attempt, err := robot.endpoint.local.Initiate(1)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(attempt.Datagram)
	f.Fuzz(func(t *testing.T, data []byte) {
		n, gateway, robot := newAttachedPair(t, 1, robotProfile)
		gateway.endpoint.HandleDatagram(n.now, datagram.Datagram{Address: robot.address, Data: append([]byte(nil), data...)})
		checkDelivery(gateway, robot)
		checkEqual(t, "closed links", gateway.downCount, 0)
	})
}

// FuzzHandlePacket checks that no frame from an authenticated peer panics or affects another link.
func FuzzHandlePacket(f *testing.F) {
	for _, plaintext := range []string{"\x01", "\x02\x00\x00\x05\x05", "\x02\x00\x00\x7f\x00", "\x03\x09\x80\x04\x01", "\x07bye", "\x10\xff\xff\x7fx", "\x15\x00\x01x"} {
		f.Add([]byte(plaintext))
	}
	f.Fuzz(func(t *testing.T, plaintext []byte) {
		n, gateway, robot := newAttachedPair(t, 1, robotProfile)
		other := attachLeaf(n, "a-other", robotProfile, gateway)
		gateway.endpoint.handler = discardingHandler{gateway.recorder}
		data := robot.findLink(gateway).session.Seal(append(make([]byte, handshake.HeaderBytes), plaintext...), 1000)
		gateway.endpoint.HandleDatagram(n.now, datagram.Datagram{Address: robot.address, Data: data})
		gateway.receiveAndFlush()
		n.runFor(3 * time.Second)
		checkEqual(t, "closed links of another leaf", other.downCount, 0)
	})
}
