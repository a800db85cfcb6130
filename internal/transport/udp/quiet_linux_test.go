package udp

import (
	"errors"
	"net/netip"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kernwick/kernwick/internal/transport/datagram"
)

func TestQuietDatagramsWaitForTheNextPlainOne(t *testing.T) {
	for _, address := range []netip.AddrPort{loopback, {}, netip.AddrPortFrom(netip.IPv6Loopback(), 0)} {
		t.Run(address.String(), func(t *testing.T) {
			receiver, err := Listen(Config{Address: address, BufferBytes: 64 << 10, MaxQuietDelay: UnlimitedDelay})
			if err != nil && address.Addr().Is6() {
				t.Skip("the machine has no IPv6:", err)
			} else if err != nil {
				t.Fatal(err)
			}
			defer receiver.Close()
			destination := receiver.Address()
			if !address.IsValid() {
				destination = netip.AddrPortFrom(loopback.Addr(), destination.Port())
			}
			sender := openSocket(t, address, 64<<10)
			quiet := []datagram.Datagram{{Address: destination, Data: []byte("1"), IsQuiet: true}, {Address: destination, Data: []byte("2"), IsQuiet: true}}

			sender.Send(quiet)
			deadline := time.Now().Add(20 * time.Millisecond)
			if batch, err := receiver.Receive(deadline); err != nil || len(batch) != 2 || time.Now().Before(deadline) {
				t.Fatalf("Receive = %v, %v, %s before its deadline; expected both datagrams at the deadline", batch, err, time.Until(deadline))
			}

			sender.Send(append(quiet, datagram.Datagram{Address: destination, Data: []byte("3")}))
			var actual []string
			for _, received := range receiveAll(t, receiver, 3) {
				actual = append(actual, string(received.Data))
			}
			if expected := []string{"1", "2", "3"}; !slices.Equal(actual, expected) {
				t.Errorf("received %q, expected %q", actual, expected)
			}
		})
	}
}

func TestQuietSocketDoesNotShareItsPortWithAnotherNode(t *testing.T) {
	config := Config{Address: loopback, BufferBytes: 64 << 10, MaxQuietDelay: UnlimitedDelay}
	first, err := Listen(config)
	if err != nil {
		t.Fatal(err)
	}
	defer first.Close()
	config.Address = first.Address()
	if _, err := Listen(config); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("the second Listen returned %v, expected EADDRINUSE", err)
	}
}

func TestQuietDatagramsShareTheQueueOfPlainOnes(t *testing.T) {
	// The default priomap of tc-prio(8), which pfifo_fast and fq use too.
	bandByPriority := [...]int{1, 2, 2, 2, 1, 2, 0, 0}
	socket := openSocket(t, loopback, 64<<10)
	if err := unix.SetsockoptInt(socket.descriptor, unix.IPPROTO_IP, unix.IP_TOS, quietCodePoint<<2); err != nil {
		t.Fatal(err)
	}
	priority, err := unix.GetsockoptInt(socket.descriptor, unix.SOL_SOCKET, unix.SO_PRIORITY)
	if err != nil {
		t.Skip("the kernel does not report priorities:", err)
	}
	if actual, expected := bandByPriority[priority], bandByPriority[0]; actual != expected {
		t.Errorf("DSCP %d has priority %d in band %d, expected band %d", quietCodePoint, priority, actual, expected)
	}
}

