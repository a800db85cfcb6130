package ledger

import (
	"testing"
	"time"
)

func (f *fixture) expectRobot1Required(expected map[string]bool) {
	f.t.Helper()
	for selector, isExpected := range expected {
		for _, publish := range []Publish{{To: "site=s00," + selector}, {To: "site=s00", Require: selector}} {
			targets, err := f.selectTargets(&publish)
			answer, resolveErr := f.resolveTargets(&Resolve{To: publish.To, Require: publish.Require})
			if err != nil || resolveErr != nil {
				f.t.Fatalf("selector %s: %v, %v", selector, err, resolveErr)
			}
			expectEqual(f.t, "robot-1 is required by "+selector, isExpected, len(targets) > 0 && targets[0].Required.Contains(robot1))
			expectEqual(f.t, "robot-1 is required by another site's "+selector, isExpected, answer.Required.Contains(robot1))
		}
	}
}

func TestContradictedPositionMatchesTheSelectorsOfEachReport(t *testing.T) {
	f, _ := newLapsingFixture(t)
	issuedAt := f.readTime()
	submitDelayedReport := func(zones ...string) {
		delayed := newReport("feed", map[string][]string{"s00-robot-1": zones})
		delayed.IssuedAt = issuedAt
		f.mustSubmit(delayed)
	}
	f.elapsed += time.Second
	f.mustSubmit(newReport("feed", map[string][]string{"s00-robot-1": {"z0"}}))
	submitDelayedReport("z0", "z1")
	f.expectRobot1Required(map[string]bool{"zone=z0": true, "zone=z1": true, "zone!=z0": false, "zone!=z1": true})
	submitDelayedReport("z1")
	submitDelayedReport("z1")
	f.expectRobot1Required(map[string]bool{"zone=z0": true, "zone=z1": true, "zone=empty": false})
	submitDelayedReport()
	f.expectRobot1Required(map[string]bool{"zone=z0": true, "zone=z1": true, "zone": true, "!zone": true})
	f.restoreFromSnapshot()
	f.expectRobot1Required(map[string]bool{"zone=z0": true, "zone=z1": true, "zone=empty": false})
	f.elapsed += time.Second
	f.mustSubmit(newReport("feed", map[string][]string{"s00-robot-1": {"z1"}}))
	f.expectRobot1Required(map[string]bool{"zone=z0": false, "zone=z1": true, "zone!=z1": false})
}
