package sim

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/node/relayrole"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/transport/datagram"
	"github.com/kernwick/kernwick/lab/emulator"
	"github.com/kernwick/kernwick/lab/scenario"
)

// maxCheckedNodeCount is the largest fleet whose ledgers check their invariants. Larger ones measure speed.
const maxCheckedNodeCount = 300

// maxOverdueCount bounds the consecutive wake-ups of an engine whose deadline has already passed. A real node would spin.
const maxOverdueCount = 10_000

// node is one simulated machine. It outlives its processes.
type node struct {
	*scenario.Node
	// member is the node's identity, which a clone shares with its original.
	member *fleet.Member
	sim    *simulation
	link   *emulator.NodeState
	logger *slog.Logger
	// address is where the network delivers to the node.
	address netip.AddrPort
	// configure, if not nil, changes the configuration of each new process.
	configure func(*engine.Config)
	// disk is the data directory, and savedDisk the copy that a rollback restores.
	disk, savedDisk *store.MemFS
	hadForeignDisk  bool
	// faults lists the active faults. It may hold one several times.
	faults      []*scenario.Fault
	application application
	robot       robot
	status      emulator.Status
	// burstEndsAt is the end of the burst of loss on the node's downlink.
	burstEndsAt monotonic.Time
	// clones has the running ones of allClones.
	clones, allClones []*node
	// process is nil while the node is dead.
	process *process
	// diskStalledUntil delays the disk jobs that are due earlier.
	diskStalledUntil monotonic.Time
	// processor is nil if computing takes no time.
	processor *SharedProcessor
}

// process is one incarnation of a node.
type process struct {
	node   *node
	engine relayrole.Engine
	// startedAt is in the simulation's time.
	startedAt monotonic.Time
	// clockOrigin makes the monotonic clock differ between nodes and between incarnations.
	clockOrigin time.Duration
	// clockStoppedAt is the simulation's time at which the clocks stopped, or 0. wallClockLag is the total of the earlier stops.
	clockStoppedAt monotonic.Time
	wallClockLag   time.Duration
	isWoken        bool
	batch
	turn
	// timerAt is the simulation's time of the earliest scheduled timer, or Never.
	timerAt      monotonic.Time
	overdueCount int

	// A paused process keeps its inputs in deferred. If isStoppingBeforeSend, it
	// first runs until it has datagrams to send, and sends them when it resumes.
	isPaused, isStoppingBeforeSend bool
	deferred                       []func()

	// jobs lists those that have started and not returned, and runningJob is the one whose code is running.
	jobs       []*diskJob
	runningJob *diskJob
	clientConnections

	reporter     *emulator.CounterReporter
	nextReportAt monotonic.Time
}

func newNode(sim *simulation, spec *scenario.Node, member *fleet.Member) *node {
	index := spec.Index
	return &node{
		Node: spec, member: member, sim: sim, link: &sim.network.Nodes[index], logger: sim.newLogger(spec.Name),
		address: getAddress(index), disk: store.NewMemFS(), savedDisk: store.NewMemFS(),
	}
}

// start begins a new incarnation.
func (n *node) start() {
	err := n.tryStart()
	if errors.Is(err, engine.ErrForeignDirectory) && n.hadForeignDisk {
		n.logger.Info("the node refused its disk, and gets an empty one", "error", err)
		n.disk = store.NewMemFS()
		n.setDiskErrors()
		err = n.tryStart()
	}
	if err != nil {
		panic(fmt.Errorf("start: %w", err))
	}
}

// tryStart is start for a disk that the node may refuse. The node is then dead.
func (n *node) tryStart() error {
	s := n.sim
	s.active = n
	p := &process{node: n, startedAt: s.now, clockOrigin: s.drawDuration(1000 * time.Hour), timerAt: monotonic.Never, reporter: emulator.NewCounterReporter(&n.status)}
	n.process = p
	n.disk.SetHook(p.waitForSync)
	var seed [32]byte
	_, _ = s.source.Read(seed[:]) // Read never fails.
	config := s.fleet.Configure(n.member)
	engineConfig := engine.Config{
		Credentials: &config.Credentials, Capabilities: config.Capabilities, Rosters: config.Rosters, Relays: config.Relays,
		Limits: config.Limits, FS: n.disk, Random: rand.NewChaCha8(seed), WallTime: p.getWallTime, Logger: n.logger,
		ChecksInvariants: len(s.nodes) <= maxCheckedNodeCount,
	}
	if n.configure != nil {
		n.configure(&engineConfig)
	}
	var err error
	if p.engine, err = relayrole.NewEngine(p.getTime(), engineConfig); err != nil {
		n.process = nil
		return err
	}
	p.scheduleAdvance()
	n.application.start(p)
	return nil
}

