package ledger

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func (c *testCluster) confirmDelivery(id message.ID, members ...memberset.Index) {
	leader := c.waitForLeader()
	leader.replica.MergeFacts(leader.getTime(), "s00", []receipt.Fact{newFact(id, receipt.Delivered, 1, members...)}, true)
	leader.deadline = 0
}

// publishConfirmedClosure returns the query for a clear z0 whose closure is retained for a minute.
func (c *testCluster) publishConfirmedClosure() *ClearanceQuery {
	query := &ClearanceQuery{ID: c.mustCall(&Request{Operation: newClosure("z0")}).Status.ID, Zone: "z0"}
	c.confirmDelivery(query.ID, robot0, robot2)
	c.runFor(100 * time.Millisecond)
	c.expectClearance(query, "clear")
	return query
}

func (c *testCluster) expectClearance(query *ClearanceQuery, expected string) {
	c.t.Helper()
	expectEqual(c.t, "clearance", expected, describeClearance(c.mustCall(&Request{Operation: query}).Clearance))
}

func (c *testCluster) restartAll(outage time.Duration) {
	for _, node := range c.nodes {
		node.cutPower()
	}
	c.runFor(outage)
	for _, node := range c.nodes {
		node.startReplica()
	}
}

func TestAcceptedPublishSurvivesTheLossOfTheLeader(t *testing.T) {
	c := newTestCluster(t, Limits{})
	request := &Request{Operation: newPublish("class=robot", func(p *Publish) { p.IdempotencyKey = "key" })}
	accepted := c.mustCall(request).Status
	c.waitForLeader().cutPower()
	replayed := c.mustCall(request).Status
	if !replayed.Replayed || replayed.ID != accepted.ID {
		t.Fatalf("retry returned %+v, expected a replay of %s", replayed, accepted.ID)
	}
	leader := c.waitForLeader()
	expectEqual(t, "payload references", 1, leader.payloads[accepted.Digest])
	expectEqual(t, "feed", accepted.ID, leader.replica.Feed("s01").FindRecord(1).Header.GetID())
}

func TestIsolatedLeaderNeverAnswersClear(t *testing.T) {
	c := newTestCluster(t, Limits{})
	query := c.publishConfirmedClosure()
	watch := c.callLeader(&Request{Operation: &ClearanceQuery{ID: query.ID, Zone: "z0", Watch: true}})
	events := c.callLeader(&Request{Operation: &EventsQuery{ID: query.ID}})
	isolated := c.waitForLeader()
	isolated.isIsolated = true
	read, write := isolated.submitRequest(&Request{Operation: query}), isolated.submitRequest(&Request{Operation: newClosure("z1")})
	c.mustCall(&Request{Operation: &SetPositions{Positions: map[string][]string{"s00-robot-1": {"z0"}}}})
	c.runFor(5 * time.Second)
	for _, log := range []*responseLog{read, write, watch, events} {
		expectError(t, log.getLast().Err, NotLeader, "")
	}
	expectEqual(t, "responses of the watch", 2, len(watch.responses))
	c.expectClearance(query, "robot-1:pending")
}

func TestWatchesFollowTheMessageUntilItIsPurged(t *testing.T) {
	c := newTestCluster(t, Limits{History: time.Second})
	id := c.mustCall(&Request{Operation: newClosure("z0")}).Status.ID
	events, outcomes := c.callLeader(&Request{Operation: &EventsQuery{ID: id}}), c.callLeader(&Request{Operation: &StatusQuery{ID: id, Watch: true, OutcomeOnly: true}})
	cancelled := c.callLeader(&Request{Operation: &StatusQuery{ID: id, Watch: true}})
	cancelled.cancel()
	for _, robot := range []memberset.Index{robot0, robot2} {
		c.confirmDelivery(id, robot)
		c.runFor(8 * stepDuration)
		expectEqual(t, "change", memberset.Of(robot), events.getLast().Events.Sites[0].Delivered)
	}
	expectEqual(t, "outcome", OutcomeComplete, outcomes.getLast().Status.Outcome)
	expectEqual(t, "response counts", []int{3, 2, 1}, []int{len(events.responses), len(outcomes.responses), len(cancelled.responses)})
	c.runFor(62 * time.Second)
	expectError(t, events.getLast().Err, Gone, "id")
	expectEqual(t, "open watches", 0, c.waitForLeader().replica.leadership.watches.count)
}

