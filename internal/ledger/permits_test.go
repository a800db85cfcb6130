package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/zones"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// Robots 0 and 2 are in z0, and robots 1 and 3 outside it.

const (
	// stopWait is 1.02 × (max_staleness + braking_time) of newStoppingCluster.
	stopWait              = 3060 * time.Millisecond
	robot1Name, spareName = "s00-robot-1", "s00-spare"
)

func newStoppingCluster(t *testing.T) *testCluster {
	return newZoneCluster(t, newGuaranteedClass(2*time.Second))
}

func (c *testCluster) getLeaseTerms(member memberset.Index) feed.LeaseTerms {
	return c.waitForLeader().replica.state.Own.Feed.Base.Leases.GetTerms(member)
}

func (c *testCluster) expectLeaseBlocks(member memberset.Index, expected feed.LeaseBlocks) {
	c.t.Helper()
	ledgertest.ExpectEqual(c.t, "lease blocks", expected, c.getLeaseTerms(member).Blocks)
}

// suspendRobots returns once the leader has applied the suspension of each robot.
func (c *testCluster) suspendRobots(robots ...memberset.Index) {
	c.silent = memberset.Of(robots...)
	c.waitUntil("the leases are suspended", func() bool {
		return !slices.ContainsFunc(robots, func(robot memberset.Index) bool { return c.getLeaseTerms(robot).Blocks&feed.Suspended == 0 })
	})
}

func (c *testCluster) reportStart(member memberset.Index, incarnation receipt.Incarnation) {
	period := protocol.SightingPeriod{Starts: []receipt.Start{{Member: member, Incarnation: incarnation}}}
	c.mustCall(&protocol.Request{Operation: &protocol.StartReport{Periods: []protocol.SightingPeriod{period}}})
	c.runFor(20 * time.Millisecond)
}

// closeAndConfirm closes z0, and confirms that for every robot but the omitted ones. It takes less than 400 ms.
func (c *testCluster) closeAndConfirm(omitted ...memberset.Index) (closureID string) {
	closureID = c.closeZone("door", "")
	c.runFor(2 * zones.ZoneBroadcastInterval)
	for _, robot := range ledgertest.AllRobots {
		if !slices.Contains(omitted, robot) {
			c.confirmLatestMessage(stateSender, 1, robot)
		}
	}
	return closureID
}

func (c *testCluster) readZoneClearance() *protocol.Clearance {
	return c.mustCall(&protocol.Request{Operation: zoneQuery}).Clearance
}

func (c *testCluster) reportPosition(name string, report protocol.SetPositions, zoneNames ...string) {
	report.Positions = map[string][]string{name: zoneNames}
	c.mustCall(&protocol.Request{Operation: &report})
}

func (c *testCluster) changeRobotClass(class roster.ClassSettings) {
	c.mustCall(&protocol.Request{Operation: &protocol.SetSettings{Settings: ledgertest.NewZoneSettings(class)}})
}

func (c *testCluster) parkRobot(name string) *protocol.Member {
	return c.mustCall(&protocol.Request{Caller: "operator", Operation: &protocol.Park{Name: name, Reason: "repair"}}).Member
}

func (c *testCluster) enrollSpare(zoneNames ...string) memberset.Index {
	enrollment := &protocol.Enroll{Name: spareName, Class: "robot", PublicKey: identity.PublicKey{9}, Zones: zoneNames}
	return c.mustCall(&protocol.Request{Operation: enrollment}).Member.Index
}

func TestWaitForASuspendedRobotCountsFromItsSuspension(t *testing.T) {
	for name, robot := range map[string]memberset.Index{"robot-0": ledgertest.Robot0, "robot-1": ledgertest.Robot1} {
		c := newStoppingCluster(t)
		silentAt := c.now
		c.suspendRobots(robot)
		suspendedAt := c.now
		expectDurationBetween(t, suspendedAt.Sub(silentAt), protocol.SilenceTimeout, protocol.SilenceTimeout+suspensionScanInterval)
		c.runFor(2 * time.Second)
		c.closeAndConfirm(robot)
		c.expectClearAfter(*zoneQuery, name+":pending", stopWait-c.now.Sub(suspendedAt))
		ledgertest.ExpectEqual(t, "stopped robots in the zone", robot == ledgertest.Robot0, len(c.readZoneClearance().Stopped) == 1)
		ledgertest.ExpectEqual(t, "suspended count", 1, c.getHealth().SuspendedCount)
	}
}

