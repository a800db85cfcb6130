package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/roster"
)

// applyFirstSettings ends the first release's rules. The rules of the second follow unless revision is rulesRevised.
func (f *fixture) applyFirstSettings(revision revisionStage) {
	f.Revision = revision
	f.stampAndApply(&command{Upgrade: &roster.Settings{RobotClasses: []string{"robot"}}})
}

// runForBothUpgradeOrders passes to test a function that commits the settings and the revised rules, in either order.
func runForBothUpgradeOrders(t *testing.T, test func(f *fixture, query ClearanceQuery, upgradeLedger func())) {
	for _, revision := range []revisionStage{0, rulesRevised} {
		f, query := newClearFixture(t)
		f.elapsed += time.Second
		test(f, query, func() {
			f.applyFirstSettings(revision)
			f.stampAndApply(&command{Revision: rulesRevised})
			f.restoreFromSnapshot()
		})
	}
}

func (f *fixture) setPositionTTL(ttl time.Duration) {
	f.t.Helper()
	f.mustSubmit(&Request{Caller: "admin", Operation: &SetPositions{TTL: &ttl}})
}

func TestUpgradeRevivesNoPositionFromBeforeAColdStart(t *testing.T) {
	for _, ttl := range []*time.Duration{nil, new(time.Hour)} {
		for _, hasHeartbeat := range []bool{false, true} {
			runForBothUpgradeOrders(t, func(f *fixture, query ClearanceQuery, upgradeLedger func()) {
				f.mustSubmit(&Request{Operation: &SetPositions{Positions: getInitialPositions(), TTL: ttl}})
				f.lapseDeadlines()
				if hasHeartbeat {
					f.mustSubmit(newReport("feed", nil))
				}
				upgradeLedger()
				f.expectClearance(query, allLapsed)
				f.mustSubmit(newReport("feed", getInitialPositions()))
				f.expectClearance(query, "clear")
			})
		}
	}
}

func TestSourceSequenceOfTheFirstReleaseSurvivesTheUpgrade(t *testing.T) {
	runForBothUpgradeOrders(t, func(f *fixture, _ ClearanceQuery, upgradeLedger func()) {
		submitReport := func(sequence uint64) *Error {
			return f.submitRequest(&Request{Caller: "feed", Operation: &SetPositions{Positions: getInitialPositions(), SourceSequence: &sequence}}).err
		}
		expectEqual(t, "error before the upgrade", nil, submitReport(100))
		upgradeLedger()
		f.mustSubmit(newReport("feed", nil))
		expectError(t, submitReport(99), Conflict, "source_sequence")
		expectEqual(t, "error after the upgrade", nil, submitReport(100))
	})
}

func TestRevisedRulesKeepThePositionsAndSourcesOfTheSecondRelease(t *testing.T) {
	f, query := newClearFixture(t)
	f.elapsed += time.Second
	f.applyFirstSettings(0)
	f.mustSubmit(&Request{Caller: "feed", Operation: &SetPositions{Positions: getInitialPositions(), SourceSequence: new(uint64(100))}})
	f.mustSubmit(&Request{Operation: &Enroll{Name: "s00-new", Class: "robot", Zones: []string{"z1"}}})
	f.stampAndApply(&command{Revision: rulesRevised})
	f.expectClearance(query, "clear")
	f.mustSubmit(&Request{Caller: "other", Operation: &SetPositions{SourceSequence: new(uint64(1))}})
	f.elapsed += DefaultPositionTTL
	f.setPositionTTL(0)
	f.expectClearance(query, allLapsed) // The position of the enrollment is valid.
}

func TestSwitchingLapsingOffRevivesNoReportFromBeforeAColdStartOfTheSecondRelease(t *testing.T) {
	for _, isLapsingOff := range []bool{false, true} {
		f, query := newClearFixture(t)
		f.applyFirstSettings(0)
		f.mustSubmit(newReport("feed", getInitialPositions()))
		if isLapsingOff {
			f.setPositionTTL(0)
		}
		f.lapseDeadlines()
		if !isLapsingOff {
			expectError(t, f.checkRevival(&SetPositions{TTL: new(time.Duration(0))}, f.Stamp.Upper), Conflict, "ttl")
		}
		f.stampAndApply(&command{Revision: rulesRevised})
		f.restoreFromSnapshot()
		if isLapsingOff {
			f.expectClearance(query, "clear")
			f.setPositionTTL(time.Second)
			f.elapsed += time.Second
		}
		f.setPositionTTL(0)
		f.expectClearance(query, allLapsed)
		f.mustSubmit(newReport("feed", getInitialPositions()))
		f.expectClearance(query, "clear")
	}
}

