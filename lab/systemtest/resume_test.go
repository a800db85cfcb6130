package systemtest

import (
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func (f *testFleet) getPhase(site string) protocol.PhaseStatus {
	f.t.Helper()
	return f.mustCall(site, protocol.Request{Operation: &protocol.HealthQuery{}}).Health.Phase
}

func (f *testFleet) waitUntilPhase(site string, expected protocol.Phase) {
	f.t.Helper()
	f.waitUntil(settleTimeout, "the site is "+expected.String(), func() bool { return f.getPhase(site).Phase == expected })
}

// recoverWipedSite recovers site once `kernwick sites` asks for that.
func (f *testFleet) recoverWipedSite(site string) {
	f.t.Helper()
	f.waitUntil(settleTimeout, "the site needs a recovery", func() bool {
		return f.diagnoseSite(f.selectGateway(site), site).RequiresRecovery()
	})
	f.recoverSite(site)
}

// reportPositions puts every robot of site in the zone z00.
func (f *testFleet) reportPositions(site string) {
	f.t.Helper()
	positions := map[string][]string{}
	for _, robot := range f.listNodes(site + "-robot") {
		positions[robot] = []string{"z00"}
	}
	f.mustCall(site, protocol.Request{Operation: &protocol.SetPositions{Positions: positions}})
}

// resumeSite follows the runbook: it switches lapsing off again, reports the positions, waits, and runs `sites resume`.
func (f *testFleet) resumeSite(site string, absent ...string) {
	f.t.Helper()
	settings := f.mustCall(site, protocol.Request{Operation: &protocol.HealthQuery{}}).Health.Settings
	f.mustCall(site, protocol.Request{Operation: &protocol.SetSettings{Settings: settings, PositionsNeverLapse: new(true)}})
	f.reportPositions(site)
	f.waitUntil(settleTimeout, "the robots have the marker", func() bool { return len(f.getPhase(site).Unmarked) <= len(absent) })
	f.Run(f.getPhase(site).RemainingWait + 200*time.Millisecond)
	f.mustCall(site, protocol.Request{Operation: &protocol.Resume{Absent: absent}})
}
