package ledger

import (
	"errors"
	"testing"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func TestRobotThatIsUpgradedBeforeTheVotersKeepsItsMaxStalenessInARecovery(t *testing.T) {
	f := newFixture(t)
	// This is what a leader under the earlier rules commits for an upgraded robot.
	f.mustSubmit(&Request{Operation: &Register{Member: robot0, Nonce: 2, Expected: 1, Capabilities: identity.Capabilities{SoftwareVersion: "third"}}})
	f.stampAndApply(&command{Upgrade: &roster.Settings{RobotClasses: []string{"robot"}}})
	f.History.DeclaredAt = 1
	var symptom error
	if f.mayEnterLostZone(robot0) {
		symptom = errors.New("the upgraded robot gets a max_staleness_ms of 0 until the last release of recovery")
	}
	knownbug.ExpectFailure(t, "BATCH15-3", symptom)
}
