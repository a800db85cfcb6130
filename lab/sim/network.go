package sim

import (
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/datagram"
	"github.com/kernwick/kernwick/lab/emulator"
)

// Node i has the address firstAddress + i. The addresses exist only in the simulation.
const (
	firstAddress = 10<<24 + 1
	nodePort     = 7400
)

func getAddress(index int) netip.AddrPort {
	var address [4]byte
	binary.BigEndian.PutUint32(address[:], uint32(firstAddress+index))
	return netip.AddrPortFrom(netip.AddrFrom4(address), nodePort)
}

// network carries datagrams through the emulator's link model, and shows them to its monitor.
type network struct {
	*emulator.Network
	sim *simulation
	// partitionCounts is by site, and cutCounts by sender and receiver. Both count active faults.
	partitionCounts []int
	cutCounts       map[[2]int]int
	noise           noise
	free            []*packet
	// reassigned has the owner of each address that a script has given to another node.
	reassigned map[netip.AddrPort]int
	// filter, if not nil, sees each offered datagram and returns whether it may pass.
	filter func(from, to *node, data []byte) bool
}

// packet is a copy of a datagram on its path.
type packet struct {
	emulator.Transit
	network *network
	data    []byte
	// isBuffered means that the receiver's monitor counts the packet. It does not count a duplicate that the network made.
	isBuffered bool
	// waitingBytes is what that monitor counts while the delivered packet waits to be read.
	waitingBytes uint32
}

func (n *network) findNode(address netip.AddrPort) (index int, isKnown bool) {
	index, isKnown = n.reassigned[address]
	if isKnown {
		return index, n.sim.nodes[index].address == address
	}
	if !address.Addr().Is4() || address.Port() != nodePort {
		return 0, false
	}
	bytes := address.Addr().As4()
	index = int(binary.BigEndian.Uint32(bytes[:])) - firstAddress
	return index, index >= 0 && index < len(n.Nodes) && n.sim.nodes[index].address == address
}

// offerDatagram shows the datagram to the receiver's monitor, before anything can delay or drop it.
func (n *network) offerDatagram(from int, offered datagram.Datagram) {
	to, isKnown := n.findNode(offered.Address)
	if !isKnown {
		return
	}
	now, receiver, size := n.sim.now, &n.Nodes[to], uint32(len(offered.Data))
	n.sim.cost.AddDatagram(size, receiver.Site != n.Nodes[from].Site)
	monitor := &receiver.Monitor
	monitor.RateBreaches.Record(now, uint32(from), monitor.ChargeRate(now, size, &receiver.Profile))
	sent := n.allocatePacket(offered.Data)
	sent.isBuffered = emulator.IsBuffered(&receiver.Profile, offered.Data)
	if sent.isBuffered {
		monitor.AddInFlight(now, size)
		if n.sim.nodes[to].process != nil {
			monitor.BufferBreaches.Record(now, uint32(from), monitor.ComputeBufferExcess(now, &receiver.Profile))
		}
	}
	var survives bool
	passesFilter := n.filter == nil || n.filter(n.sim.nodes[from], n.sim.nodes[to], offered.Data)
	sent.Transit, survives = n.Launch(now, uint32(from), uint32(to), size, n.sim.random)
	if survives && passesFilter {
		sent.advanceTransit()
	} else {
		sent.drop()
	}
}

func (n *network) allocatePacket(data []byte) *packet {
	var allocated *packet
	if last := len(n.free) - 1; last >= 0 {
		allocated, n.free = n.free[last], n.free[:last]
	} else {
		allocated = &packet{network: n}
	}
	allocated.data, allocated.isBuffered = append(allocated.data[:0], data...), false
	return allocated
}

func (p *packet) handleEvent() {
	if p.Stage < emulator.StageDelivery {
		p.advanceTransit()
	} else {
		p.deliver()
	}
}

