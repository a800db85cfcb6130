package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/storage/store"
)

func TestLostHistoryKeepsTheWaitOfAShortenedGuarantee(t *testing.T) {
	const long, short = 40 * time.Second, 2 * time.Second
	for name, limits := range map[string][]time.Duration{"of the fleet file": {long, short}, "of neither roster": {short, long, short}} {
		t.Run(name, func(t *testing.T) {
			c := newZoneCluster(t, newGuaranteedClass(limits[0]))
			for _, limit := range limits[1:] {
				c.mustCall(&Request{Operation: &SetSettings{Settings: newZoneSettings(newGuaranteedClass(limit))}})
			}
			gossiped := &roster.Roster{}
			expectEqual(t, "error", nil, gossiped.UnmarshalBinary(c.waitForLeader().replica.Roster().Append(nil)))
			c.rosters[0] = gossiped
			c.restartFromDisks(func(*testNode) *store.MemFS { return store.NewMemFS() })
			c.runFor(time.Second)
			c.reportRobots(firstStart)
			c.mustCall(newReport("feed", getInitialPositions()))
			c.confirmLatestMessage(stateSender, 1, robot0, robot2, robot3)
			c.runFor(time.Second)
			c.confirmLatestMessage(stateSender, 1, robot0, robot2, robot3)
			c.closeZone("door", "")
			c.runFor(time.Second)
			c.confirmLatestMessage(stateSender, 1, robot0, robot2, robot3)
			c.runFor(long + time.Second)
			c.expectClearance(zoneQuery, "held")
			c.resumeSite("s00-robot-1")
			c.mustCall(newReport("feed", getInitialPositions()))
			c.expectClearance(zoneQuery, "clear")
		})
	}
}
