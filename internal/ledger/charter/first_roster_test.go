package charter

import (
	"fmt"
	"testing"

	"github.com/kernwick/kernwick/internal/base/knownbug"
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
