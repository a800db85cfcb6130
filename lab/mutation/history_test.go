package mutation

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/base/testtier"
)

// Each rule whose removal breaks the model in lab/historymodel is removed from the product here, and a test must fail.
// "a majority suffices for a cold start", among the defects, stands for the rules about which voters a cold start needs.
func TestRemovedRuleOfTheHistoryProtocolIsReported(t *testing.T) {
	t.Parallel()
	const (
		ledger = "./internal/ledger"
		fleets = "./lab/systemtest"
	)
	for _, planted := range []struct {
		name, packagePath, testName string
		replacement
	}{
		{"a copied or empty disk counts in a cold start", ledger, "TestColdStartWithoutOneOriginalDiskNeedsARecoveryThatLosesNothing",
			replacement{"internal/ledger/charter/survey.go", "return s == Founding || s == Original", "return true"}},
		{"a recovered ledger serves at once", ledger, "TestHeldLedgerDeliversButLetsNoRobotMove",
			replacement{"internal/ledger/fsm/zones/phase_hold.go", "core.PhaseState{Current: protocol.PhaseHeld, Reason: reason}", "core.PhaseState{Current: protocol.PhaseServing, Reason: reason}"}},
		{"relays give leases in a hold", fleets, "TestNoRobotMovesUntilTheSiteResumes",
			replacement{"internal/ledger/fsm/zones/phase.go", "s.SetSiteHold(!next.IsServing())", ""}},
		{"a held state is valid", ledger, "TestHeldLedgerDeliversButLetsNoRobotMove",
			replacement{"internal/ledger/fsm/zones/zone_publication.go", "if !s.Phase.IsServing() {", "if false {"}},
		{"evidence halts nothing", ledger, "TestEvidenceOfARollbackHaltsBeforeAnyClearance",
			replacement{"internal/ledger/fsm/core/witnesses.go", "return epoch == 0 ||", "return true ||"}},
		{"an unexplained position gets a lease", "./internal/relay", "TestDeviceGetsNoLeaseUntilItsPositionIsExplained",
			replacement{"internal/relay/session.go", "!s.checkPositions() ||", ""}},
		{"the feed returns to a lower history", "./client", "TestAnswerOfASupersededHistoryIsRefused",
			replacement{"client/history.go", "number < latest {", "number < 0 {"}},
		{"a resume does not wait", ledger, "TestResumeAfterAnExclusionWaitsFromTheLastRobotAndNeedsALaterTicket",
			replacement{"internal/ledger/fsm/core/phase_hold.go", "if h.NeedsWait {", "if false {"}},
		{"a resume's ticket may precede the wait", ledger, "TestResumeAfterAnExclusionWaitsFromTheLastRobotAndNeedsALaterTicket",
			replacement{"internal/ledger/fsm/operation_site.go", "c.Request.Ticket.Index < s.Phase.Hold.ReadyIndex", "false"}},
		{"a resume waits only if a known voter is excluded", "./internal/ledger/charter", "TestRecoveryContinuesTheBestLog",
			replacement{"internal/ledger/charter/plan.go", "case originalCount <= len(source.LogVoters)/2:", "case false:"}},
		{"a second recovery forgets the wait of the first", ledger + "/fsm", "TestSecondRecoveryKeepsTheWaitOfTheFirst",
			replacement{"internal/ledger/fsm/zones/phase_hold.go", "s.Phase.Hold.NeedsWait ||", ""}},
		{"a resume needs no marker", ledger, "TestResumeNeedsTheMarkerAndAPositionOfEveryRobotThatIsNotAbsent",
			replacement{"internal/ledger/fsm/zones/phase_hold.go", "return robots.Difference(s.Phase.Hold.Marked), unpositioned", "return nil, unpositioned"}},
		{"a resume needs no position", ledger, "TestResumeNeedsTheMarkerAndAPositionOfEveryRobotThatIsNotAbsent",
			replacement{"internal/ledger/fsm/zones/phase_hold.go", "if len(s.Own.GetRoster().Zones) > 0 {", "if false {"}},
	} {
		t.Run(planted.name, func(t *testing.T) {
			t.Parallel()
			requireFailingTest(t, planted.replacement, planted.packagePath, planted.testName)
		})
	}
}

func requireFailingTest(t *testing.T, planted replacement, packagePath, testName string) {
	overlayPath := writeOverlay(t, []replacement{planted})
	testtier.SkipUnlessFull(t)
	run := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlayPath, "-run", "^"+testName+"$", packagePath)
	run.Dir = moduleRoot
	if output, _ := run.CombinedOutput(); !strings.Contains(string(output), "--- FAIL: "+testName) {
		t.Errorf("%s did not fail:\n%s", testName, output)
	}
}
