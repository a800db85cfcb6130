package fsm

import (
	"crypto/ed25519"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// newJoinFixture has an issuer, and a token for two robots that lasts an hour.
func newJoinFixture(t *testing.T) *fixture {
	f := newFixture(t)
	issuer := roster.Issuer{Trust: identity.NewTrust(make([]byte, ed25519.PublicKeySize)), Delegations: []identity.Delegation{{Site: f.SiteName}}}
	f.mustSubmit(&protocol.Request{Operation: &protocol.SetIssuer{Encoded: issuer.Append(nil)}})
	f.mustSubmit(&protocol.Request{Operation: &protocol.RecordToken{Token: roster.Token{
		ID: "ID", Name: "dock", Digest: roster.TokenDigest{1}, NotAfter: f.Stamp.Wall.ToTime().Add(time.Hour).Unix(), Class: "robot", MaxUseCount: 2,
	}}})
	return f
}

// expectResult requires success if expectedDetail is empty.
func (f *fixture) expectResult(operation protocol.Operation, expectedDetail string) {
	f.t.Helper()
	err := f.submitRequest(&protocol.Request{Operation: operation}).Err
	if (err == nil) != (expectedDetail == "") || err != nil && !strings.Contains(err.Detail, expectedDetail) {
		f.t.Fatalf("%+v has the error %v, expected %q", operation, err, expectedDetail)
	}
}

func newJoin(name string, key byte) *protocol.Join {
	return &protocol.Join{Token: roster.TokenDigest{1}, Name: name, Class: "robot", PublicKey: identity.PublicKey{0xee, key}}
}

func TestJoinCountsEachKeyOnce(t *testing.T) {
	f := newJoinFixture(t)
	f.expectResult(newJoin("r1", 1), "")
	f.restoreFromSnapshot()
	f.expectResult(newJoin("r1", 1), "")
	f.expectResult(newJoin("r1", 2), "already belongs")
	f.expectResult(newJoin("r9", 1), "another name")
	f.expectResult(newJoin("r2", 2), "")
	f.expectResult(newJoin("r3", 3), "used up")
	f.expectResult(newJoin("r2", 2), "")
	f.expectResult(&protocol.Remove{Name: "r2", IsOffSite: true}, "")
	f.expectResult(newJoin("r2", 2), "is removed")
	f.reloadExport(0)
	ledgertest.ExpectEqual(t, "uses after an import", len(f.Own.GetRoster().Tokens[0].Members), 2)
}

func TestLedgerRefusesAnInvalidJoinToken(t *testing.T) {
	f := newJoinFixture(t)
	unknown, otherClass := newJoin("r1", 1), newJoin("r1", 1)
	unknown.Token, otherClass.Class = roster.TokenDigest{2}, "scanner"
	f.expectResult(unknown, "no such join token")
	f.expectResult(otherClass, "no such join token")
	f.advanceTime(2 * time.Hour)
	f.expectResult(newJoin("r1", 1), "has expired")

	f = newJoinFixture(t)
	f.expectResult(&protocol.RevokeToken{ID: "ID"}, "")
	f.expectResult(newJoin("r1", 1), "is revoked")
}

func TestOnlyAnApprovalEndsTheParkingOfAJoinedRobot(t *testing.T) {
	f := newJoinFixture(t)
	f.expectResult(newJoin("r1", 1), "")
	index, _ := f.Own.Index.FindLatest("r1")
	f.setPosition("r1", f.Own.GetRoster().Zones[0])
	f.expectResult(&protocol.Park{Name: "r1", Reason: "weekend"}, "members approve")
	f.expectResult(&protocol.Unpark{Name: "r1"}, "members approve")
	ledgertest.ExpectEqual(t, "parked with a position", f.IsParked(index), true)
	f.expectResult(&protocol.Unpark{Name: "r1", IsApproval: true}, "")
	ledgertest.ExpectEqual(t, "parked after the approval", f.IsParked(index), false)
	f.expectResult(&protocol.Park{Name: "r1", Reason: "weekend"}, "")
	f.expectResult(&protocol.Unpark{Name: "r1", IsApproval: true}, "")
	ledgertest.ExpectEqual(t, "parked by an operator after a second approval", f.IsParked(index), true)
}

func TestRecoveryKeepsTheNeedForAnApproval(t *testing.T) {
	// The steps are 0 before the join, 1 after it, and 2 after the approval.
	const noLog = -1
	for name, test := range map[string]struct {
		kind                         charter.Kind
		logStep, rosterStep          int
		expectsLease, expectsParking bool
	}{
		"backup before the join":               {kind: charter.Restore, logStep: 0, rosterStep: 1},
		"log before the join":                  {kind: charter.Recover, logStep: 0, rosterStep: 1},
		"no log":                               {kind: charter.Recover, logStep: noLog, rosterStep: 1},
		"backup after the join":                {kind: charter.Restore, logStep: 1, rosterStep: 0, expectsParking: true},
		"approval only in the roster":          {kind: charter.Restore, logStep: 1, rosterStep: 2, expectsLease: true},
		"no log, and approval in the roster":   {kind: charter.Recover, logStep: noLog, rosterStep: 2, expectsLease: true},
		"join and approval only in the roster": {kind: charter.Restore, logStep: 0, rosterStep: 2, expectsLease: true},
	} {
		t.Run(name, func(t *testing.T) {
			replaySteps := func(stepCount int) *fixture {
				f := newJoinFixture(t)
				for _, operation := range []protocol.Operation{newJoin("r1", 1), &protocol.Unpark{Name: "r1", IsApproval: true}}[:stepCount] {
					f.expectResult(operation, "")
				}
				return f
			}
			var remembered roster.Roster
			if err := remembered.Decode(replaySteps(test.rosterStep).Own.GetRoster().Append(nil)); err != nil {
				t.Fatal(err)
			}
			f := replaySteps(max(test.logStep, 0))
			if test.logStep == noLog {
				f.State = NewState(f.getStateConfig())
			} else if test.kind == charter.Restore {
				f.reloadExport(0)
			}
			f.ApplyCharter(charter.Charter{
				History: history.Identity{Number: 2, ID: 1}, Kind: test.kind, Roster: &remembered, Voters: []charter.Voter{{Member: roster.Voter{Site: f.SiteName}}},
			}, history.Position{})
			f.ApplyCommand(&Command{Epoch: f.Epoch + 1})
			index, _ := f.Own.Index.FindLatest("r1")
			f.applyLockEvent(index, keylock.Event{Kind: keylock.RegisterFirst, Start: ledgertest.FirstStart}, 0)
			f.setPosition("r1", remembered.Zones[0])
			isLeaseAllowed := func() bool {
				terms := f.Own.Feed.Base.Leases.GetTerms(index)
				return terms.Holder != 0 && terms.Blocks == 0
			}
			ledgertest.ExpectEqual(t, "the terms allow a lease", test.expectsLease, isLeaseAllowed())
			ledgertest.ExpectEqual(t, "clearance excuses it as parked", test.expectsParking, f.IsParked(index))
			f.expectResult(&protocol.Unpark{Name: "r1", IsApproval: true}, "")
			ledgertest.ExpectEqual(t, "the terms allow a lease after an approval", true, isLeaseAllowed())
		})
	}
}

func TestRosterKeepsARenewalUntilItsLeafPresentsIt(t *testing.T) {
	f := newJoinFixture(t)
	f.expectResult(newJoin("r1", 1), "")
	index, _ := f.Own.Index.FindLatest("r1")
	validity := identity.Validity{NotAfter: 1000}
	gateway, unknown := roster.IssuedCertificate{Validity: validity}, roster.IssuedCertificate{Index: index + 1, Validity: validity}
	f.expectResult(&protocol.InstallCertificates{Certificates: []roster.IssuedCertificate{gateway, unknown, {Index: index, Validity: validity}}}, "")
	f.expectResult(&protocol.InstallCertificates{}, "")
	ledgertest.ExpectEqual(t, "certificates before the report", len(f.Own.GetRoster().Issuer.Certificates), 1)
	f.expectResult(&protocol.ReportCertificates{Uses: []protocol.CertificateUse{{Index: index, Validity: validity}, {Index: index + 1}}}, "")
	f.expectResult(&protocol.InstallCertificates{}, "")
	ledgertest.ExpectEqual(t, "certificates after the report", len(f.Own.GetRoster().Issuer.Certificates), 0)
}

func TestNewRecordDropsOnlyExpiredJoinTokens(t *testing.T) {
	f := newJoinFixture(t)
	f.expectResult(&protocol.RecordToken{Token: roster.Token{Name: "door", Digest: roster.TokenDigest{2}, NotAfter: f.Own.GetRoster().Tokens[0].NotAfter}}, "")
	f.advanceTime(2 * time.Hour)
	f.expectResult(&protocol.RecordToken{Token: roster.Token{Name: "feed", Digest: roster.TokenDigest{3}}}, "")
	ledgertest.ExpectEqual(t, "first token", f.Own.GetRoster().Tokens[0].Name, "door")
}
