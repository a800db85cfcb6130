package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/storage/store"
)

func TestVoterOnAnEarlierReleaseIsReportedAsUnreachable(t *testing.T) {
	c := newTestCluster(t, Limits{})
	replaced := c.findFollower()
	for _, isEarlierRelease := range []bool{true, false} {
		replaced.cutPower()
		replaced.disk, replaced.isEarlierRelease = store.NewMemFS(), isEarlierRelease
		replaced.startReplica()
		c.runFor(announcementTimeout + time.Second)
		for _, voter := range c.mustCall(&Request{Operation: &HealthQuery{}}).Health.Voters {
			expectEqual(t, "Reachable of "+voter.Name, voter.Name != replaced.name || !isEarlierRelease, voter.Reachable)
		}
	}
}
