package ledger

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/fsm/zones"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/zonestate"
	"github.com/kernwick/kernwick/internal/storage/store"
)

var (
	stateSender, payloadSender = zonestate.GetStateSender("s00"), zonestate.GetPayloadSender("s00")
	zoneQuery                  = &protocol.ClearanceQuery{Zone: "z0"}
	// presentCapabilities are those of a node for which no door waits longer than the default max_staleness.
	presentCapabilities = identity.Capabilities{HasStatusLimit: true}
	stateReader         = roster.ClassSettings{ZoneState: true}
)

func newGuaranteedClass(maxStaleness time.Duration) roster.ClassSettings {
	return roster.ClassSettings{ZoneState: true, StopGuarantee: &roster.StopGuarantee{MaxStaleness: maxStaleness, BrakingTime: time.Second}}
}

func newZoneCluster(t *testing.T, robot roster.ClassSettings) *testCluster {
	return startTestCluster(t, protocol.Limits{}, ledgertest.NewZoneSettings(robot))
}

func (c *testCluster) closeZone(holder, payload string) (closureID string) {
	c.t.Helper()
	return c.mustCall(&protocol.Request{Caller: "door", Operation: &protocol.CloseZone{Zone: "z0", Holder: holder, Payload: protocol.ZonePayload{Data: []byte(payload)}}}).ClosureID
}

func newRelease(holder, closureID, payload string) *protocol.Request {
	return &protocol.Request{Caller: "door", Operation: &protocol.ReleaseZone{Zone: "z0", Holder: holder, ClosureID: closureID, Payload: protocol.ZonePayload{Data: []byte(payload)}}}
}

// listRetained returns the unexpired messages of sender that target member, oldest first.
func (c *testCluster) listRetained(sender message.Sender, member memberset.Index) []*messages.Entry {
	return slices.DeleteFunc(slices.Clone(c.waitForLeader().replica.state.Entries), func(e *messages.Entry) bool {
		return e.Header.Sender != sender || e.Progress.IsExpired() || !e.Record.Targets.Contains(member)
	})
}

func (c *testCluster) findLatestMessage(sender message.Sender, member memberset.Index) *messages.Entry {
	c.t.Helper()
	retained := c.listRetained(sender, member)
	if len(retained) == 0 {
		c.t.Fatalf("no message of %s targets member %d", sender, member)
	}
	return retained[len(retained)-1]
}

func (c *testCluster) expectLatestMessage(sender message.Sender, member memberset.Index, expected string) {
	c.t.Helper()
	if c.findLatestMessage(sender, member).Header.Digest != message.ComputeDigest([]byte(expected)) {
		c.t.Fatalf("the latest message of %s to member %d is not %s", sender, member, expected)
	}
}

func (c *testCluster) mergeFact(fact receipt.Fact) {
	leader := c.waitForLeader()
	leader.replica.MergeFacts(leader.getTime(), "s00", []receipt.Fact{fact}, true)
	leader.deadline = 0
	c.runFor(20 * time.Millisecond)
}

func (c *testCluster) confirmLatestMessage(sender message.Sender, incarnation receipt.Incarnation, members ...memberset.Index) {
	for _, member := range members {
		c.mergeFact(ledgertest.NewFact(c.findLatestMessage(sender, member).GetID(), receipt.Delivered, incarnation, member))
	}
}

func (c *testCluster) restartRobot(member memberset.Index) {
	c.mustCall(&protocol.Request{Operation: &protocol.Register{Member: member, Nonce: 2, Expected: ledgertest.FirstStart, Capabilities: presentCapabilities}})
}

const closedState, openState = `{"max_staleness_ms":2000,"closed":["z0"]}`, `{"max_staleness_ms":2000,"closed":[]}`