func TestSuspensionExcusesNoRobotThatCouldEnterAfterItsReturnOrIsInsideWithoutAGuarantee(t *testing.T) {
	for expected, class := range map[string]roster.ClassSettings{
		"robot-0:pending": stateReader,
		"robot-0:unsupported robot-1:unsupported robot-2:unsupported robot-3:unsupported": {},
	} {
		c := newZoneCluster(t, class)
		c.suspendRobots(ledgertest.Robot0, ledgertest.Robot1)
		c.runFor(time.Minute)
		if class.ZoneState {
			c.closeAndConfirm(ledgertest.Robot0, ledgertest.Robot1)
		} else {
			c.closeZone("door", "")
		}
		c.expectClearance(zoneQuery, expected)
	}
}

func TestReturnTakesBackNoClearanceAndRestoresTheWait(t *testing.T) {
	c := newStoppingCluster(t)
	c.suspendRobots(ledgertest.Robot1)
	c.runFor(stopWait)
	closureID := c.closeAndConfirm(ledgertest.Robot1)
	c.expectClearance(zoneQuery, "clear")
	c.silent = nil
	c.reportStart(ledgertest.Robot1, ledgertest.FirstStart)
	c.expectLeaseBlocks(ledgertest.Robot1, 0)
	c.expectClearance(zoneQuery, "clear")
	c.mustCall(newRelease("door", closureID, ""))
	c.closeZone("door", "")
	c.expectWaitForRobot1(stateSender, 3*time.Second)
	ledgertest.ExpectEqual(t, "events", []string{"lease suspended [5]", "lease reinstated [5]"}, c.exportAudit(c.nodes, audit.KindLease))
}

func TestRestartOfASuspendedRobotAddsNoWait(t *testing.T) {
	c := newStoppingCluster(t)
	c.suspendRobots(ledgertest.Robot0)
	c.runFor(stopWait)
	start := c.registerStart()
	c.silent = nil
	c.waitForKey(ledgertest.Robot0)
	c.expectLeaseBlocks(ledgertest.Robot0, 0)
	c.closeAndConfirm(ledgertest.Robot0)
	c.expectClearance(zoneQuery, "robot-0:pending")
	c.confirmLatestMessage(stateSender, start, ledgertest.Robot0)
	c.expectClearance(zoneQuery, "clear")
}

func TestLongerLimitIsNotSentToASuspendedRobotAndTakesBackNoClearance(t *testing.T) {
	c := newStoppingCluster(t)
	c.suspendRobots(ledgertest.Robot1)
	c.runFor(stopWait)
	c.changeRobotClass(newGuaranteedClass(5 * time.Second))
	c.closeAndConfirm(ledgertest.Robot1)
	c.expectLatestMessage(stateSender, ledgertest.Robot1, closedState)
	c.expectClearance(zoneQuery, "clear")
}

func TestRestartedVoterDoesNotCountAWaitAgain(t *testing.T) {
	c := newStoppingCluster(t)
	c.closeAndConfirm(ledgertest.Robot1)
	c.runFor(stopWait)
	c.expectClearance(zoneQuery, "clear")
	follower := c.findFollower()
	follower.cutPower()
	follower.startReplica()
	c.waitUntilEqual()
	c.runFor(core.TickDelay) // The date of the closure is that much later than its commit.
	now := follower.getTime()
	clearance, _ := follower.replica.state.ReadZoneClearance("z0", protocol.LevelDelivered, now, follower.replica.state.Stamp.Upper, nil)
	ledgertest.ExpectEqual(t, "clearance of the restarted voter", "clear", ledgertest.DescribeClearance(clearance))
}

