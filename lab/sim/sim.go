// Package sim runs a scenario on the production protocol core, with a virtual
// clock, network and disks. A seed reproduces a run exactly.
package sim

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/hedge"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/transport/link"
	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/cluster"
	"github.com/kernwick/kernwick/lab/emulator"
	"github.com/kernwick/kernwick/lab/load"
	"github.com/kernwick/kernwick/lab/report"
	"github.com/kernwick/kernwick/lab/scenario"
)

// wallEpoch is the wall clock at bootTime.
var wallEpoch = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// Options selects what a run logs and measures. Only Tick and Processors change its course.
type Options struct {
	// Tick is the resolution of virtual time, a divisor of MaxTick. Each hop and each job takes up to one more. The default is
	// small, to keep latencies true. 1 ms is for tens of thousands of nodes, whose workers then wait less: see journal/measurements/scale.md.
	Tick time.Duration
	// Processors limit the CPU time of nodes, from when every node is ready.
	Processors []Processor
	// Log receives the nodes' logs and the faults, with virtual times. Nil disables them.
	Log      io.Writer
	LogLevel slog.Level
	// LogNodes, if not nil, limits the logs to nodes whose name matches.
	LogNodes *regexp.Regexp
	// ReadCPU, if not nil, returns the CPU time of this process, which the report then includes.
	ReadCPU func() time.Duration
	// HandleProgress, if not nil, gets the virtual time whenever the simulator looks for the end of a phase.
	HandleProgress func(virtualTime string)
}

// simulation is one run.
type simulation struct {
	clock
	scenario *scenario.Scenario
	options  Options
	logger   *slog.Logger
	source   *rand.ChaCha8
	random   *rand.Rand

	fleet   *fleet.Fleet
	voters  [][]int
	nodes   []*node
	network network
	// processors run after the events of each tick.
	processors []*SharedProcessor
	// operators is by site.
	operators []*siteOperator
	// hasVoterChanges is set with isChecked if the plan changes voters.
	hasVoterChanges bool
	// woken lists the processes that had input in this tick, and active is the node whose input or output is being handled.
	woken, spareWoken []*process
	active            *node
	// workerCount bounds the goroutines that run processes.
	workerCount int
	// cost counts from boot.
	cost report.Work
	// startedAt is the start of the publish phase, or 0 before it.
	startedAt monotonic.Time
	// isChecked is set from the publish phase on, unless a script drives the fleet.
	isChecked bool
	// hasClosures is set with it if the plan closes zones.
	hasClosures bool
	// policies has the state of each client, by the first gateway of its route.
	policies map[int]*hedge.Policy
	// api and driver are set with isChecked.
	api    *engineAPI
	driver *load.Driver
	// records is set when the load driver has finished.
	records *checker.Records
	// replacedDisks becomes part of records.
	replacedDisks []checker.Audit
}

// Execute simulates a scenario and checks it. A panic in a node is an error.
func Execute(ctx context.Context, s *scenario.Scenario, options Options) (*report.Report, error) {
	simulation, err := newSimulation(s, options)
	if err != nil {
		return nil, err
	}
	if options.Log == nil {
		simulation.workerCount = runtime.GOMAXPROCS(0)
	}
	return simulation.executePlan(ctx, s.BuildPlan())
}

func newSimulation(s *scenario.Scenario, options Options) (*simulation, error) {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], s.Seed)
	sim := &simulation{
		scenario: s, options: options, source: rand.NewChaCha8(seed),
		policies: map[int]*hedge.Policy{},
	}
	sim.tick = cmp.Or(options.Tick, DefaultTick)
	sim.now, sim.random, sim.logger = bootTime, rand.New(sim.source), sim.newLogger("lab")
	sim.network = network{Network: emulator.NewNetwork(s), sim: sim, partitionCounts: make([]int, len(s.Sites)), cutCounts: map[[2]int]int{}}
	if err := sim.createFleet(); err != nil {
		return nil, err
	}
	for index := range s.Nodes {
		sim.nodes = append(sim.nodes, newNode(sim, &s.Nodes[index], &sim.fleet.Members[index]))
	}
	sim.createOperators()
	return sim, nil
}

func (s *simulation) createFleet() (err error) {
	placements := make([]emulator.Placement, len(s.scenario.Nodes))
	for index := range placements {
		placements[index].Address = getAddress(index)
	}
	spec := cluster.DescribeFleet(s.scenario, placements)
	for siteIndex, site := range spec.Sites {
		for offset, node := range s.scenario.ListSiteNodes(siteIndex) {
			site.Nodes[offset].Zones, site.Nodes[offset].API = []string{node.Zone}, netip.AddrPort{}
		}
	}
	if s.fleet, err = fleet.Generate(spec, s.source); err != nil {
		return err
	}
	s.fleet.NotAfter = wallEpoch.Add(fleet.DefaultCertificateLifetime)
	nodeIndexes := s.scenario.IndexNodesByName()
	for _, site := range s.fleet.Rosters {
		var voters []int
		for _, name := range site.ListVoterNames(s.fleet.Rosters) {
			voters = append(voters, nodeIndexes[name])
		}
		s.voters = append(s.voters, voters)
	}
	return nil
}