func TestWatchCountIsBounded(t *testing.T) {
	c := newTestCluster(t, Limits{MaxWatchCount: 1})
	request := &Request{Operation: &EventsQuery{ID: c.mustCall(&Request{Operation: newClosure("z0")}).Status.ID}}
	first := c.callLeader(request)
	expectError(t, c.callLeader(request).getLast().Err, Overloaded, "")
	first.cancel()
	c.mustCall(request)
}

func TestClearanceWatchSendsHeartbeatsAndLapsesWithTheTTL(t *testing.T) {
	c := newTestCluster(t, Limits{})
	query := c.publishConfirmedClosure()
	query.Watch = true
	staleAt := c.now.Add(1100 * time.Millisecond)
	c.mustCall(&Request{Operation: &SetPositions{Positions: getInitialPositions(), TTL: 1100 * time.Millisecond}})
	watch := c.callLeader(&Request{Operation: query})
	c.runFor(staleAt.Sub(c.now) - 10*time.Millisecond)
	last := watch.getLast().Clearance
	if len(watch.responses) != 5 || !last.Clear || !last.IsHeartbeat || last.ValidFor > ClearanceHeartbeatInterval {
		t.Fatalf("after %d responses the last is %+v, expected a heartbeat that ends with the TTL", len(watch.responses), last)
	}
	c.runFor(20 * time.Millisecond)
	expectEqual(t, "after the TTL", allLapsed, describeClearance(watch.getLast().Clearance))
	c.mustCall(&Request{Operation: &SetPositions{Positions: getInitialPositions()}})
	c.runFor(10 * time.Millisecond)
	expectEqual(t, "after a new report", "clear", describeClearance(watch.getLast().Clearance))
}

func TestLedgerTimeIgnoresWallClocksAcrossALeaderChange(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, time.Hour} {
		c := newTestCluster(t, Limits{})
		c.connected = memberset.Of(robot0)
		endAt := c.now.Add(time.Minute)
		query := c.publishConfirmedClosure()
		c.runFor(20 * time.Second)
		c.waitForLeader().cutPower()
		for _, node := range c.nodes {
			node.wallOffset = skew
		}
		c.runFor(endAt.Sub(c.now) - 100*time.Millisecond)
		c.expectClearance(query, "clear")
		c.runFor(endAt.Sub(c.now))
		expectEqual(t, "expired early", false, c.waitForLeader().replica.state.entries[0].progress.isExpired())
		c.expectClearance(query, "expired")
		c.runFor(100 * time.Millisecond)
		expectEqual(t, "expired in time", true, c.mustCall(&Request{Operation: &StatusQuery{ID: query.ID}}).Status.Expired)
	}
}

func TestColdStartBeginsAnEpochAndRetentionIgnoresTheOutage(t *testing.T) {
	c := newTestCluster(t, Limits{})
	query := c.publishConfirmedClosure()
	c.restartAll(time.Minute)
	c.expectClearance(query, "clear")
	next := c.mustCall(&Request{Operation: newPublish("class=robot")}).Status.ID.Serial
	if next.Epoch <= query.ID.Serial.Epoch || next.Sequence != 2 || c.waitForLeader().replica.Feed("s00").Base.Epoch != next.Epoch {
		t.Fatalf("serial %v does not continue %v in a new epoch", next, query.ID.Serial)
	}
	c.confirmDelivery(query.ID, robot1)
	c.runFor(100 * time.Millisecond)
	expectEqual(t, "targets", Counts{Total: 4, Delivered: 3, Pending: 1}, c.mustCall(&Request{Operation: &StatusQuery{ID: query.ID}}).Status.Targets)
	c.runFor(time.Minute - witnessTimeout)
	c.expectClearance(query, "expired")
}

