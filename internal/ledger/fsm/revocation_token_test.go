package fsm

import (
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestRepeatedRevocationWritesNoAuditEvent(t *testing.T) {
	f := newMultiSiteFixture(t, 2)
	for _, expected := range []bool{true, false} {
		ledgertest.ExpectEqual(t, "has an audit event", expected, f.mustSubmit(&protocol.Request{Operation: &protocol.RevokeToken{ID: "revoked"}}).Event != nil)
	}
}
