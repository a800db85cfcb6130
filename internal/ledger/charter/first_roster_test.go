package charter

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func TestRestoreKeepsItsLabelsAfterTwoHistoriesThatBeganWithoutItsBackup(t *testing.T) {
	genesis := newSurvey().getRoster()
	started := (&Charter{History: firstHistory, Kind: Start, Roster: genesis}).BuildRoster(nil)
	backup := changeRoster(started, 3, func(site *roster.Roster) { site.Members[3].Labels = map[string]string{"ring": "canary"} })
	findSymptom := func(changeCount int) error {
		attempt := changeRoster(buildSuccessor(2, genesis, nil), changeCount, func(*roster.Roster) {})
		if labels := buildSuccessor(4, buildSuccessor(3, attempt, nil), backup).Members[3].Labels; labels["ring"] != "canary" {
			return fmt.Errorf("after an attempt with %d changes, the restored labels are %v", changeCount, labels)
		}
		return nil
	}
	if err := findSymptom(1); err != nil {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, "first-roster", findSymptom(10))
}

func buildStartedRoster() *roster.Roster {
	return (&Charter{History: firstHistory, Kind: Start, Roster: newSurvey().getRoster()}).BuildRoster(nil)
}

// declareGuarantee changes the class robot as a ledger does. A zero guarantee withdraws the present one.
func declareGuarantee(site *roster.Roster, guarantee roster.StopGuarantee) *roster.Roster {
	class, next := roster.ClassSettings{ZoneState: true}, site.CloneNextVersion()
	if guarantee != (roster.StopGuarantee{}) {
		class.StopGuarantee = &guarantee
	}
	next.Settings.Classes = map[string]roster.ClassSettings{"robot": class}
	next.FormerStopTime = max(next.FormerStopTime, site.Settings.FindShortenedStopTime(&next.Settings))
	return next
}

func TestRestoreRevivesNoStopGuaranteeThatAnotherHistoryHasWeakened(t *testing.T) {
	short := roster.StopGuarantee{MaxStaleness: 2 * time.Second, BrakingTime: time.Second}
	long := roster.StopGuarantee{MaxStaleness: 2 * time.Second, BrakingTime: 20 * time.Second}
	started := buildStartedRoster()
	older := declareGuarantee(started, short)
	latest, attempt := changeRoster(older, 1, func(*roster.Roster) {}), buildSuccessor(2, older, older)
	busyAttempt := changeRoster(attempt, 9, func(*roster.Roster) {})
	for name, test := range map[string]struct {
		known, backup *roster.Roster
		expected      roster.StopGuarantee
	}{
		"withdrawn":                {declareGuarantee(attempt, roster.StopGuarantee{}), latest, roster.StopGuarantee{}},
		"lengthened":               {declareGuarantee(attempt, long), latest, long},
		"lengthened in the backup": {buildSuccessor(3, busyAttempt, nil), declareGuarantee(latest, long), long},
		"above the limit together": {
			declareGuarantee(attempt, roster.StopGuarantee{MaxStaleness: 50 * time.Second, BrakingTime: time.Second}),
			declareGuarantee(latest, long), roster.StopGuarantee{},
		},
		"only in the backup":       {buildSuccessor(2, started, nil), latest, short},
		"declared after a restore": {declareGuarantee(buildSuccessor(2, started, started), short), started, short},
	} {
		restored, actual := buildSuccessor(4, test.known, test.backup), roster.StopGuarantee{}
		if guarantee := restored.Settings.Classes["robot"].StopGuarantee; guarantee != nil {
			actual = *guarantee
		}
		if minimum := test.backup.Settings.FindShortenedStopTime(&restored.Settings); actual != test.expected || restored.FormerStopTime < minimum {
			t.Errorf("%s: the guarantee is %+v and FormerStopTime %s, expected %+v and at least %s", name, actual, restored.FormerStopTime, test.expected, minimum)
		}
	}
	if *latest.Settings.Classes["robot"].StopGuarantee != short {
		t.Errorf("BuildRoster has modified its argument to %s", latest.Settings.Describe())
	}
}

func TestRestoreKeepsAMemberThatAnotherHistoryHasReplaced(t *testing.T) {
	started, replacement := buildStartedRoster(), roster.Member{Name: "robot", PublicKey: identity.PublicKey{10}}
	attempt := changeRoster(buildSuccessor(2, started, started), 2, func(site *roster.Roster) {
		site.Members[3].Removed, site.Members = true, append(site.Members, replacement)
	})
	restore := &Charter{History: history.Identity{Number: 3, ID: 1}, Kind: Restore, Roster: attempt, Removals: attempt.ListRemovals()}
	restored := restore.BuildRoster(changeRoster(started, 1, func(*roster.Roster) {}))
	if index, found := restored.Find("robot"); !found || !restored.HasMember(index, &replacement) || !restored.Members[3].Removed {
		t.Errorf("robot is %+v at index %d, expected only its replacement", restored.Members[index], index)
	}
}

func TestRestoreKeepsAVoterWhoseNameTheBackupHasAtAnotherIndex(t *testing.T) {
	started, gateway := buildStartedRoster(), roster.Member{Name: "d", Role: identity.Gateway, PublicKey: identity.PublicKey{10}}
	attempt := changeRoster(buildSuccessor(2, started, nil), 1, func(site *roster.Roster) { site.Members = append(site.Members, gateway) })
	voters := []Voter{{Name: "d", Member: roster.Voter{Site: "s", Index: memberset.Index(len(attempt.Members) - 1)}}}
	for name, namesake := range map[string]roster.Member{"another key": {Name: "d", PublicKey: identity.PublicKey{11}}, "the same key": gateway} {
		backup := changeRoster(started, 1, func(site *roster.Roster) { site.Members = append(site.Members, namesake) })
		restored := (&Charter{History: history.Identity{Number: 3, ID: 1}, Kind: Restore, Roster: attempt, Voters: voters}).BuildRoster(backup)
		var indexes []memberset.Index
		for i := range restored.Members {
			if restored.Members[i].Name == "d" && !restored.Members[i].Removed {
				indexes = append(indexes, memberset.Index(i))
			}
		}
		voterIndex := restored.Voters[0].Index
		if len(indexes) != 1 || indexes[0] != voterIndex || !restored.HasMember(voterIndex, &gateway) || !backup.SelectReplaced(restored).IsEmpty() {
			t.Errorf("%s: the voter is %+v at index %d, and d has the indexes %v", name, restored.Members[voterIndex], voterIndex, indexes)
		}
	}
}