func TestLookaheadWaivesOnlyTheWaitThatItCovers(t *testing.T) {
	for name, test := range map[string]struct {
		lookahead time.Duration
		zoneNames []string
		change    func(*testCluster)
		expected  string
	}{
		"sufficient":   {stopWait, []string{"z1"}, nil, "clear"},
		"too short":    {stopWait - time.Millisecond, []string{"z1"}, nil, "robot-1:pending"},
		"zone listed":  {stopWait, []string{"z0", "z1"}, nil, "robot-1:pending"},
		"later report": {stopWait, []string{"z1"}, func(c *testCluster) { c.reportPosition(robot1Name, protocol.SetPositions{}, "z1") }, "robot-1:pending"},
		"longer limit": {stopWait, []string{"z1"}, func(c *testCluster) { c.changeRobotClass(newGuaranteedClass(3 * time.Second)) }, "robot-1:pending"},
		"lapsed":       {stopWait, []string{"z1"}, func(c *testCluster) { c.runFor(time.Second) }, "positions_stale robot-1:positions_stale"},
		"removed": {stopWait, []string{"z1"}, func(c *testCluster) {
			c.mustCall(&protocol.Request{Operation: &protocol.Remove{Name: robot1Name}})
		}, "robot-1:removed"},
		"refusing": {stopWait, []string{"z1"}, func(c *testCluster) {
			c.mergeFact(ledgertest.NewFact(c.findLatestMessage(stateSender, ledgertest.Robot1).GetID(), receipt.Refused, 1, ledgertest.Robot1))
		}, "robot-1:refused"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newStoppingCluster(t)
			c.reportPosition(robot1Name, protocol.SetPositions{TTL: time.Second, Lookahead: test.lookahead}, test.zoneNames...)
			if c.closeAndConfirm(ledgertest.Robot1); test.change != nil {
				test.change(c)
			}
			c.expectClearance(zoneQuery, test.expected)
			if clearance := c.readZoneClearance(); clearance.Clear && clearance.ValidFor > 700*time.Millisecond {
				t.Errorf("the clearance is valid for %s, which outlasts the position", clearance.ValidFor)
			}
		})
	}
}

// The later report may be the evidence that the lookahead of the earlier one was wrong.
func TestReportThatAddsAClosedZoneEndsItsClearanceUntilTheRobotConfirms(t *testing.T) {
	c := newStoppingCluster(t)
	report := protocol.SetPositions{TTL: time.Minute, Lookahead: stopWait}
	c.reportPosition(robot1Name, report, "z1")
	c.closeAndConfirm(ledgertest.Robot1)
	c.expectClearance(zoneQuery, "clear")
	c.reportPosition(robot1Name, report, "z0", "z1")
	c.expectClearance(zoneQuery, "robot-1:pending")
	c.confirmLatestMessage(stateSender, 1, ledgertest.Robot1)
	c.expectClearance(zoneQuery, "clear")
}

func TestLookaheadMakesPositionsLapse(t *testing.T) {
	c := newStoppingCluster(t)
	c.reportPosition(robot1Name, protocol.SetPositions{Lookahead: stopWait}, "z1")
	ledgertest.ExpectEqual(t, "positions_never_lapse", false, c.getHealth().Settings.PositionsNeverLapse)
	tooLong := &protocol.SetPositions{Lookahead: protocol.MaxLookahead + 1, Positions: map[string][]string{robot1Name: {"z1"}}}
	ledgertest.ExpectError(t, c.callLeader(&protocol.Request{Operation: tooLong}).getLast().Err, protocol.Invalid, "lookahead")
}

func TestRobotWithoutAValidPositionNeedsWhatOneInsideNeeds(t *testing.T) {
	for name, test := range map[string]struct {
		class    roster.ClassSettings
		silent   []memberset.Index
		expected string
	}{
		"stop guarantee":    {newGuaranteedClass(2 * time.Second), []memberset.Index{ledgertest.Robot1}, "clear"},
		"no stop guarantee": {stateReader, []memberset.Index{ledgertest.Robot1}, "robot-1:unknown_position"},
		"half have leases":  {newGuaranteedClass(2 * time.Second), []memberset.Index{ledgertest.Robot1, ledgertest.Robot3}, "robot-1:unknown_position"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newZoneCluster(t, test.class)
			c.reportPosition(robot1Name, protocol.SetPositions{})
			c.closeAndConfirm(ledgertest.Robot1)
			c.expectClearance(zoneQuery, "robot-1:unknown_position")
			c.suspendRobots(test.silent...)
			c.expectClearance(zoneQuery, test.expected)
			c.confirmLatestMessage(stateSender, 1, ledgertest.Robot1)
			c.expectClearance(zoneQuery, "clear")
		})
	}
}

func TestParkedRobotsDoNotCountAgainstTheMajorityOfLeases(t *testing.T) {
	c := newStoppingCluster(t)
	c.reportPosition(robot1Name, protocol.SetPositions{})
	c.closeAndConfirm(ledgertest.Robot1)
	c.suspendRobots(ledgertest.Robot1, ledgertest.Robot3)
	c.parkRobot("s00-robot-3")
	c.expectClearance(zoneQuery, "clear")
}

