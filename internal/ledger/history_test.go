package ledger

import (
	"strconv"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store"
)

const allPositionsUnknown = "robot-0:unknown_position robot-1:unknown_position robot-2:unknown_position robot-3:unknown_position"

// lostHistory is what relays and devices know of the time before a cold start.
type lostHistory struct {
	lastID message.ID
	feed   FeedWitness
}

// restartFromDisks moves robot 1 into the zone "empty", publishes a message, and restarts every voter from prepareDisk's result.
func (c *testCluster) restartFromDisks(prepareDisk func(*testNode) *store.MemFS) lostHistory {
	var disks []*store.MemFS
	for _, node := range c.nodes {
		disks = append(disks, prepareDisk(node))
	}
	c.mustCall(&Request{Operation: &SetPositions{Positions: map[string][]string{"s00-robot-1": {"empty"}}}})
	lastID := c.mustCall(&Request{Operation: newPublish("class=robot")}).Status.ID
	witness := FeedWitness{Site: "s01", Epoch: lastID.Serial.Epoch, Head: c.waitForLeader().replica.Feed("s01").Head()}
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

func (c *testCluster) publishClosure(zone string) *ClearanceQuery {
	return &ClearanceQuery{ID: c.mustCall(&Request{Operation: newClosure(zone)}).Status.ID, Zone: zone}
}

func createEmptyDisk(*testNode) *store.MemFS { return store.NewMemFS() }

func TestRecoveryFromEmptyDisksIsHeldBeforeAnyRobotIsHeard(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.restartFromDisks(createEmptyDisk)
	leader := c.waitForLeader()
	c.runFor(witnessTimeout)
	leader.replica.ObservePresence(leader.getTime(), Presence{Connected: memberset.Of(robot1)})
	query := c.publishClosure("empty")
	c.expectClearance(query, "held "+allPositionsUnknown)
	c.confirmDelivery(query.ID, robot1)
	c.runFor(100 * time.Millisecond)
	c.expectClearance(query, "held "+allPositionsUnknown)
}

func TestEpochOfARecoveryExceedsALostOneAfterTheWallClockWentBack(t *testing.T) {
	c := newTestCluster(t, Limits{})
	for _, node := range c.nodes {
		node.wallOffset = -time.Hour
	}
	lost := c.restartFromDisks(createEmptyDisk)
	c.mustCall(&Request{Operation: &lost.feed})
	if query := c.publishClosure("empty"); !query.ID.Serial.After(lost.lastID.Serial) {
		t.Fatalf("serial %v does not follow the lost serial %v", query.ID.Serial, lost.lastID.Serial)
	}
}

func TestLedgerThatIsRecoveredWithoutALogHasNoPositions(t *testing.T) {
	s := newState(stateConfig{siteName: "s00", observer: &payloadCounter{}})
	s.applyCharter(charter.Charter{History: history.Identity{Number: 2, ID: 1}, Kind: charter.Recover, Roster: newTestRoster("s00", 4)}, history.Position{})
	s.applyCommand(&command{Epoch: 1})
	expectEqual(t, "positioned members", 0, s.members.positioned.Len())
}

func TestDelayedCopyOfACallChangesNothing(t *testing.T) {
	f := newFixture(t)
	newCall := func(callID string, request Request) *Request {
		request.Nonce = ComputeNonce(callID, &request)
		return &request
	}
	publish := Request{Operation: newPublish("site=s00,zone=empty", func(p *Publish) { p.IdempotencyKey = "key" })}
	moveTo := func(zone string) Request {
		return Request{Operation: &SetPositions{Positions: map[string][]string{"s00-robot-0": {zone}}}}
	}
	expectError(t, f.submitRequest(newCall("first", publish)).err, Invalid, "to")
	f.mustSubmit(newCall("first", moveTo("z1")))
	f.mustSubmit(newCall("first", moveTo("empty")))
	for number := range maxNonceCount {
		f.mustSubmit(newCall(strconv.Itoa(number), Request{Operation: &DeclareZones{Zones: []string{"z0"}}}))
	}
	f.mustSubmit(newCall("first", moveTo("z1")))
	expectError(t, f.submitRequest(newCall("first", publish)).err, Invalid, "to")
	expectEqual(t, "targets of a retry with the same key", 1, f.mustSubmit(newCall("second", publish)).entry.requiredCount)
}
