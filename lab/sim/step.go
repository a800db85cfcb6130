package sim

import (
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/lab/emulator"
)

// minBatchesPerWorker is the least number of woken processes for which another goroutine pays.
const minBatchesPerWorker = 8

// batch is what one process receives and produces in one tick.
type batch struct {
	arrivals []*packet
	dueJobs  []*diskJob

	// hasAdvanced means that output is set.
	hasAdvanced bool
	output      engine.Output
	// syncingJobs and scheduled are what the process wants of the clock.
	syncingJobs []*diskJob
	scheduled   []scheduledEvent
	// crash describes a panic.
	crash string
}

// advanceTick runs one tick in three phases. Events fill the batches of processes. Each process then
// computes without touching anything that is shared, so in any order or in parallel. Last, their
// outputs take effect in the order in which they were woken. So the number of workers changes nothing.
func (s *simulation) advanceTick() {
	s.runTick()
	for _, processor := range s.processors {
		processor.runProcesses(s.tick)
	}
	for len(s.woken) > 0 {
		woken := s.woken
		s.woken = s.spareWoken[:0]
		s.computeAll(woken)
		for _, p := range woken {
			s.active = p.node
			p.applyOutput()
		}
		s.spareWoken = woken
	}
	s.active = nil
}

func (s *simulation) computeAll(woken []*process) {
	var nextIndex atomic.Int64
	work := func() {
		for index := nextIndex.Add(1); index <= int64(len(woken)); index = nextIndex.Add(1) {
			woken[index-1].computeBatch()
		}
	}
	var workers sync.WaitGroup
	for range min(s.workerCount, len(woken)/minBatchesPerWorker) - 1 {
		workers.Go(work)
	}
	work()
	workers.Wait()
}

// computeBatch runs the process's own code on its batch.
func (p *process) computeBatch() {
	defer func() {
		if cause := recover(); cause != nil {
			p.crash = fmt.Sprintf("%v\n%s", cause, debug.Stack())
		}
	}()
	if !p.isAlive() {
		return
	}
	if p.node.processor != nil && !p.isPaused {
		p.readSocket()
	}
	for _, arrived := range p.arrivals {
		p.engine.HandleDatagram(p.getTime(), arrived.getDatagram())
	}
	for _, due := range p.dueJobs {
		due.resumeJob()
	}
	if p.isPaused {
		return
	}
	n := p.node
	n.application.readEntries(p)
	p.output, p.hasAdvanced = p.engine.Advance(p.getTime()), true
	n.application.recordFreshness(p)
	n.robot.readZones(p)
	if now := n.sim.now; now >= p.nextReportAt {
		p.nextReportAt = now - now%monotonic.Time(emulator.ReportInterval) + monotonic.Time(emulator.ReportInterval)
		n.reportCounters()
	}
}

// applyOutput passes on what compute produced, and empties the batch.
func (p *process) applyOutput() {
	if p.crash != "" {
		panic(p.crash)
	}
	s := p.node.sim
	s.network.free = append(s.network.free, p.arrivals...)
	for _, scheduled := range p.scheduled {
		s.scheduleEvent(scheduled.at, scheduled.event)
	}
	for _, syncing := range p.syncingJobs {
		s.cost.Syncs++
		s.scheduleEvent(s.now.Add(p.node.Class.Fsync+s.drawJobDelay()), syncing)
	}
	if p.hasAdvanced {
		s.cost.Wakeups++
		if p.node.processor == nil {
			p.releaseOutput(p.output)
		} else {
			p.startTurn()
		}
	}
	p.batch = batch{arrivals: clearSlice(p.arrivals), dueJobs: clearSlice(p.dueJobs), syncingJobs: clearSlice(p.syncingJobs), scheduled: clearSlice(p.scheduled)}
	p.isWoken = false
}

func (p *process) releaseOutput(output engine.Output) {
	p.sendDatagrams(output.Datagrams)
	for _, submitted := range output.Jobs {
		p.startJob(submitted)
	}
	p.setTimer(output.Deadline)
}

// clearSlice returns the storage of list, without its references.
func clearSlice[T any](list []T) []T {
	clear(list)
	return list[:0]
}
