package ledger

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
)

// submitTimedReport submits a report 100 ms later. A sequence of zero is omitted.
func submitTimedReport(f *fixture, source, zone string, asOf Time, sequence uint64, ttl time.Duration) {
	f.elapsed += 100 * time.Millisecond
	report := buildDatedReport(f, source, zone, asOf)
	batch := report.Operation.(*SetPositions)
	batch.TTL = &ttl
	if sequence != 0 {
		batch.SourceSequence = &sequence
	}
	f.mustSubmit(report)
}

// submitOverlappingReports submits reports of two alternating sources, each issued before the previous one arrived.
func submitOverlappingReports(f *fixture, zone string, reportCount int, ttl time.Duration) {
	for range reportCount {
		source := "tracker0"
		if f.members.states[robot1].Report.Source == source {
			source = "tracker1"
		}
		f.elapsed += 400 * time.Millisecond
		submitTimedReport(f, source, zone, f.readTime().Add(-890*time.Millisecond), 0, ttl)
	}
}

func getSymptom(isPresent bool, description string) error {
	if isPresent {
		return errors.New(description)
	}
	return nil
}

func TestOverlappingSourcesRestoreAPositionThatLapsedBeforeTTLNone(t *testing.T) {
	f, _ := newLapsingFixture(t)
	f.elapsed += time.Second
	submitOverlappingReports(f, "z1", 4, time.Minute)
	f.lapseDeadlines()
	f.mustSubmit(&Request{Caller: "admin", IssuedAt: f.readTime(), Operation: &SetPositions{TTL: new(time.Duration(0))}})
	submitOverlappingReports(f, "z1", 1, 0)
	expectEqual(t, "is valid after a report from before ttl none", false, hasValidPosition(f))
	submitOverlappingReports(f, "z1", 2, 0)
	expectEqual(t, "is valid after later reports", true, hasValidPosition(f))
}

func TestOverlappingSequencedFeedStaysValid(t *testing.T) {
	f, _ := newLapsingFixture(t)
	f.elapsed += 2 * time.Second
	for index := range uint64(10) {
		submitTimedReport(f, "feed", fmt.Sprint("z", index/3%2), f.readTime().Add(-320*time.Millisecond).AsEstimate(), index+1, time.Minute)
		expectEqual(t, fmt.Sprint("is valid after report ", index), true, hasValidPosition(f))
	}
}

func TestDelayedExactReportDoesNotReplaceAnEstimatedOne(t *testing.T) {
	f, _ := newLapsingFixture(t)
	f.elapsed += time.Second
	firstAsOf := f.readTime()
	submitTimedReport(f, "feed", "z0", firstAsOf, 0, time.Minute)
	secondAsOf := f.readTime()
	submitTimedReport(f, "feed", "z1", firstAsOf.Add(-200*time.Millisecond).AsEstimate(), 0, 5*time.Second)
	f.elapsed += time.Second
	submitTimedReport(f, "feed", "z0", secondAsOf, 0, time.Hour)
	expectEqual(t, "is valid after the delayed report", false, hasValidPosition(f))
	ttl := f.PositionSources["feed"].TTL
	submitTimedReport(f, "feed", "z1", f.readTime(), 0, time.Minute)
	expectEqual(t, "is valid after a later report", true, hasValidPosition(f))
	knownbug.ExpectFailure(t, "t-b27-2", getSymptom(ttl != 5*time.Second, "the ttl of a delayed report replaced that of a newer one with an estimated as_of"))
}

func TestLowerExactAsOfDoesNotEndTheContradictionOfAnEstimate(t *testing.T) {
	f, _ := newLapsingFixture(t)
	f.elapsed += time.Second
	asOf := f.readTime().Add(90 * time.Millisecond)
	submitTimedReport(f, "feed", "z0", asOf, 0, time.Minute)
	submitTimedReport(f, "feed", "z1", asOf.Add(-300*time.Millisecond).AsEstimate(), 0, time.Minute)
	submitTimedReport(f, "feed", "z0", asOf.Add(-10*time.Millisecond), 0, time.Minute)
	expectEqual(t, "is valid", false, hasValidPosition(f))
}

func TestMoveThatOverlappingSourcesReportCausesNoLapse(t *testing.T) {
	f, _ := newLapsingFixture(t)
	f.elapsed += time.Second
	submitOverlappingReports(f, "z0", 8, time.Minute)
	expectEqual(t, "is valid before the move", true, hasValidPosition(f))
	submitOverlappingReports(f, "z1", 1, time.Minute)
	knownbug.ExpectFailure(t, "t-b27-4", getSymptom(!hasValidPosition(f), "the position lapsed at a change of zone"))
}
