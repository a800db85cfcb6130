package ledger

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/storage/store"
)

func TestUpgradeEndsTheDivergenceOfAnEarlierRelease(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.revertToSecondRelease()
	leader, diverged := c.waitForLeader(), c.findFollower()
	hasDiverged := func() bool {
		return !slices.Equal(leader.replica.state.members.states[robot0].Zones, diverged.replica.state.members.states[robot0].Zones)
	}
	diverged.replica.state.members.setZones(robot0, []string{"empty"}) // It stands for an entry that the first release applied differently.
	leader.replica.leadership.isRevisionInFlight = false
	c.runFor(5 * time.Second)
	expectEqual(t, "revision", rulesRevised, diverged.replica.state.Revision)
	var symptom error
	if hasDiverged() {
		symptom = errors.New("two voters have different positions under the revised rules")
	}

	diverged.cutPower()
	diverged.disk = store.NewMemFS()
	diverged.startReplica()
	c.runFor(5 * time.Second)
	expectEqual(t, "divergence after a start on an empty disk", false, hasDiverged())
	knownbug.ExpectFailure(t, "t-ops-5", symptom)
}
