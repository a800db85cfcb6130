package link

import (
	"bytes"
	"cmp"
	"crypto/ecdh"
	"crypto/ed25519"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/transport/datagram"
)

const megabit = 1_000_000 / 8

// profile describes a class of nodes and their access link.
type profile struct {
	role            identity.Role
	capabilities    identity.Capabilities
	latency, jitter time.Duration
	loss            float64
	// beaconInterval, if set, holds each datagram to the node until its next multiple.
	beaconInterval time.Duration
}

var (
	gatewayProfile = profile{
		role: identity.Gateway, latency: 200 * time.Microsecond,
		capabilities: identity.Capabilities{MaxFormat: 2, BufferBytes: 16 << 20, BytesPerSecond: 1000 * megabit, DatagramBytes: 1472},
	}
	scannerProfile = profile{
		role: identity.Relay, latency: 3 * time.Millisecond, jitter: 2 * time.Millisecond, loss: 0.001,
		capabilities: identity.Capabilities{MaxFormat: 2, BufferBytes: 1 << 20, BytesPerSecond: 50 * megabit, DatagramBytes: 1472},
	}
	robotProfile = profile{
		role: identity.Leaf, latency: 10 * time.Millisecond, jitter: 5 * time.Millisecond, loss: 0.01,
		capabilities: identity.Capabilities{MaxFormat: 1, BufferBytes: 64 << 10, BytesPerSecond: 10 * megabit, DatagramBytes: 1200},
	}
	slowRobotProfile = profile{
		role: identity.Leaf, latency: 20 * time.Millisecond, jitter: 20 * time.Millisecond, loss: 0.05,
		capabilities: identity.Capabilities{MaxFormat: 1, BufferBytes: 64 << 10, BytesPerSecond: megabit, DatagramBytes: 1200},
	}
	testAuthority = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	testWallTime  = time.Unix(1_800_000_000, 0)
)

// bottleneck is a queue that drains at a fixed rate.
type bottleneck struct {
	bytesPerSecond uint64
	idleAt         monotonic.Time
}

func (b *bottleneck) enqueue(now monotonic.Time, size int) monotonic.Time {
	b.idleAt = max(b.idleAt, now).Add(time.Duration(size) * time.Second / time.Duration(b.bytesPerSecond))
	return b.idleAt
}

// network runs nodes in virtual time. It fails the test when the datagrams
// that are offered to a node exceed its advertised buffer or rate.
type network struct {
	t      testing.TB
	now    monotonic.Time
	random *rand.Rand
	events timerHeap
	nodes  map[netip.AddrPort]*node
	// isDropped, if set, selects datagrams to lose.
	isDropped   func(from, to *node, data []byte) bool
	duplication float64
	// reordering is the share of datagrams that arrive up to datagram.MaxLifetime after they were sent.
	reordering float64
	// isLate, if set, selects the senders whose datagrams take all of datagram.MaxLifetime.
	isLate func(from *node) bool
}

func newNetwork(t testing.TB, seed uint64) *network {
	return &network{t: t, now: monotonic.Time(time.Hour), random: rand.New(rand.NewPCG(seed, 0)), nodes: map[netip.AddrPort]*node{}}
}

func (n *network) scheduleEvent(at monotonic.Time, run func()) {
	n.events.setDeadline(&timer{expire: func(monotonic.Time) { run() }}, at)
}

func (n *network) runFor(duration time.Duration) {
	end := n.now.Add(duration)
	for n.events.getDeadline() <= end {
		n.now = max(n.now, n.events.getDeadline())
		n.events.expireTimers(n.now)
	}
	n.now = end
}

// waitUntil returns the time until isDone, and fails the test after timeout.
func (n *network) waitUntil(timeout time.Duration, description string, isDone func() bool) time.Duration {
	n.t.Helper()
	start := n.now
	for !isDone() {
		if n.now.Sub(start) > timeout {
			n.t.Fatalf("timeout after %s: expected %s", timeout, description)
		}
		n.runFor(time.Millisecond)
	}
	return n.now.Sub(start)
}

