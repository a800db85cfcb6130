package ledger

import (
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

var (
	allRobotNames = []string{"s00-robot-0", "s00-robot-1", "s00-robot-2", "s00-robot-3"}
	markerSender  = zonestate.GetMarkerSender("s00")
)

func (c *testCluster) getPhase() PhaseStatus { return c.getHealth().Phase }

func (c *testCluster) areLeasesSuspended() bool {
	return c.waitForLeader().replica.Feed("s00").Base.Leases.GetSiteBlocks()&feed.Held != 0
}

// newResume takes its ticket now.
func (c *testCluster) newResume(absent ...string) *Request {
	leader := c.waitForLeader()
	issued := leader.replica.state.issueTicket(leader.replica.clock.getUpper(leader.getTime()))
	return &Request{Caller: "operator", Ticket: issued, Operation: &Resume{Absent: absent}}
}

// resumeSite waits for what needs only time.
func (c *testCluster) resumeSite(absent ...string) {
	c.t.Helper()
	c.runFor(c.getPhase().RemainingWait + 2*tickDelay)
	c.mustCall(c.newResume(absent...))
}

func (c *testCluster) expectRefusedResume(expectedText string, absent ...string) {
	c.t.Helper()
	err := c.callLeader(c.newResume(absent...)).getLast().Err
	expectError(c.t, err, Conflict, "site")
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
	expectEqual(t, "leases are suspended before the recovery", false, c.areLeasesSuspended())
	c.recoverWithAnEmptyDisk()
	expectEqual(t, "leases are suspended", true, c.areLeasesSuspended())
	// A limit of 0 also stops a robot of an earlier release, and covers zones whose declaration is lost.
	c.expectLatestMessage(stateSender, robot1, `{"max_staleness_ms":0,"closed":["z0"]}`)
	c.mustCall(newReport("feed", getInitialPositions()))
	c.confirmLatestMessage(stateSender, 1, allRobots...)
	query := c.publishClosure("empty")
	c.confirmDelivery(query.ID, allRobots...)
	c.runFor(5 * time.Second)
	c.expectClearance(zoneQuery, "held")
	c.expectClearance(query, "held")

	c.mustCall(c.newResume())
	c.runFor(2 * zoneBroadcastInterval)
	expectEqual(t, "leases are suspended after the resume", false, c.areLeasesSuspended())
	c.expectLatestMessage(stateSender, robot1, closedState)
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
				earlier := c.findLatestMessage(sender, robot0).getID()
				c.recoverWithAnEmptyDisk()
				c.mergeFact(newFact(earlier, receipt.Delivered, 1, allRobots...))
			} else {
				c.recoverWithAnEmptyDisk()
			}
			c.expectRefusedResume("robots " + strings.Join(allRobotNames, ", ") + " have not reached this history")
			c.confirmLatestMessage(sender, 1, robot0, robot1)
			c.mergeFact(newFact(c.findLatestMessage(sender, robot2).getID(), receipt.Refused, 1, robot2))
			c.expectRefusedResume("robot s00-robot-3 has not reached this history")
			c.mustCall(newReport("feed", map[string][]string{"s00-robot-0": {"z0"}, "s00-robot-1": {"z1"}}))
			c.expectRefusedResume("resume yet: robot s00-robot-2 has no position", "s00-robot-3")
			c.mustCall(newReport("feed", map[string][]string{"s00-robot-2": {"z0"}}))
			expectError(t, c.callLeader(c.newResume("s00-robot-3", "s00-gateway-0")).getLast().Err, Invalid, "absent")
			c.mustCall(c.newResume("s00-robot-3"))
			expectEqual(t, "status", PhaseServing, c.getPhase().Phase)
			expectEqual(t, "events", 2, len(c.exportAudit(c.nodes, audit.KindPhase)))
		})
	}
}

func TestResumeAfterAnExclusionWaitsFromTheLastRobotAndNeedsALaterTicket(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.recoverWithoutTwoVoters()
	c.confirmLatestMessage(stateSender, 1, allRobots...)
	c.runFor(roster.MaxValidity)
	c.mustCall(newReport("feed", getInitialPositions()))
	c.runFor(roster.MaxValidity / 2)
	// A feed that keeps reporting does not restart the wait, and a cold start does not shorten it.
	c.mustCall(newReport("feed", getInitialPositions()))
	c.nodes[2].cutPower()
	c.nodes[2].startReplica()
	c.waitForLeader()
	c.runFor(roster.MaxValidity / 2)
	c.expectRefusedResume("may be valid for another 2s")
	early := c.newResume()
	c.runFor(2 * time.Second)
	expectError(t, c.callLeader(early).getLast().Err, PreconditionFailed, TicketParameter)
	c.mustCall(c.newResume())
}

func TestSecondRecoveryKeepsTheWaitOfTheFirst(t *testing.T) {
	f := newFixture(t)
	for _, step := range []struct {
		continuity charter.Continuity
		isWaiting  bool
	}{{charter.ContinuityComplete, false}, {charter.ContinuityMajority, false}, {charter.ContinuityUnknown, true}, {charter.ContinuityComplete, true}} {
		f.beginHold(step.continuity, "a recovery")
		expectEqual(t, "is waiting", step.isWaiting, f.Phase.Hold.IsWaiting)
	}
}

func TestDelayedResumeDoesNotEndALaterHold(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.recoverWithAnEmptyDisk()
	delayed := c.newResume(allRobotNames...)
	c.resumeSite(allRobotNames...)
	c.recoverWithAnEmptyDisk()
	expectError(t, c.callLeader(delayed).getLast().Err, Gone, TicketParameter)
}

func TestMarkerOutlivesRetentionAndReachesLaterRobots(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.recoverWithAnEmptyDisk()
	marker := c.findLatestMessage(markerSender, robot0).getID()
	c.resumeSite(allRobotNames...)
	added := c.mustCall(&Request{Operation: &Enroll{Name: "s00-new", Class: "robot"}}).Member.Index
	c.restartAll(time.Second)
	c.runFor(DefaultRetention + time.Minute)
	expectEqual(t, "marker", marker, c.findLatestMessage(markerSender, robot0).getID())
	expectEqual(t, "markers of the new robot", 1, len(c.listRetained(markerSender, added)))
	expectEqual(t, "markers of the scanner", 0, len(c.listRetained(markerSender, scanner)))
}

func TestHoldKeepsPositionsOnlyForSelectors(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.recoverWithAnEmptyDisk()
	c.mustCall(&Request{Operation: &SetSettings{Settings: c.getHealth().Settings, PositionsNeverLapse: new(true)}})
	expectEqual(t, "targets in the zone", 2, c.mustCall(&Request{Operation: newPublish("site=s00,class=robot,zone=z0")}).Status.Targets.Total)
	c.resumeSite(allRobotNames...)
	expectEqual(t, "lapsed positions", len(allRobots), c.getHealth().LapsedPositionCount)
}