// kill ends the process at once. Its unfinished jobs no longer reach the node's disk.
func (n *node) kill() {
	p := n.process
	n.reportCounters()
	n.disk = n.disk.Clone()
	n.abandonJobs()
	n.process = nil
	n.link.Monitor.ConsumeUpTo(n.link.Monitor.GetEnqueuedBytes())
	p.breakAttempts(func(*attempt) bool { return true })
}

func (p *process) getWallTime() time.Time {
	n := p.node
	return wallEpoch.Add(n.sim.now.Sub(bootTime) - p.wallClockLag + time.Duration(n.link.Faults.ClockOffset.Load()))
}

func (n *node) isReady() bool {
	return n.process != nil && n.process.engine.GetHealth(n.process.getTime()).Ready
}

func (n *node) reportCounters() {
	if p := n.process; p != nil {
		counters := p.engine.GetCounters()
		p.reporter.Report(n.sim.now, emulator.Counters{
			PayloadBytes: counters.PayloadBytes, DistinctPayloadBytes: counters.DistinctPayloadBytes,
			WANPayloadBytes: counters.WANPayloadBytes, DistinctWANPayloadBytes: counters.DistinctWANPayloadBytes,
			ReceiptFrames: counters.ReceiptFrames,
		})
	}
}

func (p *process) getTime() monotonic.Time {
	return cmp.Or(p.clockStoppedAt, p.node.sim.now).Add(p.clockOrigin)
}

// setClockStopped stops the clocks, or lets them continue from where they stopped.
func (p *process) setClockStopped(isStopped bool) {
	now := p.node.sim.now
	if isStopped {
		p.clockStoppedAt = cmp.Or(p.clockStoppedAt, now)
	} else if p.clockStoppedAt != 0 {
		lag := now.Sub(p.clockStoppedAt)
		p.clockOrigin, p.wallClockLag, p.clockStoppedAt = p.clockOrigin-lag, p.wallClockLag+lag, 0
	}
}

func (p *process) isAlive() bool { return p.node.process == p }

// scheduleAdvance makes the engine advance at the end of this tick, unless the process is busy.
func (p *process) scheduleAdvance() {
	s := p.node.sim
	s.active = p.node
	if !p.isWoken && !p.isBusy {
		p.isWoken, s.woken = true, append(s.woken, p)
	}
}

// handleInput runs input in the process: now, when it resumes or ends its turn, or never if it has died.
func (p *process) handleInput(input func()) {
	switch {
	case !p.isAlive():
	case p.isPaused || p.isBusy:
		p.deferred = append(p.deferred, input)
	default:
		p.scheduleAdvance()
		p.unbilledCost += inputCost
		input()
	}
}

func (p *process) resume() {
	p.isPaused, p.isStoppingBeforeSend = false, false
	if !p.isBusy {
		p.runDeferredInputs()
	}
}

func (p *process) runDeferredInputs() {
	deferred := p.deferred
	p.deferred, p.unbilledCost = nil, p.unbilledCost+inputCost*len(deferred)
	p.scheduleAdvance()
	for _, input := range deferred {
		input()
	}
}

// handleEvent is the engine's timer. A timer that an earlier one has replaced does nothing.
func (p *process) handleEvent() {
	if p.timerAt == p.node.sim.now {
		p.timerAt = monotonic.Never
		if p.isAlive() && !p.isPaused {
			p.scheduleAdvance()
		}
	}
}

// scheduleAfter is clock.scheduleAfter for code that runs within the woken process.
func (p *process) scheduleAfter(delay time.Duration, run func()) {
	p.scheduled = append(p.scheduled, scheduledEvent{p.node.sim.now.Add(delay), callback(run)})
}

func (p *process) sendDatagrams(datagrams []datagram.Datagram) {
	network, from := &p.node.sim.network, p.node.Index
	if p.isStoppingBeforeSend && len(datagrams) > 0 {
		p.isPaused = true
		for _, held := range datagrams {
			held.Data = slices.Clone(held.Data)
			p.deferred = append(p.deferred, func() { network.offerDatagram(from, held) })
		}
		return
	}
	for _, offered := range datagrams {
		network.offerDatagram(from, offered)
	}
}

func (p *process) setTimer(deadline monotonic.Time) {
	s := p.node.sim
	p.overdueCount++
	if deadline > p.getTime() {
		p.overdueCount = 0
	} else if p.overdueCount > maxOverdueCount {
		panic(fmt.Sprintf("Advance returned a deadline that is not in the future %d times in a row", maxOverdueCount))
	}
	if p.engine.Inbox().HasEntries() {
		deadline = p.getTime()
	}
	if deadline == monotonic.Never {
		return
	}
	if at := s.roundUp(deadline.Add(-p.clockOrigin)); at < p.timerAt {
		p.timerAt = at
		s.scheduleEvent(at, p)
	}
}