func TestClearanceOutlastsTheLapseOfAConfirmedRobotButNotTheLastLapse(t *testing.T) {
	c := newStoppingCluster(t)
	c.closeAndConfirm()
	c.reportPosition(robot1Name, protocol.SetPositions{TTL: 100 * time.Millisecond}, "z1")
	lapsedAt := c.now.Add(protocol.DefaultPositionTTL)
	expectDurationBetween(t, c.readZoneClearance().ValidFor, protocol.MaxClearanceValidity-10*time.Millisecond, protocol.MaxClearanceValidity)
	c.runFor(lapsedAt.Sub(c.now) - 300*time.Millisecond)
	clearance := c.readZoneClearance()
	ledgertest.ExpectEqual(t, "clear before the last lapse", true, clearance.Clear && clearance.ValidFor <= 300*time.Millisecond)
	c.runFor(300 * time.Millisecond)
	ledgertest.ExpectEqual(t, "cause", protocol.CausePositionsStale, c.readZoneClearance().Cause)
}

func TestSpareWithALapsedEnrollmentBlocksOnlyWhereAFeedHasReportedIt(t *testing.T) {
	c := newStoppingCluster(t)
	c.reportPosition(robot1Name, protocol.SetPositions{TTL: time.Minute}, "z1")
	c.enrollSpare("z0")
	c.closeAndConfirm()
	c.expectClearance(zoneQuery, "spare:pending")
	c.runFor(protocol.DefaultPositionTTL)
	c.expectClearance(zoneQuery, "clear")
	for zone, expected := range map[string]string{"z1": "clear", "z0": "positions_stale spare:positions_stale"} {
		c.reportPosition(spareName, protocol.SetPositions{TTL: time.Second}, zone)
		c.runFor(time.Second)
		c.expectClearance(zoneQuery, expected)
	}
}

func TestSpareIsParkedUntilItHasAPosition(t *testing.T) {
	c := newStoppingCluster(t)
	spare := c.enrollSpare()
	c.mustCall(&protocol.Request{Operation: &protocol.Register{Member: spare, Nonce: 1}})
	c.expectLeaseBlocks(spare, feed.Parked)
	c.closeAndConfirm()
	clearance := c.readZoneClearance()
	ledgertest.ExpectEqual(t, "clear with the spare listed", true, clearance.Clear && len(clearance.Parked) == 1 && clearance.Parked[0].Caller == "")
	ledgertest.ExpectError(t, c.callLeader(&protocol.Request{Operation: &protocol.Unpark{Name: spareName}}).getLast().Err, protocol.Conflict, "name")
	c.reportPosition(spareName, protocol.SetPositions{}, "z1")
	c.expectLeaseBlocks(spare, 0)
	c.reportPosition(spareName, protocol.SetPositions{})
	c.expectLeaseBlocks(spare, 0)
}

func TestParkingCountsOnceTheLastPermitHasEndedAndLastsUntilUnparking(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.closeAndConfirm(ledgertest.Robot0)
	c.runFor(time.Minute)
	parked := c.parkRobot(ledgertest.Robot0Name).Parked
	ledgertest.ExpectEqual(t, "statement", "operator repair", parked.Caller+" "+parked.Reason)
	c.expectClearAfter(*zoneQuery, "robot-0:pending", 2040*time.Millisecond)
	ledgertest.ExpectEqual(t, "parked robots", []protocol.Parking{*parked}, c.readZoneClearance().Parked)

	c.registerStart()
	c.waitForKey(ledgertest.Robot0)
	c.reportPosition(ledgertest.Robot0Name, protocol.SetPositions{}, "z0", "z1")
	c.restartAll(time.Hour)
	c.runFor(protocol.SilenceTimeout)
	c.expectLeaseBlocks(ledgertest.Robot0, feed.Parked)
	c.expectClearance(zoneQuery, "clear")
	ledgertest.ExpectEqual(t, "parked count", 1, c.getHealth().ParkedCount)

	c.mustCall(&protocol.Request{Operation: &protocol.Unpark{Name: ledgertest.Robot0Name}})
	c.expectLeaseBlocks(ledgertest.Robot0, 0)
	c.expectClearance(zoneQuery, "robot-0:restarted")
	ledgertest.ExpectEqual(t, "events", []string{"park operator parked repair [4]", "park unparked [4]"}, c.exportAudit(c.nodes, audit.KindPark))
}

