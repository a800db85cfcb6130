package ledger

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// reportSightings reports that incarnation of robot0 runs, without a receipt.
func (c *testCluster) reportSightings(incarnation receipt.Incarnation) {
	c.t.Helper()
	period := SightingPeriod{Starts: []receipt.Start{{Member: robot0, Incarnation: incarnation}}}
	for range witnessTimeout / StartReportInterval {
		period.Since = c.mustCall(&Request{Operation: &FeedWitness{Starts: &StartReport{Periods: []SightingPeriod{period}}}}).Time
		c.runFor(StartReportInterval)
	}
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

func TestLostIncarnationStaysTheOriginalAfterACopyRegisters(t *testing.T) {
	home, other := netip.MustParseAddrPort("192.0.2.1:61000"), netip.MustParseAddrPort("192.0.2.2:61000")
	member := &memberState{Incarnation: 4, LostIncarnation: 3, Address: other, Original: original{Address: home, Incarnation: 1}}
	expectEqual(t, "at the original's address", true, member.isOriginal(receipt.Start{Incarnation: 3, Address: home}))
	expectEqual(t, "at another address", false, member.isOriginal(receipt.Start{Incarnation: 3, Address: other}))
	member.Original.followRestart(5, home)
	expectEqual(t, "after a restart of the original", false, member.isOriginal(receipt.Start{Incarnation: 3, Address: home}))
}

func TestCopyThatRegistersAfterALossIsADuplicateOfTheRunningStart(t *testing.T) {
	c := newTestCluster(t, Limits{})
	running := c.loseRegistration()
	c.reportSightings(running)
	c.recoverSite(c.nodes...)
	copied := c.registerStart(1)
	c.reportSightings(running)
	expectEqual(t, "duplicates", []string{"s00-robot-0"}, c.getHealth().Duplicates)
	expectEqual(t, "the following incarnation", copied+1, c.registerStart(copied))
}

func TestCopyThatRegistersBeforeALossIsKnownIsADuplicateOfTheRunningStart(t *testing.T) {
	c := newTestCluster(t, Limits{})
	running := c.loseRegistration()
	c.registerStart(1)
	c.reportSightings(running)
	var symptom error
	if len(c.getHealth().Duplicates) == 0 {
		symptom = errors.New("the copy has the incarnation of the running start, and is not detected")
	}
	knownbug.ExpectFailure(t, "t-b19-3", symptom)
}

func TestLostRegistrationHaltsOnlyItsOwnHistory(t *testing.T) {
	for name, report := range map[string]func(*testCluster, receipt.Incarnation){
		"sighting": (*testCluster).reportSightings,
		"receipt": func(c *testCluster, incarnation receipt.Incarnation) {
			c.mergeFact(newFact(c.publishClosure("z0").ID, receipt.Delivered, incarnation, robot0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, Limits{})
			incarnation := c.loseRegistration()
			report(c, incarnation)
			expectEqual(t, "phase after the rollback", PhaseHalted, c.getPhase().Phase)
			c.recoverSite(c.nodes...)
			c.resumeSite(allRobotNames...)
			// The voters restart before they hear the robot again.
			for range 2 {
				c.restartAll(time.Second)
				report(c, incarnation)
				expectEqual(t, "phase after a cold start", PhaseServing, c.getPhase().Phase)
			}
		})
	}
}
