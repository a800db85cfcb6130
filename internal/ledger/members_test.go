package ledger

import (
	"testing"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func TestEnrollKeepsNamesUniqueAndIndexesFresh(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{"s00-robot-0", "s01-robot-0"} {
		expectError(t, f.submitRequest(&Request{Operation: &Enroll{Name: name, Class: "robot", PublicKey: identity.PublicKey{1}}}).err, Conflict, "name")
	}
	expectError(t, f.submitRequest(&Request{Operation: &Enroll{Name: "relay", Class: "scanner", Role: identity.Relay}}).err, Invalid, "member")
	f.mustSubmit(&Request{Operation: &Remove{Name: "s00-robot-0", IsOffSite: true}})
	for range 2 {
		f.mustSubmit(&Request{Operation: &Enroll{Name: "s00-robot-0", Class: "robot", PublicKey: identity.PublicKey{1}}})
		index, _ := f.own.getRoster().Find("s00-robot-0")
		expectEqual(t, "index", robot3+1, index)
	}
	expectError(t, f.submitRequest(&Request{Operation: &Register{Member: robot0, Nonce: 9, Expected: firstStart}}).err, NotFound, "member")
}

func TestLabelsChangeLaterTargetsOnly(t *testing.T) {
	f := newFixture(t)
	f.mustSubmit(&Request{Operation: &SetLabels{Name: "s00-robot-1", Set: map[string]string{"ring": "canary", "model": "m2"}}})
	id := f.mustPublish(newPublish("ring=canary"))
	f.mustSubmit(&Request{Operation: &SetLabels{Name: "s00-robot-1", Delete: []string{"ring"}}})
	expectEqual(t, "frozen targets", 1, f.mustGetStatus(id).Targets.Total)
	expectError(t, f.submitRequest(&Request{Operation: newPublish("site=s00,ring=canary")}).err, Invalid, "to")
	selected, _ := f.selectMembers(&MembersQuery{Selector: "model=m2,zone=z1"})
	expectEqual(t, "members", memberset.Of(robot1), selected)
	expectError(t, f.submitRequest(&Request{Operation: &SetLabels{Name: "s00-robot-1", Set: map[string]string{"zone": "z0"}}}).err, Invalid, "labels")
	expectError(t, f.submitRequest(&Request{Operation: &SetLabels{Name: "nobody"}}).err, NotFound, "name")
}

func TestRemovalKeepsTheQuorumOfEveryLedger(t *testing.T) {
	f := newFixture(t)
	borrower := &roster.Roster{Site: "s02", Version: 1, Voters: []roster.Voter{{Site: "s00", Index: 2}, {Site: "s01", Index: 0}}}
	f.mustSubmit(&Request{Operation: &AddSite{Roster: borrower}})
	expectError(t, f.submitRequest(&Request{Operation: &Remove{Name: "s00-gateway-2"}}).err, Conflict, "name")
	f.mustSubmit(&Request{Operation: &Remove{Name: "s00-gateway-0"}})
	expectEqual(t, "voters", []string{"s00-gateway-1", "s00-gateway-2"}, f.own.getRoster().ListVoterNames(nil))
	expectError(t, f.submitRequest(&Request{Operation: &Remove{Name: "s00-gateway-1"}}).err, Conflict, "name")
	for _, names := range [][]string{{"s00-gateway-1"}, {"s00-gateway-1", "s00-gateway-0"}, {"s00-gateway-1", "s00-gateway-1"}, {"s00-gateway-1", "s00-scanner"}} {
		expectError(t, f.submitRequest(&Request{Operation: &SetVoters{Names: names}}).err, Invalid, "voters")
	}
}

func TestAddSiteRejectsConflicts(t *testing.T) {
	f := newFixture(t)
	for range 2 {
		f.mustSubmit(&Request{Operation: &AddSite{Roster: newTestRoster("s02", 1)}})
	}
	expectEqual(t, "epoch of the new feed", f.Epoch, f.findSite("s02").feed.Base.Epoch)
	expectError(t, f.submitRequest(&Request{Operation: &AddSite{Roster: newTestRoster("s02", 2)}}).err, Conflict, "site")
	duplicate := newTestRoster("s03", 1)
	duplicate.Members[robot0].Name = "s01-robot-0"
	expectError(t, f.submitRequest(&Request{Operation: &AddSite{Roster: duplicate}}).err, Conflict, "name")
}

func TestRevokedTokenEntersTheRoster(t *testing.T) {
	f := newFixture(t)
	f.mustSubmit(&Request{Operation: &RevokeToken{ID: "stolen"}})
	own := f.own.getRoster()
	expectEqual(t, "revocations", []bool{true, false, true}, []bool{own.IsTokenRevoked("stolen"), own.IsTokenRevoked("other"), own.Version == 2})
}