func TestInvalidOrDelayedParkingChangesNothing(t *testing.T) {
	c := newStoppingCluster(t)
	outdated := c.mustCall(&protocol.Request{Operation: &protocol.TicketQuery{}}).Ticket
	c.parkRobot(robot1Name)
	for _, test := range []struct {
		request   protocol.Request
		code      protocol.Code
		parameter string
	}{
		{protocol.Request{Operation: &protocol.Unpark{Name: robot1Name}, Ticket: outdated}, protocol.PreconditionFailed, protocol.TicketParameter},
		{protocol.Request{Operation: &protocol.Park{Name: robot1Name, Reason: "late"}, Ticket: outdated}, protocol.PreconditionFailed, protocol.TicketParameter},
		{protocol.Request{Operation: &protocol.Park{Name: robot1Name, Reason: " "}}, protocol.Invalid, "reason"},
		{protocol.Request{Operation: &protocol.Park{Name: "s00-gateway-0", Reason: "repair"}}, protocol.Conflict, "name"},
		{protocol.Request{Operation: &protocol.Park{Name: "nobody", Reason: "repair"}}, protocol.NotFound, "name"},
	} {
		ledgertest.ExpectError(t, c.callLeader(&test.request).getLast().Err, test.code, test.parameter)
	}
	c.expectLeaseBlocks(ledgertest.Robot1, feed.Parked)
}

func TestMessageNeedsTheReceiptOfAZonesOnlyRobot(t *testing.T) {
	c := newZoneCluster(t, roster.ClassSettings{ZoneState: true, ZonesOnly: true})
	ledgertest.ExpectEqual(t, "IsZonesOnly", true, c.getLeaseTerms(ledgertest.Robot1).IsZonesOnly)
	query := c.publishUnconfirmedClosure()
	c.confirmDelivery(query.ID, ledgertest.Robot0, ledgertest.Robot2, ledgertest.Robot3)
	c.reportPosition(robot1Name, protocol.SetPositions{TTL: time.Minute, Lookahead: time.Minute}, "z1")
	c.suspendRobots(ledgertest.Robot1)
	c.runFor(stopWait)
	c.expectClearance(query, "robot-1:pending")
	c.silent = nil
	c.reportStart(ledgertest.Robot1, ledgertest.FirstStart)
	c.reportPosition(robot1Name, protocol.SetPositions{TTL: time.Minute}, "z1")
	c.changeRobotClass(stateReader)
	c.expectClearAfter(*query, "robot-1:pending", 2040*time.Millisecond)
}

func TestMessageDoesNotWaitForASuspendedRobotOutside(t *testing.T) {
	c := newStoppingCluster(t)
	c.suspendRobots(ledgertest.Robot0, ledgertest.Robot1)
	c.runFor(stopWait)
	query := c.publishUnconfirmedClosure()
	c.confirmDelivery(query.ID, ledgertest.Robot2, ledgertest.Robot3)
	c.runFor(100 * time.Millisecond)
	c.expectClearance(query, "robot-0:pending")
}

// The former start, or its motor controller, keeps the braking_time that it has registered.
func TestShorterBrakingTimeDoesNotApplyToAnEarlierPermit(t *testing.T) {
	const formerStopWait = 1020 * (2 + 20) * time.Millisecond
	slow := roster.ClassSettings{ZoneState: true, StopGuarantee: &roster.StopGuarantee{MaxStaleness: 2 * time.Second, BrakingTime: 20 * time.Second}}
	for name, test := range map[string]struct {
		class                 roster.ClassSettings
		lookahead             time.Duration
		isRestarted, confirms bool
	}{
		"restart":             {class: newGuaranteedClass(2 * time.Second), isRestarted: true},
		"lookahead":           {class: newGuaranteedClass(2 * time.Second), isRestarted: true, lookahead: stopWait},
		"new start confirms":  {class: newGuaranteedClass(2 * time.Second), isRestarted: true, confirms: true},
		"withdrawn guarantee": {class: stateReader},
	} {
		t.Run(name, func(t *testing.T) {
			c := newZoneCluster(t, slow)
			c.changeRobotClass(test.class)
			changedAt := c.now
			if test.isRestarted {
				c.restartRobot(ledgertest.Robot1)
			}
			c.reportPosition(robot1Name, protocol.SetPositions{TTL: time.Minute, Lookahead: test.lookahead}, "z1")
			c.closeAndConfirm(ledgertest.Robot1)
			if test.confirms {
				c.confirmLatestMessage(stateSender, ledgertest.FirstStart+1, ledgertest.Robot1)
			}
			c.measureTimeUntilClear()
			expected := formerStopWait - test.lookahead
			expectDurationBetween(t, c.now.Sub(changedAt), expected-10*time.Millisecond, expected+300*time.Millisecond)
		})
	}
}
