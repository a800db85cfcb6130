package emulator

import (
	"bytes"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/transport/datagram"
	"github.com/kernwick/kernwick/internal/transport/udp"
	"github.com/kernwick/kernwick/lab/scenario"
)

const testTimeout = 10 * time.Second

// testFleet has a real socket for each node of testScenario, and a shared state for each machine.
type testFleet struct {
	sockets    []*udp.Socket
	transports []*Transport
}

func listenOnLoopback(t *testing.T) *udp.Socket { return listenWithQuietDelay(t, udp.UnlimitedDelay) }

func listenWithQuietDelay(t *testing.T, maxQuietDelay time.Duration) *udp.Socket {
	t.Helper()
	socket, err := udp.Listen(udp.Config{Address: netip.MustParseAddrPort("127.0.0.1:0"), BufferBytes: 100_000, MaxQuietDelay: maxQuietDelay})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}

// newTestFleet puts the nodes in machines on those machines, and the others on machine 0.
func newTestFleet(t *testing.T, machines map[int]int) *testFleet {
	t.Helper()
	return newScenarioFleet(t, parseTestScenario(t), machines)
}

// newScenarioFleet runs in real time, in which a stall beyond datagram.MaxLifetime drops the datagrams that a node holds.
func newScenarioFleet(t *testing.T, spec *scenario.Scenario, machines map[int]int) *testFleet {
	t.Helper()
	testtier.SkipUnlessLong(t)
	fleet := &testFleet{}
	var placements []Placement
	for index := range spec.Nodes {
		maxQuietDelay := udp.UnlimitedDelay
		if spec.Nodes[index].IsGateway() {
			maxQuietDelay = datagram.MaxRelayReadDelay
		}
		fleet.sockets = append(fleet.sockets, listenWithQuietDelay(t, maxQuietDelay))
		placements = append(placements, Placement{Address: fleet.sockets[index].Address(), Machine: machines[index]})
	}
	directory := t.TempDir()
	for index, socket := range fleet.sockets {
		path := filepath.Join(directory, fmt.Sprint(machines[index]))
		state, err := OpenSharedState(path)
		if os.IsNotExist(err) {
			state, err = CreateSharedState(path, spec, placements, SharedOptions{Machine: machines[index]})
		}
		if err != nil {
			t.Fatal(err)
		}
		fleet.transports = append(fleet.transports, NewTransport(socket, state, index, func(monotonic.Time) {}))
	}
	return fleet
}

// startReceiver runs the node, which sends what it holds only while it is in Receive.
func (f *testFleet) startReceiver(index int) <-chan datagram.Datagram {
	received := make(chan datagram.Datagram, 1000)
	go func() {
		for {
			batch, err := f.transports[index].Receive(time.Time{})
			if err != nil {
				return
			}
			for _, element := range batch {
				received <- datagram.Datagram{Address: element.Address, Data: bytes.Clone(element.Data)}
			}
		}
	}()
	return received
}

var testPayload = bytes.Repeat([]byte{0xff}, 1000)

func (f *testFleet) send(from, to int) {
	f.transports[from].Send([]datagram.Datagram{{Address: f.sockets[to].Address(), Data: testPayload}})
}

func expectDatagram(t *testing.T, received <-chan datagram.Datagram, source netip.AddrPort) {
	t.Helper()
	select {
	case actual := <-received:
		if actual.Address != source || !bytes.Equal(actual.Data, testPayload) {
			t.Fatalf("received %d B from %s, expected %d B from %s", len(actual.Data), actual.Address, len(testPayload), source)
		}
	case <-time.After(testTimeout):
		t.Fatalf("nothing arrived from %s", source)
	}
}

func (f *testFleet) listViolations(index int) string {
	return strings.Join(f.transports[index].state.ListViolations(0, func(index int) string { return fmt.Sprint("node", index) }), "\n")
}

func TestEveryPathDeliversUnchangedAndNeverEarly(t *testing.T) {
	for _, machines := range []map[int]int{nil, {gateway: 1, remoteGateway: 2}} {
		fleet := newTestFleet(t, machines)
		var received []<-chan datagram.Datagram
		for index := range fleet.transports {
			received = append(received, fleet.startReceiver(index))
		}
		for _, path := range []struct{ from, to, leastMicroseconds int }{
			{gateway, robot, 11500}, {robot, gateway, 11500}, {gateway, remoteGateway, 20200}, {remoteGateway, robot, 31700},
		} {
			sentAt := time.Now()
			fleet.send(path.from, path.to)
			expectDatagram(t, received[path.to], fleet.sockets[path.from].Address())
			if delay := time.Since(sentAt); delay.Microseconds() < int64(path.leastMicroseconds) {
				t.Errorf("path %+v with machines %v took only %s", path, machines, delay)
			}
		}
	}
}

func TestQuietDatagramBehindATrainWakesNobody(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux steers quiet datagrams")
	}
	fleet := newTestFleet(t, nil)
	fleet.startReceiver(gateway)
	quiet := datagram.Datagram{Address: fleet.sockets[robot].Address(), Data: testPayload, IsQuiet: true}
	// The train leaves with the plain datagram, before the time of the quiet ones behind it.
	fleet.transports[gateway].Send([]datagram.Datagram{{Address: quiet.Address, Data: testPayload}, quiet, quiet})
	sentAt := time.Now()
	for receivedCount := 0; receivedCount < 3; {
		deadline := time.Now().Add(100 * time.Millisecond)
		batch, err := fleet.transports[robot].Receive(deadline)
		if err != nil || time.Since(sentAt) > testTimeout {
			t.Fatalf("received %d of 3 datagrams: %v", receivedCount, err)
		}
		if receivedCount > 0 && time.Now().Before(deadline) {
			t.Errorf("%d quiet datagrams ended the wait", len(batch))
		}
		receivedCount += len(batch)
	}
}

