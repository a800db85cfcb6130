package ledger

import (
	"testing"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// A voter of the first release drops the version from a registration that the other voters store.
func TestZoneStateDoesNotDependOnAVersionFromBeforeTheRevisedRules(t *testing.T) {
	for _, version := range []string{"", "second"} {
		f := newFixture(t)
		f.mustSubmit(&Request{Operation: &Register{Member: robot0, Nonce: 2, Expected: 1, Capabilities: identity.Capabilities{SoftwareVersion: version}}})
		f.stampAndApply(&command{Upgrade: &roster.Settings{RobotClasses: []string{"robot"}}})
		f.restoreFromSnapshot()
		f.History.DeclaredAt = 1
		expectEqual(t, "mayEnterLostZone with version "+version, true, f.mayEnterLostZone(robot0))
	}
}