func TestZoneStaysClosedUntilItsLastHolderReleasesIt(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.expectClearance(zoneQuery, "open")
	first := c.closeZone("first", "")
	c.confirmOutsideZone(stateSender)
	c.expectClearance(zoneQuery, "robot-0:pending robot-2:pending")
	c.confirmLatestMessage(stateSender, 1, ledgertest.Robot0, ledgertest.Robot2)
	c.expectClearance(&protocol.ClearanceQuery{Zone: "z0", Level: protocol.LevelApplied}, "robot-0:not_applied robot-1:not_applied robot-2:not_applied robot-3:not_applied")
	replaced, second := c.closeZone("second", ""), c.closeZone("second", "")
	c.mustCall(newRelease("first", first, ""))
	ledgertest.ExpectError(t, c.callLeader(newRelease("second", replaced, "")).getLast().Err, protocol.PreconditionFailed, "closure_id")
	c.expectClearance(zoneQuery, "clear")
	c.expectLatestMessage(stateSender, ledgertest.Robot0, closedState)
	c.mustCall(newRelease("second", second, ""))
	c.expectClearance(zoneQuery, "open")
	c.expectLatestMessage(stateSender, ledgertest.Robot0, openState)
	c.confirmLatestMessage(stateSender, 1, ledgertest.Robot0)
	c.closeZone("first", "")
	c.confirmOutsideZone(stateSender)
	c.expectClearance(zoneQuery, "robot-0:pending robot-2:pending")
	ledgertest.ExpectError(t, c.callLeader(&protocol.Request{Operation: &protocol.ClearanceQuery{Zone: "unknown"}}).getLast().Err, protocol.Invalid, "zone")
}

func TestOnlyItsTokenOrAnAdministratorChangesAClosure(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	release := newRelease("door", c.closeZone("door", ""), "")
	release.Caller = "other"
	ledgertest.ExpectError(t, c.callLeader(release).getLast().Err, protocol.Conflict, "holder")
	ledgertest.ExpectError(t, c.callLeader(&protocol.Request{Caller: "other", Operation: &protocol.CloseZone{Zone: "z0", Holder: "door"}}).getLast().Err, protocol.Conflict, "holder")
	ledgertest.ExpectError(t, c.callLeader(&protocol.Request{Operation: &protocol.Expire{ID: c.findLatestMessage(stateSender, ledgertest.Robot0).GetID()}}).getLast().Err, protocol.Conflict, "id")
	ledgertest.ExpectError(t, c.callLeader(&protocol.Request{Operation: ledgertest.NewPublish("site=s00", func(p *protocol.Publish) { p.Sender = stateSender })}).getLast().Err, protocol.Invalid, "sender")
	release.Operation.(*protocol.ReleaseZone).IsAdministrator = true
	c.mustCall(release)
}

func TestDelayedCopyOfACloseChangesNothing(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	request := &protocol.Request{Nonce: 7, Caller: "door", Operation: &protocol.CloseZone{Zone: "z0", Holder: "door"}}
	id := c.mustCall(request).ClosureID
	c.mustCall(newRelease("door", id, ""))
	ledgertest.ExpectEqual(t, "ID of the copy", id, c.mustCall(request).ClosureID)
	c.expectClearance(zoneQuery, "open")
}

func TestRestartedAndEnrolledRobotsGetTheStateAgain(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.closeZone("door", "")
	c.confirmOutsideZone(stateSender)
	c.confirmLatestMessage(stateSender, 1, ledgertest.Robot0, ledgertest.Robot2)
	before := c.findLatestMessage(stateSender, ledgertest.Robot0).GetID()
	c.restartRobot(ledgertest.Robot0)
	c.runFor(protocol.SilenceTimeout)
	c.mergeFact(ledgertest.NewFact(before, receipt.Delivered, 2, ledgertest.Robot0))
	c.runFor(zones.ZoneBroadcastInterval)
	c.confirmLatestMessage(stateSender, 1, ledgertest.Robot0)
	c.expectClearance(zoneQuery, "robot-0:restarted")
	c.confirmLatestMessage(stateSender, 2, ledgertest.Robot0)
	c.expectClearance(zoneQuery, "clear")
	enrolled := c.mustCall(&protocol.Request{Operation: &protocol.Enroll{Name: "new", Class: "robot", PublicKey: identity.PublicKey{1}, Zones: []string{"z1"}}}).Member
	c.runFor(2 * zones.ZoneBroadcastInterval)
	c.expectLatestMessage(stateSender, enrolled.Index, closedState)
}

