package sim

import (
	"net/netip"
	"regexp"
	"time"

	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/node/daemon"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/transport/datagram"
	"github.com/kernwick/kernwick/internal/transport/link/handshake"
)

// The CPU time of a turn, in multiples of Processor.DatagramCost.
const (
	// wakeupCost is for each turn, and inputCost for each call and each step of a disk job.
	wakeupCost, inputCost = 1, 2
	// handshakeCost is for each reply that a node sends or reads. A request needs only one new key.
	handshakeCost = 30
	// discardsPerDatagram discarded datagrams take as long as one that is handled.
	discardsPerDatagram = 8
)

// Processor describes cores that some nodes share. Computing takes no time on any other node.
// Each process uses one core at a time, and reads its socket, limits its output to leaves and discards a standing queue as the daemon does.
type Processor struct {
	// Nodes matches the names of the nodes. A node runs on the last processor that matches.
	Nodes *regexp.Regexp
	// CoreCount may be fractional, as on a machine that loses CPU time to other work.
	CoreCount float64
	// DatagramCost is the CPU time for each datagram that a node sends or receives. A real gateway needs about 25 µs.
	DatagramCost time.Duration
}

// SharedProcessor gives its busy processes one tick of CPU time each, in turn.
type SharedProcessor struct {
	// Processor may change between ticks, except for Nodes. A CoreCount of 0 stalls the nodes.
	Processor
	// BusyTime is the CPU time that the nodes have used.
	BusyTime time.Duration
	runQueue queue.Queue[*process]
}

// turn is the part of a process that only a node on a processor uses.
type turn struct {
	// socket has the datagrams that the process has not read.
	socket  queue.Queue[*packet]
	backlog daemon.BacklogTimer
	// unbilledCost is the work since the last turn began, in multiples of Processor.DatagramCost.
	unbilledCost int
	// While isBusy, the process takes no input, and heldOutput waits for remainingTime of CPU time.
	isBusy        bool
	remainingTime time.Duration
	heldOutput    engine.Output
}

func (s *simulation) addProcessor(processor Processor) *SharedProcessor {
	added := &SharedProcessor{Processor: processor}
	for _, n := range s.nodes {
		if processor.Nodes.MatchString(n.Name) {
			n.processor = added
		}
	}
	s.processors = append(s.processors, added)
	return added
}

// runProcesses spends the CPU time of one tick.
func (c *SharedProcessor) runProcesses(tick time.Duration) {
	budget := time.Duration(c.CoreCount * float64(tick))
	for count := c.runQueue.Len(); count > 0 && budget > 0; count-- {
		p := c.runQueue.Pop()
		if !p.isAlive() {
			continue
		}
		if !p.isPaused {
			usedTime := min(p.remainingTime, tick, budget)
			p.remainingTime, budget, c.BusyTime = p.remainingTime-usedTime, budget-usedTime, c.BusyTime+usedTime
		}
		if p.isPaused || p.remainingTime > 0 {
			c.runQueue.Push(p)
		} else {
			p.finishTurn()
		}
	}
}

// readSocket moves the datagrams of one turn to arrivals, and sets the quota that they leave.
func (p *process) readSocket() {
	if p.backlog.RecordRead(time.Duration(p.getTime()), p.socket.Len()) {
		p.discardBacklog(true)
	}
	readCount := min(p.socket.Len(), daemon.MaxDrainCount)
	if readCount == p.socket.Len() {
		p.backlog.RecordBatch(p.getTime, 0)
	} else if p.backlog.RecordBatch(p.getTime, readCount) {
		p.discardBacklog(false)
		readCount = p.socket.Len()
	}
	for range readCount {
		read := p.popDatagram()
		p.arrivals, p.unbilledCost = append(p.arrivals, read), p.unbilledCost+getHandshakeCost(read.data)
	}
	p.unbilledCost += readCount
	p.engine.SetLeafQuota(daemon.ComputeLeafQuota(readCount))
}

func (p *process) popDatagram() *packet {
	read := p.socket.Pop()
	p.node.link.Monitor.Consume(int64(read.waitingBytes))
	return read
}

// discardBacklog leaves in the socket what a daemon.BacklogFilter keeps, or nothing if isObsolete.
func (p *process) discardBacklog(isObsolete bool) {
	filter := daemon.BacklogFilter{IsRelay: p.engine.ListRelayAddresses()}
	p.unbilledCost += p.socket.Len() / discardsPerDatagram
	bySource := map[netip.AddrPort]*packet{}
	for p.socket.Len() > 0 {
		if read := p.popDatagram(); !isObsolete {
			bySource[read.getDatagram().Address] = read
			filter.AddDatagram(read.getDatagram())
		}
	}
	for _, kept := range filter.Kept {
		p.socket.Push(&packet{Transit: bySource[kept.Address].Transit, network: &p.node.sim.network, data: kept.Data})
	}
}

// startTurn holds the output back until the processor has run the turn.
func (p *process) startTurn() {
	cost := p.unbilledCost + wakeupCost + len(p.output.Datagrams)
	if cost > wakeupCost {
		p.overdueCount = 0 // A process with work does not spin.
	}
	for _, sent := range p.output.Datagrams {
		cost += getHandshakeCost(sent.Data)
	}
	processor := p.node.processor
	p.isBusy, p.remainingTime, p.unbilledCost, p.heldOutput = true, time.Duration(cost)*processor.DatagramCost, 0, p.output
	processor.runQueue.Push(p)
}

func getHandshakeCost(data []byte) int {
	if len(data) > 0 && data[0] == handshake.TypeReply {
		return handshakeCost
	}
	return 0
}

func (p *process) finishTurn() {
	p.node.sim.active, p.isBusy = p.node, false
	p.releaseOutput(p.heldOutput)
	if !p.isPaused && (p.socket.Len() > 0 || len(p.deferred) > 0) {
		p.runDeferredInputs()
	}
}

func (p *packet) getDatagram() datagram.Datagram {
	return datagram.Datagram{Address: p.network.sim.nodes[p.From].address, Data: p.data}
}
