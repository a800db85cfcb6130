package sim

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kernwick/kernwick/lab/report"
	"github.com/kernwick/kernwick/lab/scenario"
)

// ExecuteRandom simulates the fleet, traffic, faults and noise that seed
// determines. It checks safety throughout, and that nothing stays pending
// afterwards. If description is not nil, it first writes there what it drew.
func ExecuteRandom(ctx context.Context, seed uint64, options Options, description io.Writer) (*report.Report, error) {
	g := newGenerator(seed)
	return executeGenerated(ctx, g, options, description, func(plan *scenario.Plan, _ *noise, voters [][]int) {
		addRecovery(g.scenario, plan, voters)
		addDrivingRobots(g.scenario, plan)
		addArtifact(g.scenario, plan)
	})
}

// executeGenerated lets amend change the plan and the noise after they are drawn. voters is by site.
func executeGenerated(
	ctx context.Context, generator *generator, options Options, description io.Writer, amend func(plan *scenario.Plan, drawn *noise, voters [][]int),
) (*report.Report, error) {
	simulation, err := newSimulation(generator.scenario, options)
	if err != nil {
		return nil, err
	}
	plan := generator.drawPlan(simulation.voters)
	drawn := generator.drawNoise()
	drawn.MaxCallDelay = randomDuration
	amend(plan, &drawn, simulation.voters)
	simulation.network.noise, plan.MaxCallDelay = drawn, drawn.MaxCallDelay
	generator.scenario.NoiseLatency, generator.scenario.NoiseSyncTime = time.Duration(drawn.Reordering*float64(drawn.MaxDelay)), drawn.MaxJobDelay
	generator.scenario.NoiseOutageTime = time.Duration(drawn.BurstLoss * float64(drawn.MaxBurst) / 2)
	if description != nil {
		simulation.printPlan(description, plan)
	}
	return simulation.executePlan(ctx, plan)
}

// Outcome is the result of one random run. Either Report or Err is set.
type Outcome struct {
	Seed   uint64
	Report *report.Report
	Err    error
}

// HasPassed reports whether the run finished without a violation or a failure.
func (o *Outcome) HasPassed() bool { return o.Err == nil && o.Report.Passed }

// ExecuteRandomRuns runs runCount consecutive seeds on all cores. It calls handle for each, one call at a time.
func ExecuteRandomRuns(ctx context.Context, firstSeed uint64, runCount int, handle func(*Outcome)) error {
	var startedCount atomic.Int64
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for number := startedCount.Add(1); number <= int64(runCount); number = startedCount.Add(1) {
				outcome := &Outcome{Seed: firstSeed + uint64(number-1)}
				if outcome.Report, outcome.Err = ExecuteRandom(ctx, outcome.Seed, Options{}, nil); ctx.Err() != nil {
					return
				}
				mutex.Lock()
				handle(outcome)
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	return context.Cause(ctx)
}

func (s *simulation) listNames(nodes []int) (names []string) {
	for _, index := range nodes {
		names = append(names, s.nodes[index].Name)
	}
	return names
}

func (s *simulation) joinNames(nodes []int) string { return strings.Join(s.listNames(nodes), " ") }

func formatClass(class scenario.Class) string {
	guarantee := class.StopGuarantee
	class.StopGuarantee = nil // A nested pointer would print as an address.
	return strings.Replace(fmt.Sprintf("%+v", class), "<nil>", fmt.Sprintf("%+v", guarantee), 1)
}

func (s *simulation) printPlan(output io.Writer, plan *scenario.Plan) {
	fmt.Fprintf(output, "wan %+v\nnoise %+v\nposition feed %+v\n", s.scenario.WAN, s.network.noise, plan.PositionFeed)
	for _, class := range s.scenario.Classes {
		fmt.Fprintf(output, "class %s\n", formatClass(*class))
	}
	for index, site := range s.scenario.Sites {
		counts := map[string]int{}
		for _, member := range s.scenario.ListSiteNodes(index) {
			counts[member.Class.Name]++
		}
		fmt.Fprintf(output, "site %s: %d zones, nodes %v, voters %s\n", site.Name, len(site.Zones), counts, s.joinNames(s.voters[index]))
	}
	if s.scenario.Artifact.VersionCount > 0 {
		fmt.Fprintf(output, "artifact %+v\n", s.scenario.Artifact)
	}
	for _, traffic := range s.scenario.Traffic {
		fmt.Fprintf(output, "traffic %+v\n", traffic)
	}
	for _, change := range plan.VoterChanges {
		fmt.Fprintf(output, "voters of %s from %v: %s\n", s.scenario.Sites[change.Site].Name, change.At, s.joinNames(change.Voters))
		if next := change.NextFault; next != nil {
			fmt.Fprintf(output, "fault after that for %v: %s %s\n", next.For, next.Action, s.joinNames(next.Nodes))
		}
	}
	for _, event := range plan.Faults {
		targets := s.joinNames(event.Nodes)
		if len(event.Sites) > 0 {
			targets = s.scenario.Sites[event.Sites[0]].Name
		} else if len(event.LeaderSites) > 0 {
			targets = "the leader of " + s.scenario.Sites[event.LeaderSites[0]].Name
		}
		length := "for good"
		if event.For > 0 {
			length = "for " + event.For.String()
		}
		fmt.Fprintf(output, "fault at %v %s: %s %s\n", event.At, length, event.Action, targets)
	}
}

// GetFirstCause returns one line that says why the run failed.
func (o *Outcome) GetFirstCause() string {
	if o.Err != nil {
		line, _, _ := strings.Cut(o.Err.Error(), "\n")
		return line
	}
	return slices.Concat(o.Report.ViolationDetails, o.Report.Failures)[0]
}
