package charter

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
)

var (
	voterNames   = []string{"a", "b", "c"}
	firstHistory = history.Identity{Number: 1, ID: 11}
)

// newSurvey describes a site with the voters voterNames and one robot.
func newSurvey(reports ...Report) *Survey {
	site := &roster.Roster{Site: "s", Version: 1}
	for index, name := range voterNames {
		site.Members = append(site.Members, roster.Member{Name: name, Role: identity.Gateway, PublicKey: identity.PublicKey{byte(index + 1)}})
	}
	site.Members = append(site.Members, roster.Member{Name: "robot", Role: identity.Leaf, PublicKey: identity.PublicKey{9}})
	site.Voters = []roster.Voter{{Site: "s", Index: 0}, {Site: "s", Index: 1}, {Site: "s", Index: 2}}
	for i := range reports {
		reports[i].RuleVersion = cmp.Or(reports[i].RuleVersion, CurrentRuleVersion)
	}
	return &Survey{Site: "s", Rosters: []*roster.Roster{site}, Reports: reports}
}

func newOriginalReport(name string, own history.Identity, index uint64) Report {
	end := LogEnd{History: own, Position: history.Position{Term: own.Number.BaseTerm() + 1, Index: index}}
	return Report{Name: name, Standing: Original, History: own, Log: end, LogVoters: voterNames, HighestNumber: own.Number}
}

func TestPlanRefusesWithTheNextStep(t *testing.T) {
	running := newOriginalReport("a", firstHistory, 5)
	running.HasQuorum = true
	for expected, test := range map[string]struct {
		request Request
		reports []Report
	}{
		ErrVotersAbsent.Error(): {Request{Kind: Start}, []Report{{Name: "a"}, {Name: "b"}}},
		"sites recover s":       {Request{Kind: Start}, []Report{{Name: "a"}, {Name: "b"}, newOriginalReport("c", firstHistory, 5)}},
		"sites upgrade s":       {Request{Kind: Recover}, []Report{{Name: "a", HasReleasedLog: true}}},
		"other ledger rules":    {Request{Kind: Start}, []Report{{Name: "a"}, {Name: "b", RuleVersion: 1}, {Name: "c"}}},
		"has a quorum":          {Request{Kind: Recover}, []Report{running}},
		"repeat the command":    {Request{Kind: Recover, MaxNumber: 2}, []Report{{Name: "a", HighestNumber: 2}}},
		"history numbers":       {Request{Kind: Recover}, []Report{{Name: "a", HighestNumber: history.MaxNumber}}},
		"--source": {Request{Kind: Recover}, []Report{
			newOriginalReport("a", history.Identity{Number: 2, ID: 1}, 5), newOriginalReport("b", history.Identity{Number: 2, ID: 2}, 9),
		}},
	} {
		_, err := Plan(newSurvey(test.reports...), test.request, 1)
		if err == nil || !strings.Contains(err.Error(), expected) || errors.Is(err, ErrVotersAbsent) != (expected == ErrVotersAbsent.Error()) {
			t.Errorf("Plan(%+v) returned %v, expected an error with %q", test.request, err, expected)
		}
	}
}

func TestRepeatedStartKeepsTheHistoryOfTheInterruptedOne(t *testing.T) {
	interrupted := Report{Name: "b", Standing: Founding, History: firstHistory, HighestNumber: 1, IsUnusedStart: true}
	planned, err := Plan(newSurvey(Report{Name: "a"}, interrupted, Report{Name: "c"}), Request{Kind: Start}, 99)
	if err != nil || planned.History != firstHistory {
		t.Errorf("Plan returned %+v and %v, expected history %v", planned, err, firstHistory)
	}
}

func TestRecoveryContinuesTheBestLog(t *testing.T) {
	a, b, c := newOriginalReport("a", firstHistory, 5), newOriginalReport("b", firstHistory, 7), newOriginalReport("c", firstHistory, 6)
	for _, test := range []struct {
		reports            []Report
		expectedContinuity Continuity
		expectedExcluded   []string
	}{
		{[]Report{a, b, c}, ContinuityComplete, nil},
		{[]Report{a, b, {Name: "c"}}, ContinuityMajority, nil},
		{[]Report{{Name: "a"}, b, {Name: "c"}}, ContinuityUnknown, nil},
		{[]Report{a, b}, ContinuityUnknown, []string{"c"}},
	} {
		planned, err := Plan(newSurvey(test.reports...), Request{Kind: Recover, MinNumber: 4}, 99)
		if err != nil {
			t.Fatal(err)
		}
		if planned.History.Number != 4 || planned.Base != b.Log || planned.Continuity != test.expectedContinuity || !slices.Equal(planned.Excluded, test.expectedExcluded) {
			t.Errorf("the charter is %+v, expected history 4 from the log of b, continuity %d and excluded %v", planned, test.expectedContinuity, test.expectedExcluded)
		}
	}
}

func TestFirstRosterOfALossyRecoveryKeepsRemovalsAndSkipsIndexes(t *testing.T) {
	witness := Report{Name: "a", Removals: roster.Removals{Members: []roster.RemovedMember{{Index: 3, PublicKey: identity.PublicKey{9}}}}}
	planned, err := Plan(newSurvey(witness), Request{Kind: Recover}, 99)
	if err != nil {
		t.Fatal(err)
	}
	first := planned.BuildRoster(nil)
	if first.History() != (history.Identity{Number: 2, ID: 99}) || !first.Members[3].Removed || len(first.Members) != 4+skippedIndexCount {
		t.Errorf("the roster has history %v, robot %+v and %d indexes", first.History(), first.Members[3], len(first.Members))
	}
}

