package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/storage/store"
)

func TestLostHistoryKeepsTheWaitOfAShortenedGuarantee(t *testing.T) {
	const long, short = 40 * time.Second, 2 * time.Second
	for name, limits := range map[string][]time.Duration{"of the fleet file": {long, short}, "of neither roster": {short, long, short}} {
		t.Run(name, func(t *testing.T) {
			c := newZoneCluster(t, newGuaranteedClass(limits[0]))
			for _, limit := range limits[1:] {
				c.mustCall(&protocol.Request{Operation: &protocol.SetSettings{Settings: ledgertest.NewZoneSettings(newGuaranteedClass(limit))}})
			}
			gossiped := &roster.Roster{}
			ledgertest.ExpectEqual(t, "error", nil, gossiped.Decode(c.waitForLeader().replica.Roster().Append(nil)))
			c.rosters[0] = gossiped
			c.restartFromDisks(func(*testNode) *store.MemFS { return store.NewMemFS() })
			c.runFor(time.Second)
			c.reportRobots(ledgertest.FirstStart)
			c.mustCall(ledgertest.NewReport("feed", ledgertest.GetInitialPositions()))
			c.confirmLatestMessage(stateSender, 1, ledgertest.Robot0, ledgertest.Robot2, ledgertest.Robot3)
			c.runFor(time.Second)
			c.confirmLatestMessage(stateSender, 1, ledgertest.Robot0, ledgertest.Robot2, ledgertest.Robot3)
			c.closeZone("door", "")
			c.runFor(time.Second)
			c.confirmLatestMessage(stateSender, 1, ledgertest.Robot0, ledgertest.Robot2, ledgertest.Robot3)
			c.runFor(long + time.Second)
			c.expectClearance(zoneQuery, "held")
			c.resumeSite("s00-robot-1")
			c.mustCall(ledgertest.NewReport("feed", ledgertest.GetInitialPositions()))
			c.expectClearance(zoneQuery, "clear")
		})
	}
}