func TestLimitedQuietDelayAppliesOnlyBeforeANearDeadline(t *testing.T) {
	receiver, err := Listen(Config{Address: loopback, BufferBytes: 64 << 10, MaxQuietDelay: time.Second})
	if err != nil {
		t.Fatal(err)
	}
	defer receiver.Close()
	sender := openSocket(t, loopback, 64<<10)
	sendQuiet := func() {
		sender.Send([]datagram.Datagram{{Address: receiver.Address(), Data: []byte("1"), IsQuiet: true}})
	}
	for range 2 {
		sendQuiet()
		deadline := time.Now().Add(20 * time.Millisecond)
		if batch, err := receiver.Receive(deadline); err != nil || len(batch) != 1 || time.Now().Before(deadline) {
			t.Fatalf("Receive = %v, %v, %s before its deadline; expected the datagram at the deadline", batch, err, time.Until(deadline))
		}
		// The datagram arrives before the wait, and then during it.
		for _, send := range []func(){sendQuiet, func() { time.AfterFunc(10*time.Millisecond, sendQuiet) }} {
			send()
			deadline = time.Now().Add(time.Minute)
			if batch, err := receiver.Receive(deadline); err != nil || len(batch) != 1 || time.Now().After(deadline) {
				t.Fatalf("Receive = %v, %v; expected the datagram before a distant deadline", batch, err)
			}
		}
	}
}

func TestBusyMainSocketDoesNotStarveTheQuietOne(t *testing.T) {
	receiver, err := Listen(Config{Address: loopback, BufferBytes: 64 << 10, MaxQuietDelay: time.Second})
	if err != nil {
		t.Fatal(err)
	}
	defer receiver.Close()
	sent := slices.Repeat([]datagram.Datagram{{Address: receiver.Address(), Data: []byte("1")}}, 3*minSlotCount)
	sent[0].IsQuiet = true
	openSocket(t, loopback, 64<<10).Send(sent)
	if batch, err := receiver.Receive(time.Time{}); err != nil || !batch[0].IsQuiet {
		t.Errorf("Receive = %v, %v; expected the quiet datagram first", batch, err)
	}
}

// A datagram between a read and a later EPOLL_CTL_MOD would wait for the deadline.
func TestReceiveAfterSleepListensBeforeItReads(t *testing.T) {
	socket := openSocket(t, loopback, 64<<10)
	for socket.waiter.socket.isListening {
		socket.Sleep(time.Now().Add(time.Millisecond))
	}
	socket.Send([]datagram.Datagram{{Address: socket.Address(), Data: []byte("closure")}})
	if receiveAll(t, socket, 1); !socket.waiter.socket.isListening {
		t.Error("the socket was read while its events were disabled")
	}
}

func TestLongQuietBurstIsReadInOrder(t *testing.T) {
	const quietCount = 3 * minSlotCount
	receiver, err := Listen(Config{Address: loopback, BufferBytes: 64 << 10, MaxQuietDelay: UnlimitedDelay})
	if err != nil {
		t.Fatal(err)
	}
	defer receiver.Close()
	sender := openSocket(t, loopback, 64<<10)
	for index := range quietCount + 1 {
		sender.Send([]datagram.Datagram{{Address: receiver.Address(), Data: []byte{byte(index)}, IsQuiet: index < quietCount}})
	}
	for index, received := range receiveAll(t, receiver, quietCount+1) {
		if int(received.Data[0]) != index {
			t.Fatalf("datagram %d was read at index %d", received.Data[0], index)
		}
	}
}

// The peers of a restarted node are already sending when it binds its port.
func TestQuietSocketOpensBehindDatagramsOfPeers(t *testing.T) {
	listenOnLoopback := func(config Config) *Socket {
		config.Address, config.BufferBytes = loopback, 100_000
		socket, err := Listen(config)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = socket.Close() })
		return socket
	}
	peer, socket := listenOnLoopback(Config{MaxQuietDelay: UnlimitedDelay}), listenOnLoopback(Config{})
	if peer.quietDescriptor == noDescriptor {
		t.Skip("this kernel does not steer datagrams")
	}
	for _, data := range []string{"handshake", "quiet, but of a peer", "p"} {
		peer.Send([]datagram.Datagram{{Address: socket.Address(), Data: []byte(data)}})
	}
	if socket.quietDescriptor = socket.openQuietSocket(); socket.quietDescriptor == noDescriptor {
		t.Error("openQuietSocket returned noDescriptor, expected a socket")
	}
}
