package api

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

func TestStallAppliesUntilTheBacklogOfASocketIsRead(t *testing.T) {
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(err)
	defer socket.Close()
	var monitor stallMonitor
	listener, now := monitor.monitorListener(socket), monotonic.Time(time.Hour)
	runTicks := func() {
		for range 10 * stallTickCount {
			now = now.Add(stallTickInterval)
			monitor.recordTick(now)
		}
	}
	waitForInput := func(backlog *socketBacklog) {
		for !backlog.hasUnreadInput() {
			time.Sleep(time.Millisecond)
		}
	}
	runTicks()
	stalledAt := now
	sender, err := net.Dial("tcp", socket.Addr().String())
	requireNoError(err)
	defer sender.Close()
	_, err = sender.Write([]byte{1})
	requireNoError(err)
	waitForInput(listener.(*monitoredListener).backlog)
	now = now.Add(5 * time.Second)

	runTicks() // The connection waits in the accept queue.
	connection, err := listener.Accept()
	requireNoError(err)
	waitForInput(connection.(*monitoredConnection).backlog)
	runTicks() // The byte waits in the receive buffer.
	_, err = connection.Read(make([]byte, 1))
	requireNoError(err)
	ctx := addSocketBacklog(t.Context(), connection)
	if arrival := monitor.getEarliestArrival(ctx, now); arrival > stalledAt {
		t.Errorf("the arrival of a queued request is %v after the start of the stall, expected no later than its start", arrival.Sub(stalledAt))
	}
	runTicks()
	if age := now.Sub(monitor.getEarliestArrival(ctx, now)); age != 0 {
		t.Errorf("a request on a drained connection has the age %v, expected 0", age)
	}
	if requireNoError(connection.Close()); len(monitor.sockets) != 1 {
		t.Errorf("%d sockets are monitored after the close, expected only the listener", len(monitor.sockets))
	}
}

func TestRepeatedStallsDoNotAccumulateOnADrainedSocket(t *testing.T) {
	const pause, maxAge = 300 * time.Millisecond, 2 * time.Second
	var monitor stallMonitor
	ctx, now := context.WithValue(t.Context(), socketBacklogKey{}, monitor.addSocket(nil, nil)), monotonic.Time(time.Hour)
	for cycle := range 100 {
		for range 3 {
			now = now.Add(stallTickInterval)
			monitor.recordTick(now)
		}
		now = now.Add(pause)
		if age := now.Sub(monitor.getEarliestArrival(ctx, now)); cycle > 0 && age < pause || age > maxAge {
			t.Fatalf("a request after pause %d has the age %v, expected %v to %v", cycle, age, pause, maxAge)
		}
	}
}
