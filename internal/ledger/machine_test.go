package ledger

import (
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func TestUndecodableEntryFailsOnlyItsOwnProposal(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	added := ledgertest.NewTestRoster("s02", 1)
	added.Members[ledgertest.Robot0].InitialZones = slices.Repeat([]string{"z0"}, roster.MaxZoneCount+1)
	request := &protocol.Request{Operation: &protocol.AddSite{Roster: added}}
	leader := c.waitForLeader()
	var skipped fsm.Result
	err := leader.replica.proposeCommand(leader.getTime(), &fsm.Command{Request: request}, func(_ monotonic.Time, outcome fsm.Result) { skipped = outcome })
	ledgertest.ExpectEqual(t, "error of the proposal", nil, err)
	c.mustCall(&protocol.Request{Operation: ledgertest.NewClosure("z0")})
	ledgertest.ExpectError(t, skipped.Err, protocol.Invalid, "")
	ledgertest.ExpectError(t, c.callLeader(request).getLast().Err, protocol.Invalid, "roster")
}
