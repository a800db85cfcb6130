package report

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/emulator"
	"github.com/kernwick/kernwick/lab/scenario"
)

// worstSampleCount is how many of the slowest messages of each traffic entry are listed.
const worstSampleCount = 5

// Run is everything that is known of a run once its logs are checked.
type Run struct {
	Scenario *scenario.Scenario
	Plan     *scenario.Plan
	Timeline *checker.Timeline
	Checker  *checker.Checker
	// Err reports what the lab itself could not do.
	Err error

	// CPU is that of all nodes from the first publish to the end of the drain. It includes EmulatorCPU.
	CPU, EmulatorCPU time.Duration
	// MachineCPU is that of the whole machine in the same time: also of kernel workers, the client and other programs.
	MachineCPU time.Duration
	// MaxRSSBytes and MaxPrivateBytes are by class, and Counters by node.
	MaxRSSBytes, MaxPrivateBytes map[string]uint64
	Counters                     []emulator.Counters

	ProcessCount, MachineCount, NodesPerProcess int
	Disk                                        Disk
	// Work is set for a simulation, and Machines otherwise.
	Work     *Work
	Machines []Machine
	// SiteMachines has, by site, the indexes into Machines of those that ran its nodes.
	SiteMachines map[int][]int
	// Resources has the samples of each machine.
	Resources []ResourceSample
}

// Build computes the report of a run.
func Build(run *Run) *Report {
	totals, samples := run.Checker.GetTotals(), run.Checker.ListSamples()
	r := &Report{
		Seed: run.Scenario.Seed, ViolationDetails: run.Checker.Violations.ListDetails(), ViolationsByRule: run.Checker.Violations.GetCounts(),
		Latencies: run.summarizeLatencies(samples), Deliveries: totals.Deliveries,
		DeliveriesPerSecond:    computeRatio(float64(totals.Deliveries), max(run.Scenario.Duration, totals.LastDeliveryAt).Seconds()),
		DeliveriesPerCPUSecond: computeRatio(float64(totals.Deliveries), run.CPU.Seconds()),
		CPUSeconds:             run.CPU.Seconds(), EmulatorCPUSeconds: run.EmulatorCPU.Seconds(),
		EmulatorCPUShare:  computeRatio(run.EmulatorCPU.Seconds(), run.CPU.Seconds()),
		MachineCPUSeconds: run.MachineCPU.Seconds(),
		MaxRSSBytes:       run.MaxRSSBytes, MaxPrivateBytes: run.MaxPrivateBytes,
		PendingAfterDrain: totals.Pending, Refusals: totals.Refusals,
		NodeCount: len(run.Scenario.Nodes), ProcessCount: run.ProcessCount, MachineCount: run.MachineCount,
		NodesPerProcess: run.NodesPerProcess, Disk: run.Disk, Machines: run.Machines, CostPerDelivery: run.Work.computeCost(totals.Deliveries),
		Evidence: Evidence{
			totals.Observations, totals.Clearances, totals.ClearAnswers, totals.Audits, totals.AuditedDeliveries, totals.ZoneViews, totals.StoppedRobots,
		},
		ZoneLatencies: summarizeClosures(run.Checker.ListClosureSamples()),
		Traffic:       map[string]Latencies{}, Faults: run.listFaults(), Series: run.buildSeries(samples),
	}
	r.Resources = MergeResourceSamples(run.Resources)
	r.Growth = run.listGrowth(samples, r.Resources)
	for _, count := range r.ViolationsByRule {
		r.Violations += count
	}
	for _, machine := range r.Machines {
		r.MaxMachineLoad = max(r.MaxMachineLoad, machine.Load)
	}
	for index, entrySamples := range run.groupByTraffic(samples) {
		r.Traffic[run.Scenario.Traffic[index].Name] = run.summarizeLatencies(entrySamples)
		r.WorstSamples = append(r.WorstSamples, run.listWorstSamples(entrySamples)...)
	}
	r.Sites, r.SiteGroups = run.summarizeSites()
	r.addCounters(run)
	r.decideVerdict(&run.Scenario.Expect, run.Err)
	return r
}

