package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/datagram"
)

// runMachines reports for duration, as a relay does, that the given starts of robot0 run and confirm the closure of query.
func (c *testCluster) runMachines(query *protocol.ClearanceQuery, duration time.Duration, starts ...receipt.Start) {
	period := protocol.SightingPeriod{Starts: starts}
	for range duration / protocol.StartReportInterval {
		period.Since = c.mustCall(&protocol.Request{Operation: &protocol.StartReport{Periods: []protocol.SightingPeriod{period}}}).Time
		leader := c.waitForLeader()
		for _, start := range starts {
			leader.replica.MergeFacts(leader.getTime(), "s00", []receipt.Fact{ledgertest.NewFact(query.ID, receipt.Delivered, start.Incarnation, ledgertest.Robot0)}, true)
		}
		c.runFor(protocol.StartReportInterval)
	}
}

// runStarts is runMachines for starts without a machine ID.
func (c *testCluster) runStarts(query *protocol.ClearanceQuery, duration time.Duration, incarnations ...receipt.Incarnation) {
	var starts []receipt.Start
	for _, incarnation := range incarnations {
		starts = append(starts, receipt.Start{Member: ledgertest.Robot0, Incarnation: incarnation})
	}
	c.runMachines(query, duration, starts...)
}

// reportRobots reports that each robot runs as incarnation, until they hold their keys.
func (c *testCluster) reportRobots(incarnation receipt.Incarnation) {
	var starts []receipt.Start
	for _, robot := range ledgertest.AllRobots {
		starts = append(starts, receipt.Start{Member: robot, Incarnation: incarnation})
	}
	c.runMachines(&protocol.ClearanceQuery{}, protocol.SilenceTimeout+3*protocol.StartReportInterval, starts...)
}

func (c *testCluster) getLock(member memberset.Index) keylock.Lock {
	return c.waitForLeader().replica.state.Members.States[member].Lock
}

func (c *testCluster) requestRegistration(member memberset.Index, machineID uint64) *protocol.Response {
	return c.callLeader(&protocol.Request{Operation: &protocol.Register{
		Member: member, Nonce: c.random.Uint64(), Expected: c.getLock(member).Latest, Capabilities: identity.Capabilities{MachineID: machineID, HasStatusLimit: true},
	}}).getLast()
}

func (c *testCluster) registerStart() receipt.Incarnation {
	return c.requestRegistration(ledgertest.Robot0, 0).Registered.Incarnation
}

func (c *testCluster) waitForKey(member memberset.Index) {
	c.t.Helper()
	c.waitUntil("a start holds the key", func() bool { return c.getLock(member).State == keylock.Held })
}

// expectLeaseHolder checks the start of robot0 to which the site's feed permits a lease.
func (c *testCluster) expectLeaseHolder(expected receipt.Incarnation) {
	c.t.Helper()
	ledgertest.ExpectEqual(c.t, "holder in the feed", expected, c.waitForLeader().replica.Feed("s00").Base.Leases.GetTerms(ledgertest.Robot0).Holder)
}

func (c *testCluster) confirmOriginal(incarnation receipt.Incarnation) {
	c.t.Helper()
	c.mustCall(&protocol.Request{Operation: &protocol.ConfirmOriginal{Name: ledgertest.Robot0Name, Incarnation: incarnation}})
}

// newLockCluster returns a cluster in which FirstStart of robot0 has just been heard, and has confirmed the closure of the query.
func newLockCluster(t *testing.T) (*testCluster, *protocol.ClearanceQuery) {
	c := newTestCluster(t, protocol.Limits{})
	query := c.publishConfirmedClosure()
	query.Watch = true
	c.runStarts(query, 2*protocol.StartReportInterval, ledgertest.FirstStart)
	return c, query
}

// newDuplicateCluster is newLockCluster after FirstStart and SecondStart have run together.
func newDuplicateCluster(t *testing.T) (*testCluster, *protocol.ClearanceQuery) {
	c, query := newLockCluster(t)
	c.runStarts(query, protocol.SilenceTimeout, ledgertest.FirstStart, c.registerStart())
	c.expectClearance(query, "robot-0:duplicate")
	c.expectLeaseHolder(0)
	ledgertest.ExpectEqual(t, "duplicates", []string{ledgertest.Robot0Name}, c.getHealth().Duplicates)
	return c, query
}