// connect returns the two ends of a new link.
func (n *network) connect(dialer, listener *node) (dialerLink, listenerLink *Link) {
	n.t.Helper()
	dialer.dial(listener)
	n.waitUntil(5*time.Second, "a link", func() bool { return dialer.findLink(listener) != nil && listener.findLink(dialer) != nil })
	return dialer.findLink(listener), listener.findLink(dialer)
}

func (n *network) transmit(from *node, sent datagram.Datagram) {
	to := n.nodes[sent.Address]
	if to == nil {
		return
	}
	size := len(sent.Data) + ipv4HeaderBytes
	to.monitor.checkRate(to, size)
	if n.random.Float64() < from.loss+to.loss || n.isDropped != nil && n.isDropped(from, to, sent.Data) {
		return
	}
	bufferedBytes := size
	if IsHandshake(sent.Data) && to.role != identity.Leaf {
		bufferedBytes = 0
	}
	to.monitor.checkBuffer(to, bufferedBytes)
	departure := n.now
	if queue := to.pathBottlenecks[from]; queue != nil {
		departure = queue.enqueue(departure, size)
		n.propagate(from, to, departure, sent, bufferedBytes)
		return
	}
	for _, queue := range to.bottlenecks {
		departure = queue.enqueue(departure, size)
	}
	n.propagate(from, to, departure, sent, bufferedBytes)
	if n.random.Float64() < n.duplication {
		n.propagate(from, to, departure, sent, 0)
	}
}

func (n *network) propagate(from, to *node, departure monotonic.Time, sent datagram.Datagram, bufferedBytes int) {
	delay := from.latency + to.latency + time.Duration(n.random.Int64N(int64(from.jitter+to.jitter)+1))
	arrival := queuedDatagram{datagram.Datagram{Address: from.address, Data: bytes.Clone(sent.Data)}, bufferedBytes}
	arrivalAt := departure.Add(delay)
	if interval := monotonic.Time(to.beaconInterval); interval > 0 {
		arrivalAt += interval - arrivalAt%interval
	}
	if n.isLate != nil && n.isLate(from) {
		arrivalAt = max(arrivalAt, n.now.Add(datagram.MaxLifetime))
	} else if n.reordering > 0 && n.random.Float64() < n.reordering {
		arrivalAt = max(arrivalAt, n.now.Add(datagram.MaxLifetime-time.Duration(n.random.Int64N(1<<n.random.IntN(30)))))
	}
	n.scheduleEvent(arrivalAt, func() {
		to.socket = append(to.socket, arrival)
		if !sent.IsQuiet || to.role != identity.Leaf && to.endpoint.deadline > n.now.Add(datagram.MaxRelayReadDelay) {
			to.arrivalWakeCount++
			to.receiveAndFlush()
		}
	})
}

// monitor checks promise P3 for one receiver.
type monitor struct {
	outstandingBytes int
	// excessBytes is the largest amount by which an interval that ends at updatedAt exceeds the rate.
	excessBytes float64
	updatedAt   monotonic.Time
}

func (m *monitor) checkRate(receiver *node, size int) {
	n, limits := receiver.network, receiver.capabilities
	m.excessBytes = max(m.excessBytes-n.now.Sub(m.updatedAt).Seconds()*float64(limits.BytesPerSecond), 0) + float64(size)
	m.updatedAt = n.now
	if m.excessBytes > float64(limits.BufferBytes) {
		n.t.Fatalf("%s was offered %.0f bytes above its rate, expected at most %d", receiver.name, m.excessBytes, limits.BufferBytes)
	}
}

func (m *monitor) checkBuffer(receiver *node, size int) {
	m.outstandingBytes += size
	if uint64(m.outstandingBytes) > receiver.capabilities.BufferBytes {
		receiver.network.t.Fatalf("%s has %d outstanding bytes, expected at most %d",
			receiver.name, m.outstandingBytes, receiver.capabilities.BufferBytes)
	}
}

type queuedDatagram struct {
	datagram.Datagram
	bufferedBytes int
}

