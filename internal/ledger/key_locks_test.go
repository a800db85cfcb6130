package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/datagram"
)

const (
	robot0Name = "s00-robot-0"
	// lockTimeout covers a confirmation of a duplicate, the wait for silence, and the reports.
	lockTimeout = keylock.OverlapTimeout + silenceTimeout + 4*StartReportInterval
)

// runMachines reports for duration, as a relay does, that the given starts of robot0 run and confirm the closure of query.
func (c *testCluster) runMachines(query *ClearanceQuery, duration time.Duration, starts ...receipt.Start) {
	period := SightingPeriod{Starts: starts}
	for range duration / StartReportInterval {
		period.Since = c.mustCall(&Request{Operation: &StartReport{Periods: []SightingPeriod{period}}}).Time
		leader := c.waitForLeader()
		for _, start := range starts {
			leader.replica.MergeFacts(leader.getTime(), "s00", []receipt.Fact{newFact(query.ID, receipt.Delivered, start.Incarnation, robot0)}, true)
		}
		c.runFor(StartReportInterval)
	}
}

// runStarts is runMachines for starts without a machine ID.
func (c *testCluster) runStarts(query *ClearanceQuery, duration time.Duration, incarnations ...receipt.Incarnation) {
	var starts []receipt.Start
	for _, incarnation := range incarnations {
		starts = append(starts, receipt.Start{Member: robot0, Incarnation: incarnation})
	}
	c.runMachines(query, duration, starts...)
}

// reportRobots reports that each robot runs as incarnation, until they hold their keys.
func (c *testCluster) reportRobots(incarnation receipt.Incarnation) {
	var starts []receipt.Start
	for _, robot := range allRobots {
		starts = append(starts, receipt.Start{Member: robot, Incarnation: incarnation})
	}
	c.runMachines(&ClearanceQuery{}, silenceTimeout+3*StartReportInterval, starts...)
}

func (c *testCluster) getLock(member memberset.Index) keylock.Lock {
	return c.waitForLeader().replica.state.members.states[member].Lock
}

func (c *testCluster) requestRegistration(member memberset.Index, machineID uint64) *Response {
	return c.callLeader(&Request{Operation: &Register{
		Member: member, Nonce: c.random.Uint64(), Expected: c.getLock(member).Latest, Capabilities: identity.Capabilities{MachineID: machineID},
	}}).getLast()
}

func (c *testCluster) registerStart() receipt.Incarnation {
	return c.requestRegistration(robot0, 0).Registered.Incarnation
}

func (c *testCluster) waitForKey(member memberset.Index) {
	c.t.Helper()
	c.waitUntil("a start holds the key", func() bool { return c.getLock(member).State == keylock.Held })
}

// expectLeaseHolder checks the start of robot0 to which the site's feed permits a lease.
func (c *testCluster) expectLeaseHolder(expected receipt.Incarnation) {
	c.t.Helper()
	expectEqual(c.t, "holder in the feed", expected, c.waitForLeader().replica.Feed("s00").Base.Leases.GetTerms(robot0).Holder)
}

func (c *testCluster) confirmOriginal(incarnation receipt.Incarnation) {
	c.t.Helper()
	c.mustCall(&Request{Operation: &ConfirmOriginal{Name: robot0Name, Incarnation: incarnation}})
}

// grantKey gives member's key to its waiting start, as a leader does that applied the revocation at revokedAt.
func (f *fixture) grantKey(member memberset.Index, revokedAt time.Duration) {
	granted := grant{Member: member, Incarnation: f.members.states[member].Lock.Start, RevokedAt: lowerTime(revokedAt)}
	f.stampAndApply(&command{Locks: &lockChanges{Grants: []grant{granted}}})
}

// newLockCluster returns a cluster in which firstStart of robot0 has just been heard, and has confirmed the closure of the query.
func newLockCluster(t *testing.T) (*testCluster, *ClearanceQuery) {
	c := newTestCluster(t, Limits{})
	query := c.publishConfirmedClosure()
	query.Watch = true
	c.runStarts(query, 2*StartReportInterval, firstStart)
	return c, query
}

// newDuplicateCluster is newLockCluster after firstStart and secondStart have run together.
func newDuplicateCluster(t *testing.T) (*testCluster, *ClearanceQuery) {
	c, query := newLockCluster(t)
	c.runStarts(query, silenceTimeout, firstStart, c.registerStart())
	c.expectClearance(query, "robot-0:duplicate")
	c.expectLeaseHolder(0)
	expectEqual(t, "duplicates", []string{robot0Name}, c.getHealth().Duplicates)
	return c, query
}

