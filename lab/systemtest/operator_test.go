package systemtest

import (
	"time"

	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/router"
	"github.com/kernwick/kernwick/lab/scenario"
)

// newRecovery is `sites recover` without the fleet directory.
func newRecovery() *protocol.BeginHistory {
	return &protocol.BeginHistory{Request: charter.Request{Kind: charter.Recover}}
}

// recoverThrough sends a recovery of site to gateway, and returns the charter once its history has a leader.
func (f *testFleet) recoverThrough(gateway, site string, request charter.Request) *charter.Charter {
	f.t.Helper()
	request.Kind = charter.Recover
	if f.hasFleetDirectory {
		request.MinNumber = f.historyCounter + 1
	}
	response := f.tryCall(gateway, site, protocol.Request{Caller: "admin", Operation: &protocol.BeginHistory{Request: request}}, router.BeginHistoryTimeout)
	if response == nil || response.Err != nil {
		f.t.Fatalf("t=%v: %s answers the recovery of %s with %+v", f.Now(), gateway, site, response)
	}
	f.historyCounter = max(f.historyCounter, response.Charter.History.Number)
	return response.Charter
}

// recoverSite is `sites recover` through a gateway without a fault.
func (f *testFleet) recoverSite(site string) *charter.Charter {
	f.t.Helper()
	return f.recoverThrough(f.selectGateway(site), site, charter.Request{})
}

// diagnoseSite is what `kernwick sites` says through gateway about a site without a quorum.
func (f *testFleet) diagnoseSite(gateway, site string) charter.Diagnosis {
	f.t.Helper()
	return f.tryCall(gateway, site, protocol.Request{Operation: &protocol.HealthQuery{IsSurvey: true}}, settleTimeout).Health.Diagnosis
}

// mustCallGateway is mustCall for s00 through one gateway.
func (f *testFleet) mustCallGateway(gateway string, operation protocol.Operation) *protocol.Response {
	f.t.Helper()
	response := f.tryCall(gateway, "s00", protocol.Request{Operation: operation}, settleTimeout)
	if response == nil || response.Err != nil {
		f.t.Fatalf("t=%v: %s answers %T with %+v", f.Now(), gateway, operation, response)
	}
	return response
}

// getClosureIDs returns the closure ID of each holder of z00.
func (f *testFleet) getClosureIDs(gateway string) map[string]string {
	f.t.Helper()
	ids := map[string]string{}
	for _, holder := range f.mustCallGateway(gateway, &protocol.ZonesQuery{}).Zones.Zones[0].Holders {
		ids[holder.Name] = holder.ClosureID
	}
	return ids
}

// setClockOffset shifts the wall clocks of the named nodes for the rest of the test.
func (f *testFleet) setClockOffset(offset time.Duration, names ...string) {
	f.Apply(scenario.Fault{Action: scenario.ActionClockSkew, Offset: offset}, names...)
}

// recoverAndResume recovers s00 through gateway, and then resumes it there.
func (f *testFleet) recoverAndResume(gateway string) {
	f.t.Helper()
	f.Run(settleTimeout)
	f.recoverThrough(gateway, "s00", charter.Request{})
	f.resumeThrough(gateway)
}

// resumeThrough is resumeSite for s00 through one gateway. It names the robots that have not reached that as absent.
func (f *testFleet) resumeThrough(gateway string) {
	f.t.Helper()
	getHealth := func() *protocol.Health { return f.mustCallGateway(gateway, &protocol.HealthQuery{}).Health }
	f.mustCallGateway(gateway, &protocol.SetSettings{Settings: getHealth().Settings, PositionsNeverLapse: new(true)})
	positions := map[string][]string{}
	for _, robot := range getHealth().Phase.Unpositioned {
		positions[robot] = []string{"z00"}
	}
	f.mustCallGateway(gateway, &protocol.SetPositions{Positions: positions})
	f.Run(settleTimeout)
	f.Run(getHealth().Phase.RemainingWait + 200*time.Millisecond)
	f.mustCallGateway(gateway, &protocol.Resume{Absent: getHealth().Phase.Unmarked})
}