func TestColdStartEndsTheTTLAndImmobilizationsWhateverTheWallClock(t *testing.T) {
	const outage = 40 * time.Second
	for _, skew := range []time.Duration{-time.Hour, -outage, 0, time.Hour} {
		c := newTestCluster(t, Limits{})
		query := c.publishConfirmedClosure()
		positions := getInitialPositions()
		positions["s00-robot-1"] = []string{"z0"}
		c.mustCall(&Request{Operation: &SetPositions{Positions: positions, TTL: 30 * time.Second}})
		c.mustCall(&Request{Operation: &Immobilize{Name: "s00-robot-1", Reason: "wheels off", Duration: 30 * time.Second}})
		c.expectClearance(query, "clear")
		for _, node := range c.nodes {
			node.wallOffset = skew
		}
		c.restartAll(outage)
		c.waitForLeader()
		c.runFor(witnessTimeout)
		c.expectClearance(query, allLapsed)
		c.mustCall(&Request{Operation: &SetPositions{Positions: positions}})
		c.expectClearance(query, "robot-1:pending")
		c.mustCall(&Request{Operation: &SetPositions{Positions: map[string][]string{"s00-robot-1": {"z1"}}}})
		c.expectClearance(query, "clear")
	}
}

func TestIdleLedgerBarelyGrowsItsLog(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.mustCall(&Request{Operation: newPublish("class=robot", func(p *Publish) { p.Retention = time.Hour })})
	lead := c.waitForLeader().replica.leadership
	before := lead.lastProposal
	c.runFor(100 * time.Second)
	expectEqual(t, "proposals", 4, lead.lastProposal-before)
}

func TestEmptyReplicaCatchesUpFromASnapshot(t *testing.T) {
	c := newTestCluster(t, Limits{})
	leader := c.waitForLeader()
	wiped := c.nodes[(slices.Index(c.nodes, leader)+1)%3]
	wiped.cutPower()
	payload := bytes.Repeat([]byte{1}, MaxInlinePayload)
	digest := message.ComputeDigest(payload)
	for range 800 {
		c.mustCall(&Request{Operation: newPublish("class=robot", func(p *Publish) { p.Payload, p.Size, p.Digest = payload, MaxInlinePayload, digest })})
	}
	c.runFor(15 * time.Second)
	wiped.startReplica()
	c.runFor(5 * time.Second)
	expectEqual(t, "payload references", 800, wiped.payloads[digest])
	expectEqual(t, "state", serializeView(t, leader.replica.state.captureSnapshot()), serializeView(t, wiped.replica.state.captureSnapshot()))
}

func TestGatewayIsReplaced(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.connected = memberset.Of(robot0)
	c.nodes[0].cutPower()
	c.runFor(3 * time.Second)
	expectError(t, c.callLeader(&Request{Operation: &Remove{Name: "s00-gateway-1"}}).getLast().Err, Conflict, "name")
	enrolled := c.mustCall(&Request{Operation: &Enroll{Name: "spare", Class: "gateway", Role: identity.Gateway, Address: netip.MustParseAddrPort("127.0.0.1:1")}})
	expectEqual(t, "index", robot3+1, enrolled.Member.Index)
	c.addNode("spare")
	voters := []string{"s00-gateway-1", "s00-gateway-2", "spare"}
	c.mustCall(&Request{Operation: &SetVoters{Names: voters}})
	c.mustCall(&Request{Operation: &Remove{Name: "s00-gateway-0"}})
	c.runFor(10 * time.Second)
	expectEqual(t, "voters", voters, slices.Sorted(slices.Values(c.waitForLeader().replica.Voters())))
	c.nodes[1].cutPower()
	c.runFor(3 * time.Second)
	c.publishConfirmedClosure()
}

func TestForcedRecoveryContinuesOnTheSurvivor(t *testing.T) {
	c := newTestCluster(t, Limits{})
	query := c.publishConfirmedClosure()
	c.nodes[0].cutPower()
	c.nodes[1].cutPower()
	c.runFor(5 * time.Second)
	c.recoverSite(c.nodes[2])
	health := c.mustCall(&Request{Operation: &HealthQuery{}}).Health
	if health.Epoch <= query.ID.Serial.Epoch || len(health.Voters) != 1 || health.LapsedPositionCount != 4 || health.MessageCount != 2 {
		t.Fatalf("health after recovery is %+v", health)
	}
}

func TestGossipedRosterIsCommittedByWhicheverReplicaLeads(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.waitForLeader().cutPower()
	for _, node := range c.nodes {
		if node.replica != nil {
			node.replica.ImportRoster(node.getTime(), newTestRoster("s01", 5).CloneNextVersion())
		}
	}
	c.waitForLeader()
	c.runFor(100 * time.Millisecond)
	c.mustCall(&Request{Operation: newPublish("name=s01-robot-4")})
}