func TestRestartRevokesTheLeaseAtOnceAndGetsTheKeyAfterTheSilence(t *testing.T) {
	c, query := newLockCluster(t)
	c.expectLeaseHolder(firstStart)
	restarted := c.registerStart()
	c.runStarts(query, silenceTimeout-3*StartReportInterval, restarted)
	c.expectLeaseHolder(0)
	c.expectClearance(query, "robot-0:restarted")
	c.runStarts(query, 4*StartReportInterval, restarted)
	c.expectLeaseHolder(restarted)
	c.expectClearance(query, "clear")
}

func TestStartAfterALongSilenceWaitsOnlyForTheFormerLease(t *testing.T) {
	c, _ := newLockCluster(t)
	c.runFor(silenceTimeout)
	query := c.publishUnconfirmedClosure()
	c.confirmDelivery(query.ID, robot1, robot2, robot3)
	query.Watch = true
	restarted := c.registerStart()
	c.runStarts(query, 3*StartReportInterval, restarted)
	c.expectLeaseHolder(restarted)
	c.expectClearance(query, "robot-0:restarted")
	c.runStarts(query, 2*StartReportInterval, restarted)
	c.expectClearance(query, "clear")
}

func TestFormerLeaseLastsForTheLongestMaxStalenessAlsoInASnapshot(t *testing.T) {
	const maxStaleness = 20 * time.Second
	f := newFixture(t)
	class := roster.ClassSettings{ZoneState: true, StopGuarantee: &roster.StopGuarantee{MaxStaleness: maxStaleness, BrakingTime: time.Second}}
	f.mustSubmit(&Request{Operation: &SetSettings{Settings: newZoneSettings(class)}})
	expectEqual(t, "end of the lease before a first start", 0, f.computeFormerMotionEnd(robot0))
	f.registerNextStartOfRobot0()
	revokedAt := f.elapsed
	f.advanceTime(5 * time.Second)
	f.grantKey(robot0, revokedAt)
	f.reloadSnapshot()
	expectEqual(t, "remaining motion", addClockMargin(maxStaleness+time.Second)-5*time.Second, f.computeFormerMotionEnd(robot0).Sub(f.appliedAt))
}

func TestMemberThatIsNoRobotGetsItsKeyWithoutAWait(t *testing.T) {
	c := newTestCluster(t, Limits{})
	for range 2 {
		start := c.requestRegistration(scanner, 0).Registered.Incarnation
		c.runFor(100 * time.Millisecond)
		leases := &c.waitForLeader().replica.Feed("s00").Base.Leases
		expectEqual(t, "leases of the start and of an unnamed one", []bool{true, true}, []bool{leases.PermitsLease(scanner, start), leases.PermitsLease(scanner, 0)})
	}
	c.mustCall(&Request{Operation: &SetSettings{Settings: roster.Settings{RobotClasses: []string{"robot", "scanner"}}}})
	expectEqual(t, "lease of an unnamed robot", false, c.waitForLeader().replica.Feed("s00").Base.Leases.PermitsLease(scanner, 0))
}

func TestCrashLoopIsNoDuplicate(t *testing.T) {
	c, query := newLockCluster(t)
	for _, lifetime := range []time.Duration{0, 0, time.Second, 2 * time.Second, 0, 4 * time.Second, time.Second, 0} {
		c.runStarts(query, lifetime, c.registerStart())
	}
	c.runStarts(query, lockTimeout, c.getLock(robot0).Latest)
	c.expectClearance(query, "clear")
	expectEqual(t, "events", nil, c.exportAudit(c.nodes, audit.KindDuplicate))
}

func TestDelayedPacketOrReportFromBeforeARestartIsNoDuplicate(t *testing.T) {
	c, query := newLockCluster(t)
	restarted := c.registerStart()
	c.runFor(datagram.MaxLifetime)
	late := SightingPeriod{Since: c.mustCall(&Request{Operation: &StartReport{}}).Time, Starts: []receipt.Start{{Member: robot0, Incarnation: firstStart}}}
	for range 3 {
		c.mustCall(&Request{Operation: &StartReport{Periods: []SightingPeriod{late, {Starts: late.Starts}}}})
		c.runStarts(query, silenceTimeout, restarted)
	}
	c.expectClearance(query, "clear")
}

func TestWaitForTheKeyOutlastsALeaderChange(t *testing.T) {
	for name, interrupt := range map[string]func(*testCluster){
		"the leader fails": func(c *testCluster) {
			c.runFor(silenceTimeout / 2)
			c.waitForLeader().cutPower()
		},
		"the quorum is lost": func(c *testCluster) {
			for _, node := range c.nodes {
				node.isIsolated = true
			}
			c.runFor(2 * silenceTimeout)
			for _, node := range c.nodes {
				node.isIsolated = false
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, query := newLockCluster(t)
			c.runStarts(query, StartReportInterval, c.registerStart())
			interrupt(c)
			c.waitForLeader()
			c.runStarts(query, firstReportsTimeout-StartReportInterval, secondStart)
			c.expectLeaseHolder(0)
			c.runStarts(query, silenceTimeout, secondStart)
			c.expectLeaseHolder(secondStart)
		})
	}
}

