package ledger

import (
	"bytes"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func (c *testCluster) publishUnconfirmedClosure() *ClearanceQuery {
	return &ClearanceQuery{ID: c.mustCall(&Request{Operation: newClosure("z0")}).Status.ID, Zone: "z0"}
}

// expectClearAfter requires that a watch of query reports blockers shortly before duration has passed, and clear shortly after.
func (c *testCluster) expectClearAfter(query ClearanceQuery, blockers string, duration time.Duration) {
	c.t.Helper()
	const margin = 20 * time.Millisecond
	query.Watch = true
	log := c.waitForLeader().submitRequest(&Request{Operation: &query})
	defer log.cancel()
	c.runFor(duration - margin)
	expectEqual(c.t, "clearance before the deadline", blockers, describeClearance(log.getLast().Clearance))
	c.runFor(2 * margin)
	expectEqual(c.t, "clearance after the deadline", "clear", describeClearance(log.getLast().Clearance))
}

func TestClearanceOfAMessageWaitsForATargetOutsideTheZone(t *testing.T) {
	c := newTestCluster(t, Limits{})
	query := c.publishUnconfirmedClosure()
	c.confirmDelivery(query.ID, robot0, robot2, robot3)
	c.expectClearAfter(*query, "robot-1:pending", 2040*time.Millisecond)
}

func TestSingleReadOfAMessagesClearanceWaitsUntilATargetOutsideConfirms(t *testing.T) {
	c := newTestCluster(t, Limits{})
	query := c.publishUnconfirmedClosure()
	c.confirmDelivery(query.ID, robot0, robot2, robot3)
	c.runFor(100 * time.Millisecond)
	log := c.waitForLeader().submitRequest(&Request{Operation: query})
	c.runFor(500 * time.Millisecond)
	expectEqual(t, "response count", 0, len(log.responses))
	c.confirmDelivery(query.ID, robot1)
	c.runFor(50 * time.Millisecond)
	expectEqual(t, "clearance", "clear", describeClearance(log.getLast().Clearance))
}

func TestTargetThatRefusedAMessageBlocksFromOutsideTheZone(t *testing.T) {
	c := newTestCluster(t, Limits{})
	query := c.publishUnconfirmedClosure()
	c.confirmDelivery(query.ID, robot0, robot2, robot3)
	c.mergeFact(newFact(query.ID, receipt.Refused, 0, robot1))
	c.runFor(10 * time.Second)
	c.expectClearance(query, "robot-1:refused")
}

func TestTargetThatCannotAcceptAMessageBlocksFromOutsideTheZone(t *testing.T) {
	for _, capabilities := range []identity.Capabilities{{MaxFormat: message.FormatV2, ContentTypes: []string{"image/png"}}, {MaxFormat: message.FormatV1}} {
		c, publish := newTestCluster(t, Limits{}), newClosure("z0")
		c.mustCall(&Request{Operation: &Register{Member: robot1, Nonce: 2, Expected: firstStart, Capabilities: capabilities}})
		publish.ContentType, publish.MinFormat = "text/plain", message.FormatV2
		query := &ClearanceQuery{ID: c.mustCall(&Request{Operation: publish}).Status.ID, Zone: "z0"}
		c.confirmDelivery(query.ID, robot0, robot2, robot3)
		c.runFor(10 * time.Second)
		c.expectClearance(query, "robot-1:pending")
	}
}

func TestWaitForATargetOutsideBeginsAgainAfterARestore(t *testing.T) {
	c := newZoneCluster(t, newGuaranteedClass(20*time.Second))
	query := c.publishUnconfirmedClosure()
	c.confirmDelivery(query.ID, robot0, robot2, robot3)
	c.runFor(100 * time.Millisecond)
	leader := c.waitForLeader()
	state := leader.replica.state
	install, err := machine{leader.replica}.PrepareRestore()(bytes.NewReader(serializeView(t, state.captureSnapshot())))
	if err != nil {
		t.Fatal(err)
	}
	install(leader.getTime())
	clearance, _, _ := leader.replica.state.readClearance(query, leader.getTime(), state.Stamp.Upper)
	expectEqual(t, "clearance", "robot-1:pending", describeClearance(clearance))
}

func TestCopyOfASilentRobotDoesNotClearByAMessageWhileThatMayBeFresh(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.registerStart()
	c.runFor(2 * silenceTimeout)
	clone := c.registerStart()
	revokedAt := c.now
	c.waitForKey(robot0)
	query := c.publishUnconfirmedClosure()
	c.confirmDelivery(query.ID, robot1, robot2, robot3)
	c.mergeFact(newFact(query.ID, receipt.Delivered, clone, robot0))
	c.expectClearAfter(*query, "robot-0:restarted", 2040*time.Millisecond-c.now.Sub(revokedAt))
}

// A relay can keep a robot current while the leader gets none of its reports.
func TestCopyOfAnUnreportedRobotWaitsUntilThatHasNoValidState(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.registerStart()
	c.runFor(2 * outageTimeout)
	for _, node := range c.nodes {
		node.replica.state.members.states[robot0].IsUnreachable = true
	}
	clone := c.registerStart()
	revokedAt := c.now
	c.waitForKey(robot0)
	c.closeZone("door", "")
	c.confirmOutsideZone(stateSender)
	c.confirmLatestMessage(stateSender, 1, robot2)
	c.confirmLatestMessage(stateSender, clone, robot0)
	c.expectClearAfter(*zoneQuery, "robot-0:restarted", 2040*time.Millisecond-c.now.Sub(revokedAt))
}
