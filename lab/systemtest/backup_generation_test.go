package systemtest

import (
	"fmt"
	"testing"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestBackupOfARecoveredHistoryDoesNotReplaceAReinstalledLedger(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3}"}})
	gateways := f.listNodes("s00-gateway")
	startOthers := f.injectFault(scenario.ActionWipe, gateways[1:]...)
	f.recoverAndRelease(gateways[0])
	startOthers()
	f.mustCallGateway(gateways[0], &ledger.SetVoters{Names: gateways})
	f.Run(settleTimeout)
	backup := f.GetDisk(gateways[0]).Clone()

	f.injectFault(scenario.ActionWipe, gateways...)()
	f.Run(3 * settleTimeout)
	f.mustCallGateway(gateways[1], &ledger.CloseZone{Zone: "z00", Holder: "door"})
	requireNoError(t, f.RestartOnDisk(gateways[0], backup))
	f.Run(3 * settleTimeout)

	var symptom error
	if closures := f.getClosureIDs(gateways[1]); closures["door"] == "" {
		if closures[ledger.RecoveryHolder] == "" {
			t.Fatalf("z00 has the closures %v, expected that of door or %s", closures, ledger.RecoveryHolder)
		}
		symptom = fmt.Errorf("the closure of door is lost, and z00 has only %v", closures)
	}
	knownbug.ExpectFailure(t, "t-core-4", symptom)
}
