package run

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/report"
)

// Beyond any of these, the machine itself may have delayed a confirmation by seconds.
const (
	maxCoreUsePercent = 80
	maxStealShare     = 0.05
	maxMachineDelay   = 100 * time.Millisecond
)

// findOverload returns the evidence that a machine was overloaded during a run, or "".
// usableCoreCount is what affinity and quota leave to the run.
func findOverload(machines []report.Machine, usableCoreCount int) string {
	for _, machine := range machines {
		for second, percent := range machine.LoadPercent {
			if percent*machine.CoreCount > maxCoreUsePercent*usableCoreCount {
				return fmt.Sprintf("in second %d, %d%% of %d cores were busy, and the run may use %d", second, percent, machine.CoreCount, usableCoreCount)
			}
		}
		if machine.Steal > maxStealShare || max(machine.MaxTimerLag, machine.MaxSyncTime) > report.ToMilliseconds(maxMachineDelay) {
			return fmt.Sprintf("cpu_steal is %v, max_timer_lag_ms %v and max_sync_ms %v", machine.Steal, machine.MaxTimerLag, machine.MaxSyncTime)
		}
	}
	return ""
}

// splitFailures separates the failures that state only a late confirmation from the others.
func splitFailures(result *report.Report) (delayFailures, otherFailures []string) {
	hasOnlyDelayViolations := result.Violations == result.ViolationsByRule[checker.RuleHealthyDelay]
	for _, failure := range result.Failures {
		if strings.HasPrefix(failure, "max_healthy_delay_ms is ") || hasOnlyDelayViolations && strings.HasPrefix(failure, "violations is ") {
			delayFailures = append(delayFailures, failure)
		} else {
			otherFailures = append(otherFailures, failure)
		}
	}
	return delayFailures, otherFailures
}

// expectCorrectRun reports each failure of a run. Late confirmations fail the subtest delay, or skip it if the
// machine was overloaded. The tests of lab/sim assert the delay unconditionally, in virtual time.
func expectCorrectRun(t *testing.T, result *report.Report) {
	t.Helper()
	formatFailures := func(failures []string) string {
		return strings.Join(slices.Concat(result.ViolationDetails, failures), "\n")
	}
	delayFailures, otherFailures := splitFailures(result)
	if len(otherFailures) > 0 {
		t.Error(formatFailures(otherFailures))
	}
	t.Run("delay", func(t *testing.T) {
		switch overload := findOverload(result.Machines, runtime.GOMAXPROCS(0)); {
		case len(delayFailures) == 0:
			t.Logf("max_healthy_delay_ms is %v; overload: %q", result.MaxHealthyDelay, overload)
		case overload == "":
			t.Error(formatFailures(delayFailures))
		default:
			t.Skipf("the machine was overloaded (%s):\n%s", overload, formatFailures(delayFailures))
		}
	})
}

func TestOverloadNeedsEvidence(t *testing.T) {
	for _, test := range []struct {
		machine         report.Machine
		usableCoreCount int
		expected        bool
	}{
		{report.Machine{CoreCount: 2, LoadPercent: []int{40, 80}, MaxTimerLag: 20, MaxSyncTime: 20}, 2, false},
		{report.Machine{CoreCount: 2, LoadPercent: []int{40, 95}}, 2, true},
		{report.Machine{CoreCount: 32, LoadPercent: []int{6}}, 32, false},
		{report.Machine{CoreCount: 32, LoadPercent: []int{6}}, 2, true},
		{report.Machine{Steal: 0.2}, 2, true},
		{report.Machine{MaxTimerLag: 400}, 2, true},
		{report.Machine{MaxSyncTime: 400}, 2, true},
	} {
		if overload := findOverload([]report.Machine{test.machine}, test.usableCoreCount); (overload != "") != test.expected {
			t.Errorf("findOverload(%+v, %d) = %q, expected an overload: %t", test.machine, test.usableCoreCount, overload, test.expected)
		}
	}
}
