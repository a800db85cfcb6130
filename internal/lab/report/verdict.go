package report

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/internal/lab/scenario"
)

// decide sets Passed and Failures. A violation fails the run whatever expect.Violations allows.
func (r *Report) decide(expect *scenario.Expect, labErr error) {
	r.Failures = []string{}
	fail := func(format string, arguments ...any) {
		r.Failures = append(r.Failures, fmt.Sprintf(format, arguments...))
	}
	if labErr != nil {
		r.Failures = strings.Split(labErr.Error(), "\n")
	}
	if r.Violations > 0 {
		fail("violations is %d, expected 0", r.Violations)
	}
	for _, check := range []struct {
		name   string
		actual Milliseconds
		limit  *time.Duration
	}{
		{"closure_p50_ms", r.ClosureP50, expect.ClosureP50},
		{"closure_p99_ms", r.ClosureP99, expect.ClosureP99},
		{"max_healthy_delay_ms", r.MaxHealthyDelay, expect.MaxHealthyDelay},
		{"max_bulk_delay_ms", r.MaxBulkDelay, expect.MaxBulkDelay},
	} {
		if check.limit != nil && (check.actual == Infinite || check.actual > ToMilliseconds(*check.limit)) {
			fail("%s is %v, expected at most %v", check.name, check.actual, ToMilliseconds(*check.limit))
		}
	}
	if limit := expect.MaxRobotAmplification; limit != nil && r.RobotAmplification > *limit {
		fail("robot_amplification is %v, expected at most %v", r.RobotAmplification, *limit)
	}
	if limit := expect.PendingAfterDrain; limit != nil && r.PendingAfterDrain > *limit {
		fail("pending_after_drain is %d, expected at most %d", r.PendingAfterDrain, *limit)
	}
	if r.ClosureSamples < expect.MinClosureSamples {
		fail("closure_samples is %d, expected at least %d", r.ClosureSamples, expect.MinClosureSamples)
	}
	for _, reason := range expect.RequiredRefusals {
		if r.Refusals[reason] == 0 {
			fail("no peer was refused with reason %s, expected at least one", reason)
		}
	}
	r.Passed = len(r.Failures) == 0
}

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
	fmt.Fprintf(output, "closure p50 %v ms, p99 %v ms, p99.9 %v ms over %d samples; completion p99 %v ms\n",
		r.ClosureP50, r.ClosureP99, r.ClosureP999, r.ClosureSamples, r.CompletionP99)
	fmt.Fprintf(output, "broadcast p99 %v ms; longest healthy delay %v ms, for bulk %v ms\n", r.BroadcastP99, r.MaxHealthyDelay, r.MaxBulkDelay)
	fmt.Fprintf(output, "amplification %v, robots %v, WAN %v; CPU of nodes %.2f s, of the machine %.2f s\n",
		r.Amplification, r.RobotAmplification, r.WANAmplification, r.CPUSeconds, r.MachineCPUSeconds)
	if cost := r.CostPerDelivery; cost != nil {
		fmt.Fprintf(output, "per delivery: %v datagrams, %.0f bytes (%.2f on the WAN), %v wake-ups, %v syncs, %.1f us of simulator CPU\n",
			cost.Datagrams, cost.Bytes, cost.WANBytes, cost.Wakeups, cost.Syncs, cost.CPUMicroseconds)
	}
	if len(r.Machines) > 1 {
		busiest := slices.MaxFunc(r.Machines, func(a, b Machine) int { return cmp.Compare(a.Load+a.Steal, b.Load+b.Steal) })
		fmt.Fprintf(output, "%d machines; the busiest, %d, had CPU load %.2f and steal %.2f, and ran timers up to %v ms late\n",
			len(r.Machines), busiest.Index, busiest.Load, busiest.Steal, busiest.MaxTimerLag)
	}
	r.PrintFailures(output)
	fmt.Fprintf(output, "closure_p99_ms=%v deliveries_per_cpu_s=%.0f violations=%d\n", r.ClosureP99, r.DeliveriesPerCPUSecond, r.Violations)
}