func TestRestartRevokesTheLeaseAtOnceAndGetsTheKeyAfterTheSilence(t *testing.T) {
	c, query := newLockCluster(t)
	c.expectLeaseHolder(ledgertest.FirstStart)
	restarted := c.registerStart()
	c.runStarts(query, protocol.SilenceTimeout-3*protocol.StartReportInterval, restarted)
	c.expectLeaseHolder(0)
	c.expectClearance(query, "robot-0:restarted")
	c.runStarts(query, 4*protocol.StartReportInterval, restarted)
	c.expectLeaseHolder(restarted)
	c.expectClearance(query, "clear")
}

func TestStartAfterALongSilenceWaitsOnlyForTheFormerLease(t *testing.T) {
	c, _ := newLockCluster(t)
	c.runFor(protocol.SilenceTimeout)
	query := c.publishUnconfirmedClosure()
	c.confirmDelivery(query.ID, ledgertest.Robot1, ledgertest.Robot2, ledgertest.Robot3)
	query.Watch = true
	restarted := c.registerStart()
	c.runStarts(query, 3*protocol.StartReportInterval, restarted)
	c.expectLeaseHolder(restarted)
	c.expectClearance(query, "robot-0:restarted")
	c.runStarts(query, 2*protocol.StartReportInterval, restarted)
	c.expectClearance(query, "clear")
}

func TestMemberThatIsNoRobotGetsItsKeyWithoutAWait(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	for range 2 {
		start := c.requestRegistration(ledgertest.Scanner, 0).Registered.Incarnation
		c.runFor(100 * time.Millisecond)
		leases := &c.waitForLeader().replica.Feed("s00").Base.Leases
		ledgertest.ExpectEqual(t, "leases of the start and of an unnamed one", []bool{true, true}, []bool{leases.PermitsLease(ledgertest.Scanner, start), leases.PermitsLease(ledgertest.Scanner, 0)})
	}
	c.mustCall(&protocol.Request{Operation: &protocol.SetSettings{Settings: roster.Settings{RobotClasses: []string{"robot", "scanner"}}}})
	ledgertest.ExpectEqual(t, "lease of an unnamed robot", false, c.waitForLeader().replica.Feed("s00").Base.Leases.PermitsLease(ledgertest.Scanner, 0))
}

func TestCrashLoopIsNoDuplicate(t *testing.T) {
	c, query := newLockCluster(t)
	for _, lifetime := range []time.Duration{0, 0, time.Second, 2 * time.Second, 0, 4 * time.Second, time.Second, 0} {
		c.runStarts(query, lifetime, c.registerStart())
	}
	c.runStarts(query, ledgertest.LockTimeout, c.getLock(ledgertest.Robot0).Latest)
	c.expectClearance(query, "clear")
	ledgertest.ExpectEqual(t, "events", nil, c.exportAudit(c.nodes, audit.KindDuplicate))
}

func TestDelayedPacketOrReportFromBeforeARestartIsNoDuplicate(t *testing.T) {
	c, query := newLockCluster(t)
	restarted := c.registerStart()
	c.runFor(datagram.MaxLifetime)
	late := protocol.SightingPeriod{Since: c.mustCall(&protocol.Request{Operation: &protocol.StartReport{}}).Time, Starts: []receipt.Start{{Member: ledgertest.Robot0, Incarnation: ledgertest.FirstStart}}}
	for range 3 {
		c.mustCall(&protocol.Request{Operation: &protocol.StartReport{Periods: []protocol.SightingPeriod{late, {Starts: late.Starts}}}})
		c.runStarts(query, protocol.SilenceTimeout, restarted)
	}
	c.expectClearance(query, "clear")
}

func TestWaitForTheKeyOutlastsALeaderChange(t *testing.T) {
	for name, interrupt := range map[string]func(*testCluster){
		"the leader fails": func(c *testCluster) {
			c.runFor(protocol.SilenceTimeout / 2)
			c.waitForLeader().cutPower()
		},
		"the quorum is lost": func(c *testCluster) {
			for _, node := range c.nodes {
				node.isIsolated = true
			}
			c.runFor(2 * protocol.SilenceTimeout)
			for _, node := range c.nodes {
				node.isIsolated = false
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, query := newLockCluster(t)
			c.runStarts(query, protocol.StartReportInterval, c.registerStart())
			interrupt(c)
			c.waitForLeader()
			c.runStarts(query, firstReportsTimeout-protocol.StartReportInterval, ledgertest.SecondStart)
			c.expectLeaseHolder(0)
			c.runStarts(query, protocol.SilenceTimeout, ledgertest.SecondStart)
			c.expectLeaseHolder(ledgertest.SecondStart)
		})
	}
}

