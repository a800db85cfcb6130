package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/fsm/zones"
	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// Robots 0 and 2 are in z0, and robots 1 and 3 outside it.

// defaultWait is 1.02 × the default max_staleness.
const defaultWait = 2040 * time.Millisecond

func (c *testCluster) immobilizeRobot0(duration time.Duration) {
	c.mustCall(&protocol.Request{Operation: &protocol.Immobilize{Name: ledgertest.Robot0Name, Reason: "repair", Duration: duration}})
}

// expectStateLimit requires that no zone is closed.
func (c *testCluster) expectStateLimit(member memberset.Index, expected time.Duration) {
	c.t.Helper()
	c.runFor(2 * zones.ZoneBroadcastInterval)
	c.expectLatestMessage(stateSender, member, fmt.Sprintf(`{"max_staleness_ms":%d,"closed":[]}`, expected.Milliseconds()))
}

func newBrakingClass(brakingTime time.Duration) roster.ClassSettings {
	return roster.ClassSettings{ZoneState: true, StopGuarantee: &roster.StopGuarantee{MaxStaleness: 2 * time.Second, BrakingTime: brakingTime}}
}

func TestImmobilizationRevokesTheLeaseAndCountsOnceThePermitHasEnded(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.immobilizeRobot0(time.Hour)
	revokedAt := c.now
	c.expectLeaseBlocks(ledgertest.Robot0, feed.Parked)
	c.runFor(time.Second)
	c.closeAndConfirm(ledgertest.Robot0)
	c.expectClearAfter(*zoneQuery, "robot-0:pending", defaultWait-c.now.Sub(revokedAt))
}

func TestEachEndOfAnImmobilizationReturnsTheLease(t *testing.T) {
	for name, endImmobilization := range map[string]func(*testCluster){
		"deadline":   func(c *testCluster) { c.runFor(1100 * time.Millisecond) },
		"withdrawal": func(c *testCluster) { c.immobilizeRobot0(0) },
		"move":       func(c *testCluster) { c.reportPosition(ledgertest.Robot0Name, protocol.SetPositions{}, "z1") },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, protocol.Limits{})
			c.immobilizeRobot0(10 * time.Second)
			c.runFor(9 * time.Second)
			c.expectLeaseBlocks(ledgertest.Robot0, feed.Parked)
			endImmobilization(c)
			c.expectLeaseBlocks(ledgertest.Robot0, 0)
		})
	}
}

func TestImmobilizationExcusesNoDuplicateAndNoLaterHolder(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.registerStart()
	c.runFor(2 * protocol.SilenceTimeout)
	c.immobilizeRobot0(time.Hour)
	c.closeAndConfirm(ledgertest.Robot0)
	c.runFor(defaultWait)
	c.expectClearance(zoneQuery, "clear")
	c.runStarts(zoneQuery, 2*protocol.SilenceTimeout, ledgertest.FirstStart)
	ledgertest.ExpectEqual(t, "lock", keylock.Duplicate, c.getLock(ledgertest.Robot0).State)
	c.expectClearance(zoneQuery, "robot-0:duplicate")
	c.immobilizeRobot0(time.Hour)
	c.expectClearance(zoneQuery, "robot-0:duplicate")
	c.confirmOriginal(ledgertest.FirstStart)
	c.immobilizeRobot0(time.Hour)
	c.waitForKey(ledgertest.Robot0)
	c.expectClearance(zoneQuery, "robot-0:restarted")
}

func TestRobotThatIsDeclaredOffSiteBlocksUntilItsPermitHasEnded(t *testing.T) {
	c := newStoppingCluster(t)
	c.mustCall(&protocol.Request{Operation: &protocol.Remove{Name: robot1Name, IsOffSite: true}})
	revokedAt := c.now
	ledgertest.ExpectEqual(t, "terms", feed.LeaseTerms{}, c.getLeaseTerms(ledgertest.Robot1))
	c.closeAndConfirm(ledgertest.Robot1)
	c.expectClearAfter(*zoneQuery, "robot-1:removed", stopWait-c.now.Sub(revokedAt))
}