func TestAdviceDoesNotAskForADemotedVoter(t *testing.T) {
	survivor := newOriginalReport("a", firstHistory, 5)
	survivor.LogVoters = []string{"a", "b"}
	for expected, reports := range map[string][]Report{
		"voters b do not":    {survivor},
		"voters c do not":    {survivor, {Name: "b"}},
		"voters b, c do not": {newOriginalReport("a", firstHistory, 5)},
	} {
		if diagnosis := newSurvey(reports...).Diagnose(); !strings.Contains(diagnosis.Advice, expected) || !slices.Contains(diagnosis.Absent, "c") {
			t.Errorf("the diagnosis is %+v, expected the advice %q and c among the absent voters", diagnosis, expected)
		}
	}
}

func TestAdviceForIntactLogsAcceptsNoDataLoss(t *testing.T) {
	reports := []Report{newOriginalReport("a", firstHistory, 5), newOriginalReport("b", firstHistory, 5), newOriginalReport("c", firstHistory, 5)}
	for _, expected := range []string{"no leader yet", "disks of voters c are full"} {
		if advice := newSurvey(reports...).Diagnose().Advice; !strings.Contains(advice, expected) || strings.Contains(advice, "--accept-data-loss") {
			t.Errorf("the advice is %q, expected %q and no recovery", advice, expected)
		}
		reports[2].IsStorageFailed = true
	}
}

// buildSuccessor returns the first roster of history number, which continues logged while the gateways have known.
func buildSuccessor(number history.Number, known, logged *roster.Roster) *roster.Roster {
	return (&Charter{History: history.Identity{Number: number, ID: 1}, Kind: Restore, Roster: known}).BuildRoster(logged)
}

func changeRoster(site *roster.Roster, changeCount int, change func(*roster.Roster)) *roster.Roster {
	for range changeCount {
		site = site.CloneNextVersion()
	}
	change(site)
	return site
}

func TestRestorePrefersItsBackupToAHistoryThatBeganWithoutIt(t *testing.T) {
	genesis := newSurvey().getRoster()
	started := (&Charter{History: firstHistory, Kind: Start, Roster: genesis}).BuildRoster(nil)
	backup := changeRoster(started, 3, func(site *roster.Roster) {
		site.Settings.RobotClasses, site.Members[3].Labels = []string{"agv"}, map[string]string{"ring": "canary"}
	})
	attempt := changeRoster(buildSuccessor(2, genesis, nil), 1, func(site *roster.Roster) {
		site.Zones, site.Members = []string{"dock"}, append(site.Members, roster.Member{Name: "later"}, roster.Member{Name: "robot"})
	})
	restored := buildSuccessor(3, attempt, backup)
	index, _ := restored.Find("robot")
	if _, hasLater := restored.Find("later"); !hasLater || index != 3 || restored.Members[3].Labels["ring"] != "canary" ||
		!slices.Equal(restored.Settings.RobotClasses, []string{"agv"}) || !slices.Equal(restored.Zones, []string{"dock"}) {
		t.Errorf("the roster has the member later: %t, robot %+v at index %d, the settings %s and the zones %v",
			hasLater, restored.Members[index], index, restored.Settings.Describe(), restored.Zones)
	}
	busyAttempt := changeRoster(attempt, 9, func(*roster.Roster) {})
	if labels := buildSuccessor(3, busyAttempt, backup).Members[3].Labels; labels["ring"] != "canary" {
		t.Errorf("after a history with more changes than the backup, the labels are %v", labels)
	}
	if classes := buildSuccessor(4, buildSuccessor(3, busyAttempt, nil), backup).Settings.RobotClasses; !slices.Equal(classes, []string{"agv"}) {
		t.Errorf("after the successor of that history, the robot classes are %v", classes)
	}
	successor := changeRoster(buildSuccessor(2, backup, backup), 1, func(site *roster.Roster) { site.Members[3].Labels = map[string]string{"ring": "last"} })
	if labels := buildSuccessor(3, successor, backup).Members[3].Labels; labels["ring"] != "last" {
		t.Errorf("after a history that continued the backup, the labels are %v, expected its change", labels)
	}
}

func TestInterruptedImportsOfTwoChartersAreDifferentLogs(t *testing.T) {
	end := LogEnd{Position: history.Position{Term: 1, Index: 1}}
	second, third := history.Identity{Number: 2, ID: 2}, history.Identity{Number: 3, ID: 3}
	survey := newSurvey(Report{Name: "a", History: second, Log: end}, Report{Name: "b", History: third, Log: end}, Report{Name: "c", History: third, Log: end})
	if _, err := Plan(survey, Request{Kind: Recover}, 1); err == nil || !strings.Contains(err.Error(), "--source") {
		t.Errorf("the error is %v, expected one that asks for --source", err)
	}
	planned, err := Plan(survey, Request{Kind: Recover, Source: "b"}, 1)
	if err != nil || planned.FindVoter("a").KeepsLog || !planned.FindVoter("b").KeepsLog || !planned.FindVoter("c").KeepsLog {
		t.Errorf("Plan returned %+v and %v, expected that only b and c keep their logs", planned, err)
	}
}

func TestReleasedLogWithADamagedCharterNeedsTheUpgrade(t *testing.T) {
	survey := newSurvey(Report{Name: "a", HasReleasedLog: true, ReleasedStanding: Stopped}, Report{Name: "b"}, Report{Name: "c"})
	survey.getRoster().Version = firstHistory.Number.BaseRosterVersion()
	if diagnosis := survey.Diagnose(); diagnosis.Condition != NeedsUpgrade {
		t.Errorf("the diagnosis is %+v, expected the upgrade", diagnosis)
	}
}
