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

func TestSourceSequenceOrdersNoReportAfterOneWithoutIt(t *testing.T) {
	for _, firstSequence := range []*uint64{nil, new(uint64(1))} {
		f, _ := newUpgradedFixture(t)
		asOf := f.readTime()
		f.elapsed += time.Second
		for index, sequence := range []*uint64{firstSequence, new(uint64(2))} {
			report := newReport("feed", map[string][]string{"s00-robot-1": {[]string{"z1", "z0"}[index]}})
			report.Operation.(*SetPositions).SourceSequence, report.IssuedAt, report.ArrivedAt = sequence, asOf, f.readTime()
			f.mustSubmit(report)
			f.restoreFromSnapshot()
		}
		expectEqual(t, "is contradicted", firstSequence == nil, f.members.states[robot1].IsPositionContradicted)
	}
}
