package run

import (
	"errors"
	"fmt"
	"regexp"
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

var lateDeliveryPattern = regexp.MustCompile(`scheduled at (\S+), .* confirmed after (\S+), .* the forced (\S+)$`)

// lateDelivery was confirmed between start and end, and excess later than allowed.
type lateDelivery struct{ start, end, excess time.Duration }

// listLateDeliveries returns those that the report describes, which are the worst, and the slowest of each second that is not bulk.
func listLateDeliveries(result *report.Report) (deliveries []lateDelivery, err error) {
	for _, detail := range result.ViolationDetails {
		if match := lateDeliveryPattern.FindStringSubmatch(detail); match != nil {
			start, startErr := time.ParseDuration(match[1])
			delay, delayErr := time.ParseDuration(match[2])
			forcedDelay, forcedErr := time.ParseDuration(match[3])
			err = errors.Join(err, startErr, delayErr, forcedErr)
			deliveries = append(deliveries, lateDelivery{start, start + delay, delay - forcedDelay - checker.MaxAddedDelay})
		} else if strings.HasPrefix(detail, string(checker.RuleHealthyDelay)) {
			err = errors.Join(err, fmt.Errorf("lateDeliveryPattern does not match %q", detail))
		}
	}
	for _, second := range result.Series {
		if start, delay := time.Duration(second.Second)*time.Second, toDuration(second.MaxHealthyDelay); delay > checker.MaxAddedDelay {
			deliveries = append(deliveries, lateDelivery{start, start + time.Second + delay, delay - checker.MaxAddedDelay})
		}
	}
	return deliveries, err
}

func toDuration(value report.Milliseconds) time.Duration {
	return time.Duration(float64(value) * float64(time.Millisecond))
}

// sumStalls returns the longest total stall of one machine in the seconds from start to end.
func sumStalls(machines []report.Machine, start, end time.Duration) (longest time.Duration) {
	for _, machine := range machines {
		var sum time.Duration
		for second, stall := range machine.Stalls {
			if second >= int(start/time.Second) && second <= int(end/time.Second) {
				sum += toDuration(stall)
			}
		}
		longest = max(longest, sum)
	}
	return longest
}

// checkLateDeliveries returns an error unless each was late by no more than the machine stalled meanwhile.
func checkLateDeliveries(result *report.Report) error {
	deliveries, err := listLateDeliveries(result)
	if len(deliveries) == 0 {
		return errors.Join(err, errors.New("the report describes no late delivery"))
	}
	for _, late := range deliveries {
		if stall := sumStalls(result.Machines, late.start, late.end); late.excess > stall {
			err = errors.Join(err, fmt.Errorf("a delivery from %v to %v was %v late, and the machine stalled for %v", late.start, late.end, late.excess, stall))
		}
	}
	return err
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

// expectCorrectRun reports each failure of a run. Late confirmations fail the subtest delay, or skip it if
// stalls of an overloaded machine explain all of them. The tests of lab/sim assert the delay unconditionally, in virtual time.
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
		if len(delayFailures) == 0 {
			t.Logf("max_healthy_delay_ms is %v", result.MaxHealthyDelay)
		} else if findOverload(result.Machines, runtime.GOMAXPROCS(0)) == "" {
			t.Errorf("%s\nthe machine was not overloaded", formatFailures(delayFailures))
		} else if err := checkLateDeliveries(result); err != nil {
			t.Errorf("%s\n%v", formatFailures(delayFailures), err)
		} else {
			t.Skipf("stalls of the machine explain each late delivery:\n%s", formatFailures(delayFailures))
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

func TestOnlyAStallDuringALateDeliveryExplainsIt(t *testing.T) {
	const bulkDetail = "P5 healthy_delay: id (patches, scheduled at 1.2s, accepted after 5ms): the healthy target a was confirmed after 3.5s, expected at most 2s more than the forced 1s"
	for name, late := range map[string]report.Report{
		"bulk": {ViolationDetails: []string{bulkDetail}}, "normal": {Series: []report.Second{{Second: 1, MaxHealthyDelay: 2500}}},
	} {
		for _, test := range []struct {
			machine  report.Machine
			expected bool
		}{
			{report.Machine{CoreCount: 2, LoadPercent: []int{100, 100, 100, 100, 100}, Steal: 0.2, MaxTimerLag: 900}, false},
			{report.Machine{Stalls: []report.Milliseconds{900, 0, 0, 0, 0, 900}}, false},
			{report.Machine{Stalls: []report.Milliseconds{0, 200, 0, 200}}, false},
			{report.Machine{Stalls: []report.Milliseconds{0, 300, 0, 300}}, true},
		} {
			late.Machines = []report.Machine{test.machine}
			if err := checkLateDeliveries(&late); (err == nil) != test.expected {
				t.Errorf("%s on %+v: the error is %v, expected an explanation: %t", name, test.machine, err, test.expected)
			}
		}
	}
}

func TestStallIsDividedAmongItsSeconds(t *testing.T) {
	var meter stallMeter
	meter.addStall(3100*time.Millisecond, 3150*time.Millisecond)
	meter.addStall(1900*time.Millisecond, 3200*time.Millisecond)
	meter.addStall(500*time.Millisecond, 400*time.Millisecond)
	if actual, expected := meter.listStalls(), []report.Milliseconds{0, 100, 1000, 200}; !slices.Equal(actual, expected) {
		t.Errorf("the stalls are %v, expected %v", actual, expected)
	}
}
