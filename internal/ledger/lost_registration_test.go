package ledger

import (
	"net/netip"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// expectLossAfterSightings reports that incarnation of robot0 runs, without a receipt, and checks whether the current epoch has declared a loss.
func (c *testCluster) expectLossAfterSightings(step string, incarnation receipt.Incarnation, isLossExpected bool) {
	c.t.Helper()
	period := SightingPeriod{Starts: []receipt.Start{{Member: robot0, Incarnation: incarnation}}}
	for range witnessTimeout / StartReportInterval {
		period.Since = c.mustCall(&Request{Operation: &FeedWitness{Starts: &StartReport{Periods: []SightingPeriod{period}}}}).Time
		c.runFor(StartReportInterval)
	}
	s := c.waitForLeader().replica.state
	expectEqual(c.t, "loss declared after "+step, isLossExpected, s.History.LossEpoch == s.Epoch)
}

// loseRegistration registers a start of robot0, and restarts every voter from a disk that lacks that registration.
func (c *testCluster) loseRegistration() receipt.Incarnation {
	disks := map[*testNode]*store.MemFS{}
	for _, node := range c.nodes {
		disks[node] = node.disk.Clone()
	}
	incarnation := c.registerStart(1)
	c.restartFromDisks(func(node *testNode) *store.MemFS { return disks[node] })
	return incarnation
}

func TestLostRegistrationDeclaresNoLossAtLaterColdStarts(t *testing.T) {
	c := newTestCluster(t, Limits{})
	incarnation := c.loseRegistration()
	c.expectLossAfterSightings("the rollback", incarnation, true)
	for range 2 {
		c.restartAll(time.Second)
		c.expectLossAfterSightings("a cold start from intact disks", incarnation, false)
	}
}

func TestSecondLostRegistrationOfAMemberDeclaresALoss(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.expectLossAfterSightings("the first rollback", c.loseRegistration(), true)
	c.expectLossAfterSightings("the second rollback", c.loseRegistration(), true)
}

func TestLostIncarnationStaysTheOriginalAfterACopyRegisters(t *testing.T) {
	home, other := netip.MustParseAddrPort("192.0.2.1:61000"), netip.MustParseAddrPort("192.0.2.2:61000")
	member := &memberState{Incarnation: 4, LostIncarnation: 3, Address: other, Original: original{Address: home, Incarnation: 1}}
	expectEqual(t, "at the original's address", true, member.isOriginal(receipt.Start{Incarnation: 3, Address: home}))
	expectEqual(t, "at another address", false, member.isOriginal(receipt.Start{Incarnation: 3, Address: other}))
	member.Original.followRestart(5, home)
	expectEqual(t, "after a restart of the original", false, member.isOriginal(receipt.Start{Incarnation: 3, Address: home}))
}
