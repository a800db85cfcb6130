package ledger

import (
	"errors"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
)

func TestHigherSourceSequenceOrdersAReportWithAnEarlierTime(t *testing.T) {
	f, _ := newUpgradedFixture(t)
	submitReport := func(sequence uint64, zone string, issuedAt Time) {
		report := newReport("feed", map[string][]string{"s00-robot-1": {zone}})
		report.Operation.(*SetPositions).SourceSequence, report.IssuedAt = &sequence, issuedAt
		f.mustSubmit(report)
	}
	// A gateway that was paused dates a request at the start of its pause.
	pausedAt := f.readTime()
	f.elapsed += time.Second
	submitReport(1, "z0", f.readTime())
	submitReport(2, "z1", pausedAt)
	var symptom error
	if f.members.states[robot1].IsPositionContradicted {
		symptom = errors.New("the position has lapsed, although source_sequence orders its reports")
	}
	knownbug.ExpectFailure(t, "t-history-5", symptom)
}
