package sim

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/scenario"
)

// ActionFailSync is a fault action for scripts: each sync fails, and loses the data that it should have written.
const ActionFailSync = actionFailSync

// ScriptOptions changes the fleet of a script.
type ScriptOptions struct {
	Options
	// Configure, if not nil, changes the configuration of a node before each of its starts.
	Configure func(config *engine.Config, authority *fleet.Authority)
	// ManualApplications names the nodes whose inbox only the script reads.
	ManualApplications []string
}

// Script is a simulated fleet that its caller drives step by step, without the
// traffic and faults of a scenario. Its methods panic on an unknown node name.
type Script struct {
	sim         *simulation
	nodeIndexes map[string]int
}

// StartScript starts the fleet of s, and returns when every node is ready. The caller must Close it.
func StartScript(ctx context.Context, s *scenario.Scenario, options ScriptOptions) (*Script, error) {
	simulation, err := newSimulation(s, options.Options)
	if err != nil {
		return nil, err
	}
	script := &Script{sim: simulation, nodeIndexes: s.IndexNodesByName()}
	simulation.network.reassigned = map[netip.AddrPort]int{}
	for _, name := range options.ManualApplications {
		script.findNode(name).application.isDisabled = true
	}
	if options.Configure != nil {
		for _, n := range simulation.nodes {
			n.configure = func(config *engine.Config) { options.Configure(config, &simulation.fleet.Authority) }
		}
	}
	if err := simulation.startFleet(ctx); err != nil {
		script.Close()
		return nil, err
	}
	simulation.startedAt = simulation.now
	return script, nil
}

// Close releases the unfinished jobs.
func (s *Script) Close() {
	for _, n := range s.sim.nodes {
		n.abandonJobs()
	}
}

func (s *Script) findNode(name string) *node {
	index, isKnown := s.nodeIndexes[name]
	if !isKnown {
		panic(fmt.Sprintf("the scenario has no node %q", name))
	}
	return s.sim.nodes[index]
}

// Now returns the time since every node was first ready.
func (s *Script) Now() time.Duration { return s.sim.Now() }

// GetWallTime returns the wall clock of a node without skew.
func (s *Script) GetWallTime() time.Time { return wallEpoch.Add(s.sim.now.Sub(bootTime)) }

// Run advances virtual time by duration.
func (s *Script) Run(duration time.Duration) {
	for range duration / s.sim.tick {
		s.sim.advanceTick()
	}
}

// StallDisk lets no disk job of a node progress for duration.
func (s *Script) StallDisk(name string, duration time.Duration) {
	s.findNode(name).diskStalledUntil = s.sim.now.Add(duration)
}

// AddProcessor moves the nodes that processor matches to it. The caller may change the result between calls of Run, or in Schedule.
func (s *Script) AddProcessor(processor Processor) *SharedProcessor {
	return s.sim.addProcessor(processor)
}

// Schedule calls run after delay, during a later Run.
func (s *Script) Schedule(delay time.Duration, run func()) { s.sim.scheduleAfter(delay, run) }

// Apply starts fault on the named nodes. Call undo at most once.
func (s *Script) Apply(fault scenario.Fault, names ...string) (undo func()) {
	var nodes []int
	for _, name := range names {
		nodes = append(nodes, s.findNode(name).Index)
	}
	s.sim.Apply(&fault, nodes, func(error) {})
	return func() { s.sim.Undo(&fault, nodes, func(error) {}) }
}

// SetFilter drops each datagram for which passes returns false. Nil removes the filter.
func (s *Script) SetFilter(passes func(from, to *scenario.Node, data []byte) bool) {
	s.sim.network.filter = nil
	if passes != nil {
		s.sim.network.filter = func(from, to *node, data []byte) bool { return passes(from.Node, to.Node, data) }
	}
}

// SetAddress moves a node to address, without telling it, and returns its previous address.
func (s *Script) SetAddress(name string, address netip.AddrPort) (previous netip.AddrPort) {
	n := s.findNode(name)
	previous, n.address = n.address, address
	s.sim.network.reassigned[address] = n.Index
	return previous
}

// Enter runs input in the process of a node: now, when it resumes, or never if it is dead.
func (s *Script) Enter(name string, input func(now monotonic.Time, target *engine.Engine)) {
	if p := s.findNode(name).process; p != nil {
		p.handleInput(func() { input(p.getTime(), p.engine.Engine) })
	}
}

// GetHealth returns the health of a node, or the zero value if it is dead. It does not wake the node.
func (s *Script) GetHealth(name string) engine.Health {
	if p := s.findNode(name).process; p != nil {
		return p.engine.GetHealth(p.getTime())
	}
	return engine.Health{}
}

// GetCounters returns the counters of a node's process, or the zero value if it is dead.
func (s *Script) GetCounters(name string) engine.Counters {
	if p := s.findNode(name).process; p != nil {
		return p.engine.GetCounters()
	}
	return engine.Counters{}
}

// GetDisk returns the data directory of a node. A fault that kills the node replaces it.
func (s *Script) GetDisk(name string) *store.MemFS { return s.findNode(name).disk }

// SetDisk replaces the data directory of a dead node.
func (s *Script) SetDisk(name string, disk *store.MemFS) { s.findNode(name).disk = disk }

// RestartOnDisk kills a node, if it runs, and starts it on disk. It returns the error with which the node refused to start.
// The node is then dead until another RestartOnDisk, and must get no fault.
func (s *Script) RestartOnDisk(name string, disk *store.MemFS) error {
	n := s.findNode(name)
	if n.process != nil {
		n.kill()
	}
	n.disk = disk
	return n.tryStart()
}

// StartClone starts a second machine, at a new address, with the identity of a node and a copy of its disk.
// The methods of the script accept the returned name.
func (s *Script) StartClone(name string) (cloneName string) {
	clone := s.sim.startClone(s.findNode(name))
	s.nodeIndexes[clone.Name] = clone.Index
	return clone.Name
}

// ListHandoffs returns the application log of a node.
func (s *Script) ListHandoffs(name string) (handoffs []*checker.Handoff) {
	for _, handoff := range s.findNode(name).application.log {
		handoffs = append(handoffs, new(handoff.Value()))
	}
	return handoffs
}

// DiscardHandoffs empties every application log, so that a long run can measure the memory of the nodes.
func (s *Script) DiscardHandoffs() {
	for _, n := range s.sim.nodes {
		n.application.log = nil
	}
}

// ListLimitViolations describes each breach of promise P3 so far.
func (s *Script) ListLimitViolations() []string {
	return s.sim.network.ListViolations(s.sim.startedAt, func(index int) string { return s.sim.nodes[index].Name })
}