func TestCopyGetsNoKeyWhileTheOriginalDialsAgain(t *testing.T) {
	c, query := newLockCluster(t)
	c.runStarts(query, credit.Lease, c.registerStart())
	for range 2 {
		c.expectLeaseHolder(0)
		c.runStarts(query, 2*protocol.StartReportInterval, ledgertest.FirstStart, ledgertest.SecondStart)
	}
	c.expectClearance(query, "robot-0:duplicate")
}

func TestOriginalThatReturnsAfterItsCopyGotTheKeyIsADuplicate(t *testing.T) {
	c, query := newLockCluster(t)
	c.runStarts(query, ledgertest.LockTimeout, c.registerStart())
	c.expectLeaseHolder(ledgertest.SecondStart)
	c.runStarts(query, 2*protocol.StartReportInterval, ledgertest.FirstStart)
	c.expectClearance(query, "robot-0:duplicate")
	c.expectLeaseHolder(0)
}

func TestDuplicateBlocksEveryZoneUntilItIsConfirmed(t *testing.T) {
	for name, continueRunning := range map[string]func(*testCluster, *protocol.ClearanceQuery){
		"the first start runs alone": func(c *testCluster, query *protocol.ClearanceQuery) {
			c.runStarts(query, 40*time.Second, ledgertest.FirstStart)
		},
		"the second start runs alone": func(c *testCluster, query *protocol.ClearanceQuery) {
			c.runStarts(query, 40*time.Second, ledgertest.SecondStart)
		},
		"one machine restarts": func(c *testCluster, query *protocol.ClearanceQuery) {
			c.runStarts(query, ledgertest.LockTimeout, c.registerStart())
		},
		"both machines restart": func(c *testCluster, query *protocol.ClearanceQuery) {
			c.runStarts(query, ledgertest.LockTimeout, c.registerStart(), c.registerStart())
		},
		"the ledger restarts": func(c *testCluster, query *protocol.ClearanceQuery) {
			c.restartAll(time.Second)
			c.runStarts(query, ledgertest.LockTimeout, ledgertest.SecondStart)
		},
		"the robot is in another zone": func(c *testCluster, _ *protocol.ClearanceQuery) {
			c.mustCall(ledgertest.NewReport("feed", map[string][]string{ledgertest.Robot0Name: {"z1"}}))
			c.runFor(ledgertest.LockTimeout)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, query := newDuplicateCluster(t)
			continueRunning(c, query)
			c.expectClearance(query, "robot-0:duplicate")
			c.expectLeaseHolder(0)
		})
	}
}

func TestConfirmationGivesTheKeyToTheRemainingStart(t *testing.T) {
	for _, test := range []struct{ named, remaining receipt.Incarnation }{
		{0, ledgertest.FirstStart}, {0, ledgertest.SecondStart}, {ledgertest.FirstStart, ledgertest.FirstStart}, {ledgertest.SecondStart, ledgertest.SecondStart},
	} {
		c, query := newDuplicateCluster(t)
		ledgertest.ExpectEqual(t, "the roster lists robot-0", true, c.waitForLeader().replica.Roster().Duplicates.Contains(ledgertest.Robot0))
		c.confirmOriginal(test.named)
		c.runStarts(query, ledgertest.LockTimeout, test.remaining)
		c.expectClearance(query, "clear")
		c.expectLeaseHolder(test.remaining)
		ledgertest.ExpectEqual(t, "the roster lists robot-0", false, c.waitForLeader().replica.Roster().Duplicates.Contains(ledgertest.Robot0))
		detected := fmt.Sprintf("duplicate detected incarnation %d runs beside incarnation %d [4]", ledgertest.FirstStart, ledgertest.SecondStart)
		ledgertest.ExpectEqual(t, "first event", detected, c.exportAudit(c.nodes, audit.KindDuplicate)[0])
		ledgertest.ExpectEqual(t, "next incarnation", ledgertest.SecondStart+1, c.registerStart())
	}
}

