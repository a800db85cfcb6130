package checker

import "testing"

func TestCountThresholdExcusesNoUnverifiedSite(t *testing.T) {
	for expectedCount, hasUnverifiedSite := range []bool{false, true} {
		f := newFixture(t)
		f.scenario.Traffic[0].Threshold.Count = 2
		f.Messages[0].Observations[reviewStep].Status.HasUnverifiedSite = hasUnverifiedSite
		if details := f.checkRun().Violations.ListDetails(); len(details) != expectedCount {
			t.Errorf("with HasUnverifiedSite %t the violations are %q, expected %d", hasUnverifiedSite, details, expectedCount)
		}
	}
}