func TestCopyGetsNoKeyWhileTheOriginalDialsAgain(t *testing.T) {
	c, query := newLockCluster(t)
	c.runStarts(query, credit.Lease, c.registerStart())
	for range 2 {
		c.expectLeaseHolder(0)
		c.runStarts(query, 2*StartReportInterval, firstStart, secondStart)
	}
	c.expectClearance(query, "robot-0:duplicate")
}

func TestOriginalThatReturnsAfterItsCopyGotTheKeyIsADuplicate(t *testing.T) {
	c, query := newLockCluster(t)
	c.runStarts(query, lockTimeout, c.registerStart())
	c.expectLeaseHolder(secondStart)
	c.runStarts(query, 2*StartReportInterval, firstStart)
	c.expectClearance(query, "robot-0:duplicate")
	c.expectLeaseHolder(0)
}

func TestDuplicateBlocksEveryZoneUntilItIsConfirmed(t *testing.T) {
	for name, continueRunning := range map[string]func(*testCluster, *ClearanceQuery){
		"the first start runs alone":  func(c *testCluster, query *ClearanceQuery) { c.runStarts(query, 40*time.Second, firstStart) },
		"the second start runs alone": func(c *testCluster, query *ClearanceQuery) { c.runStarts(query, 40*time.Second, secondStart) },
		"one machine restarts":        func(c *testCluster, query *ClearanceQuery) { c.runStarts(query, lockTimeout, c.registerStart()) },
		"both machines restart": func(c *testCluster, query *ClearanceQuery) {
			c.runStarts(query, lockTimeout, c.registerStart(), c.registerStart())
		},
		"the ledger restarts": func(c *testCluster, query *ClearanceQuery) {
			c.restartAll(time.Second)
			c.runStarts(query, lockTimeout, secondStart)
		},
		"the robot is in another zone": func(c *testCluster, _ *ClearanceQuery) {
			c.mustCall(newReport("feed", map[string][]string{robot0Name: {"z1"}}))
			c.runFor(lockTimeout)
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
		{0, firstStart}, {0, secondStart}, {firstStart, firstStart}, {secondStart, secondStart},
	} {
		c, query := newDuplicateCluster(t)
		expectEqual(t, "the roster lists robot-0", true, c.waitForLeader().replica.Roster().Duplicates.Contains(robot0))
		c.confirmOriginal(test.named)
		c.runStarts(query, lockTimeout, test.remaining)
		c.expectClearance(query, "clear")
		c.expectLeaseHolder(test.remaining)
		expectEqual(t, "the roster lists robot-0", false, c.waitForLeader().replica.Roster().Duplicates.Contains(robot0))
		detected := fmt.Sprintf("duplicate detected incarnation %d runs beside incarnation %d [4]", firstStart, secondStart)
		expectEqual(t, "first event", detected, c.exportAudit(c.nodes, audit.KindDuplicate)[0])
		expectEqual(t, "next incarnation", secondStart+1, c.registerStart())
	}
}

func TestDuplicateReturnsIfTheCopyStillRunsAfterTheConfirmation(t *testing.T) {
	for _, named := range []receipt.Incarnation{0, firstStart} {
		c, query := newDuplicateCluster(t)
		c.confirmOriginal(named)
		for range lockTimeout / StartReportInterval / 2 {
			c.runStarts(query, 2*StartReportInterval, firstStart, secondStart)
			c.expectLeaseHolder(0)
		}
		c.expectClearance(query, "robot-0:duplicate")
	}
}

func TestConfirmationOfAnUnknownOrSupersededStartFails(t *testing.T) {
	c, _ := newLockCluster(t)
	c.registerStart()
	for _, incarnation := range []receipt.Incarnation{firstStart, secondStart + 1} {
		expectError(t, c.callLeader(&Request{Operation: &ConfirmOriginal{Name: robot0Name, Incarnation: incarnation}}).getLast().Err, Conflict, "incarnation")
	}
}

func TestNoClaimOfADuplicateCounts(t *testing.T) {
	for _, outcome := range []receipt.Outcome{receipt.Delivered, receipt.Refused} {
		c, query := newDuplicateCluster(t)
		id := c.mustCall(&Request{Operation: newClosure("z1")}).Status.ID
		expectPending := func(expected ...bool) {
			c.mergeFact(newFact(id, outcome, firstStart, robot0, robot1))
			e, _ := c.waitForLeader().replica.state.findEntry(id)
			pending := e.progress.receipts.getPending()
			expectEqual(t, "robot0 and robot1 are pending", expected, []bool{pending.Contains(robot0), pending.Contains(robot1)})
		}
		expectPending(true, false)
		c.confirmOriginal(firstStart)
		c.runStarts(query, StartReportInterval, firstStart)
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
			c.mustCall(&Request{Operation: &SetSettings{Settings: newZoneSettings(guaranteed)}})
			c.runStarts(query, lockTimeout, firstStart, c.registerStart())
			c.confirmOriginal(0)
			c.runStarts(query, lockTimeout, firstStart)
			c.closeZone("door", "")
			c.runFor(5 * time.Second)
			c.confirmLatestMessage(stateSender, 1, robot2)
			c.expectClearance(zoneQuery, test.expected)

			original, capabilities := receipt.Start{Member: robot0, Incarnation: firstStart}, identity.Capabilities{SoftwareVersion: "original"}
			report := &StartReport{Periods: []SightingPeriod{{Starts: []receipt.Start{original}}}}
			expectEqual(t, "incomplete starts", 1, len(c.mustCall(&Request{Operation: report}).IncompleteStarts))
			report.Capabilities = []StartCapabilities{{robot0, firstStart, capabilities}, {robot0, secondStart, identity.Capabilities{}}}
			c.mustCall(&Request{Operation: report})
			c.runFor(time.Second)
			expectEqual(t, "capabilities", &capabilities, c.waitForLeader().replica.state.members.states[robot0].Capabilities)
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
	c := newTestCluster(t, Limits{})
	running := c.loseRegistration(true)
	c.runStarts(&ClearanceQuery{}, 2*StartReportInterval, running)
	c.expectLeaseHolder(0)
	for range 2 {
		c.runStarts(&ClearanceQuery{}, lockTimeout, running)
		c.expectLeaseHolder(running)
		expectEqual(t, "phase", PhaseHeld, c.getHealth().Phase.Phase)
		c.restartAll(time.Second)
	}
}

func TestCopyThatRegistersAfterARecoveryIsADuplicateOfTheRunningStart(t *testing.T) {
	c := newTestCluster(t, Limits{})
	running := c.loseRegistration(true)
	copied := c.registerStart()
	c.runStarts(&ClearanceQuery{}, lockTimeout, running, copied)
	expectEqual(t, "the copy has another incarnation", true, copied > running)
	expectEqual(t, "duplicates", []string{robot0Name}, c.getHealth().Duplicates)
}

func TestLostRegistrationHaltsOnlyItsOwnHistory(t *testing.T) {
	c := newTestCluster(t, Limits{})
	running := c.loseRegistration(false)
	c.runStarts(&ClearanceQuery{}, 4*StartReportInterval, running)
	expectEqual(t, "phase after the rollback", PhaseHalted, c.getPhase().Phase)
	c.recoverSite(c.nodes...)
	c.resumeSite(allRobotNames...)
	// The voters restart before they hear the robot again.
	for range 2 {
		c.restartAll(time.Second)
		c.runStarts(&ClearanceQuery{}, lockTimeout, running)
		expectEqual(t, "phase after a cold start", PhaseServing, c.getPhase().Phase)
		c.expectLeaseHolder(running)
	}
}

func TestLeaseRecordsStayBoundedWithoutMessages(t *testing.T) {
	f := newFixture(t)
	for range 2 * keptLeaseRecordCount {
		f.registerNextStartOfRobot0()
		f.grantKey(robot0, 0)
	}
	f.reloadSnapshot()
	own := f.own.feed
	expectEqual(t, "the feed is bounded", true, own.Head()-own.Base.PurgedThrough <= 2*keptLeaseRecordCount)
	expectEqual(t, "holders", []receipt.Incarnation{firstStart + 2*keptLeaseRecordCount, firstStart},
		[]receipt.Incarnation{own.Base.Leases.GetTerms(robot0).Holder, own.Base.Leases.GetTerms(robot1).Holder})
}

func TestOnlyARobotThatCannotNameItsStartGetsAMarkerInAFirstHistory(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.runMachines(&ClearanceQuery{}, 2*time.Second, receipt.Start{Member: robot0}, receipt.Start{Member: scanner}, receipt.Start{Member: robot1, Incarnation: firstStart})
	s := c.waitForLeader().replica.state
	expectEqual(t, "message count", 1, s.countMessages())
	expectEqual(t, "targets", memberset.Of(robot0), s.entries[0].record.Targets)
	c.expectLeaseHolder(firstStart)
}