func TestReportOfARobotThatIsOffSiteCountsOnlyWhileItIsValidAndFollowsTheRemoval(t *testing.T) {
	c := newStoppingCluster(t)
	earlier := c.mustCall(&protocol.Request{Operation: &protocol.TicketQuery{}}).Ticket
	c.mustCall(&protocol.Request{Operation: &protocol.Remove{Name: robot1Name, IsOffSite: true}})
	c.closeAndConfirm(ledgertest.Robot1)
	c.runFor(stopWait)
	c.mustCall(&protocol.Request{Ticket: earlier, Operation: &protocol.SetPositions{Positions: map[string][]string{robot1Name: {"z1"}}}})
	c.expectClearance(zoneQuery, "clear")
	c.reportPosition(robot1Name, protocol.SetPositions{TTL: time.Second}, "z1")
	c.expectClearAfter(*zoneQuery, "robot-1:removed", time.Second)
}

func TestRemovedRobotWithALapsedPositionBlocksAsRemoved(t *testing.T) {
	c := newStoppingCluster(t)
	c.reportPosition(robot1Name, protocol.SetPositions{TTL: time.Second}, "z1")
	c.mustCall(&protocol.Request{Operation: &protocol.Remove{Name: robot1Name}})
	c.closeAndConfirm(ledgertest.Robot1)
	c.runFor(stopWait)
	c.expectClearance(zoneQuery, "robot-1:removed")
}

func TestDelayedReportAboutARemovedRobotDoesNotUnparkItsSuccessor(t *testing.T) {
	c := newStoppingCluster(t)
	c.enrollSpare("z1")
	earlier := c.mustCall(&protocol.Request{Operation: &protocol.TicketQuery{}}).Ticket
	c.mustCall(&protocol.Request{Operation: &protocol.Remove{Name: spareName, IsOffSite: true}})
	successor := c.mustCall(&protocol.Request{Operation: &protocol.Enroll{Name: spareName, Class: "robot", PublicKey: identity.PublicKey{10}}}).Member.Index
	c.mustCall(&protocol.Request{Ticket: earlier, Operation: &protocol.SetPositions{Positions: map[string][]string{spareName: {"z1"}}}})
	ledgertest.ExpectEqual(t, "is parked", true, c.waitForLeader().replica.state.IsParked(successor))
}

func TestLongerLimitWaitsForALeaseAndUntilItRevivesNoRevokedOne(t *testing.T) {
	const longLimit = 20 * time.Second
	c := newStoppingCluster(t)
	c.parkRobot(robot1Name)
	c.registerStart()
	revokedAt := c.now
	c.changeRobotClass(newGuaranteedClass(longLimit))
	c.expectStateLimit(ledgertest.Robot2, longLimit)
	c.runFor(ledgertime.AddClockMargin(longLimit) - time.Second - c.now.Sub(revokedAt))
	ledgertest.ExpectEqual(t, "lock", keylock.Held, c.getLock(ledgertest.Robot0).State)
	c.expectStateLimit(ledgertest.Robot0, 2*time.Second)
	c.runFor(time.Second)
	c.expectStateLimit(ledgertest.Robot0, longLimit)
	c.expectStateLimit(ledgertest.Robot1, 2*time.Second)
	c.mustCall(&protocol.Request{Operation: &protocol.Unpark{Name: robot1Name}})
	c.expectStateLimit(ledgertest.Robot1, longLimit)
}

func TestDeclaredBrakingTimeCountsForTheLeasesFromBeforeAShorterOne(t *testing.T) {
	for _, isSuspended := range []bool{false, true} {
		c := newZoneCluster(t, stateReader)
		if isSuspended {
			c.suspendRobots(ledgertest.Robot1)
		}
		leasedAt := c.now
		c.changeRobotClass(newBrakingClass(10 * time.Second))
		c.closeAndConfirm(ledgertest.Robot1)
		c.runFor(4 * time.Second)
		c.changeRobotClass(newBrakingClass(100 * time.Millisecond))
		c.expectClearAfter(*zoneQuery, "robot-1:pending", ledgertime.AddClockMargin(12*time.Second)-c.now.Sub(leasedAt))
	}
}

