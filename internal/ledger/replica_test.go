package ledger

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/messagewatch"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func (c *testCluster) confirmDelivery(id message.ID, members ...memberset.Index) {
	leader := c.waitForLeader()
	leader.replica.MergeFacts(leader.getTime(), "s00", []receipt.Fact{ledgertest.NewFact(id, receipt.Delivered, 1, members...)}, true)
	leader.deadline = 0
}

// publishConfirmedClosure returns the query for a clear z0 whose closure is retained for a minute.
func (c *testCluster) publishConfirmedClosure() *protocol.ClearanceQuery {
	query := &protocol.ClearanceQuery{ID: c.mustCall(&protocol.Request{Operation: ledgertest.NewClosure("z0")}).Status.ID, Zone: "z0"}
	c.confirmDelivery(query.ID, ledgertest.Robot0, ledgertest.Robot2)
	c.runFor(100 * time.Millisecond)
	c.expectClearance(query, "clear")
	return query
}

func (c *testCluster) expectClearance(query *protocol.ClearanceQuery, expected string) {
	c.t.Helper()
	ledgertest.ExpectEqual(c.t, "clearance", expected, ledgertest.DescribeClearance(c.mustCall(&protocol.Request{Operation: query}).Clearance))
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
	c := newTestCluster(t, protocol.Limits{})
	request := &protocol.Request{Operation: ledgertest.NewPublish("class=robot", func(p *protocol.Publish) { p.IdempotencyKey = "key" })}
	accepted := c.mustCall(request).Status
	c.waitForLeader().cutPower()
	replayed := c.mustCall(request).Status
	if !replayed.Replayed || replayed.ID != accepted.ID {
		t.Fatalf("retry returned %+v, expected a replay of %s", replayed, accepted.ID)
	}
	leader := c.waitForLeader()
	ledgertest.ExpectEqual(t, "payload references", 1, leader.payloads[accepted.Digest])
	ledgertest.ExpectEqual(t, "feed", accepted.ID, leader.replica.Feed("s01").FindRecord(1).Header.GetID())
}

func TestIsolatedLeaderNeverAnswersClear(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	query := c.publishConfirmedClosure()
	watch := c.callLeader(&protocol.Request{Operation: &protocol.ClearanceQuery{ID: query.ID, Zone: "z0", Watch: true}})
	events := c.callLeader(&protocol.Request{Operation: &protocol.EventsQuery{ID: query.ID}})
	isolated := c.waitForLeader()
	isolated.isIsolated = true
	read, write := isolated.submitRequest(&protocol.Request{Operation: query}), isolated.submitRequest(&protocol.Request{Operation: ledgertest.NewClosure("z1")})
	c.mustCall(&protocol.Request{Operation: &protocol.SetPositions{Positions: map[string][]string{"s00-robot-1": {"z0"}}}})
	c.runFor(5 * time.Second)
	for _, log := range []*responseLog{read, write, watch, events} {
		ledgertest.ExpectError(t, log.getLast().Err, protocol.NotLeader, "")
	}
	ledgertest.ExpectEqual(t, "responses of the watch", 2, len(watch.responses))
	c.expectClearance(query, "robot-1:pending")
}

func TestWatchesFollowTheMessageUntilItIsPurged(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{History: time.Second})
	id := c.mustCall(&protocol.Request{Operation: ledgertest.NewClosure("z0")}).Status.ID
	events, outcomes := c.callLeader(&protocol.Request{Operation: &protocol.EventsQuery{ID: id}}), c.callLeader(&protocol.Request{Operation: &protocol.StatusQuery{ID: id, Watch: true, OutcomeOnly: true}})
	cancelled := c.callLeader(&protocol.Request{Operation: &protocol.StatusQuery{ID: id, Watch: true}})
	cancelled.cancel()
	for _, robot := range []memberset.Index{ledgertest.Robot0, ledgertest.Robot2} {
		c.confirmDelivery(id, robot)
		c.runFor(8 * stepDuration)
		ledgertest.ExpectEqual(t, "change", memberset.Of(robot), events.getLast().Events.Sites[0].Delivered)
	}
	ledgertest.ExpectEqual(t, "outcome", protocol.OutcomeComplete, outcomes.getLast().Status.Outcome)
	ledgertest.ExpectEqual(t, "response counts", []int{3, 2, 1}, []int{len(events.responses), len(outcomes.responses), len(cancelled.responses)})
	c.runFor(62 * time.Second)
	ledgertest.ExpectError(t, events.getLast().Err, protocol.Gone, "id")
	ledgertest.ExpectEqual(t, "open watches", 0, c.waitForLeader().replica.leadership.watches.Len())
}