func TestLedgerIsNotCurrentPastAChangeThatARobotWasNotSent(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.runFor(time.Second)
	leader, heldStepCount := c.waitForLeader(), 0
	for range 5 {
		c.runFor(2*zones.ZoneBroadcastInterval + 7*stepDuration)
		id := c.closeZone("door", "")
		c.mustCall(newRelease("door", id, ""))
		releasedAt := leader.getTime()
		for c.findLatestMessage(stateSender, ledgertest.Robot1).Header.Digest != message.ComputeDigest([]byte(openState)) {
			heldStepCount++
			if leader.replica.CurrentAt() >= releasedAt || leader.getTime().Sub(releasedAt) > 2*zones.ZoneBroadcastInterval {
				t.Fatalf("the ledger is current at %d, and a change from before %d is not published at %d", leader.replica.CurrentAt(), releasedAt, leader.getTime())
			}
			c.runStep()
		}
		c.waitUntil("the ledger is current again", func() bool { return leader.replica.CurrentAt() > releasedAt })
	}
	if heldStepCount == 0 {
		t.Fatal("no change was coalesced")
	}
}

func TestAbsentRobotHasABoundedBacklog(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	for range 200 {
		c.mustCall(newRelease("door", c.closeZone("door", ""), ""))
	}
	c.closeZone("door", "")
	c.runFor(time.Minute)
	current := c.waitForLeader().replica.state
	ledgertest.ExpectEqual(t, "retained states", zones.MaxSupersededCount+len(current.Zones.State.Messages), current.CountRetainedMessages())
	c.expectLatestMessage(stateSender, ledgertest.Robot0, closedState)
}

func TestRobotWithoutZoneStateNeedsThePayload(t *testing.T) {
	c := newZoneCluster(t, roster.ClassSettings{})
	bare := c.closeZone("bare", "")
	c.expectClearance(zoneQuery, "robot-0:unsupported robot-1:unsupported robot-2:unsupported robot-3:unsupported")
	door := c.closeZone("door", "closed")
	c.confirmOutsideZone(payloadSender)
	c.expectClearance(zoneQuery, "robot-0:pending robot-2:pending")
	c.confirmLatestMessage(payloadSender, 1, ledgertest.Robot0, ledgertest.Robot2)
	c.expectClearance(zoneQuery, "clear")
	before := c.findLatestMessage(payloadSender, ledgertest.Robot0).GetID()
	c.restartRobot(ledgertest.Robot0)
	c.runFor(protocol.SilenceTimeout)
	c.runFor(2 * zones.ZoneBroadcastInterval)
	c.mergeFact(ledgertest.NewFact(before, receipt.Delivered, 2, ledgertest.Robot0))
	c.expectClearance(zoneQuery, "robot-0:pending")
	c.confirmLatestMessage(payloadSender, 2, ledgertest.Robot0)
	c.expectClearance(zoneQuery, "clear")
	c.mustCall(newRelease("door", door, "released"))
	c.expectLatestMessage(payloadSender, ledgertest.Robot0, "closed")
	c.mustCall(newRelease("bare", bare, "open"))
	c.runFor(2 * zones.ZoneBroadcastInterval)
	c.expectLatestMessage(payloadSender, ledgertest.Robot1, "open")
	ledgertest.ExpectEqual(t, "states", 0, len(c.listRetained(stateSender, ledgertest.Robot0)))
}

// measureTimeUntilClear returns the time from now until a watch reports z0 as clear.
func (c *testCluster) measureTimeUntilClear() (time.Duration, *protocol.Clearance) {
	start := c.now
	log := c.callLeader(&protocol.Request{Operation: &protocol.ClearanceQuery{Zone: "z0", Watch: true}})
	c.waitUntil("the zone is clear", func() bool { return log.getLast().Clearance.Clear })
	return c.now.Sub(start), log.getLast().Clearance
}

func expectDurationBetween(t *testing.T, actual, minimum, maximum time.Duration) {
	t.Helper()
	if actual < minimum || actual > maximum {
		t.Fatalf("the zone was clear after %s, expected %s to %s", actual, minimum, maximum)
	}
}

func TestStopGuaranteeCountsFromTheCommit(t *testing.T) {
	c := newZoneCluster(t, newGuaranteedClass(2*time.Second))
	c.connected = memberset.Of(ledgertest.Robot2)
	c.closeZone("door", "")
	closedAt := c.now
	c.confirmLatestMessage(stateSender, 1, ledgertest.Robot2)
	c.waitForLeader().cutPower()
	_, clearance := c.measureTimeUntilClear()
	expectDurationBetween(t, c.now.Sub(closedAt), 3060*time.Millisecond, 3120*time.Millisecond)
	ledgertest.ExpectEqual(t, "stopped", []protocol.BlockingRobot{{Name: "s00-robot-0", Index: ledgertest.Robot0, Cause: protocol.CausePending}}, clearance.Stopped)
	c.mergeFact(ledgertest.NewFact(c.findLatestMessage(stateSender, ledgertest.Robot0).GetID(), receipt.Refused, 1, ledgertest.Robot0))
	c.expectClearance(zoneQuery, "robot-0:refused")
}