func TestFormerLimitDoesNotDelayALaterRestart(t *testing.T) {
	c := newZoneCluster(t, newGuaranteedClass(20*time.Second))
	c.changeRobotClass(newGuaranteedClass(2 * time.Second))
	c.registerStart()
	c.runFor(25 * time.Second)
	start := c.registerStart()
	c.runFor(2 * protocol.SilenceTimeout)
	c.closeAndConfirm(ledgertest.Robot0)
	c.confirmLatestMessage(stateSender, start, ledgertest.Robot0)
	clearance := c.readZoneClearance()
	ledgertest.ExpectEqual(t, "is clear by receipts", true, clearance.Clear && len(clearance.Stopped) == 0)
	state := c.waitForLeader().replica.state
	ledgertest.ExpectEqual(t, "a former start may move", false, state.Members.States[ledgertest.Robot0].Permit.MayFormerStartMove(&state.Commits))
}

func TestDoorWaitsLongerForANodeWhoseBridgeHasNoStatusLimit(t *testing.T) {
	c := newZoneCluster(t, roster.ClassSettings{})
	c.mustCall(&protocol.Request{Operation: &protocol.Register{Member: ledgertest.Robot1, Nonce: 2, Expected: ledgertest.FirstStart}})
	c.waitForKey(ledgertest.Robot1)
	c.runFor(20 * time.Millisecond)
	c.closeZone("door", "closed")
	c.expectWaitForRobot1(payloadSender, zonestate.DefaultMaxStaleness+zonestate.StatusValidity)
}

func TestRobotThatRefusesAPayloadGetsNoLeaseUntilItConfirmsOneOrTheZoneOpens(t *testing.T) {
	for _, isReleased := range []bool{false, true} {
		c := newZoneCluster(t, roster.ClassSettings{})
		closureID := c.closeZone("door", "closed")
		c.runFor(2 * zones.ZoneBroadcastInterval)
		c.mergeFact(ledgertest.NewFact(c.findLatestMessage(payloadSender, ledgertest.Robot1).GetID(), receipt.Refused, 1, ledgertest.Robot1))
		c.expectLeaseBlocks(ledgertest.Robot1, feed.Parked)
		c.expectLeaseBlocks(ledgertest.Robot3, 0)
		if isReleased {
			c.mustCall(newRelease("door", closureID, ""))
		} else {
			c.closeZone("second", "closed too")
			c.runFor(2 * zones.ZoneBroadcastInterval)
			c.expectLeaseBlocks(ledgertest.Robot1, feed.Parked)
			c.confirmLatestMessage(payloadSender, 1, ledgertest.Robot1)
		}
		c.expectLeaseBlocks(ledgertest.Robot1, 0)
	}
}

func TestLeaderConfirmsNoAgeBeyondTheRefusalTimeoutBeforeItHasRevokedTheLease(t *testing.T) {
	c := newZoneCluster(t, roster.ClassSettings{})
	leader := c.waitForLeader()
	refusalEnd := leader.getTime().Add(zonestate.RefusalTimeout)
	c.closeZone("door", "closed")
	c.runFor(zonestate.DefaultMaxStaleness - 100*time.Millisecond)
	for _, node := range c.nodes {
		node.isDiskStalled = true
	}
	c.runFor(1700 * time.Millisecond)
	c.expectLeaseBlocks(ledgertest.Robot1, 0)
	if remaining := refusalEnd.Sub(leader.replica.CurrentAt()); remaining <= 0 || remaining > 200*time.Millisecond {
		t.Errorf("the confirmed age precedes the end of the refusal timeout by %v, expected up to 200ms", remaining)
	}
	for _, node := range c.nodes {
		node.isDiskStalled = false
	}
	c.waitUntil("the confirmed age advances", func() bool { return leader.replica.CurrentAt() >= refusalEnd })
	c.expectLeaseBlocks(ledgertest.Robot1, feed.Parked)
}