func TestWatchCountIsBounded(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{MaxWatchCount: 1})
	request := &protocol.Request{Operation: &protocol.EventsQuery{ID: c.mustCall(&protocol.Request{Operation: ledgertest.NewClosure("z0")}).Status.ID}}
	first := c.callLeader(request)
	ledgertest.ExpectError(t, c.callLeader(request).getLast().Err, protocol.Overloaded, "")
	first.cancel()
	c.mustCall(request)
}

func TestClearanceWatchSendsHeartbeatsAndLapsesWithTheTTL(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	query := c.publishConfirmedClosure()
	query.Watch = true
	staleAt := c.now.Add(1100 * time.Millisecond)
	c.mustCall(&protocol.Request{Operation: &protocol.SetPositions{Positions: ledgertest.GetInitialPositions(), TTL: 1100 * time.Millisecond}})
	watch := c.callLeader(&protocol.Request{Operation: query})
	c.runFor(staleAt.Sub(c.now) - 10*time.Millisecond)
	last := watch.getLast().Clearance
	if len(watch.responses) != 5 || !last.Clear || !last.IsHeartbeat || last.ValidFor > protocol.ClearanceHeartbeatInterval {
		t.Fatalf("after %d responses the last is %+v, expected a heartbeat that ends with the TTL", len(watch.responses), last)
	}
	c.runFor(20 * time.Millisecond)
	ledgertest.ExpectEqual(t, "after the TTL", ledgertest.AllLapsed, ledgertest.DescribeClearance(watch.getLast().Clearance))
	c.mustCall(&protocol.Request{Operation: &protocol.SetPositions{Positions: ledgertest.GetInitialPositions()}})
	c.runFor(10 * time.Millisecond)
	ledgertest.ExpectEqual(t, "after a new report", "clear", ledgertest.DescribeClearance(watch.getLast().Clearance))
}

func TestLedgerTimeIgnoresWallClocksAcrossALeaderChange(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, time.Hour} {
		c := newTestCluster(t, protocol.Limits{})
		c.connected = memberset.Of(ledgertest.Robot0)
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
		ledgertest.ExpectEqual(t, "expired early", false, c.waitForLeader().replica.state.Entries[0].Progress.IsExpired())
		c.expectClearance(query, "expired")
		c.runFor(100 * time.Millisecond)
		ledgertest.ExpectEqual(t, "expired in time", true, c.mustCall(&protocol.Request{Operation: &protocol.StatusQuery{ID: query.ID}}).Status.Expired)
	}
}

func TestColdStartBeginsAnEpochAndRetentionIgnoresTheOutage(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	query := c.publishConfirmedClosure()
	c.restartAll(time.Minute)
	c.expectClearance(query, "clear")
	next := c.mustCall(&protocol.Request{Operation: ledgertest.NewPublish("class=robot")}).Status.ID.Serial
	if next.Epoch <= query.ID.Serial.Epoch || next.Sequence != 2 || c.waitForLeader().replica.Feed("s00").Base.Epoch != next.Epoch {
		t.Fatalf("serial %v does not continue %v in a new epoch", next, query.ID.Serial)
	}
	c.confirmDelivery(query.ID, ledgertest.Robot1)
	c.runFor(100 * time.Millisecond)
	ledgertest.ExpectEqual(t, "targets", protocol.Counts{Total: 4, Delivered: 3, Pending: 1}, c.mustCall(&protocol.Request{Operation: &protocol.StatusQuery{ID: query.ID}}).Status.Targets)
	c.runFor(time.Minute - core.WitnessTimeout)
	c.expectClearance(query, "expired")
}

func TestColdStartEndsTheTTLAndImmobilizationsWhateverTheWallClock(t *testing.T) {
	const outage = 40 * time.Second
	for _, skew := range []time.Duration{-time.Hour, -outage, 0, time.Hour} {
		c := newTestCluster(t, protocol.Limits{})
		query := c.publishConfirmedClosure()
		positions := ledgertest.GetInitialPositions()
		positions["s00-robot-1"] = []string{"z0"}
		c.mustCall(&protocol.Request{Operation: &protocol.SetPositions{Positions: positions, TTL: 30 * time.Second}})
		c.mustCall(&protocol.Request{Operation: &protocol.Immobilize{Name: "s00-robot-1", Reason: "wheels off", Duration: 30 * time.Second}})
		c.expectClearance(query, "clear")
		for _, node := range c.nodes {
			node.wallOffset = skew
		}
		c.restartAll(outage)
		c.waitForLeader()
		c.runFor(core.WitnessTimeout)
		c.expectClearance(query, ledgertest.AllLapsed)
		c.mustCall(&protocol.Request{Operation: &protocol.SetPositions{Positions: positions}})
		c.expectClearance(query, "robot-1:pending")
		c.mustCall(&protocol.Request{Operation: &protocol.SetPositions{Positions: map[string][]string{"s00-robot-1": {"z1"}}}})
		c.expectClearance(query, "clear")
	}
}

