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

func TestEvidenceOfLostHistoryVoidsInheritedPositions(t *testing.T) {
	disks := map[string]func(*testNode) *store.MemFS{
		"empty":       createEmptyDisk,
		"rolled back": func(node *testNode) *store.MemFS { return node.disk.Clone() },
		"intact":      func(*testNode) *store.MemFS { return nil },
	}
	witnesses := map[string]func(*testCluster, lostHistory){
		"feed":  func(c *testCluster, lost lostHistory) { c.mustCall(&Request{Operation: &lost.feed}) },
		"claim": func(c *testCluster, lost lostHistory) { c.confirmDelivery(lost.lastID, robot1) },
		"registration": func(c *testCluster, lost lostHistory) {
			c.mustCall(&Request{Operation: &Register{Member: scanner, Nonce: 2, Resolved: []message.ID{lost.lastID}}})
		},
	}
	for diskName, prepareDisk := range disks {
		for witnessName, report := range witnesses {
			t.Run(diskName+"/"+witnessName, func(t *testing.T) {
				c := newTestCluster(t, Limits{})
				lost := c.restartFromDisks(prepareDisk)
				query := c.publishClosure("empty")
				if diskName == "intact" {
					report(c, lost)
					c.runFor(witnessTimeout)
					c.expectClearance(query, "robot-1:pending")
					return
				}
				read := c.waitForLeader().submitRequest(&Request{Operation: query})
				c.runFor(witnessTimeout / 2)
				report(c, lost)
				c.runFor(witnessTimeout)
				expectEqual(t, "read before the evidence", "held "+allPositionsUnknown, describeClearance(read.getLast().Clearance))
				c.mustCall(&Request{Operation: &SetPositions{Positions: map[string][]string{
					"s00-robot-0": {"z0"}, "s00-robot-1": {"z0"}, "s00-robot-2": {"z0"}, "s00-robot-3": {"z0"},
				}}})
				c.resumeSite("s00-robot-0", "s00-robot-1", "s00-robot-2", "s00-robot-3")
				query = c.publishClosure("empty")
				// The same evidence voids neither the new positions nor those that the next cold start inherits.
				c.restartAll(time.Second)
				report(c, lost)
				c.runFor(witnessTimeout)
				c.expectClearance(query, "clear")
			})
		}
	}
}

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

func TestEpochIsRaisedAboveALostOneAfterTheWallClockWentBack(t *testing.T) {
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

func TestOneDeviceCannotRaiseTheEpoch(t *testing.T) {
	c := newTestCluster(t, Limits{})
	for _, node := range c.nodes {
		node.wallOffset = -time.Hour
	}
	lost := c.restartFromDisks(createEmptyDisk)
	query := c.publishClosure("empty")
	getEpoch := func() message.Epoch {
		c.runFor(time.Second)
		return c.mustCall(&Request{Operation: &HealthQuery{}}).Health.Epoch
	}
	// Above maxRaisedEpoch, a later ledger would ignore all evidence, and relays would ignore that ledger.
	invented := message.ID{Sender: lost.lastID.Sender, Serial: message.Serial{Epoch: maxRaisedEpoch - 1, Sequence: 1}}
	c.confirmDelivery(invented, scanner)
	c.mustCall(&Request{Operation: &Register{Member: scanner, Nonce: 2, Resolved: []message.ID{invented}}})
	expectEqual(t, "epoch after one device's claims", query.ID.Serial.Epoch, getEpoch())
	// The claim may be true, so no zone is clear on inherited positions.
	c.runFor(witnessTimeout)
	expectEqual(t, "cause", CauseUnknownPosition, c.mustCall(&Request{Operation: query}).Clearance.Blocking[0].Cause)

	c.confirmDelivery(lost.lastID, robot1)
	if epoch := getEpoch(); epoch <= lost.lastID.Serial.Epoch || epoch >= invented.Serial.Epoch {
		t.Errorf("the epoch is %d after a second device's claim, expected one just above %d", epoch, lost.lastID.Serial.Epoch)
	}
}

func TestClaimOfAnyLaterEpochVoidsInheritedPositions(t *testing.T) {
	c := newTestCluster(t, Limits{})
	lost := c.restartFromDisks(createEmptyDisk)
	query := c.publishClosure("empty")
	lost.lastID.Serial.Epoch = maxRaisedEpoch
	c.confirmDelivery(lost.lastID, robot1, robot2)
	c.runFor(witnessTimeout)
	c.expectClearance(query, "held "+allPositionsUnknown)
}