// node is one process on the network.
type node struct {
	profile
	*recorder
	network     *network
	name        string
	address     netip.AddrPort
	credentials *identity.Credentials
	endpoint    *Endpoint
	bottlenecks []*bottleneck
	// pathBottlenecks replaces bottlenecks for the datagrams of some senders.
	pathBottlenecks map[*node]*bottleneck
	socket          []queuedDatagram
	isPaused        bool
	wakeUp          timer
	monitor         monitor
	// idleFlushCount counts consecutive flushes that sent nothing but asked for another at once.
	idleFlushCount int
	// arrivalWakeCount counts the datagrams that were not quiet.
	arrivalWakeCount int
}

func createCredentials(random *rand.Rand, name, site string, role identity.Role) *identity.Credentials {
	credentials := &identity.Credentials{Authority: testAuthority.Public().(ed25519.PublicKey), PrivateKey: drawSeed(random)}
	key, err := ecdh.X25519().NewPrivateKey(credentials.PrivateKey[:])
	if err != nil {
		panic(err)
	}
	credentials.Certificate = identity.Certificate{
		Name: name, Site: site, Role: role, PublicKey: identity.PublicKey(key.PublicKey().Bytes()), NotAfter: testWallTime.Unix() + 1,
	}
	credentials.Certificate.Sign(testAuthority)
	return credentials
}

func drawSeed(random *rand.Rand) (seed [32]byte) {
	for index := range seed {
		seed[index] = byte(random.Uint32())
	}
	return seed
}

// addNode starts a node. The first letter of name is its site.
func (n *network) addNode(name string, class profile) *node {
	added := &node{
		profile: class, network: n, name: name, credentials: createCredentials(n.random, name, name[:1], class.role),
		bottlenecks: []*bottleneck{{bytesPerSecond: class.capabilities.BytesPerSecond}},
	}
	added.wakeUp.expire = func(monotonic.Time) { added.receiveAndFlush() }
	added.moveToNewAddress()
	added.restart()
	return added
}

func (n *node) moveToNewAddress() {
	if n.address.IsValid() {
		n.network.nodes[n.address] = nil
	}
	n.address = netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(len(n.network.nodes)+1))
	n.network.nodes[n.address] = n
}

// restart replaces the process, as after a crash.
func (n *node) restart() {
	n.recorder = newRecorder(n.network.t)
	n.endpoint = NewEndpoint(n.network.now, Config{
		Credentials: n.credentials, Capabilities: n.capabilities, Random: rand.NewChaCha8(drawSeed(n.network.random)),
		WallTime: func() time.Time { return testWallTime }, Handler: n.recorder,
	})
	n.endpoint.AcceptLinks()
	n.resume()
}

func (n *node) resume() {
	n.isPaused = false
	n.receiveAndFlush()
}

// receiveAndFlush reads the socket and flushes. Tests call it after they use the endpoint.
func (n *node) receiveAndFlush() {
	if n.isPaused {
		return
	}
	now := n.network.now
	for _, queued := range n.socket {
		n.monitor.outstandingBytes -= queued.bufferedBytes
		n.endpoint.HandleDatagram(now, queued.Datagram)
	}
	n.socket = n.socket[:0]
	datagrams, deadline := n.endpoint.Flush(now)
	for _, sent := range datagrams {
		n.network.transmit(n, sent)
	}
	n.idleFlushCount++
	if deadline > now || len(datagrams) > 0 {
		n.idleFlushCount = 0
	}
	if n.idleFlushCount > 1 {
		n.network.t.Fatalf("%s returned deadline %d at %d without progress", n.name, deadline, now)
	}
	n.network.events.setDeadline(&n.wakeUp, deadline)
}

func (n *node) dial(other *node) {
	n.endpoint.Connect(n.network.now, other.name, other.address)
	n.receiveAndFlush()
}

func (n *node) findLink(other *node) *Link {
	return cmp.Or(n.endpoint.Find(other.name), n.endpoint.Find(n.endpoint.getPeerName(&other.credentials.Certificate)))
}

// sendMessage sends one message to other and flushes.
func (n *node) sendMessage(other *node, class Class, data []byte) {
	n.findLink(other).Send(class, data)
	n.receiveAndFlush()
}

// startTransfer sends size bytes of testPayload to other in chunks.
func (n *node) startTransfer(other *node, class Class, size int) {
	link := n.findLink(other)
	n.sources[sourceKey{link, class}] = &source{size: size, startedAt: n.network.now}
	link.Wake(class)
	n.receiveAndFlush()
}