func TestDuplicateReturnsIfTheCopyStillRunsAfterTheConfirmation(t *testing.T) {
	for _, named := range []receipt.Incarnation{0, ledgertest.FirstStart} {
		c, query := newDuplicateCluster(t)
		c.confirmOriginal(named)
		for range ledgertest.LockTimeout / protocol.StartReportInterval / 2 {
			c.runStarts(query, 2*protocol.StartReportInterval, ledgertest.FirstStart, ledgertest.SecondStart)
			c.expectLeaseHolder(0)
		}
		c.expectClearance(query, "robot-0:duplicate")
	}
}

func TestConfirmationOfAnUnknownOrSupersededStartFails(t *testing.T) {
	c, _ := newLockCluster(t)
	c.registerStart()
	for _, incarnation := range []receipt.Incarnation{ledgertest.FirstStart, ledgertest.SecondStart + 1} {
		ledgertest.ExpectError(t, c.callLeader(&protocol.Request{Operation: &protocol.ConfirmOriginal{Name: ledgertest.Robot0Name, Incarnation: incarnation}}).getLast().Err, protocol.Conflict, "incarnation")
	}
}

func TestNoClaimOfADuplicateCounts(t *testing.T) {
	for _, outcome := range []receipt.Outcome{receipt.Delivered, receipt.Refused} {
		c, query := newDuplicateCluster(t)
		id := c.mustCall(&protocol.Request{Operation: ledgertest.NewClosure("z1")}).Status.ID
		expectPending := func(expected ...bool) {
			c.mergeFact(ledgertest.NewFact(id, outcome, ledgertest.FirstStart, ledgertest.Robot0, ledgertest.Robot1))
			e, _ := c.waitForLeader().replica.state.FindEntry(id)
			pending := e.Progress.Receipts.GetPending()
			ledgertest.ExpectEqual(t, "robot0 and robot1 are pending", expected, []bool{pending.Contains(ledgertest.Robot0), pending.Contains(ledgertest.Robot1)})
		}
		expectPending(true, false)
		c.confirmOriginal(ledgertest.FirstStart)
		c.runStarts(query, protocol.StartReportInterval, ledgertest.FirstStart)
		expectPending(false, false)
	}
}

func TestEarlierStartGetsNeitherTheGuaranteeNorTheCapabilitiesOfItsCopy(t *testing.T) {
	for name, test := range map[string]struct {
		isDeclaredAtStart bool
		expected          string
	}{"declared before the original's start": {true, "clear"}, "declared after it": {false, "robot-0:pending"}} {
		t.Run(name, func(t *testing.T) {
			guaranteed, initial := newGuaranteedClass(2*time.Second), stateReader
			if test.isDeclaredAtStart {
				initial = guaranteed
			}
			c := newZoneCluster(t, initial)
			query := c.publishConfirmedClosure()
			c.mustCall(&protocol.Request{Operation: &protocol.SetSettings{Settings: ledgertest.NewZoneSettings(guaranteed)}})
			c.runStarts(query, ledgertest.LockTimeout, ledgertest.FirstStart, c.registerStart())
			c.confirmOriginal(0)
			c.runStarts(query, ledgertest.LockTimeout, ledgertest.FirstStart)
			c.closeZone("door", "")
			c.runFor(5 * time.Second)
			c.confirmLatestMessage(stateSender, 1, ledgertest.Robot2)
			c.expectClearance(zoneQuery, test.expected)

			original, capabilities := receipt.Start{Member: ledgertest.Robot0, Incarnation: ledgertest.FirstStart}, identity.Capabilities{SoftwareVersion: "original"}
			report := &protocol.StartReport{Periods: []protocol.SightingPeriod{{Starts: []receipt.Start{original}}}}
			ledgertest.ExpectEqual(t, "incomplete starts", 1, len(c.mustCall(&protocol.Request{Operation: report}).IncompleteStarts))
			report.Capabilities = []protocol.StartCapabilities{
				{Member: ledgertest.Robot0, Incarnation: ledgertest.FirstStart, Capabilities: capabilities},
				{Member: ledgertest.Robot0, Incarnation: ledgertest.SecondStart},
			}
			c.mustCall(&protocol.Request{Operation: report})
			c.runFor(time.Second)
			ledgertest.ExpectEqual(t, "capabilities", &capabilities, c.waitForLeader().replica.state.Members.States[ledgertest.Robot0].Capabilities)
		})
	}
}

