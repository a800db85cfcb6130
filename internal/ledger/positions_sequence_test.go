package ledger

import (
	"testing"
	"time"
)

func TestHigherSourceSequenceOrdersAReportWithAnEarlierTime(t *testing.T) {
	inZone := func(zone string) map[string][]string { return map[string][]string{"s00-robot-1": {zone}} }
	newSequencedReport := func(source string, sequence uint64, positions map[string][]string) *Request {
		report := newReport(source, positions)
		report.Operation.(*SetPositions).SourceSequence = &sequence
		return report
	}
	for name, test := range map[string]struct {
		intervening *Request
		isOrdered   bool
	}{
		"no other report":     {nil, true},
		"sequenced renewal":   {newSequencedReport("feed", 2, nil), true},
		"unsequenced renewal": {newReport("feed", nil), false},
		"unsequenced move":    {newReport("feed", inZone("z0")), false},
		"repeated sequence":   {newSequencedReport("feed", 1, inZone("z0")), false},
		"another source":      {newSequencedReport("other", 1, inZone("z0")), false},
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := newUpgradedFixture(t)
			// A gateway that was paused dates a request at the start of its pause.
			delayed := newSequencedReport("feed", 3, inZone("z1"))
			delayed.IssuedAt = f.readTime()
			f.elapsed += time.Second
			f.mustSubmit(newSequencedReport("feed", 1, inZone("z0")))
			if test.intervening != nil {
				f.mustSubmit(test.intervening)
			}
			f.restoreFromSnapshot()
			f.mustSubmit(delayed)
			f.expectRobot1Required(map[string]bool{"zone=z0": !test.isOrdered, "zone=z1": true})
			member := &f.members.states[robot1]
			expectEqual(t, "is contradicted", !test.isOrdered, member.IsPositionContradicted)
			if test.isOrdered {
				expectEqual(t, "deadline", delayed.IssuedAt.Upper+upperTime(DefaultPositionTTL), member.Report.Deadline)
			}
		})
	}
}
