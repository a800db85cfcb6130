package ledger

import (
	"cmp"
	"testing"
	"time"
)

// submitRobot1Report submits a report as a gateway does. asOf is zero if the feed has sent none.
func (f *fixture) submitRobot1Report(source, zone string, asOf Time) {
	f.elapsed += time.Second
	report := newReport(source, map[string][]string{"s00-robot-1": {zone}})
	report.ArrivedAt = f.readTime()
	report.IssuedAt = cmp.Or(asOf, report.ArrivedAt.AsEstimate())
	f.mustSubmit(report)
}

func TestDelayedFirstReportOfAFeedWithAsOfClearsNoZone(t *testing.T) {
	f, query := newLapsingFixture(t)
	f.submitRobot1Report("feed", "z0", f.readTime().AsReading())
	f.restoreFromSnapshot()
	f.submitRobot1Report("feed", "z1", Time{})
	f.expectClearance(query, "positions_stale robot-1:positions_stale")
	f.submitRobot1Report("feed", "z1", f.readTime().AsReading())
	f.expectClearance(query, "clear")
}

func TestReportWithoutAsOfRenewsNothingOfAFeedThatHasSentIt(t *testing.T) {
	f, query := newLapsingFixture(t)
	f.submitRobot1Report("feed", "z1", f.readTime().AsReading())
	f.submitRobot1Report("feed", "z1", Time{})
	f.expectClearance(query, "clear")
	for range DefaultPositionTTL / time.Second {
		f.submitRobot1Report("feed", "z1", Time{})
	}
	f.expectClearance(query, allLapsed)
}

func TestAsOfOfTheGoClientOrOfAnotherSourceIsNotRequired(t *testing.T) {
	f, query := newLapsingFixture(t)
	f.submitRobot1Report("other", "z0", f.readTime().AsReading())
	f.submitRobot1Report("feed", "z0", f.readTime().AsEstimate())
	f.submitRobot1Report("feed", "z1", Time{})
	f.expectClearance(query, "clear")
}

func TestDelayedReportWithAsOfCannotUndoANewerOneWithout(t *testing.T) {
	f, query := newLapsingFixture(t)
	f.elapsed += time.Second
	f.submitRobot1Report("feed", "z1", f.readTime().AsReading())
	asOf := f.readTime().AsReading()
	f.submitRobot1Report("feed", "z0", Time{})
	f.submitRobot1Report("feed", "z1", asOf)
	f.expectClearance(query, "positions_stale robot-1:positions_stale")
	f.submitRobot1Report("feed", "z1", Time{})
	f.expectClearance(query, "positions_stale robot-1:positions_stale")
}
