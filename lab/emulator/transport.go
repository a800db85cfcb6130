package emulator

import (
	"encoding/binary"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/datagram"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// Socket is what Transport wraps and implements, with the semantics of daemon.Transport.
// An empty result of Receive must mean that the socket was empty, and Send must be safe for concurrent use.
type Socket interface {
	Receive(deadline time.Time) ([]datagram.Datagram, error)
	Sleep(deadline time.Time)
	Send(datagrams []datagram.Datagram)
	Wake()
	Close() error
}

// Transport applies the Network to one node's socket, on the node's own goroutines.
//
// A delay needs a timer, and a leaf should wake only when a real leaf would. So
// each path has a handoff stage at which the datagram crosses the real socket:
//
//	to a leaf on this machine   the sender holds a train until its first datagram is due; the leaf holds the others
//	to a relay on this machine  the sender sends it at once; the relay holds it
//	to another machine          each side runs its own queues, and the receiver holds it
//
// A trailer carries the times. Datagrams to and from addresses outside the scenario pass unchanged.
type Transport struct {
	inner    Socket
	state    *SharedState
	index    uint32
	status   *Status
	isWoken  atomic.Bool
	onReport func(now monotonic.Time)
	// offers is nil if the fleet is on one machine.
	offers   *offerLog
	wanUsage wanUsage

	// inbound belongs to the goroutine that calls Receive.
	inbound inboundState
	// mutex protects outbound and isClosed.
	mutex            sync.Mutex
	outbound         outboundState
	isClosed         bool
	backgroundSender sync.WaitGroup
}

// NewTransport wraps the bound socket of the node with the given index. Receive
// calls onReport about once per ReportInterval, but never wakes up for it.
func NewTransport(inner Socket, state *SharedState, index int, onReport func(now monotonic.Time)) *Transport {
	transport := &Transport{inner: inner, state: state, index: uint32(index), status: &state.Statuses[index], onReport: onReport}
	// The clock gives each incarnation another stream.
	seeds := rand.New(rand.NewPCG(state.Seed+uint64(index), uint64(ReadClock())))
	transport.inbound.random = rand.New(rand.NewPCG(seeds.Uint64(), seeds.Uint64()))
	transport.outbound.random, transport.outbound.trains = seeds, map[uint32]train{}
	if len(state.clocks) > 1 {
		transport.offers, transport.wanUsage.peers = &offerLog{node: &state.Nodes[index]}, transport.listWANPeers()
	}
	monitor := &state.Nodes[index].Monitor
	monitor.ConsumeUpTo(monitor.GetEnqueuedBytes())
	transport.status.socketPID.Store(int32(os.Getpid()))
	return transport
}

// Wake makes Receive return.
func (t *Transport) Wake() {
	t.isWoken.Store(true)
	t.inner.Wake()
}

// Close closes the socket. Datagrams that the node still holds are lost.
func (t *Transport) Close() error {
	t.status.socketPID.Store(0)
	t.stopBackgroundSender()
	t.offers.replayAll()
	return t.inner.Close()
}

func (t *Transport) waitWhilePaused() {
	for t.status.IsPauseRequested.Load() && !t.status.IsKillRequested.Load() {
		time.Sleep(pausePollInterval)
	}
}

func (t *Transport) isRemote(node uint32) bool {
	return t.state.Statuses[node].machine != t.status.machine
}

// findHandoff returns the first stage that the receiver runs.
func (t *Transport) findHandoff(from, to uint32) Stage {
	switch {
	case t.isRemote(from) || t.isRemote(to):
		return stageIngress
	case t.state.Nodes[to].IsRelay:
		return stageSenderRadio
	}
	return StageDelivery
}

// IsBuffered reports whether data counts toward the buffer of receiver. Handshakes toward a relay count for its rate only.
func IsBuffered(receiver *Profile, data []byte) bool {
	return !receiver.IsRelay || !link.IsHandshake(data)
}

// checkBuffer records a violation if the node to has too many outstanding bytes.
// What was sent to a killed node is lost, and so not outstanding.
func (t *Transport) checkBuffer(now monotonic.Time, from, to uint32) {
	receiver := &t.state.Nodes[to]
	if excess := receiver.Monitor.ComputeBufferExcess(now, &receiver.Profile); excess > 0 && t.state.Statuses[to].isListening() {
		receiver.Monitor.BufferBreaches.Record(now, from, excess)
	}
}

func (t *Transport) chargeTime(startedAt monotonic.Time) {
	t.status.EmulatorNanoseconds.Add(int64(ReadClock() - startedAt))
}

// trailerBytes is the length of Transit.OfferedAt and Transit.At, which end each datagram within a machine.
const trailerBytes = 16

// plainFlag, in the trailer's OfferedAt, marks a datagram that its sender did not make quiet. See canArriveQuietly.
const plainFlag = 1 << 63

// canArriveQuietly reports whether held may cross the real socket as a quiet datagram, whatever it is. A gateway reads
// one within MaxRelayReadDelay, and so before its delivery time. Its arrival then does not cost a wake-up that a real gateway lacks.
func (t *Transport) canArriveQuietly(held *heldDatagram) bool {
	sender := &t.state.Nodes[held.From]
	return t.state.Nodes[held.To].IsGateway && !t.isRemote(held.To) && sender.Latency >= 2*datagram.MaxRelayReadDelay
}

func (t *Transport) appendTrailer(now monotonic.Time, held *heldDatagram) {
	if t.isRemote(held.To) {
		held.data = t.appendRemoteTrailer(held.data, now, &held.Transit, kindData)
		return
	}
	offeredAt := uint64(held.OfferedAt)
	if !held.isQuiet {
		offeredAt |= plainFlag
	}
	held.data = binary.LittleEndian.AppendUint64(held.data, offeredAt)
	held.data = binary.LittleEndian.AppendUint64(held.data, uint64(held.At))
}

// cutTrailer removes the trailer of received and sets its times and its size. It returns false unless the datagram is for the node.
func (t *Transport) cutTrailer(now monotonic.Time, received *heldDatagram) bool {
	if t.isRemote(received.From) {
		return t.decodeRemote(now, received)
	}
	size := len(received.data) - trailerBytes
	if size < 0 {
		return false
	}
	offeredAt := binary.LittleEndian.Uint64(received.data[size:])
	received.OfferedAt, received.isQuiet = monotonic.Time(offeredAt&^plainFlag), received.isQuiet && offeredAt&plainFlag == 0
	received.At = monotonic.Time(binary.LittleEndian.Uint64(received.data[size+8:]))
	received.data, received.Size = received.data[:size], uint32(size)
	return true
}
