package udp

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/datagram"
)

func TestThreadWaitEndsOnInterruptionAndOnADatagram(t *testing.T) {
	socket, err := Listen(Config{Address: loopback, BufferBytes: 64 << 10, BlocksThread: true})
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	waiter, deadline := socket.waiter.thread, time.Now().Add(time.Minute)
	// A lost interruption uses up the whole timeout.
	for range 2000 {
		var isWoken atomic.Bool
		go func() {
			isWoken.Store(true)
			waiter.interruptWait()
		}()
		for !isWoken.Load() {
			waiter.waitForSocket(deadline, &isWoken)
		}
	}
	go socket.Send([]datagram.Datagram{{Address: socket.Address(), Data: []byte("expected")}})
	waiter.waitForSocket(deadline, new(atomic.Bool))
	if time.Now().After(deadline) {
		t.Fatal("a wait lasted until its deadline")
	}
	receiveAll(t, socket, 1)

	deadline = time.Now().Add(maxThreadWait / 2)
	if batch, err := socket.Receive(deadline); len(batch) > 0 || err != nil || time.Now().Before(deadline) {
		t.Errorf("Receive = %v, %v, %s before its deadline", batch, err, time.Until(deadline))
	}
}
