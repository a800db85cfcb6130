package udp

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/transport/datagram"
)

var loopback = netip.MustParseAddrPort("127.0.0.1:0")

func openSocket(t testing.TB, address netip.AddrPort, bufferBytes uint64) *Socket {
	t.Helper()
	socket, err := Listen(Config{Address: address, BufferBytes: bufferBytes, DatagramBytes: 1452})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}

// receiveAll returns copies of the next count datagrams.
func receiveAll(t *testing.T, socket *Socket, count int) (received []datagram.Datagram) {
	t.Helper()
	for deadline := time.Now().Add(10 * time.Second); len(received) < count; {
		batch, err := socket.Receive(deadline)
		if err != nil || time.Now().After(deadline) {
			t.Fatalf("received %d of %d datagrams: %v", len(received), count, err)
		}
		for _, next := range batch {
			received = append(received, datagram.Datagram{Address: next.Address, Data: bytes.Clone(next.Data)})
		}
	}
	return received
}

func TestBatchKeepsBoundariesOrderAndDestinations(t *testing.T) {
	sender := openSocket(t, loopback, 64<<10)
	receivers := []*Socket{openSocket(t, loopback, 1<<20), openSocket(t, loopback, 1<<20)}
	var batch []datagram.Datagram
	expected := make([][][]byte, len(receivers))
	for _, run := range []struct{ receiver, size, count int }{
		{0, 1200, 3}, {0, 300, 1}, {0, 300, 2}, {0, 1200, 1}, {1, 1200, 60}, {0, 40, 70}, {1, 1, 1}, {1, 1452, 2},
	} {
		for range run.count {
			data := bytes.Repeat([]byte{byte(len(batch))}, run.size)
			batch = append(batch, datagram.Datagram{Address: receivers[run.receiver].Address(), Data: data})
			expected[run.receiver] = append(expected[run.receiver], data)
		}
	}
	sender.Send(batch)
	for index, receiver := range receivers {
		for i, actual := range receiveAll(t, receiver, len(expected[index])) {
			if actual.Address != sender.Address() || !bytes.Equal(actual.Data, expected[index][i]) {
				t.Fatalf("datagram %d at receiver %d has %d bytes from %s", i, index, len(actual.Data), actual.Address)
			}
		}
	}
}

func TestUnsendableAndOversizedDatagramsDoNotAffectOthers(t *testing.T) {
	sender, receiver := openSocket(t, loopback, 64<<10), openSocket(t, loopback, 64<<10)
	otherFamily := netip.AddrPortFrom(netip.IPv6Loopback(), receiver.Address().Port())
	sender.Send([]datagram.Datagram{
		{Address: otherFamily, Data: []byte("a")}, {Address: otherFamily, Data: []byte("b")},
		{Address: loopback, Data: []byte("c")}, {Address: loopback, Data: []byte("d")},
		{Address: receiver.Address(), Data: make([]byte, 70000)},
		{Address: receiver.Address(), Data: make([]byte, 9000)},
		{Address: receiver.Address(), Data: []byte("expected")},
	})
	if actual := receiveAll(t, receiver, 1); string(actual[0].Data) != "expected" {
		t.Errorf("first datagram has %d bytes", len(actual[0].Data))
	}
}

func TestDefaultSocketExchangesWithIPv4(t *testing.T) {
	leaf, relay := openSocket(t, netip.AddrPort{}, 64<<10), openSocket(t, loopback, 64<<10)
	leaf.Send([]datagram.Datagram{{Address: relay.Address(), Data: []byte("request")}})
	relay.Send([]datagram.Datagram{{Address: receiveAll(t, relay, 1)[0].Address, Data: []byte("response")}})
	if actual := receiveAll(t, leaf, 1)[0]; actual.Address != relay.Address() {
		t.Errorf("source = %s, expected %s", actual.Address, relay.Address())
	}
}

func TestKernelHoldsTheReportedBuffer(t *testing.T) {
	sender := openSocket(t, loopback, 1<<20)
	for _, size := range []int{300, 700, 1200, 1452} {
		receiver := openSocket(t, loopback, 64<<10)
		count := int(receiver.BufferBytes()) / size
		for range count {
			sender.Send([]datagram.Datagram{{Address: receiver.Address(), Data: make([]byte, size)}})
		}
		receiveAll(t, receiver, count)
	}
}

func TestReceiveReturnsAtDeadlineOnWakeAndOnClose(t *testing.T) {
	socket := openSocket(t, loopback, 64<<10)
	for range 2 {
		deadline := time.Now().Add(5 * time.Millisecond)
		if batch, err := socket.Receive(deadline); len(batch) > 0 || err != nil || time.Now().Before(deadline) {
			t.Fatalf("Receive = %v, %v, %s before its deadline", batch, err, time.Until(deadline))
		}
	}
	// A lost wake-up blocks this loop.
	for range 2000 {
		go socket.Wake()
		if _, err := socket.Receive(time.Time{}); err != nil {
			t.Fatal(err)
		}
	}
	time.AfterFunc(time.Millisecond, func() { _ = socket.Close() })
	for {
		if _, err := socket.Receive(time.Time{}); errors.Is(err, net.ErrClosed) {
			return
		}
	}
}

func TestReceiveReadsTheSocketDespiteWakeOrPastDeadline(t *testing.T) {
	socket := openSocket(t, loopback, 64<<10)
	socket.Send([]datagram.Datagram{{Address: socket.Address(), Data: []byte("queued")}})
	for timeout := time.Now().Add(10 * time.Second); time.Now().Before(timeout); {
		socket.Wake()
		if batch, _ := socket.Receive(expiredDeadline); len(batch) == 1 {
			return
		}
	}
	t.Error("the datagram was not returned")
}