func TestNewLeaderConfirmsNoAgeBeyondTheRefusalTimeoutBeforeItHasRevokedTheLease(t *testing.T) {
	for name, delayFollowers := range map[string]func(c *testCluster, followers []*testNode){
		"followers replay the closure": func(c *testCluster, followers []*testNode) {
			c.runFor(600 * time.Millisecond)
			for _, node := range followers {
				node.cutPower()
				node.startReplica()
				c.runFor(300 * time.Millisecond)
			}
		},
		"election precedes the closure's date": func(c *testCluster, followers []*testNode) {
			for _, node := range followers {
				node.isIsolated, node.events = true, nil
			}
			c.runFor(1500 * time.Millisecond)
			for _, node := range followers {
				node.isIsolated = false
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newZoneCluster(t, roster.ClassSettings{})
			formerLeader := c.waitForLeader()
			epoch := formerLeader.replica.state.Epoch
			c.closeZone("door", "closed")
			refusalEnd := c.now.Add(zonestate.RefusalTimeout)
			delayFollowers(c, slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return n == formerLeader }))
			formerLeader.cutPower()
			leader := c.waitForLeader()
			ledgertest.ExpectEqual(t, "epoch, which a cold start changes", epoch, leader.replica.state.Epoch)
			c.waitUntil("the confirmed age ends a relay's wait", func() bool {
				// The stall delays the command that is due DefaultMaxStaleness after the closure.
				remaining := refusalEnd.Sub(c.now)
				for _, node := range c.nodes {
					node.isDiskStalled = -500*time.Millisecond < remaining && remaining < 1100*time.Millisecond
				}
				return leader.replica.CurrentAt() >= refusalEnd.Add(leader.origin)
			})
			c.expectLeaseBlocks(ledgertest.Robot1, feed.Parked)
		})
	}
}

func TestLeaderChangeRevokesOnlyTheLeasesOfRobotsWithoutAReceiptAndUntilItArrives(t *testing.T) {
	c := newZoneCluster(t, roster.ClassSettings{})
	c.closeZone("door", "closed")
	c.confirmLatestMessage(payloadSender, 1, ledgertest.Robot3)
	c.runFor(500 * time.Millisecond)
	c.waitForLeader().cutPower()
	leader := c.waitForLeader()
	c.waitUntil("the group confirms the new leader", func() bool { return leader.replica.group.CurrentAt() != 0 })
	c.runFor(10 * time.Millisecond)
	if leader.replica.CurrentAt() == 0 {
		t.Error("CurrentAt is 0 one commit after the group has confirmed the leader")
	}
	c.expectLeaseBlocks(ledgertest.Robot3, 0)
	c.expectLeaseBlocks(ledgertest.Robot1, feed.Parked)
	c.confirmLatestMessage(payloadSender, 1, ledgertest.Robot1)
	c.expectLeaseBlocks(ledgertest.Robot1, 0)
}

func TestColdStartMakesEveryUnconfirmedPayloadOverdue(t *testing.T) {
	c := newZoneCluster(t, roster.ClassSettings{})
	c.closeZone("door", "closed")
	c.confirmLatestMessage(payloadSender, 1, ledgertest.Robot3)
	c.runFor(200 * time.Millisecond)
	for _, node := range c.nodes {
		node.cutPower()
	}
	c.runFor(zonestate.RefusalTimeout)
	for _, node := range c.nodes {
		node.startReplica()
	}
	c.expectLeaseBlocks(ledgertest.Robot1, feed.Parked)
	c.expectLeaseBlocks(ledgertest.Robot3, 0)
}

func TestOverduePayloadRevokesTheLeaseBeforeALateRefusal(t *testing.T) {
	for class, expected := range map[roster.ClassSettings]feed.LeaseBlocks{{}: feed.Parked, stateReader: 0} {
		c := newZoneCluster(t, class)
		c.closeZone("door", "closed")
		c.runFor(zonestate.DefaultMaxStaleness - 100*time.Millisecond)
		c.confirmLatestMessage(payloadSender, 1, ledgertest.Robot3)
		c.expectLeaseBlocks(ledgertest.Robot1, 0)
		c.runFor(300 * time.Millisecond)
		c.expectLeaseBlocks(ledgertest.Robot1, expected)
		c.expectLeaseBlocks(ledgertest.Robot3, 0)
	}
}

func TestZoneThatDiffersOnlyInLetterCaseIsRefused(t *testing.T) {
	c := newStoppingCluster(t)
	for _, names := range [][]string{{"Z0"}, {"dock", "Dock"}} {
		ledgertest.ExpectError(t, c.callLeader(&protocol.Request{Operation: &protocol.DeclareZones{Zones: names}}).getLast().Err, protocol.Invalid, "zones")
	}
	c.mustCall(&protocol.Request{Operation: &protocol.DeclareZones{Zones: []string{"z0", "Dock"}}})
}