func (p *packet) advanceTransit() {
	n, s := p.network, p.network.sim
	if !n.Advance(s.now, &p.Transit, emulator.StageDelivery, s.random) || n.cutCounts[[2]int{int(p.From), int(p.To)}] > 0 ||
		p.Stage == emulator.StageDelivery && !n.applyNoise(p) {
		p.drop()
		return
	}
	s.scheduleEvent(p.At, p)
}

func (p *packet) drop() {
	if p.isBuffered {
		p.network.Nodes[p.To].Monitor.RemoveInFlight(p.OfferedAt, p.Size)
	}
	p.network.free = append(p.network.free, p)
}

// deliver hands the packet to its receiver. A paused or busy one accumulates packets, which stay outstanding.
func (p *packet) deliver() {
	receiver := p.network.sim.nodes[p.To]
	target, monitor := receiver.process, &receiver.link.Monitor
	if target == nil {
		p.drop()
		return
	}
	p.waitingBytes = 0
	if p.isBuffered {
		monitor.RemoveInFlight(p.OfferedAt, p.Size)
		p.isBuffered, p.waitingBytes = false, p.Size
	}
	if receiver.processor != nil {
		monitor.Enqueue(p.waitingBytes)
		target.socket.Push(p)
		if !target.isPaused {
			target.scheduleAdvance()
		}
		return
	}
	if !target.isPaused {
		target.scheduleAdvance()
		target.arrivals = append(target.arrivals, p)
		return
	}
	monitor.Enqueue(p.waitingBytes)
	target.handleInput(func() {
		monitor.Consume(int64(p.waitingBytes))
		target.arrivals = append(target.arrivals, p)
	})
}

// noise is misbehaviour beyond what a scenario file describes. It lasts for the publish phase.
type noise struct {
	// Each is a probability per datagram.
	Duplication, Reordering, BurstLoss float64
	// MaxDelay bounds the extra delay of a duplicated or reordered datagram, and MaxBurst the length of a burst of loss.
	MaxDelay, MaxBurst time.Duration
	// MaxJobDelay bounds an extra wait before each job and each sync.
	MaxJobDelay time.Duration
	// PausesBeforeSend makes half of the pauses fall between an engine's decision to send and the send.
	PausesBeforeSend bool
	// MaxCallDelay becomes that of the plan.
	MaxCallDelay time.Duration
}

func (s *simulation) isNoisy() bool {
	return s.network.noise != noise{} && s.startedAt != 0 && s.Now() < s.scenario.Duration
}

func (s *simulation) drawJobDelay() time.Duration {
	if limit := s.network.noise.MaxJobDelay; limit > 0 && s.isNoisy() {
		return s.drawDuration(limit)
	}
	return 0
}

// applyNoise may duplicate or delay a packet that has its delivery time. It returns false if a burst drops it.
func (n *network) applyNoise(p *packet) bool {
	s := n.sim
	if !s.isNoisy() {
		return true
	}
	receiver := s.nodes[p.To]
	if s.now >= receiver.burstEndsAt && s.random.Float64() < n.noise.BurstLoss {
		receiver.burstEndsAt = s.now.Add(s.drawDuration(n.noise.MaxBurst))
		receiver.logger.Debug("a burst of loss starts", "duration", receiver.burstEndsAt.Sub(s.now).Round(time.Millisecond))
	}
	if s.now < receiver.burstEndsAt {
		return false
	}
	drawLateTime := func() monotonic.Time {
		return min(p.At.Add(s.drawDuration(n.noise.MaxDelay)), max(p.At, p.OfferedAt.Add(datagram.MaxLifetime-2*s.tick)))
	}
	if s.random.Float64() < n.noise.Duplication {
		duplicate := n.allocatePacket(p.data)
		duplicate.Transit = p.Transit
		s.scheduleEvent(drawLateTime(), duplicate)
	}
	if s.random.Float64() < n.noise.Reordering {
		p.At = drawLateTime()
	}
	return true
}