// newLogger returns a logger whose time is that of the publish phase, or the time since boot before it.
func (s *simulation) newLogger(name string) *slog.Logger {
	if s.options.Log == nil || s.options.LogNodes != nil && name != "lab" && !s.options.LogNodes.MatchString(name) {
		return slog.New(slog.DiscardHandler)
	}
	replaceAttribute := func(groups []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey && len(groups) == 0 {
			return slog.String("t", s.formatTime())
		}
		if data, isMessage := attribute.Value.Any().(link.TracedMessage); isMessage {
			return slog.String(attribute.Key, describeMessage(data))
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(s.options.Log, &slog.HandlerOptions{Level: s.options.LogLevel, ReplaceAttr: replaceAttribute})).With("node", name)
}

func (s *simulation) formatTime() string {
	if s.startedAt == 0 {
		return fmt.Sprintf("boot+%.4f", s.now.Sub(bootTime).Seconds())
	}
	return fmt.Sprintf("%.4f", s.Now().Seconds())
}

// Now implements load.Clock.
func (s *simulation) Now() time.Duration { return s.now.Sub(s.startedAt) }

// Schedule implements load.Clock.
func (s *simulation) Schedule(at time.Duration, run func()) {
	s.scheduleEvent(s.startedAt.Add(at), callback(run))
}

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

// runUntil runs the fleet until isDone, which it calls every readinessInterval.
func (s *simulation) runUntil(ctx context.Context, isDone func() bool) error {
	for !isDone() {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if s.options.HandleProgress != nil {
			s.options.HandleProgress(s.formatTime())
		}
		for range readinessInterval / s.tick {
			s.advanceTick()
		}
	}
	return nil
}

// startFleet starts every node but those of lateNodes, and waits until they are ready.
func (s *simulation) startFleet(ctx context.Context, lateNodes ...int) error {
	waiting := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(lateNodes, n.Index) })
	for _, n := range waiting {
		s.scheduleAfter(s.drawDuration(bootSpread), n.start)
	}
	for _, o := range s.operators {
		s.scheduleAfter(bootSpread, o.startSite)
	}
	err := s.runUntil(ctx, func() bool {
		waiting = slices.DeleteFunc(waiting, (*node).isReady)
		return len(waiting) == 0 || s.now.Sub(bootTime) > startTimeout
	})
	if err == nil && len(waiting) > 0 {
		first := waiting[0]
		return fmt.Errorf("%d nodes are not ready after %v, among them %s: %+v",
			len(waiting), startTimeout, first.Name, first.process.engine.GetHealth(first.process.getTime()))
	}
	for _, processor := range s.options.Processors {
		s.addProcessor(processor)
	}
	return err
}

func (s *simulation) executePlan(ctx context.Context, plan *scenario.Plan) (result *report.Report, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			name := "the simulator"
			if s.active != nil {
				name = s.active.Name
			}
			result, err = nil, fmt.Errorf("%s crashed at t=%s: %v\n%s", name, s.formatTime(), cause, debug.Stack())
		}
		for _, n := range s.nodes {
			n.abandonJobs()
		}
	}()
	var lateNodes []int
	for _, event := range plan.Faults {
		if event.Action == scenario.ActionStartLate {
			lateNodes = append(lateNodes, event.Nodes...)
		}
	}
	if err := s.startFleet(ctx, lateNodes...); err != nil {
		return nil, err
	}
	s.logger.Info("every node is ready")
	s.startedAt, s.isChecked, s.hasClosures = s.now, true, len(plan.Closures) > 0
	s.hasVoterChanges = len(plan.VoterChanges) > 0
	run := &report.Run{Scenario: s.scenario, Plan: plan, ProcessCount: 1, MachineCount: 1, Disk: report.DiskSimulated}
	api := newEngineAPI(s)
	environment := load.Environment{Clock: s, API: api, VoterAPI: api, Fleet: s, Voters: s.voters, CanAuditRunningNode: true}
	if s.hasClosures {
		environment.Controllers = s
	}
	startCost := s.getCost()
	s.api = api
	s.driver = load.Start(environment, s.scenario, plan, load.Hooks{
		HandleDrained:  func() { run.Work = new(s.getCost().Subtract(startCost)) },
		HandleFinished: func(records *checker.Records, err error) { s.records, run.Err = records, err },
	})
	if err := s.runUntil(ctx, func() bool { return s.records != nil }); err != nil {
		return nil, err
	}
	s.records.ReplacedDisks = s.replacedDisks
	run.Timeline, run.Checker = &s.records.Timeline, checker.CheckRecords(s.scenario, plan, s.records)
	s.checkNodes(run)
	return report.Build(run), nil
}

func (s *simulation) getCost() report.Work {
	cost := s.cost
	cost.Elapsed = s.Now()
	if s.options.ReadCPU != nil {
		cost.CPU = s.options.ReadCPU()
	}
	return cost
}

// checkNodes checks the application logs, the zones and the links, and collects the counters.
func (s *simulation) checkNodes(run *report.Run) {
	zones := &s.records.Zones
	zones.Views, zones.HasEveryView = map[int][]checker.ZoneView{}, true
	for _, n := range s.nodes[:len(s.scenario.Nodes)] {
		zones.Views[n.Index] = n.robot.views
		for _, clone := range n.allClones {
			zones.Clones = append(zones.Clones, checker.CloneViews{Node: n.Index, Views: clone.robot.views})
		}
		n.application.checkLog(run.Checker.CheckDevice(n.Index))
		n.reportCounters()
		run.Counters = append(run.Counters, n.status.GetCounters())
	}
	run.Checker.CheckZones(zones)
	run.Checker.CheckClearanceDelays(zones)
	for _, detail := range s.network.ListViolations(s.startedAt, func(index int) string { return s.nodes[index].Name }) {
		run.Checker.Violations.Add(checker.RuleLimitExceeded, "%s", detail)
	}
	run.MaxRSSBytes = map[string]uint64{}
}
