package ledger

import (
	"bytes"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func (c *testCluster) publishUnconfirmedClosure() *protocol.ClearanceQuery {
	return &protocol.ClearanceQuery{ID: c.mustCall(&protocol.Request{Operation: ledgertest.NewClosure("z0")}).Status.ID, Zone: "z0"}
}

// expectClearAfter requires that a watch of query reports blockers shortly before duration has passed, and clear shortly after.
func (c *testCluster) expectClearAfter(query protocol.ClearanceQuery, blockers string, duration time.Duration) {
	c.t.Helper()
	const margin = 20 * time.Millisecond
	query.Watch = true
	log := c.waitForLeader().submitRequest(&protocol.Request{Operation: &query})
	defer log.cancel()
	c.runFor(duration - margin)
	ledgertest.ExpectEqual(c.t, "clearance before the deadline", blockers, ledgertest.DescribeClearance(log.getLast().Clearance))
	c.runFor(2 * margin)
	ledgertest.ExpectEqual(c.t, "clearance after the deadline", "clear", ledgertest.DescribeClearance(log.getLast().Clearance))
}

func TestClearanceOfAMessageWaitsForATargetOutsideTheZone(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	query := c.publishUnconfirmedClosure()
	c.confirmDelivery(query.ID, ledgertest.Robot0, ledgertest.Robot2, ledgertest.Robot3)
	c.expectClearAfter(*query, "robot-1:pending", 2040*time.Millisecond)
}

func TestSingleReadOfAMessagesClearanceWaitsUntilATargetOutsideConfirms(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	query := c.publishUnconfirmedClosure()
	c.confirmDelivery(query.ID, ledgertest.Robot0, ledgertest.Robot2, ledgertest.Robot3)
	c.runFor(100 * time.Millisecond)
	log := c.waitForLeader().submitRequest(&protocol.Request{Operation: query})
	c.runFor(500 * time.Millisecond)
	ledgertest.ExpectEqual(t, "response count", 0, len(log.responses))
	c.confirmDelivery(query.ID, ledgertest.Robot1)
	c.runFor(50 * time.Millisecond)
	ledgertest.ExpectEqual(t, "clearance", "clear", ledgertest.DescribeClearance(log.getLast().Clearance))
}

func TestTargetThatRefusedAMessageBlocksFromOutsideTheZone(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	query := c.publishUnconfirmedClosure()
	c.confirmDelivery(query.ID, ledgertest.Robot0, ledgertest.Robot2, ledgertest.Robot3)
	c.mergeFact(ledgertest.NewFact(query.ID, receipt.Refused, 0, ledgertest.Robot1))
	c.runFor(10 * time.Second)
	c.expectClearance(query, "robot-1:refused")
}

func TestTargetThatCannotAcceptAMessageBlocksFromOutsideTheZone(t *testing.T) {
	for _, capabilities := range []identity.Capabilities{{MaxFormat: message.FormatV2, ContentTypes: []string{"image/png"}}, {MaxFormat: message.FormatV1}} {
		c, publish := newTestCluster(t, protocol.Limits{}), ledgertest.NewClosure("z0")
		c.mustCall(&protocol.Request{Operation: &protocol.Register{Member: ledgertest.Robot1, Nonce: 2, Expected: ledgertest.FirstStart, Capabilities: capabilities}})
		publish.ContentType, publish.MinFormat = "text/plain", message.FormatV2
		query := &protocol.ClearanceQuery{ID: c.mustCall(&protocol.Request{Operation: publish}).Status.ID, Zone: "z0"}
		c.confirmDelivery(query.ID, ledgertest.Robot0, ledgertest.Robot2, ledgertest.Robot3)
		c.runFor(10 * time.Second)
		c.expectClearance(query, "robot-1:pending")
	}
}

func TestWaitForATargetOutsideBeginsAgainAfterARestore(t *testing.T) {
	c := newZoneCluster(t, newGuaranteedClass(20*time.Second))
	query := c.publishUnconfirmedClosure()
	c.confirmDelivery(query.ID, ledgertest.Robot0, ledgertest.Robot2, ledgertest.Robot3)
	c.runFor(100 * time.Millisecond)
	leader := c.waitForLeader()
	state := leader.replica.state
	install, err := machine{leader.replica}.PrepareRestore()(bytes.NewReader(ledgertest.SerializeView(t, state.CaptureSnapshot())))
	if err != nil {
		t.Fatal(err)
	}
	install(leader.getTime())
	clearance, _, _ := leader.replica.state.ReadClearance(query, leader.getTime(), state.Stamp.Upper)
	ledgertest.ExpectEqual(t, "clearance", "robot-1:pending", ledgertest.DescribeClearance(clearance))
}

func TestCopyOfASilentRobotDoesNotClearByAMessageWhileThatMayBeFresh(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	c.registerStart()
	c.runFor(2 * protocol.SilenceTimeout)
	clone := c.registerStart()
	revokedAt := c.now
	c.waitForKey(ledgertest.Robot0)
	query := c.publishUnconfirmedClosure()
	c.confirmDelivery(query.ID, ledgertest.Robot1, ledgertest.Robot2, ledgertest.Robot3)
	c.mergeFact(ledgertest.NewFact(query.ID, receipt.Delivered, clone, ledgertest.Robot0))
	c.expectClearAfter(*query, "robot-0:restarted", 2040*time.Millisecond-c.now.Sub(revokedAt))
}

// A relay can keep a robot current while the leader gets none of its reports.
func TestCopyOfAnUnreportedRobotWaitsUntilThatHasNoValidState(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.registerStart()
	c.runFor(2 * outageTimeout)
	for _, node := range c.nodes {
		node.replica.state.Members.States[ledgertest.Robot0].IsUnreachable = true
	}
	clone := c.registerStart()
	revokedAt := c.now
	c.waitForKey(ledgertest.Robot0)
	c.closeZone("door", "")
	c.confirmOutsideZone(stateSender)
	c.confirmLatestMessage(stateSender, 1, ledgertest.Robot2)
	c.confirmLatestMessage(stateSender, clone, ledgertest.Robot0)
	c.expectClearAfter(*zoneQuery, "robot-0:restarted", 2040*time.Millisecond-c.now.Sub(revokedAt))
}
