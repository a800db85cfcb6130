package report

import (
	"fmt"
	"strings"
	"time"

	"github.com/kernwick/kernwick/lab/scenario"
)

// decideVerdict sets Passed and Failures.
func (r *Report) decideVerdict(expect *scenario.Expect, labErr error) {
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
		{"clearance_p50_ms", r.ClearanceP50, expect.ClearanceP50},
		{"clearance_p99_ms", r.ClearanceP99, expect.ClearanceP99},
		{"max_healthy_delay_ms", r.MaxHealthyDelay, expect.MaxHealthyDelay},
		{"max_bulk_delay_ms", r.MaxBulkDelay, expect.MaxBulkDelay},
		{"max_recovery_delay_ms", r.MaxRecoveryDelay, expect.MaxRecoveryDelay},
	} {
		if check.limit != nil && (check.actual == Infinite || check.actual > ToMilliseconds(*check.limit)) {
			fail("%s is %v, expected at most %v", check.name, check.actual, ToMilliseconds(*check.limit))
		}
	}
	if limit := expect.MaxRobotAmplification; limit != nil && r.RobotAmplification > *limit {
		fail("robot_amplification is %v, expected at most %v", r.RobotAmplification, *limit)
	}
	for _, growth := range r.Growth {
		if limit := expect.MaxGrowth; limit != nil && growth.HasLimit && growth.Ratio > *limit {
			fail("%s grew by a factor of %v, expected at most %v", growth.Name, growth.Ratio, *limit)
		}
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
