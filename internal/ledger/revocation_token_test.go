package ledger

import "testing"

func TestLedgerRefusesATokenThatItsGatewayStillAccepts(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.mustCall(&Request{Operation: &RevokeToken{ID: "revoked"}})
	for _, operation := range []Operation{newPublish("class=robot"), &HealthQuery{}} {
		c.mustCall(&Request{TokenID: "valid", Operation: operation})
		expectError(t, c.callLeader(&Request{TokenID: "revoked", Operation: operation}).getLast().Err, Unavailable, TokenParameter)
	}
}

func TestRepeatedRevocationWritesNoAuditEvent(t *testing.T) {
	f := newMultiSiteFixture(t, 2)
	for _, expected := range []bool{true, false} {
		expectEqual(t, "has an audit event", expected, f.mustSubmit(&Request{Operation: &RevokeToken{ID: "revoked"}}).event != nil)
	}
}
