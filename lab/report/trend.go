package report

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kernwick/kernwick/lab/checker"
)

// ResourceSample is the memory and disk use of the running nodes of one class at one time.
type ResourceSample struct {
	Second    int     `json:"second"`
	Class     string  `json:"class"`
	NodeCount uint64  `json:"nodes"`
	Private   ByteUse `json:"private_bytes"`
	Disk      ByteUse `json:"disk_bytes"`
}

// ByteUse summarizes the byte counts of several nodes.
type ByteUse struct {
	Total uint64 `json:"total"`
	Max   uint64 `json:"max"`
}

func (u *ByteUse) add(other ByteUse) { u.Total, u.Max = u.Total+other.Total, max(u.Max, other.Max) }

// NewResourceSample returns the sample of one node.
func NewResourceSample(at time.Duration, class string, privateBytes, diskBytes uint64) ResourceSample {
	return ResourceSample{int(at / time.Second), class, 1, ByteUse{privateBytes, privateBytes}, ByteUse{diskBytes, diskBytes}}
}

// MergeResourceSamples returns one sample for each second and class, in that order. It reorders samples.
func MergeResourceSamples(samples []ResourceSample) (merged []ResourceSample) {
	compare := func(a, b ResourceSample) int { return cmp.Or(a.Second-b.Second, cmp.Compare(a.Class, b.Class)) }
	slices.SortFunc(samples, compare)
	for _, sample := range samples {
		if len(merged) == 0 || compare(merged[len(merged)-1], sample) != 0 {
			merged = append(merged, ResourceSample{Second: sample.Second, Class: sample.Class})
		}
		last := &merged[len(merged)-1]
		last.NodeCount += sample.NodeCount
		last.Private.add(sample.Private)
		last.Disk.add(sample.Disk)
	}
	return merged
}

// Growth compares one figure between the first and the last window of the scenario's trend.
type Growth struct {
	Name  string  `json:"name"`
	First float64 `json:"first"`
	Last  float64 `json:"last"`
	Ratio float64 `json:"ratio"`
	// HasLimit says whether max_growth applies.
	HasLimit bool `json:"has_limit"`
}

// overallP99Name names the one figure without a limit.
const overallP99Name = "closure_p99_ms"

// listGrowth omits a figure that is zero in the first window.
func (run *Run) listGrowth(samples []checker.Sample, resources []ResourceSample) (growth []Growth) {
	trend := run.Scenario.Trend
	if trend.Window == 0 {
		return nil
	}
	first := run.measureWindow(trend.Start, samples, resources)
	last := run.measureWindow(run.Scenario.Duration-trend.Window, samples, resources)
	for _, name := range slices.Sorted(maps.Keys(first)) {
		if first[name] > 0 {
			growth = append(growth, Growth{name, first[name], last[name], computeRatio(last[name], first[name]), name != overallP99Name})
		}
	}
	return growth
}

// measureWindow returns, by name, the closure latencies and the time averages of the resources in the window that begins at start.
func (run *Run) measureWindow(start time.Duration, samples []checker.Sample, resources []ResourceSample) map[string]float64 {
	isOutside := func(at time.Duration) bool { return at < start || at >= start+run.Scenario.Trend.Window }
	series := map[string][]uint64{}
	for _, sample := range resources {
		if isOutside(time.Duration(sample.Second) * time.Second) {
			continue
		}
		for name, value := range map[string]uint64{
			"mean_private_bytes": sample.Private.Total / sample.NodeCount, "max_private_bytes": sample.Private.Max,
			"mean_disk_bytes": sample.Disk.Total / sample.NodeCount, "max_disk_bytes": sample.Disk.Max,
		} {
			name = sample.Class + " " + name
			series[name] = append(series[name], value)
		}
	}
	figures := run.measureClosures(slices.DeleteFunc(slices.Clone(samples), func(sample checker.Sample) bool {
		return isOutside(run.Plan.Publishes[sample.Publish].At)
	}))
	for name, values := range series {
		var sum uint64
		for _, value := range values {
			sum += value
		}
		figures[name] = float64(sum / uint64(len(values)))
	}
	return figures
}

// measureClosures measures the closures around the faults of relays, and the others, separately. Failovers can delay about
// 1% of all closures, whose p99 then says only whether it was a little more or less. journal/measurements/soak.md has the measurements.
func (run *Run) measureClosures(samples []checker.Sample) map[string]float64 {
	faults := run.listRelayFaults()
	var undisturbed, disturbed []checker.Sample
	var disturbedCount, disturbedSum float64
	for index, sample := range samples {
		at := run.Plan.Publishes[sample.Publish].At
		margin := checker.Interval{Start: at - checker.HealthMargin, End: at + checker.HealthMargin}
		if !slices.ContainsFunc(faults, func(fault checker.Fault) bool { return fault.Overlaps(margin) }) {
			undisturbed = append(undisturbed, sample)
		} else if single := run.summarizeLatencies(samples[index : index+1]); single.ClosureSamples > 0 {
			disturbed = append(disturbed, sample)
			disturbedCount, disturbedSum = disturbedCount+1, disturbedSum+float64(single.ClosureMax)
		}
	}
	all := run.summarizeLatencies(samples)
	return map[string]float64{
		"closure_p50_ms": float64(all.ClosureP50), overallP99Name: float64(all.ClosureP99),
		"undisturbed_closure_p99_ms": float64(run.summarizeLatencies(undisturbed).ClosureP99),
		"disturbed_closure_p99_ms":   float64(run.summarizeLatencies(disturbed).ClosureP99),
		"disturbed_closure_mean_ms":  computeRatio(disturbedSum, disturbedCount),
	}
}

// listRelayFaults returns the faults that make a relay unhealthy, and that end.
func (run *Run) listRelayFaults() []checker.Fault {
	return slices.DeleteFunc(slices.Clone(run.Timeline.Faults), func(fault checker.Fault) bool {
		return fault.End == checker.Never || fault.Action.LeavesNodeHealthy() ||
			!slices.ContainsFunc(fault.Nodes, func(node int) bool { return run.Scenario.Nodes[node].Class.IsRelay })
	})
}