func TestIdleLedgerBarelyGrowsItsLog(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	c.mustCall(&protocol.Request{Operation: ledgertest.NewPublish("class=robot", func(p *protocol.Publish) { p.Retention = time.Hour })})
	lead := c.waitForLeader().replica.leadership
	before := lead.lastProposal
	c.runFor(100 * time.Second)
	ledgertest.ExpectEqual(t, "proposals", 4, lead.lastProposal-before)
}

func TestEmptyReplicaCatchesUpFromASnapshot(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	leader := c.waitForLeader()
	wiped := c.nodes[(slices.Index(c.nodes, leader)+1)%3]
	wiped.cutPower()
	payload := bytes.Repeat([]byte{1}, protocol.MaxInlinePayload)
	digest := message.ComputeDigest(payload)
	for range 800 {
		c.mustCall(&protocol.Request{Operation: ledgertest.NewPublish("class=robot", func(p *protocol.Publish) { p.Payload, p.Size, p.Digest = payload, protocol.MaxInlinePayload, digest })})
	}
	c.runFor(15 * time.Second)
	wiped.startReplica()
	c.runFor(5 * time.Second)
	ledgertest.ExpectEqual(t, "payload references", 800, wiped.payloads[digest])
	ledgertest.ExpectEqual(t, "state", ledgertest.SerializeView(t, leader.replica.state.CaptureSnapshot()), ledgertest.SerializeView(t, wiped.replica.state.CaptureSnapshot()))
}

func TestGatewayIsReplaced(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	c.connected = memberset.Of(ledgertest.Robot0)
	c.nodes[0].cutPower()
	c.runFor(3 * time.Second)
	ledgertest.ExpectError(t, c.callLeader(&protocol.Request{Operation: &protocol.Remove{Name: "s00-gateway-1"}}).getLast().Err, protocol.Conflict, "name")
	enrolled := c.mustCall(&protocol.Request{Operation: &protocol.Enroll{Name: "spare", Class: "gateway", Role: identity.Gateway, Address: netip.MustParseAddrPort("127.0.0.1:1")}})
	ledgertest.ExpectEqual(t, "index", ledgertest.Robot3+1, enrolled.Member.Index)
	c.addNode("spare")
	voters := []string{"s00-gateway-1", "s00-gateway-2", "spare"}
	c.mustCall(&protocol.Request{Operation: &protocol.SetVoters{Names: voters}})
	c.mustCall(&protocol.Request{Operation: &protocol.Remove{Name: "s00-gateway-0"}})
	c.runFor(10 * time.Second)
	ledgertest.ExpectEqual(t, "voters", voters, slices.Sorted(slices.Values(c.waitForLeader().replica.Voters())))
	c.nodes[1].cutPower()
	c.runFor(3 * time.Second)
	c.publishConfirmedClosure()
}

func TestForcedRecoveryContinuesOnTheSurvivor(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	query := c.publishConfirmedClosure()
	c.nodes[0].cutPower()
	c.nodes[1].cutPower()
	c.runFor(5 * time.Second)
	c.recoverSite(c.nodes[2])
	health := c.mustCall(&protocol.Request{Operation: &protocol.HealthQuery{}}).Health
	if health.Epoch <= query.ID.Serial.Epoch || len(health.Voters) != 1 || health.LapsedPositionCount != 4 || health.MessageCount != 2 {
		t.Fatalf("health after recovery is %+v", health)
	}
}

func TestGossipedRosterIsCommittedByWhicheverReplicaLeads(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	c.waitForLeader().cutPower()
	for _, node := range c.nodes {
		if node.replica != nil {
			node.replica.ImportRoster(node.getTime(), ledgertest.NewTestRoster("s01", 5).CloneNextVersion())
		}
	}
	c.waitForLeader()
	c.runFor(100 * time.Millisecond)
	c.mustCall(&protocol.Request{Operation: ledgertest.NewPublish("name=s01-robot-4")})
}