// groupByTraffic returns the samples of each traffic entry.
func (run *Run) groupByTraffic(samples []checker.Sample) [][]checker.Sample {
	byTraffic := make([][]checker.Sample, len(run.Scenario.Traffic))
	for _, sample := range samples {
		index := run.Plan.Publishes[sample.Publish].Traffic
		byTraffic[index] = append(byTraffic[index], sample)
	}
	return byTraffic
}

// computeRatio returns the quotient with four decimals, or 0 if divisor is 0.
func computeRatio(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return math.Round(dividend/divisor*1e4) / 1e4
}

func (r *Report) addCounters(run *Run) {
	var all, robots emulator.Counters
	for node, counters := range run.Counters {
		all.PayloadBytes += counters.PayloadBytes
		all.DistinctPayloadBytes += counters.DistinctPayloadBytes
		all.WANPayloadBytes += counters.WANPayloadBytes
		all.DistinctWANPayloadBytes += counters.DistinctWANPayloadBytes
		if run.Scenario.Nodes[node].IsRobot() {
			robots.PayloadBytes += counters.PayloadBytes
			robots.DistinctPayloadBytes += counters.DistinctPayloadBytes
		}
		r.MaxReceiptFramesPerSecond = max(r.MaxReceiptFramesPerSecond, counters.MaxReceiptFramesPerSecond)
	}
	r.RobotPayloadBytes, r.WANPayloadBytes = robots.PayloadBytes, all.WANPayloadBytes
	r.Amplification = computeRatio(float64(all.PayloadBytes), float64(all.DistinctPayloadBytes))
	r.RobotAmplification = computeRatio(float64(robots.PayloadBytes), float64(robots.DistinctPayloadBytes))
	r.WANAmplification = computeRatio(float64(all.WANPayloadBytes), float64(all.DistinctWANPayloadBytes))
}

func (run *Run) getTraffic(sample *checker.Sample) *scenario.Traffic {
	return &run.Scenario.Traffic[run.Plan.Publishes[sample.Publish].Traffic]
}

func (run *Run) summarizeLatencies(samples []checker.Sample) Latencies {
	latencies := Latencies{Publishes: len(samples)}
	var acceptances, completions, steadyClosures []time.Duration
	var delays [message.Bulk + 1][]time.Duration
	for index := range samples {
		sample := &samples[index]
		priority, delay := run.getTraffic(sample).Priority, sample.Targets
		if priority == message.Bulk {
			latencies.MaxBulkDelay = max(latencies.MaxBulkDelay, ToMilliseconds(delay.Duration))
		} else {
			latencies.MaxHealthyDelay = max(latencies.MaxHealthyDelay, ToMilliseconds(delay.Duration))
		}
		if priority == message.Safety {
			delay, completions = sample.Required, append(completions, sample.Completion)
			if sample.ID == "" {
				steadyClosures = append(steadyClosures, checker.Never)
			} else if sample.Steady.Node != checker.NoNode {
				steadyClosures = append(steadyClosures, sample.Steady.Duration)
			}
			if sample.Recovery.Node != checker.NoNode {
				latencies.MaxRecoveryDelay = max(latencies.MaxRecoveryDelay, ToMilliseconds(sample.Recovery.Duration))
				latencies.RecoverySamples++
			}
		}
		acceptances = append(acceptances, sample.Acceptance)
		switch {
		case sample.ID == "":
			latencies.Unaccepted++
			delays[priority] = append(delays[priority], checker.Never)
		case delay.Node == checker.NoNode:
			latencies.WithoutHealthyDevice++
		default:
			delays[priority] = append(delays[priority], delay.Duration)
		}
	}
	closures, broadcasts := delays[message.Safety], delays[message.Normal]
	latencies.ClosureSamples, latencies.ClosureMax = len(closures), computeQuantile(closures, 1000)
	latencies.ClosureP50, latencies.ClosureP99 = computeQuantile(closures, 500), computeQuantile(closures, 990)
	latencies.ClosureP999, latencies.CompletionP99 = computeQuantile(closures, 999), computeQuantile(completions, 990)
	latencies.SteadyClosureP99 = computeQuantile(steadyClosures, 990)
	latencies.BroadcastP50, latencies.BroadcastP99 = computeQuantile(broadcasts, 500), computeQuantile(broadcasts, 990)
	latencies.AcceptanceP50, latencies.AcceptanceP99 = computeQuantile(acceptances, 500), computeQuantile(acceptances, 990)
	return latencies
}

