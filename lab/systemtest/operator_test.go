package systemtest

import (
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/router"
)

// newRecovery is `sites recover` without the fleet directory.
func newRecovery() *ledger.BeginHistory {
	return &ledger.BeginHistory{Request: charter.Request{Kind: charter.Recover}}
}

// recoverThrough sends a recovery of site to gateway, and returns the charter once its history has a leader.
func (f *testFleet) recoverThrough(gateway, site string, request charter.Request) *charter.Charter {
	f.t.Helper()
	request.Kind = charter.Recover
	response := f.tryCall(gateway, site, ledger.Request{Caller: "admin", Operation: &ledger.BeginHistory{Request: request}}, router.BeginHistoryTimeout)
	if response == nil || response.Err != nil {
		f.t.Fatalf("t=%v: %s answers the recovery of %s with %+v", f.Now(), gateway, site, response)
	}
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
	return f.tryCall(gateway, site, ledger.Request{Operation: &ledger.HealthQuery{IsSurvey: true}}, settleTimeout).Health.Diagnosis
}