func TestPresenceAgesOut(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	c.waitForLeader().cutPower()
	leader := c.waitForLeader()
	leader.replica.ObservePresence(leader.getTime(), Presence{Relay: leader.name, Connected: memberset.Of(ledgertest.Robot0, 999), StorageFailed: memberset.Of(ledgertest.Robot0)})
	request := &protocol.Request{Operation: &protocol.MembersQuery{Indexes: memberset.Of(ledgertest.Robot0, ledgertest.Robot1, ledgertest.Robot2), PresenceOnly: true, Limit: 2}}
	page := c.mustCall(request).Members
	ledgertest.ExpectEqual(t, "connections", []protocol.Connection{protocol.Connected, protocol.ConnectionUnknown}, []protocol.Connection{page.Members[0].Connection, page.Members[1].Connection})
	ledgertest.ExpectEqual(t, "storage and next page", []bool{true, true}, []bool{page.Members[0].StorageFailed, page.Next == ledgertest.Robot2})
	c.runFor(presenceTimeout)
	aged := c.mustCall(request).Members.Members[0]
	ledgertest.ExpectEqual(t, "member", protocol.Member{Index: ledgertest.Robot0, Connection: protocol.Unreachable, Relay: leader.name, LastSeenAt: page.Members[0].LastSeenAt}, aged)
}

func TestWatchOfAPendingMessageStartsOnlyWithProofOfLeadership(t *testing.T) {
	for _, hasProposal := range []bool{false, true} {
		c := newTestCluster(t, protocol.Limits{})
		id := c.mustCall(&protocol.Request{Operation: ledgertest.NewClosure("z0")}).Status.ID
		request := &protocol.Request{Operation: &protocol.EventsQuery{ID: id}}
		c.runFor(time.Second)
		for _, isIsolated := range []bool{false, true} {
			leader := c.waitForLeader()
			leader.isIsolated = isIsolated
			watch := leader.submitRequest(request)
			if hasProposal {
				leader.submitRequest(&protocol.Request{Operation: ledgertest.NewClosure("z1")})
			}
			c.waitUntil("the watch has a response", func() bool { return len(watch.responses) > 0 })
			if first := watch.responses[0]; isIsolated {
				ledgertest.ExpectError(t, first.Err, protocol.NotLeader, "")
			} else {
				ledgertest.ExpectEqual(t, "initial events", true, first.Events.IsInitial)
			}
		}
	}
}

func TestFactsShareACommandWhileOthersAreInFlight(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	id := c.mustCall(&protocol.Request{Operation: ledgertest.NewPublish("site=s00,class=robot")}).Status.ID
	c.runFor(time.Second)
	leader := c.waitForLeader()
	before := leader.replica.leadership.lastProposal
	for _, robot := range ledgertest.AllRobots {
		c.confirmDelivery(id, robot)
		leader.replica.Advance(leader.getTime())
	}
	c.runFor(time.Second)
	ledgertest.ExpectEqual(t, "commands", maxUrgentProposalCount+1, leader.replica.leadership.lastProposal-before)
	ledgertest.ExpectEqual(t, "outcome", protocol.OutcomeComplete, c.mustCall(&protocol.Request{Operation: &protocol.StatusQuery{ID: id}}).Status.Outcome)
}

func TestProgressOfAnOrdinaryMessageIsCoalescedButNotItsOutcome(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	id := c.mustCall(&protocol.Request{Operation: ledgertest.NewPublish("site=s00,class=robot")}).Status.ID
	watch, leader := c.callLeader(&protocol.Request{Operation: &protocol.EventsQuery{ID: id}}), c.waitForLeader()
	c.waitUntil("the watch starts", func() bool { return watch.getLast() != nil })
	commitReceipt := func(robot memberset.Index) {
		c.confirmDelivery(id, robot)
		c.waitUntil("the receipt is applied", func() bool { return !leader.replica.state.Entries[0].Progress.Receipts.GetPending().Contains(robot) })
	}
	commitReceipt(ledgertest.Robot0)
	ledgertest.ExpectEqual(t, "pending right after the first receipt", 4, watch.getLast().Events.PendingCount)
	c.runFor(messagewatch.FirstProgressDelay - messagewatch.ProgressInterval/2)
	commitReceipt(ledgertest.Robot1)
	ledgertest.ExpectEqual(t, "pending right after the second receipt", 3, watch.getLast().Events.PendingCount)
	c.runFor(messagewatch.ProgressInterval)
	ledgertest.ExpectEqual(t, "pending after the interval", 2, watch.getLast().Events.PendingCount)
	commitReceipt(ledgertest.Robot2)
	commitReceipt(ledgertest.Robot3)
	ledgertest.ExpectEqual(t, "outcome", protocol.OutcomeComplete, watch.getLast().Events.Outcome)
}