func TestSwitchingLapsingOffAfterTheFirstReleaseValidatesOnlyTheFleetFile(t *testing.T) {
	for expected, report := range map[string]*SetPositions{
		"positions_stale robot-1:positions_stale": {Positions: map[string][]string{"s00-robot-1": {"empty"}}},
		allLapsed: {Positions: getInitialPositions(), SourceSequence: new(uint64(1))},
	} {
		runForBothUpgradeOrders(t, func(f *fixture, query ClearanceQuery, upgradeLedger func()) {
			f.mustSubmit(&Request{Operation: report})
			upgradeLedger()
			f.mustSubmit(newReport("feed", nil))
			f.elapsed += DefaultPositionTTL
			f.setPositionTTL(0)
			f.expectClearance(query, expected)
		})
	}
}

func TestRemovedRobotWhoseNameTheFirstReleaseEnrolledAgainIsListedAsOffSite(t *testing.T) {
	runForBothUpgradeOrders(t, func(f *fixture, _ ClearanceQuery, upgradeLedger func()) {
		for _, name := range []string{"s00-robot-1", "s00-robot-3", "s00-scanner"} {
			f.mustSubmit(&Request{Operation: &Remove{Name: name}})
		}
		f.mustSubmit(&Request{Operation: &Enroll{Name: "s00-robot-1", Class: "robot"}})
		f.mustSubmit(&Request{Operation: &Enroll{Name: "s00-scanner", Class: "scanner"}})
		upgradeLedger()
		for index := range f.own.index.Live().Union(f.own.index.Removed()).All() {
			member := f.describeMember(index, f.Stamp.Upper)
			expectEqual(t, "off_site of "+member.Name, index == robot1, member.OffSite)
		}
	})
}

func TestDelayedReportDoesNotReplaceOneOfTheSecondRelease(t *testing.T) {
	f, query := newClearFixture(t)
	f.elapsed += time.Second
	f.applyFirstSettings(0)
	f.elapsed += time.Second
	asOf := f.readTime()
	f.elapsed += 50 * time.Millisecond
	positions := getInitialPositions()
	positions["s00-robot-1"] = []string{"z0"}
	f.mustSubmit(&Request{Caller: "feed", IssuedAt: f.readTime(), Operation: &SetPositions{Positions: positions, TTL: new(5 * time.Second)}})
	f.elapsed += time.Second
	f.stampAndApply(&command{Revision: rulesRevised})
	f.restoreFromSnapshot()
	delayed := buildDatedReport(f, "feed", "z1", asOf)
	delayed.Operation.(*SetPositions).TTL = new(time.Hour)
	f.mustSubmit(delayed)
	f.expectClearance(query, "positions_stale robot-1:positions_stale")
	expectEqual(t, "ttl of the source", 5*time.Second, f.PositionSources["feed"].TTL)
	f.elapsed += time.Second
	f.mustSubmit(buildDatedReport(f, "feed", "z1", f.readTime().Add(-time.Millisecond)))
	f.expectClearance(query, "clear")
}

func TestDelayedReportDoesNotReplaceAnUnknownPositionOfTheSecondRelease(t *testing.T) {
	f, query := newClearFixture(t)
	f.elapsed += time.Second
	f.applyFirstSettings(0)
	f.elapsed += time.Second
	asOf := f.readTime()
	f.elapsed += 50 * time.Millisecond
	positions := getInitialPositions()
	positions["s00-robot-1"] = []string{}
	f.mustSubmit(&Request{Caller: "feed", IssuedAt: f.readTime(), Operation: &SetPositions{Positions: positions, TTL: new(5 * time.Second)}})
	f.elapsed += time.Second
	f.stampAndApply(&command{Revision: rulesRevised})
	f.mustSubmit(buildDatedReport(f, "feed", "z1", asOf))
	f.expectClearance(query, "positions_stale robot-1:positions_stale")
}