// loseRegistration registers a start of robot0, and restarts every voter from a disk that lacks that registration.
func (c *testCluster) loseRegistration(needsRecovery bool) receipt.Incarnation {
	disks := map[*testNode]*store.MemFS{}
	for _, node := range c.nodes {
		disks[node] = node.disk.Clone()
	}
	incarnation := c.registerStart()
	for _, node := range c.nodes {
		node.cutPower()
	}
	survivors := c.nodes
	if needsRecovery {
		survivors = c.nodes[:1]
	}
	for _, node := range survivors {
		node.disk = disks[node]
		node.startReplica()
	}
	if needsRecovery {
		c.runFor(2 * time.Second)
		c.recoverSite(survivors...)
	}
	c.waitForLeader()
	return incarnation
}

func TestRunningStartOfAnEarlierHistoryAcquiresTheKey(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	running := c.loseRegistration(true)
	c.runStarts(&protocol.ClearanceQuery{}, 2*protocol.StartReportInterval, running)
	c.expectLeaseHolder(0)
	for range 2 {
		c.runStarts(&protocol.ClearanceQuery{}, ledgertest.LockTimeout, running)
		c.expectLeaseHolder(running)
		ledgertest.ExpectEqual(t, "phase", protocol.PhaseHeld, c.getHealth().Phase.Phase)
		c.restartAll(time.Second)
	}
}

func TestCopyThatRegistersAfterARecoveryIsADuplicateOfTheRunningStart(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	running := c.loseRegistration(true)
	copied := c.registerStart()
	c.runStarts(&protocol.ClearanceQuery{}, ledgertest.LockTimeout, running, copied)
	ledgertest.ExpectEqual(t, "the copy has another incarnation", true, copied > running)
	ledgertest.ExpectEqual(t, "duplicates", []string{ledgertest.Robot0Name}, c.getHealth().Duplicates)
}

func TestLostRegistrationHaltsOnlyItsOwnHistory(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	running := c.loseRegistration(false)
	c.runStarts(&protocol.ClearanceQuery{}, 4*protocol.StartReportInterval, running)
	ledgertest.ExpectEqual(t, "phase after the rollback", protocol.PhaseHalted, c.getPhase().Phase)
	c.recoverSite(c.nodes...)
	c.resumeSite(allRobotNames...)
	// The voters restart before they hear the robot again.
	for range 2 {
		c.restartAll(time.Second)
		c.runStarts(&protocol.ClearanceQuery{}, ledgertest.LockTimeout, running)
		ledgertest.ExpectEqual(t, "phase after a cold start", protocol.PhaseServing, c.getPhase().Phase)
		c.expectLeaseHolder(running)
	}
}

func TestOnlyARobotThatCannotNameItsStartGetsAMarkerInAFirstHistory(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	c.runMachines(&protocol.ClearanceQuery{}, 2*time.Second, receipt.Start{Member: ledgertest.Robot0}, receipt.Start{Member: ledgertest.Scanner}, receipt.Start{Member: ledgertest.Robot1, Incarnation: ledgertest.FirstStart})
	s := c.waitForLeader().replica.state
	ledgertest.ExpectEqual(t, "message count", 1, s.CountMessages())
	ledgertest.ExpectEqual(t, "targets", memberset.Of(ledgertest.Robot0), s.Entries[0].Record.Targets)
	c.expectLeaseHolder(ledgertest.FirstStart)
}

func TestFirstRequestIsRecordedWhileAnotherStartWaits(t *testing.T) {
	c, _ := newLockCluster(t)
	c.requestRegistration(ledgertest.Robot0, 0)
	c.reportStart(ledgertest.Robot0, ledgertest.FirstStart)
	if lock := c.getLock(ledgertest.Robot0); lock.State != keylock.Waiting {
		t.Fatalf("the lock is %+v, expected a waiting start", lock)
	}
	const nonce = 7
	leader := c.waitForLeader()
	leader.submitRequest(&protocol.Request{Operation: &protocol.Register{Member: ledgertest.Robot0, Nonce: nonce}})
	c.runFor(100 * time.Millisecond)
	ledgertest.ExpectEqual(t, "nonce of the applicant", uint64(nonce), leader.replica.state.Members.States[ledgertest.Robot0].Applicant.Nonce)
}
