package ledger

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
)

// newSecondReleaseFixture returns a site that applies the rules of the second release, and a reading from a second ago.
func newSecondReleaseFixture(t *testing.T) (*fixture, Time) {
	f, _ := newClearFixture(t)
	f.elapsed += time.Second
	f.applyFirstSettings(0)
	f.elapsed += time.Second
	asOf := f.readTime()
	f.elapsed += time.Second
	return f, asOf
}

func switchToRevisedRules(f *fixture) {
	f.elapsed += time.Second
	f.stampAndApply(&command{Revision: rulesRevised})
	f.restoreFromSnapshot()
}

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

func TestOverlappingSourcesEndAContradictionOfTheSecondRelease(t *testing.T) {
	f, earlyAsOf := newSecondReleaseFixture(t)
	submitTimedReport(f, "tracker0", "z0", f.readTime(), 0, time.Minute)
	submitTimedReport(f, "tracker0", "z1", earlyAsOf, 0, time.Minute)
	f.stampAndApply(&command{Revision: rulesRevised})
	submitOverlappingReports(f, "z1", 1, time.Minute)
	expectEqual(t, "is valid after a report from before the switch", false, hasValidPosition(f))
	submitOverlappingReports(f, "z1", 6, time.Minute)
	expectEqual(t, "is valid after later reports", true, hasValidPosition(f))
}

func TestOverlappingSourcesRestoreAPositionThatChangedDuringAColdUpgrade(t *testing.T) {
	f, _ := newSecondReleaseFixture(t)
	submitTimedReport(f, "tracker0", "z0", f.readTime(), 0, time.Minute)
	earlierAsOf := f.readTime()
	earlierAsOf.Timeline++
	f.lapseDeadlines()
	f.stampAndApply(&command{Revision: rulesRevised})
	submitTimedReport(f, "tracker0", "z1", earlierAsOf, 0, time.Minute)
	submitOverlappingReports(f, "z1", 1, time.Minute)
	expectEqual(t, "is valid after a report from before the move", false, hasValidPosition(f))
	submitOverlappingReports(f, "z1", 6, time.Minute)
	expectEqual(t, "is valid after later reports", true, hasValidPosition(f))
}

func TestOverlappingSourcesRestoreAPositionThatLapsedBeforeTTLNone(t *testing.T) {
	f, _ := newUpgradedFixture(t)
	f.elapsed += time.Second
	submitOverlappingReports(f, "z1", 4, time.Minute)
	f.lapseDeadlines()
	f.mustSubmit(&Request{Caller: "admin", IssuedAt: f.readTime(), Operation: &SetPositions{TTL: new(time.Duration(0))}})
	submitOverlappingReports(f, "z1", 1, 0)
	expectEqual(t, "is valid after a report from before ttl none", false, hasValidPosition(f))
	submitOverlappingReports(f, "z1", 2, 0)
	expectEqual(t, "is valid after later reports", true, hasValidPosition(f))
}

func TestDelayedReportsDoNotEndAContradictionOfTheSecondRelease(t *testing.T) {
	for _, source := range []string{"feed", "other"} {
		f, earlyAsOf := newSecondReleaseFixture(t)
		submitTimedReport(f, "feed", "z0", f.readTime(), 0, time.Minute)
		f.elapsed += time.Second
		asOf := f.readTime()
		submitTimedReport(f, "camera", "z1", earlyAsOf, 0, time.Minute)
		switchToRevisedRules(f)
		for index := range 4 {
			submitTimedReport(f, source, "z0", asOf.Add(time.Duration(index)*time.Millisecond), 0, time.Minute)
			expectEqual(t, fmt.Sprint("is valid after delayed report ", index, " of ", source), false, hasValidPosition(f))
		}
		submitTimedReport(f, source, "z0", f.readTime(), 0, time.Minute)
		expectEqual(t, "is valid after a later report", true, hasValidPosition(f))
	}
}

func TestDelayedSequenceAcrossTheSwitchReplacesNothing(t *testing.T) {
	f, asOf := newSecondReleaseFixture(t)
	submitTimedReport(f, "feed", "z0", asOf, 1, time.Minute)
	submitTimedReport(f, "feed", "z1", asOf, 0, 5*time.Second)
	switchToRevisedRules(f)
	submitTimedReport(f, "feed", "z0", asOf, 2, time.Hour)
	expectEqual(t, "ttl of the source", 5*time.Second, f.PositionSources["feed"].TTL)
	knownbug.ExpectFailure(t, "t-b27-1", getSymptom(hasValidPosition(f), "a delayed report with a source_sequence replaced a newer one without it"))
}

func TestOverlappingSequencedFeedStaysValidAcrossTheSwitch(t *testing.T) {
	f, _ := newSecondReleaseFixture(t)
	for index := range uint64(10) {
		if index == 2 {
			f.stampAndApply(&command{Revision: rulesRevised})
		}
		submitTimedReport(f, "feed", fmt.Sprint("z", index/3%2), f.readTime().Add(-320*time.Millisecond).AsEstimate(), index+1, time.Minute)
		expectEqual(t, fmt.Sprint("is valid after report ", index), true, hasValidPosition(f))
	}
}

func TestDelayedExactReportDoesNotReplaceAnEstimatedOne(t *testing.T) {
	f, _ := newUpgradedFixture(t)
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
	f, _ := newUpgradedFixture(t)
	f.elapsed += time.Second
	asOf := f.readTime().Add(90 * time.Millisecond)
	submitTimedReport(f, "feed", "z0", asOf, 0, time.Minute)
	submitTimedReport(f, "feed", "z1", asOf.Add(-300*time.Millisecond).AsEstimate(), 0, time.Minute)
	submitTimedReport(f, "feed", "z0", asOf.Add(-10*time.Millisecond), 0, time.Minute)
	expectEqual(t, "is valid", false, hasValidPosition(f))
}

func TestMoveThatOverlappingSourcesReportCausesNoLapse(t *testing.T) {
	f, _ := newUpgradedFixture(t)
	f.elapsed += time.Second
	submitOverlappingReports(f, "z0", 8, time.Minute)
	expectEqual(t, "is valid before the move", true, hasValidPosition(f))
	submitOverlappingReports(f, "z1", 1, time.Minute)
	knownbug.ExpectFailure(t, "t-b27-4", getSymptom(!hasValidPosition(f), "the position lapsed at a change of zone"))
}
