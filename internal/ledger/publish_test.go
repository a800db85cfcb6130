package ledger

import (
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

func TestResolveSeesAcknowledgedPositions(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	c.mustCall(&protocol.Request{Operation: &protocol.SetPositions{Positions: map[string][]string{"s00-robot-1": {"z0"}}}})
	ledgertest.ExpectEqual(t, "targets",
		&protocol.SiteTargets{Site: "s00", RosterVersion: charter.FirstNumber.BaseRosterVersion(), Targets: memberset.Of(ledgertest.Scanner, ledgertest.Robot0, ledgertest.Robot1, ledgertest.Robot2), Required: memberset.Of(ledgertest.Scanner), SiteCount: 2, RequiredKeySum: 1},
		c.mustCall(&protocol.Request{Operation: &protocol.Resolve{To: "zone=z0", Require: "class=scanner"}}).Resolved)
}
