package ledger

import (
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/zones"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

var (
	allRobotNames = []string{"s00-robot-0", "s00-robot-1", "s00-robot-2", "s00-robot-3"}
	markerSender  = zonestate.GetMarkerSender("s00")
)

func (c *testCluster) getPhase() protocol.PhaseStatus { return c.getHealth().Phase }

func (c *testCluster) areLeasesSuspended() bool {
	return c.waitForLeader().replica.Feed("s00").Base.Leases.GetSiteBlocks()&feed.Held != 0
}

// newResume takes its ticket now.
func (c *testCluster) newResume(absent ...string) *protocol.Request {
	leader := c.waitForLeader()
	issued := leader.replica.state.IssueTicket(leader.replica.clock.GetUpper(leader.getTime()))
	return &protocol.Request{Caller: "operator", Ticket: issued, Operation: &protocol.Resume{Absent: absent}}
}

// resumeSite waits for what needs only time.
func (c *testCluster) resumeSite(absent ...string) {
	c.t.Helper()
	c.runFor(c.getPhase().RemainingWait + 2*core.TickDelay)
	c.mustCall(c.newResume(absent...))
}

func (c *testCluster) expectRefusedResume(expectedText string, absent ...string) {
	c.t.Helper()
	err := c.callLeader(c.newResume(absent...)).getLast().Err
	ledgertest.ExpectError(c.t, err, protocol.Conflict, "site")
	if !strings.Contains(err.Detail, expectedText) {
		c.t.Errorf("the refusal is %q, expected one with %q", err.Detail, expectedText)
	}
}

// recoverWithoutTwoVoters leaves the last node as the sole voter.
func (c *testCluster) recoverWithoutTwoVoters() {
	c.runFor(time.Second)
	c.nodes[0].cutPower()
	c.nodes[1].cutPower()
	c.runFor(5 * time.Second)
	c.recoverSite(c.nodes[2])
	c.runFor(time.Second)
}

// recoverWithAnEmptyDisk recovers with every voter.
func (c *testCluster) recoverWithAnEmptyDisk() {
	c.runFor(time.Second)
	for _, node := range c.nodes {
		node.cutPower()
	}
	c.nodes[0].disk = createEmptyDisk(nil)
	for _, node := range c.nodes {
		node.startReplica()
	}
	c.runStep()
	c.recoverSite(c.nodes...)
	c.runFor(time.Second)
}

func TestHeldLedgerDeliversButLetsNoRobotMove(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.closeZone("door", "")
	ledgertest.ExpectEqual(t, "leases are suspended before the recovery", false, c.areLeasesSuspended())
	c.recoverWithAnEmptyDisk()
	ledgertest.ExpectEqual(t, "leases are suspended", true, c.areLeasesSuspended())
	// A limit of 0 also stops a robot of an earlier release, and covers zones whose declaration is lost.
	c.expectLatestMessage(stateSender, ledgertest.Robot1, `{"max_staleness_ms":0,"closed":["z0"]}`)
	c.mustCall(ledgertest.NewReport("feed", ledgertest.GetInitialPositions()))
	c.confirmLatestMessage(stateSender, 1, ledgertest.AllRobots...)
	query := c.publishClosure("empty")
	c.confirmDelivery(query.ID, ledgertest.AllRobots...)
	c.runFor(5 * time.Second)
	c.expectClearance(zoneQuery, "held")
	c.expectClearance(query, "held")

	c.mustCall(c.newResume())
	c.runFor(2 * zones.ZoneBroadcastInterval)
	ledgertest.ExpectEqual(t, "leases are suspended after the resume", false, c.areLeasesSuspended())
	c.expectLatestMessage(stateSender, ledgertest.Robot1, closedState)
	c.expectClearance(zoneQuery, "clear")
	c.expectClearance(query, "clear")
}

func TestResumeNeedsTheMarkerAndAPositionOfEveryRobotThatIsNotAbsent(t *testing.T) {
	for sender, class := range map[string]roster.ClassSettings{"state": stateReader, "empty message": {}} {
		t.Run(sender, func(t *testing.T) {
			c, sender := newZoneCluster(t, class), markerSender
			if class.ZoneState {
				sender = stateSender
				c.runFor(time.Second)
				earlier := c.findLatestMessage(sender, ledgertest.Robot0).GetID()
				c.recoverWithAnEmptyDisk()
				c.mergeFact(ledgertest.NewFact(earlier, receipt.Delivered, 1, ledgertest.AllRobots...))
			} else {
				c.recoverWithAnEmptyDisk()
			}
			c.expectRefusedResume("robots " + strings.Join(allRobotNames, ", ") + " have not reached this history")
			c.confirmLatestMessage(sender, 1, ledgertest.Robot0, ledgertest.Robot1)
			c.mergeFact(ledgertest.NewFact(c.findLatestMessage(sender, ledgertest.Robot2).GetID(), receipt.Refused, 1, ledgertest.Robot2))
			c.expectRefusedResume("robot s00-robot-3 has not reached this history")
			c.mustCall(ledgertest.NewReport("feed", map[string][]string{"s00-robot-0": {"z0"}, "s00-robot-1": {"z1"}}))
			c.expectRefusedResume("resume yet: robot s00-robot-2 has no position", "s00-robot-3")
			c.mustCall(ledgertest.NewReport("feed", map[string][]string{"s00-robot-2": {"z0"}}))
			ledgertest.ExpectError(t, c.callLeader(c.newResume("s00-robot-3", "s00-gateway-0")).getLast().Err, protocol.Invalid, "absent")
			c.mustCall(c.newResume("s00-robot-3"))
			ledgertest.ExpectEqual(t, "status", protocol.PhaseServing, c.getPhase().Phase)
			ledgertest.ExpectEqual(t, "events", 2, len(c.exportAudit(c.nodes, audit.KindPhase)))
		})
	}
}

func TestResumeAfterAnExclusionWaitsFromTheLastRobotAndNeedsALaterTicket(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.recoverWithoutTwoVoters()
	c.confirmLatestMessage(stateSender, 1, ledgertest.AllRobots...)
	c.runFor(roster.MaxValidity)
	c.mustCall(ledgertest.NewReport("feed", ledgertest.GetInitialPositions()))
	c.runFor(roster.MaxValidity / 2)
	// A feed that keeps reporting does not restart the wait, and a cold start does not shorten it.
	c.mustCall(ledgertest.NewReport("feed", ledgertest.GetInitialPositions()))
	c.nodes[2].cutPower()
	c.nodes[2].startReplica()
	c.waitForLeader()
	c.runFor(roster.MaxValidity / 2)
	c.expectRefusedResume("may be valid for another 2s")
	early := c.newResume()
	c.runFor(2 * time.Second)
	ledgertest.ExpectError(t, c.callLeader(early).getLast().Err, protocol.PreconditionFailed, protocol.TicketParameter)
	c.mustCall(c.newResume())
}

func TestDelayedResumeDoesNotEndALaterHold(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.recoverWithAnEmptyDisk()
	delayed := c.newResume(allRobotNames...)
	c.resumeSite(allRobotNames...)
	c.recoverWithAnEmptyDisk()
	ledgertest.ExpectError(t, c.callLeader(delayed).getLast().Err, protocol.Gone, protocol.TicketParameter)
}

func TestMarkerOutlivesRetentionAndReachesLaterRobots(t *testing.T) {
	testtier.SkipUnlessLong(t)
	c := newTestCluster(t, protocol.Limits{})
	c.recoverWithAnEmptyDisk()
	marker := c.findLatestMessage(markerSender, ledgertest.Robot0).GetID()
	c.resumeSite(allRobotNames...)
	added := c.mustCall(&protocol.Request{Operation: &protocol.Enroll{Name: "s00-new", Class: "robot"}}).Member.Index
	c.restartAll(time.Second)
	c.runFor(protocol.DefaultRetention + time.Minute)
	ledgertest.ExpectEqual(t, "marker", marker, c.findLatestMessage(markerSender, ledgertest.Robot0).GetID())
	ledgertest.ExpectEqual(t, "markers of the new robot", 1, len(c.listRetained(markerSender, added)))
	ledgertest.ExpectEqual(t, "markers of the scanner", 0, len(c.listRetained(markerSender, ledgertest.Scanner)))
}

func TestHoldKeepsPositionsOnlyForSelectors(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	c.recoverWithAnEmptyDisk()
	c.mustCall(&protocol.Request{Operation: &protocol.SetSettings{Settings: c.getHealth().Settings, PositionsNeverLapse: new(true)}})
	ledgertest.ExpectEqual(t, "targets in the zone", 2, c.mustCall(&protocol.Request{Operation: ledgertest.NewPublish("site=s00,class=robot,zone=z0")}).Status.Targets.Total)
	c.resumeSite(allRobotNames...)
	ledgertest.ExpectEqual(t, "lapsed positions", len(ledgertest.AllRobots), c.getHealth().LapsedPositionCount)
}
