package ledger

import (
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestLedgerRefusesATokenThatItsGatewayStillAccepts(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	c.mustCall(&protocol.Request{Operation: &protocol.RevokeToken{ID: "revoked"}})
	for _, operation := range []protocol.Operation{ledgertest.NewPublish("class=robot"), &protocol.HealthQuery{}} {
		c.mustCall(&protocol.Request{TokenID: "valid", Operation: operation})
		ledgertest.ExpectError(t, c.callLeader(&protocol.Request{TokenID: "revoked", Operation: operation}).getLast().Err, protocol.Unavailable, protocol.TokenParameter)
	}
}