func TestQuietDatagramWakesAnIdleRelay(t *testing.T) {
	for _, machines := range []map[int]int{nil, {gateway: 1}} {
		fleet := newTestFleet(t, machines)
		fleet.startReceiver(robot)
		fleet.transports[robot].Send([]datagram.Datagram{{Address: fleet.sockets[gateway].Address(), Data: testPayload, IsQuiet: true}})
		expectDatagram(t, fleet.startReceiver(gateway), fleet.sockets[robot].Address())
	}
}

func TestDatagramOfADistantLeafCrossesTheSocketQuietlyAndStaysPlain(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux steers quiet datagrams")
	}
	fleet := newTestFleet(t, nil)
	fleet.transports[robot].state.Nodes[robot].Latency = 2 * datagram.MaxRelayReadDelay
	fleet.startReceiver(robot)
	fleet.send(robot, gateway)
	batch, err := fleet.sockets[gateway].Receive(time.Now().Add(testTimeout))
	if err != nil || len(batch) != 1 || !batch[0].IsQuiet {
		t.Fatalf("the socket returned %v with error %v, expected one quiet datagram", batch, err)
	}
	held := heldDatagram{Transit: Transit{From: robot, To: gateway}, data: batch[0].Data, isQuiet: true}
	if !fleet.transports[gateway].cutTrailer(ReadClock(), &held) || held.isQuiet || held.OfferedAt <= 0 {
		t.Errorf("isQuiet is %t and OfferedAt is %d, expected a plain datagram with a positive time", held.isQuiet, held.OfferedAt)
	}
}

func TestAddressesOutsideTheScenarioPassUnchanged(t *testing.T) {
	fleet, outsider := newTestFleet(t, nil), listenOnLoopback(t)
	outsider.Send([]datagram.Datagram{{Address: fleet.sockets[gateway].Address(), Data: testPayload}})
	expectDatagram(t, fleet.startReceiver(gateway), outsider.Address())
	fleet.transports[gateway].Send([]datagram.Datagram{{Address: outsider.Address(), Data: testPayload}})
	if batch, err := outsider.Receive(time.Now().Add(testTimeout)); err != nil || len(batch) != 1 || !bytes.Equal(batch[0].Data, testPayload) {
		t.Errorf("the outsider received %v with error %v", batch, err)
	}
}

// sendSlowly stays below the rate of a robot, with two senders.
func (f *testFleet) sendSlowly(to, count int) {
	for index := range count {
		f.send([]int{gateway, remoteGateway}[index%2], to)
		time.Sleep(2 * time.Millisecond)
	}
}

func TestMonitorSumsSendersTowardAPausedReceiver(t *testing.T) {
	fleet := newTestFleet(t, nil)
	fleet.startReceiver(gateway)
	fleet.startReceiver(remoteGateway)
	fleet.sendSlowly(robot, 64)
	if violations := fleet.listViolations(robot); violations != "" {
		t.Fatalf("one full buffer is reported as: %s", violations)
	}
	fleet.sendSlowly(robot, 6)
	if violations := fleet.listViolations(robot); !strings.Contains(violations, "node1: outstanding bytes exceeded") || strings.Contains(violations, "rate x T") {
		t.Errorf("violations are %q, expected only one of the buffer", violations)
	}
}

func TestMonitorSeesWhatTheLinkDrops(t *testing.T) {
	fleet := newTestFleet(t, nil)
	fleet.transports[robot].state.Nodes[robot].Faults.IsIsolated.Store(true)
	burst := make([]datagram.Datagram, 70)
	for index := range burst {
		burst[index] = datagram.Datagram{Address: fleet.sockets[robot].Address(), Data: testPayload}
	}
	fleet.transports[gateway].Send(burst)
	if violations := fleet.listViolations(robot); !strings.Contains(violations, "rate x T") || strings.Contains(violations, "outstanding") {
		t.Errorf("violations are %q, expected only one of the rate", violations)
	}
}

func TestKilledReceiverAndKernelDropsRaiseNoAlarm(t *testing.T) {
	fleet := newTestFleet(t, nil)
	fleet.startReceiver(gateway)
	fleet.startReceiver(remoteGateway)
	state := fleet.transports[robot].state
	state.Statuses[robot].socketPID.Store(0)
	fleet.sendSlowly(robot, 100)
	// Reading the socket directly removes datagrams as a kernel drop would.
	for monitor, deadline := &state.Nodes[robot].Monitor, time.Now().Add(testTimeout); ; {
		isComplete := monitor.GetEnqueuedBytes() == 100_000
		if batch, err := fleet.sockets[robot].Receive(time.Now().Add(50 * time.Millisecond)); err != nil {
			t.Fatal(err)
		} else if isComplete && len(batch) == 0 {
			break
		} else if !isComplete && time.Now().After(deadline) {
			t.Fatalf("%d of 100,000 B have reached the socket within %v", monitor.GetEnqueuedBytes(), testTimeout)
		}
	}
	state.Statuses[robot].socketPID.Store(int32(os.Getpid()))
	if _, err := fleet.transports[robot].Receive(time.Now()); err != nil {
		t.Fatal(err)
	}
	fleet.sendSlowly(robot, 64)
	if violations := fleet.listViolations(robot); violations != "" {
		t.Errorf("false alarm: %s", violations)
	}
}

func TestDamagedStateFileIsAnError(t *testing.T) {
	for _, size := range []int{0, 4096} {
		path := filepath.Join(t.TempDir(), "state")
		if err := os.WriteFile(path, bytes.Repeat([]byte{1}, size), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := OpenSharedState(path); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("a file of %d B gives the error %v, expected one that names it", size, err)
		}
	}
}
