package ledger

import (
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func TestUndecodableEntryFailsOnlyItsOwnProposal(t *testing.T) {
	c := newTestCluster(t, Limits{})
	added := newTestRoster("s02", 1)
	added.Members[robot0].InitialZones = slices.Repeat([]string{"z0"}, roster.MaxZoneCount+1)
	request := &Request{Operation: &AddSite{Roster: added}}
	leader := c.waitForLeader()
	var skipped result
	err := leader.replica.proposeCommand(leader.getTime(), &command{Request: request}, func(_ monotonic.Time, outcome result) { skipped = outcome })
	expectEqual(t, "error of the proposal", nil, err)
	c.mustCall(&Request{Operation: newClosure("z0")})
	expectError(t, skipped.err, Invalid, "")
	expectError(t, c.callLeader(request).getLast().Err, Invalid, "roster")
}