func summarizeClosures(samples []checker.ClosureSample) ZoneLatencies {
	var all, first []time.Duration
	for _, sample := range samples {
		all = append(all, sample.Clearance)
		if sample.WasOpen {
			first = append(first, sample.Clearance)
		}
	}
	return ZoneLatencies{
		ClearanceP50: computeQuantile(all, 500), ClearanceP99: computeQuantile(all, 990), ClearanceMax: computeQuantile(all, 1000),
		ClearanceSamples: len(all), FirstClearanceP99: computeQuantile(first, 990), FirstClearanceSamples: len(first),
	}
}

// computeQuantile sorts durations, and returns the least one that is at least as long as perMille of them.
func computeQuantile(durations []time.Duration, perMille int) Milliseconds {
	if len(durations) == 0 {
		return 0
	}
	slices.Sort(durations)
	return ToMilliseconds(durations[(len(durations)*perMille+999)/1000-1])
}

// buildSeries needs samples in plan order.
func (run *Run) buildSeries(samples []checker.Sample) []Second {
	series := []Second{}
	getSecond := func(sample checker.Sample) int { return int(run.Plan.Publishes[sample.Publish].At / time.Second) }
	for len(samples) > 0 {
		second := getSecond(samples[0])
		count, _ := slices.BinarySearchFunc(samples, second+1, func(sample checker.Sample, next int) int { return getSecond(sample) - next })
		latencies := run.summarizeLatencies(samples[:count])
		series = append(series, Second{second, count, latencies.ClosureP50, latencies.ClosureP99, latencies.MaxHealthyDelay})
		samples = samples[count:]
	}
	return series
}

// listWorstSamples reorders samples.
func (run *Run) listWorstSamples(samples []checker.Sample) (worst []WorstSample) {
	getDelay := func(sample checker.Sample) time.Duration {
		if sample.ID == "" {
			return checker.Never
		}
		return sample.Targets.Duration
	}
	slices.SortStableFunc(samples, func(a, b checker.Sample) int { return cmp.Compare(getDelay(b), getDelay(a)) })
	for _, sample := range samples[:min(len(samples), worstSampleCount)] {
		entry := WorstSample{
			Traffic: run.getTraffic(&sample).Name, ID: sample.ID, Rejection: sample.Rejection,
			Scheduled:  ToMilliseconds(run.Plan.Publishes[sample.Publish].At),
			Acceptance: ToMilliseconds(sample.Acceptance), Delay: ToMilliseconds(getDelay(sample)),
		}
		if sample.Targets.Node != checker.NoNode {
			entry.Device = run.Scenario.Nodes[sample.Targets.Node].Name
		}
		worst = append(worst, entry)
	}
	return worst
}

func (run *Run) listFaults() []Fault {
	faults := []Fault{}
	for _, fault := range run.Timeline.Faults {
		var names []string
		for _, node := range fault.Nodes {
			names = append(names, run.Scenario.Nodes[node].Name)
		}
		for _, site := range fault.Sites {
			names = append(names, run.Scenario.Sites[site].Name)
		}
		faults = append(faults, Fault{string(fault.Action), ToMilliseconds(fault.Start), ToMilliseconds(fault.End), strings.Join(names, " ")})
	}
	return faults
}
