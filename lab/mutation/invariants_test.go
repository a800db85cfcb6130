package mutation

import (
	"strings"
	"testing"
)

// withoutInvariantChecks keeps a ledger from ending the run before the checker has seen the effect of a defect.
var withoutInvariantChecks = replacement{"lab/sim/node.go", "len(s.nodes) <= maxCheckedNodeCount", "false"}

func TestSimulatedLedgerReportsAViolatedInvariant(t *testing.T) {
	t.Parallel()
	for _, planted := range []struct {
		name, scenario, expectedText string
		replacement
	}{
		{"a new start keeps the confirmations of the last", "clones.yaml", "is confirmed, but the holder is start 0",
			replacement{"internal/ledger/fsm/key_locks.go", "s.WithdrawConfirmations(index)", ""}},
		{"a change of a zone invalidates no clearance", "zones.yaml", "without an invalidation",
			replacement{"internal/ledger/fsm/zones/zone_publication.go", "s.InvalidateZone(name)", ""}},
	} {
		t.Run(planted.name, func(t *testing.T) {
			t.Parallel()
			result := runSimulation(t, buildProduct(t, []replacement{planted.replacement}), planted.scenario, 1)
			if failures := strings.Join(result.Failures, "\n"); !strings.Contains(failures, planted.expectedText) {
				t.Errorf("the failures are %.1000q, expected one with %q", failures, planted.expectedText)
			}
		})
	}
}
