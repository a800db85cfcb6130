package fsm

import (
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func TestEnrollKeepsNamesUniqueAndIndexesFresh(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{"s00-robot-0", "s01-robot-0"} {
		ledgertest.ExpectError(t, f.submitRequest(&protocol.Request{Operation: &protocol.Enroll{Name: name, Class: "robot", PublicKey: identity.PublicKey{1}}}).Err, protocol.Conflict, "name")
	}
	ledgertest.ExpectError(t, f.submitRequest(&protocol.Request{Operation: &protocol.Enroll{Name: "relay", Class: "scanner", Role: identity.Relay}}).Err, protocol.Invalid, "member")
	f.mustSubmit(&protocol.Request{Operation: &protocol.Remove{Name: "s00-robot-0", IsOffSite: true}})
	for range 2 {
		f.mustSubmit(&protocol.Request{Operation: &protocol.Enroll{Name: "s00-robot-0", Class: "robot", PublicKey: identity.PublicKey{1}}})
		index, _ := f.Own.GetRoster().Find("s00-robot-0")
		ledgertest.ExpectEqual(t, "index", ledgertest.Robot3+1, index)
	}
	ledgertest.ExpectError(t, f.submitRequest(&protocol.Request{Operation: &protocol.Register{Member: ledgertest.Robot0, Nonce: 9, Expected: ledgertest.FirstStart}}).Err, protocol.NotFound, "member")
}

func TestLabelsChangeLaterTargetsOnly(t *testing.T) {
	f := newFixture(t)
	f.mustSubmit(&protocol.Request{Operation: &protocol.SetLabels{Name: "s00-robot-1", Set: map[string]string{"ring": "canary", "model": "m2"}}})
	id := f.mustPublish(ledgertest.NewPublish("ring=canary"))
	f.mustSubmit(&protocol.Request{Operation: &protocol.SetLabels{Name: "s00-robot-1", Delete: []string{"ring"}}})
	ledgertest.ExpectEqual(t, "frozen targets", 1, f.mustGetStatus(id).Targets.Total)
	ledgertest.ExpectError(t, f.submitRequest(&protocol.Request{Operation: ledgertest.NewPublish("site=s00,ring=canary")}).Err, protocol.Invalid, "to")
	selected, _ := f.SelectMembers(&protocol.MembersQuery{Selector: "model=m2,zone=z1"})
	ledgertest.ExpectEqual(t, "members", memberset.Of(ledgertest.Robot1), selected)
	ledgertest.ExpectError(t, f.submitRequest(&protocol.Request{Operation: &protocol.SetLabels{Name: "s00-robot-1", Set: map[string]string{"zone": "z0"}}}).Err, protocol.Invalid, "labels")
	ledgertest.ExpectError(t, f.submitRequest(&protocol.Request{Operation: &protocol.SetLabels{Name: "nobody"}}).Err, protocol.NotFound, "name")
}

func TestLabelChangeReplacesAKeyInAnyLetterCase(t *testing.T) {
	f := newFixture(t)
	for _, step := range []struct {
		key, value string
		expected   map[string]string
	}{
		{"vendor", "acme", map[string]string{"vendor": "acme"}},
		{"Vendor", "Initech", map[string]string{"Vendor": "Initech"}},
		{"VENDOR", "", map[string]string{}},
	} {
		f.mustSubmit(&protocol.Request{Operation: newLabelChange(step.key, step.value)})
		ledgertest.ExpectEqual(t, "labels after a change of "+step.key, step.expected, f.Own.GetRoster().Members[ledgertest.Robot0].Labels)
	}
}

func TestEnrollmentRefusesASecondSpellingOfAClass(t *testing.T) {
	f := newFixture(t)
	settings := *f.GetSettings()
	settings.RobotClasses = []string{"robot", "tugger"}
	f.mustSubmit(&protocol.Request{Operation: &protocol.SetSettings{Settings: settings}})
	for _, classes := range [][2]string{{"door", "Robot"}, {"door", "TUGGER"}, {"door", "Gateway"}, {"door", "Door"}} {
		batch := &protocol.EnrollBatch{Members: []protocol.Enroll{{Name: "a", Class: classes[0]}, {Name: "b", Class: classes[1]}}}
		ledgertest.ExpectError(t, f.submitRequest(&protocol.Request{Operation: batch}).Err, protocol.Invalid, "class")
	}
	// The other site has already removed a transferred member, so a refusal would leave it in no site.
	f.mustSubmit(&protocol.Request{Operation: &protocol.EnrollBatch{Members: []protocol.Enroll{{Name: "a", Class: "Gateway"}}, RemovedFrom: "s01"}})
	f.mustSubmit(&protocol.Request{Operation: &protocol.Enroll{Name: "b", Class: "Gateway"}})
}

func TestSettingsRefuseASecondSpellingOfAClass(t *testing.T) {
	f := newFixture(t)
	f.mustSubmit(&protocol.Request{Operation: &protocol.Enroll{Name: "a", Class: "agv"}})
	for _, settings := range []roster.Settings{
		{RobotClasses: []string{"AGV", "robot"}},
		{RobotClasses: []string{"Robot"}},
		{RobotClasses: []string{"robot", "Tugger", "tugger"}},
		{RobotClasses: []string{"robot"}, Classes: map[string]roster.ClassSettings{"Robot": {ZoneState: true}}},
	} {
		ledgertest.ExpectError(t, f.submitRequest(&protocol.Request{Operation: &protocol.SetSettings{Settings: settings}}).Err, protocol.Invalid, "class")
	}
	// A class without members can change its spelling, and settings that already have a second spelling can change otherwise.
	for _, class := range []string{"Tugger", "tugger"} {
		f.mustSubmit(&protocol.Request{Operation: &protocol.SetSettings{Settings: roster.Settings{RobotClasses: []string{"robot", class}}}})
	}
	f.mustSubmit(&protocol.Request{Operation: &protocol.EnrollBatch{Members: []protocol.Enroll{{Name: "b", Class: "Tugger", PublicKey: [32]byte{1}}}, RemovedFrom: "s01"}})
	f.mustSubmit(&protocol.Request{Operation: &protocol.SetSettings{Settings: roster.Settings{RobotClasses: []string{"agv", "robot", "tugger"}}}})
}

func TestRemovalKeepsTheQuorumOfEveryLedger(t *testing.T) {
	f := newFixture(t)
	borrower := &roster.Roster{Site: "s02", Version: 1, Voters: []roster.Voter{{Site: "s00", Index: 2}, {Site: "s01", Index: 0}}}
	f.mustSubmit(&protocol.Request{Operation: &protocol.AddSite{Roster: borrower}})
	ledgertest.ExpectError(t, f.submitRequest(&protocol.Request{Operation: &protocol.Remove{Name: "s00-gateway-2"}}).Err, protocol.Conflict, "name")
	f.mustSubmit(&protocol.Request{Operation: &protocol.Remove{Name: "s00-gateway-0"}})
	ledgertest.ExpectEqual(t, "voters", []string{"s00-gateway-1", "s00-gateway-2"}, f.Own.GetRoster().ListVoterNames(nil))
	ledgertest.ExpectError(t, f.submitRequest(&protocol.Request{Operation: &protocol.Remove{Name: "s00-gateway-1"}}).Err, protocol.Conflict, "name")
	for _, names := range [][]string{{"s00-gateway-1"}, {"s00-gateway-1", "s00-gateway-0"}, {"s00-gateway-1", "s00-gateway-1"}, {"s00-gateway-1", "s00-scanner"}} {
		ledgertest.ExpectError(t, f.submitRequest(&protocol.Request{Operation: &protocol.SetVoters{Names: names}}).Err, protocol.Invalid, "voters")
	}
}

func TestAddSiteRejectsConflicts(t *testing.T) {
	f := newFixture(t)
	for range 2 {
		f.mustSubmit(&protocol.Request{Operation: &protocol.AddSite{Roster: ledgertest.NewTestRoster("s02", 1)}})
	}
	ledgertest.ExpectEqual(t, "epoch of the new feed", f.Epoch, f.FindSite("s02").Feed.Base.Epoch)
	ledgertest.ExpectError(t, f.submitRequest(&protocol.Request{Operation: &protocol.AddSite{Roster: ledgertest.NewTestRoster("s02", 2)}}).Err, protocol.Conflict, "site")
	duplicate := ledgertest.NewTestRoster("s03", 1)
	duplicate.Members[ledgertest.Robot0].Name = "s01-robot-0"
	ledgertest.ExpectError(t, f.submitRequest(&protocol.Request{Operation: &protocol.AddSite{Roster: duplicate}}).Err, protocol.Conflict, "name")
}

func TestRevokedTokenEntersTheRoster(t *testing.T) {
	f := newFixture(t)
	f.mustSubmit(&protocol.Request{Operation: &protocol.RevokeToken{ID: "stolen"}})
	own := f.Own.GetRoster()
	ledgertest.ExpectEqual(t, "revocations", []bool{true, false, true}, []bool{own.IsTokenRevoked("stolen"), own.IsTokenRevoked("other"), own.Version == 2})
}
