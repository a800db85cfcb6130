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

// expectLossAfterSightings checks whether the current epoch has declared a loss after reportSightings.
func (c *testCluster) expectLossAfterSightings(step string, incarnation receipt.Incarnation, isLossExpected bool) {
	c.t.Helper()
	c.reportSightings(incarnation)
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

// expectLossAfterReceipt has incarnation of robot0 confirm a new closure, and checks whether that registers it with a further declaration of a loss.
func (c *testCluster) expectLossAfterReceipt(incarnation receipt.Incarnation, isLossExpected bool) {
	c.t.Helper()
	id, leader := c.mustCall(&Request{Operation: newClosure("z0")}).Status.ID, c.waitForLeader()
	s := leader.replica.state
	declaredAt := s.History.DeclaredAt
	leader.replica.MergeFacts(leader.getTime(), "s00", []receipt.Fact{newFact(id, receipt.Delivered, incarnation, robot0)}, true)
	c.runFor(100 * time.Millisecond)
	expectEqual(c.t, "registered incarnation", incarnation, s.members.states[robot0].Incarnation)
	expectEqual(c.t, "loss declared by the receipt", isLossExpected, s.History.DeclaredAt != declaredAt)
}

func (c *testCluster) declareLoss() {
	leader := c.waitForLeader()
	leader.replica.reportLostEpoch(leader.getTime(), leader.replica.state.Epoch-1)
	c.runFor(time.Second)
}

func TestReceiptOfALostRegistrationDeclaresOnlyTheFirstLossOfAnEpoch(t *testing.T) {
	for _, isDeclared := range []bool{false, true} {
		c := newTestCluster(t, Limits{})
		incarnation := c.loseRegistration()
		if isDeclared {
			c.declareLoss()
		}
		c.expectLossAfterReceipt(incarnation, !isDeclared)
	}
}

func TestStartFromAForkDeclaresAnotherLoss(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.closeZone("door", "")
	c.restartAll(time.Second)
	c.declareLoss()
	c.confirmLatestMessage(stateSender, 1, robot0)
	c.expectLossAfterSightings("the declaration", 2, true)
	c.expectLossAfterReceipt(2, true)
}

func TestReceiptOfARecordedLostRegistrationDeclaresNoLoss(t *testing.T) {
	for offset, isLossExpected := range []bool{false, true} {
		c := newTestCluster(t, Limits{})
		incarnation := c.loseRegistration()
		c.expectLossAfterSightings("the rollback", incarnation, true)
		c.restartAll(time.Second)
		c.expectLossAfterReceipt(incarnation+receipt.Incarnation(offset), isLossExpected)
	}
}

func TestLostRegistrationThatIsFirstHeardAfterAColdStartDeclaresNoLoss(t *testing.T) {
	c := newTestCluster(t, Limits{})
	incarnation := c.loseRegistration()
	c.declareLoss()
	c.restartAll(time.Second)
	c.reportSightings(incarnation)
	var symptom error
	if s := c.waitForLeader().replica.state; s.History.LossEpoch == s.Epoch {
		symptom = errors.New("a cold start from intact disks has declared the loss again")
	}
	knownbug.ExpectFailure(t, "batch16-2", symptom)
}

func TestCopyThatRegistersAfterALossIsADuplicateOfTheRunningStart(t *testing.T) {
	c := newTestCluster(t, Limits{})
	running := c.loseRegistration()
	c.declareLoss()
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
