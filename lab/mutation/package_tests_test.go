package mutation

import (
	"os/exec"
	"path"
	"strings"
	"testing"
)

// No scenario makes the checker report these defects, so a test of the changed package must.
func TestPackageTestReportsPlantedDefect(t *testing.T) {
	t.Parallel()
	for _, planted := range []struct {
		name, testName string
		replacement
	}{
		{"clearance ignores restarts", "TestClearanceNeedsTheCurrentIncarnation",
			replacement{"internal/ledger/clearance.go", "index := origin.searchClosure(e); index >= 0", "index := origin.searchClosure(e); false"}},
		{"lagging learner is promoted", "TestTwoAddedVotersStartVotingTogether",
			replacement{"internal/ledger/consensus/reconfigure.go", "r.followers.isCaughtUp(id) && r.replica.getMatchIndex(id) >= r.changeIndex", "true"}},
	} {
		t.Run(planted.name, func(t *testing.T) {
			t.Parallel()
			overlayPath := writeOverlay(t, []replacement{planted.replacement})
			if testing.Short() {
				t.Skip("builds a package's tests")
			}
			run := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlayPath, "-run", "^"+planted.testName+"$", "./"+path.Dir(planted.path))
			run.Dir = moduleRoot
			if output, _ := run.CombinedOutput(); !strings.Contains(string(output), "--- FAIL: "+planted.testName) {
				t.Errorf("%s did not fail:\n%s", planted.testName, output)
			}
		})
	}
}
