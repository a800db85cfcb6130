package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store"
)

const allPositionsUnknown = "robot-0:unknown_position robot-1:unknown_position robot-2:unknown_position robot-3:unknown_position"

// lostHistory is what relays and devices know of the time before a cold start.
type lostHistory struct {
	lastID message.ID
	feed   protocol.FeedWitness
}

// restartFromDisks moves robot 1 into the zone "empty", publishes a message, and restarts every voter from prepareDisk's result.
func (c *testCluster) restartFromDisks(prepareDisk func(*testNode) *store.MemFS) lostHistory {
	var disks []*store.MemFS
	for _, node := range c.nodes {
		disks = append(disks, prepareDisk(node))
	}
	c.mustCall(&protocol.Request{Operation: &protocol.SetPositions{Positions: map[string][]string{"s00-robot-1": {"empty"}}}})
	lastID := c.mustCall(&protocol.Request{Operation: ledgertest.NewPublish("class=robot")}).Status.ID
	witness := protocol.FeedWitness{Site: "s01", Epoch: lastID.Serial.Epoch, Head: c.waitForLeader().replica.Feed("s01").Head()}
	c.runFor(2 * time.Second)
	for i, node := range c.nodes {
		node.cutPower()
		if disks[i] != nil {
			node.disk = disks[i]
		}
		node.startReplica()
	}
	c.recoverIfRequired()
	return lostHistory{lastID: lastID, feed: witness}
}

func (c *testCluster) publishClosure(zone string) *protocol.ClearanceQuery {
	return &protocol.ClearanceQuery{ID: c.mustCall(&protocol.Request{Operation: ledgertest.NewClosure(zone)}).Status.ID, Zone: zone}
}

func createEmptyDisk(*testNode) *store.MemFS { return store.NewMemFS() }

func TestRecoveryFromEmptyDisksIsHeldBeforeAnyRobotIsHeard(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	c.restartFromDisks(createEmptyDisk)
	leader := c.waitForLeader()
	c.runFor(core.WitnessTimeout)
	leader.replica.ObservePresence(leader.getTime(), Presence{Connected: memberset.Of(ledgertest.Robot1)})
	query := c.publishClosure("empty")
	c.expectClearance(query, "held "+allPositionsUnknown)
	c.confirmDelivery(query.ID, ledgertest.Robot1)
	c.runFor(100 * time.Millisecond)
	c.expectClearance(query, "held "+allPositionsUnknown)
}

func TestEpochOfARecoveryExceedsALostOneAfterTheWallClockWentBack(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	for _, node := range c.nodes {
		node.wallOffset = -time.Hour
	}
	lost := c.restartFromDisks(createEmptyDisk)
	c.mustCall(&protocol.Request{Operation: &lost.feed})
	if query := c.publishClosure("empty"); !query.ID.Serial.After(lost.lastID.Serial) {
		t.Fatalf("serial %v does not follow the lost serial %v", query.ID.Serial, lost.lastID.Serial)
	}
}