func TestChangedStopGuaranteeNeverAppliesEarly(t *testing.T) {
	c := newZoneCluster(t, newGuaranteedClass(10*time.Second))
	declare := func(class roster.ClassSettings) {
		c.mustCall(&protocol.Request{Operation: &protocol.SetSettings{Settings: ledgertest.NewZoneSettings(class)}})
	}
	expectClearAfter := func(minimum time.Duration) {
		t.Helper()
		id, closedAt := c.closeZone("door", ""), c.now
		c.confirmOutsideZone(stateSender)
		c.measureTimeUntilClear()
		expectDurationBetween(t, c.now.Sub(closedAt), minimum, minimum+300*time.Millisecond)
		c.mustCall(newRelease("door", id, ""))
	}
	declare(newGuaranteedClass(time.Second))
	expectClearAfter(11 * time.Second)
	c.restartRobot(ledgertest.Robot0)
	c.restartRobot(ledgertest.Robot2)
	expectClearAfter(11 * time.Second)
	expectClearAfter(2 * time.Second)
	c.closeZone("door", "")
	c.runFor(time.Minute)
	c.expectLatestMessage(stateSender, ledgertest.Robot0, `{"max_staleness_ms":1000,"closed":["z0"]}`)
	c.expectLatestMessage(stateSender, ledgertest.Robot1, `{"max_staleness_ms":10000,"closed":["z0"]}`)
	c.confirmOutsideZone(stateSender)
	declare(stateReader)
	c.expectClearance(zoneQuery, "robot-0:pending robot-2:pending")
}

func TestStopGuaranteeCoversARobotThatHasJustRestarted(t *testing.T) {
	c := newZoneCluster(t, newGuaranteedClass(2*time.Second))
	query := c.publishConfirmedClosure()
	c.closeZone("door", "")
	c.runStarts(query, 4*time.Second, ledgertest.FirstStart)
	c.restartRobot(ledgertest.Robot0)
	c.confirmLatestMessage(stateSender, 2, ledgertest.Robot0)
	c.expectClearance(&protocol.ClearanceQuery{Zone: "z0", Watch: true}, "clear")
	ledgertest.ExpectEqual(t, "cause", protocol.CauseRestarted, c.mustCall(&protocol.Request{Operation: zoneQuery}).Clearance.Stopped[0].Cause)
}

func TestRemovedRobotIsStillSentTheState(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.mustCall(&protocol.Request{Operation: &protocol.Remove{Name: "s00-robot-1"}})
	c.closeZone("door", "")
	c.runFor(2 * zones.ZoneBroadcastInterval)
	c.expectLatestMessage(stateSender, ledgertest.Robot1, closedState)
}

func TestNothingIsPublishedWhileWitnessesAreAwaited(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.runFor(time.Second)
	before := c.findLatestMessage(stateSender, ledgertest.Robot0).GetID()
	c.restartAll(0)
	c.closeZone("door", "")
	c.runFor(core.WitnessTimeout / 2)
	ledgertest.ExpectEqual(t, "latest state", before, c.findLatestMessage(stateSender, ledgertest.Robot0).GetID())
	c.runFor(core.WitnessTimeout)
	c.expectLatestMessage(stateSender, ledgertest.Robot1, closedState)
}

func TestClearPeriodsAreAuditedWithoutAWatch(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	id := c.closeZone("door", "")
	c.confirmLatestMessage(stateSender, 1, ledgertest.Robot0, ledgertest.Robot2)
	c.runFor(ledgertime.AddClockMargin(zonestate.DefaultMaxStaleness))
	c.mustCall(&protocol.Request{Operation: &protocol.SetPositions{Positions: map[string][]string{"s00-robot-1": {"z0"}}}})
	c.runFor(time.Second)
	c.confirmLatestMessage(stateSender, 1, ledgertest.Robot1)
	c.mustCall(newRelease("door", id, ""))
	c.runFor(time.Second)
	kinds := []audit.Kind{audit.KindZoneClose, audit.KindZoneClear, audit.KindZoneClearEnd, audit.KindZoneClear, audit.KindZoneRelease, audit.KindZoneClearEnd}
	lines := c.exportAudit(c.nodes, kinds...)
	if !slices.EqualFunc(lines, kinds, func(line string, kind audit.Kind) bool { return slices.Contains(strings.Fields(line), kind.String()) }) {
		t.Fatalf("audit log has %q, expected %v", lines, kinds)
	}
}

