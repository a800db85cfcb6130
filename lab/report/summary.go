package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
)

// PrintFailures writes why the run failed, one line per cause.
func (r *Report) PrintFailures(output io.Writer) {
	for _, detail := range r.ViolationDetails {
		fmt.Fprintln(output, "violation:", detail)
	}
	for _, failure := range r.Failures {
		fmt.Fprintln(output, "failed:", failure)
	}
}

// PrintSummary writes the main figures and the failures. Its last line has a fixed format for scripts.
func (r *Report) PrintSummary(output io.Writer) {
	fmt.Fprintf(output, "%d nodes, %d publishes (%d not accepted), %d deliveries, %d pending, refusals %v\n",
		r.NodeCount, r.Publishes, r.Unaccepted, r.Deliveries, r.PendingAfterDrain, r.Refusals)
	r.printLatencies(output)
	fmt.Fprintf(output, "amplification %v, robots %v, WAN %v; at most %d receipt frames/s at one node\n",
		r.Amplification, r.RobotAmplification, r.WANAmplification, r.MaxReceiptFramesPerSecond)
	if cost := r.CostPerDelivery; cost != nil {
		fmt.Fprintf(output, "per delivery: %v datagrams, %.0f bytes (%.2f on the WAN), %v wake-ups, %v syncs, %.1f us of simulator CPU\n",
			cost.Datagrams, cost.Bytes, cost.WANBytes, cost.Wakeups, cost.Syncs, cost.CPUMicroseconds)
	}
	if len(r.Machines) > 0 {
		r.printMachines(output)
	}
	if len(r.Machines) > 1 {
		r.printSites(output)
	}
	for _, growth := range r.Growth {
		remark := ""
		if !growth.HasLimit {
			remark = "; no limit"
		}
		fmt.Fprintf(output, "trend of %s: %.0f, then %.0f (factor %.2f%s)\n", growth.Name, growth.First, growth.Last, growth.Ratio, remark)
	}
	r.PrintFailures(output)
	fmt.Fprintf(output, "closure_p99_ms=%v deliveries_per_cpu_s=%.0f violations=%d\n", r.ClosureP99, r.DeliveriesPerCPUSecond, r.Violations)
}

func (r *Report) printLatencies(output io.Writer) {
	printClosures := func(name string, l Latencies) {
		fmt.Fprintf(output, "%s p50 %v ms, p99 %v ms, p99.9 %v ms, longest %v ms over %d samples; completion p99 %v ms\n",
			name, l.ClosureP50, l.ClosureP99, l.ClosureP999, l.ClosureMax, l.ClosureSamples, l.CompletionP99)
	}
	printClosures("closure", r.Latencies)
	for _, name := range slices.Sorted(maps.Keys(r.Traffic)) {
		if entry := r.Traffic[name]; entry.ClosureSamples > 0 && entry.ClosureSamples < r.ClosureSamples {
			printClosures("  "+name+":", entry)
		}
	}
	if r.ClearanceSamples > 0 {
		fmt.Fprintf(output, "zone clearance p50 %v ms, p99 %v ms, longest %v ms over %d closures; p99 %v ms over the %d that found the zone open\n",
			r.ClearanceP50, r.ClearanceP99, r.ClearanceMax, r.ClearanceSamples, r.FirstClearanceP99, r.FirstClearanceSamples)
	}
	fmt.Fprintf(output, "broadcast p99 %v ms; longest healthy delay %v ms, for bulk %v ms\n", r.BroadcastP99, r.MaxHealthyDelay, r.MaxBulkDelay)
	if r.RecoverySamples > 0 {
		fmt.Fprintf(output, "%d closures waited for a paused device, and were confirmed at most %v ms after its return\n", r.RecoverySamples, r.MaxRecoveryDelay)
	}
}

func (r *Report) printMachines(output io.Writer) {
	busiest := slices.MaxFunc(r.Machines, func(a, b Machine) int { return cmp.Compare(a.Load, b.Load) })
	if len(r.Machines) > 1 {
		fmt.Fprintf(output, "CPU of all nodes %.2f s, of all %d machines %.2f s; the busiest follows\n", r.CPUSeconds, len(r.Machines), r.MachineCPUSeconds)
	}
	fmt.Fprintf(output, "machine %d: %d nodes ready after %.1f s; CPU load %.2f, steal %.2f; timers up to %v ms late; longest sync %v ms\n",
		busiest.Index, busiest.NodeCount, busiest.StartSeconds, busiest.Load, busiest.Steal, busiest.MaxTimerLag, busiest.MaxSyncTime)
	fmt.Fprintf(output, "machine %d: CPU %.2f s: gateways %.2f s and devices %.2f s (%.2f s of both in the emulator), load driver %.2f s\n",
		busiest.Index, busiest.BusyCPU, busiest.GatewayCPU, busiest.DeviceCPU, busiest.EmulatorCPU, busiest.DriverCPU)
	fmt.Fprint(output, "peak private memory:")
	for _, class := range slices.Sorted(maps.Keys(r.MaxPrivateBytes)) {
		fmt.Fprintf(output, " %s %.1f MiB", class, float64(r.MaxPrivateBytes[class])/(1<<20))
	}
	fmt.Fprintln(output)
}
