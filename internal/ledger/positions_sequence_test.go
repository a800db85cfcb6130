package ledger

import (
	"errors"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
)

func TestHigherSourceSequenceOrdersAReportWithAnEarlierTime(t *testing.T) {
	f, _ := newLapsingFixture(t)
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
		f, _ := newLapsingFixture(t)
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

func TestSourceSequenceOrdersNoTTLAfterOneWithoutIt(t *testing.T) {
	f, _ := newLapsingFixture(t)
	asOf := f.readTime()
	expectTTL := func(expected time.Duration, sequence *uint64, stated time.Duration) {
		t.Helper()
		f.elapsed += time.Second
		f.mustSubmit(&Request{Caller: "feed", IssuedAt: asOf, ArrivedAt: f.readTime(), Operation: &SetPositions{SourceSequence: sequence, TTL: &stated}})
		f.restoreFromSnapshot()
		expectEqual(t, "ttl of the source", expected, f.PositionSources["feed"].TTL)
	}
	expectTTL(3*time.Second, nil, 3*time.Second)
	expectTTL(3*time.Second, new(uint64(1)), time.Minute)
	expectTTL(3*time.Second, new(uint64(2)), time.Minute)
	// After a batch that is the last by its times, the sequence decides again.
	asOf = f.readTime()
	expectTTL(time.Minute, new(uint64(3)), time.Minute)
	expectTTL(time.Hour, new(uint64(4)), time.Hour)
}