func TestPresenceAgesOut(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.waitForLeader().cutPower()
	leader := c.waitForLeader()
	leader.replica.ObservePresence(leader.getTime(), Presence{Relay: leader.name, Connected: memberset.Of(robot0, 999), StorageFailed: memberset.Of(robot0)})
	request := &Request{Operation: &MembersQuery{Indexes: memberset.Of(robot0, robot1, robot2), PresenceOnly: true, Limit: 2}}
	page := c.mustCall(request).Members
	expectEqual(t, "connections", []Connection{Connected, ConnectionUnknown}, []Connection{page.Members[0].Connection, page.Members[1].Connection})
	expectEqual(t, "storage and next page", []bool{true, true}, []bool{page.Members[0].StorageFailed, page.Next == robot2})
	c.runFor(presenceTimeout)
	aged := c.mustCall(request).Members.Members[0]
	expectEqual(t, "member", Member{Index: robot0, Connection: Unreachable, Relay: leader.name, LastSeenAt: page.Members[0].LastSeenAt}, aged)
}

func TestWatchOfAPendingMessageStartsOnlyWithProofOfLeadership(t *testing.T) {
	for _, hasProposal := range []bool{false, true} {
		c := newTestCluster(t, Limits{})
		id := c.mustCall(&Request{Operation: newClosure("z0")}).Status.ID
		request := &Request{Operation: &EventsQuery{ID: id}}
		c.runFor(time.Second)
		for _, isIsolated := range []bool{false, true} {
			leader := c.waitForLeader()
			leader.isIsolated = isIsolated
			watch := leader.submitRequest(request)
			if hasProposal {
				leader.submitRequest(&Request{Operation: newClosure("z1")})
			}
			c.waitUntil("the watch has a response", func() bool { return len(watch.responses) > 0 })
			if first := watch.responses[0]; isIsolated {
				expectError(t, first.Err, NotLeader, "")
			} else {
				expectEqual(t, "initial events", true, first.Events.IsInitial)
			}
		}
	}
}

func TestFactsShareACommandWhileAnotherIsInFlight(t *testing.T) {
	c := newTestCluster(t, Limits{})
	id := c.mustCall(&Request{Operation: newPublish("site=s00,class=robot")}).Status.ID
	c.runFor(time.Second)
	leader := c.waitForLeader()
	before := leader.replica.leadership.lastProposal
	for _, robot := range allRobots {
		c.confirmDelivery(id, robot)
		leader.replica.Advance(leader.getTime())
	}
	c.runFor(time.Second)
	expectEqual(t, "commands", 2, leader.replica.leadership.lastProposal-before)
	expectEqual(t, "outcome", OutcomeComplete, c.mustCall(&Request{Operation: &StatusQuery{ID: id}}).Status.Outcome)
}

func TestProgressOfAnOrdinaryMessageIsCoalescedButNotItsOutcome(t *testing.T) {
	c := newTestCluster(t, Limits{})
	id := c.mustCall(&Request{Operation: newPublish("site=s00,class=robot")}).Status.ID
	watch, leader := c.callLeader(&Request{Operation: &EventsQuery{ID: id}}), c.waitForLeader()
	c.waitUntil("the watch starts", func() bool { return watch.getLast() != nil })
	commitReceipt := func(robot memberset.Index) {
		c.confirmDelivery(id, robot)
		c.waitUntil("the receipt is applied", func() bool { return !leader.replica.state.entries[0].progress.receipts.getPending().Contains(robot) })
	}
	commitReceipt(robot0)
	expectEqual(t, "pending right after the first receipt", 4, watch.getLast().Events.PendingCount)
	c.runFor(firstProgressDelay - progressInterval/2)
	commitReceipt(robot1)
	expectEqual(t, "pending right after the second receipt", 3, watch.getLast().Events.PendingCount)
	c.runFor(progressInterval)
	expectEqual(t, "pending after the interval", 2, watch.getLast().Events.PendingCount)
	commitReceipt(robot2)
	commitReceipt(robot3)
	expectEqual(t, "outcome", OutcomeComplete, watch.getLast().Events.Outcome)
}