func TestZonesSurviveASnapshotAndAColdStart(t *testing.T) {
	testtier.SkipUnlessLong(t)
	c := newZoneCluster(t, newGuaranteedClass(2*time.Second))
	for i := range 100 {
		c.mustCall(newRelease("door", c.closeZone("door", fmt.Sprint("closed ", i)), "open"))
	}
	c.closeZone("door", "closed")
	c.confirmOutsideZone(stateSender)
	c.confirmLatestMessage(stateSender, 1, ledgertest.Robot0, ledgertest.Robot2)
	original := c.waitForLeader().replica.state
	view := original.CaptureSnapshot()
	data := ledgertest.SerializeView(t, view)
	decoded, err := fsm.RestoreState(bytes.NewReader(data), fsm.Config{SiteName: "s00", Observer: fsm.SilentObserver{}, Pages: ledgertest.MemoryPages{}}, ledgertest.MemoryPages{}, &messages.View{})
	if err != nil {
		t.Fatal(err)
	}
	restored := decoded.FinishRestore()
	ledgertest.ExpectEqual(t, "snapshot of the restored state", data, ledgertest.SerializeView(t, restored.CaptureSnapshot()))
	ledgertest.ExpectEqual(t, "messages that expire by time", 0, len(restored.Recent.Expiries))
	clearance, _ := restored.ReadZoneClearance("z0", protocol.LevelDelivered, 0, 0, nil)
	ledgertest.ExpectEqual(t, "restored clearance", "clear", ledgertest.DescribeClearance(clearance))
	c.closeZone("door", "changed")
	c.restartRobot(ledgertest.Robot1)
	ledgertest.ExpectEqual(t, "snapshot after later changes", data, ledgertest.SerializeView(t, view))
	c.runFor(2 * zones.ZoneBroadcastInterval)
	c.waitForKey(ledgertest.Robot1)
	c.runFor(protocol.SilenceTimeout)
	c.confirmLatestMessage(stateSender, 2, ledgertest.Robot1)
	c.restartAll(72 * time.Hour)
	c.expectClearance(zoneQuery, "clear")
	ledgertest.ExpectEqual(t, "robots without a confirmation", 0, len(c.mustCall(&protocol.Request{Operation: zoneQuery}).Clearance.Stopped))
}

func TestRobotThatRefusedThePayloadBlocksFromAnywhere(t *testing.T) {
	c := newZoneCluster(t, roster.ClassSettings{})
	c.closeZone("door", "closed")
	c.confirmLatestMessage(payloadSender, 1, ledgertest.Robot0, ledgertest.Robot2)
	c.runFor(ledgertime.AddClockMargin(zonestate.DefaultMaxStaleness))
	watch := c.callLeader(&protocol.Request{Operation: &protocol.ClearanceQuery{Zone: "z0", Watch: true}})
	ledgertest.ExpectEqual(t, "before the refusal", "clear", ledgertest.DescribeClearance(watch.getLast().Clearance))
	c.mergeFact(ledgertest.NewFact(c.findLatestMessage(payloadSender, ledgertest.Robot1).GetID(), receipt.Refused, 1, ledgertest.Robot1))
	ledgertest.ExpectEqual(t, "after the refusal", "robot-1:refused", ledgertest.DescribeClearance(watch.getLast().Clearance))
}

func TestFreshPositionsDoNotEndTheWaitForWitnesses(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.closeZone("door", "")
	c.confirmOutsideZone(stateSender)
	c.confirmLatestMessage(stateSender, 1, ledgertest.Robot0, ledgertest.Robot2)
	messageQuery := c.publishConfirmedClosure()
	c.mergeFact(ledgertest.NewFact(messageQuery.ID, receipt.Delivered, 1, ledgertest.Robot1, ledgertest.Robot3))
	c.restartFromDisks(func(node *testNode) *store.MemFS { return node.disk.Clone() })
	c.mustCall(ledgertest.NewReport("feed", ledgertest.GetInitialPositions()))
	for _, query := range []protocol.ClearanceQuery{*zoneQuery, *messageQuery} {
		query.Watch = true
		c.expectClearance(&query, "positions_stale")
	}
}
