package ledger

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/audit"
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
	zoneQuery                  = &ClearanceQuery{Zone: "z0"}
	stateReader                = roster.ClassSettings{ZoneState: true}
)

func newZoneSettings(robot roster.ClassSettings) roster.Settings {
	return roster.Settings{RobotClasses: []string{"robot"}, PositionsNeverLapse: true, Classes: map[string]roster.ClassSettings{"robot": robot}}
}

func newGuaranteedClass(maxStaleness time.Duration) roster.ClassSettings {
	return roster.ClassSettings{ZoneState: true, StopGuarantee: &roster.StopGuarantee{MaxStaleness: maxStaleness, BrakingTime: time.Second}}
}

func newZoneCluster(t *testing.T, robot roster.ClassSettings) *testCluster {
	return startTestCluster(t, Limits{}, newZoneSettings(robot))
}

func (c *testCluster) closeZone(holder, payload string) (closureID string) {
	c.t.Helper()
	return c.mustCall(&Request{Caller: "door", Operation: &CloseZone{Zone: "z0", Holder: holder, Payload: ZonePayload{Data: []byte(payload)}}}).ClosureID
}

func newRelease(holder, closureID, payload string) *Request {
	return &Request{Caller: "door", Operation: &ReleaseZone{Zone: "z0", Holder: holder, ClosureID: closureID, Payload: ZonePayload{Data: []byte(payload)}}}
}

// listRetained returns the unexpired messages of sender that target member, oldest first.
func (c *testCluster) listRetained(sender message.Sender, member memberset.Index) []*entry {
	return slices.DeleteFunc(slices.Clone(c.waitForLeader().replica.state.entries), func(e *entry) bool {
		return e.header.Sender != sender || e.progress.isExpired() || !e.record.Targets.Contains(member)
	})
}

func (c *testCluster) findLatestMessage(sender message.Sender, member memberset.Index) *entry {
	c.t.Helper()
	retained := c.listRetained(sender, member)
	if len(retained) == 0 {
		c.t.Fatalf("no message of %s targets member %d", sender, member)
	}
	return retained[len(retained)-1]
}

func (c *testCluster) expectLatestMessage(sender message.Sender, member memberset.Index, expected string) {
	c.t.Helper()
	if c.findLatestMessage(sender, member).header.Digest != message.ComputeDigest([]byte(expected)) {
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
		c.mergeFact(newFact(c.findLatestMessage(sender, member).getID(), receipt.Delivered, incarnation, member))
	}
}

func (c *testCluster) restartRobot(member memberset.Index) {
	c.mustCall(&Request{Operation: &Register{Member: member, Nonce: 2, Expected: firstStart}})
}

const closedState, openState = `{"max_staleness_ms":2000,"closed":["z0"]}`, `{"max_staleness_ms":2000,"closed":[]}`

func TestZoneStaysClosedUntilItsLastHolderReleasesIt(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.expectClearance(zoneQuery, "open")
	first := c.closeZone("first", "")
	c.confirmOutsideZone(stateSender)
	c.expectClearance(zoneQuery, "robot-0:pending robot-2:pending")
	c.confirmLatestMessage(stateSender, 1, robot0, robot2)
	c.expectClearance(&ClearanceQuery{Zone: "z0", Level: LevelApplied}, "robot-0:not_applied robot-1:not_applied robot-2:not_applied robot-3:not_applied")
	replaced, second := c.closeZone("second", ""), c.closeZone("second", "")
	c.mustCall(newRelease("first", first, ""))
	expectError(t, c.callLeader(newRelease("second", replaced, "")).getLast().Err, PreconditionFailed, "closure_id")
	c.expectClearance(zoneQuery, "clear")
	c.expectLatestMessage(stateSender, robot0, closedState)
	c.mustCall(newRelease("second", second, ""))
	c.expectClearance(zoneQuery, "open")
	c.expectLatestMessage(stateSender, robot0, openState)
	c.confirmLatestMessage(stateSender, 1, robot0)
	c.closeZone("first", "")
	c.confirmOutsideZone(stateSender)
	c.expectClearance(zoneQuery, "robot-0:pending robot-2:pending")
	expectError(t, c.callLeader(&Request{Operation: &ClearanceQuery{Zone: "unknown"}}).getLast().Err, Invalid, "zone")
}

func TestOnlyItsTokenOrAnAdministratorChangesAClosure(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	release := newRelease("door", c.closeZone("door", ""), "")
	release.Caller = "other"
	expectError(t, c.callLeader(release).getLast().Err, Conflict, "holder")
	expectError(t, c.callLeader(&Request{Caller: "other", Operation: &CloseZone{Zone: "z0", Holder: "door"}}).getLast().Err, Conflict, "holder")
	expectError(t, c.callLeader(&Request{Operation: &Expire{ID: c.findLatestMessage(stateSender, robot0).getID()}}).getLast().Err, Conflict, "id")
	expectError(t, c.callLeader(&Request{Operation: newPublish("site=s00", func(p *Publish) { p.Sender = stateSender })}).getLast().Err, Invalid, "sender")
	release.Operation.(*ReleaseZone).IsAdministrator = true
	c.mustCall(release)
}

func TestDelayedCopyOfACloseChangesNothing(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	request := &Request{Nonce: 7, Caller: "door", Operation: &CloseZone{Zone: "z0", Holder: "door"}}
	id := c.mustCall(request).ClosureID
	c.mustCall(newRelease("door", id, ""))
	expectEqual(t, "ID of the copy", id, c.mustCall(request).ClosureID)
	c.expectClearance(zoneQuery, "open")
}

func TestRestartedAndEnrolledRobotsGetTheStateAgain(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.closeZone("door", "")
	c.confirmOutsideZone(stateSender)
	c.confirmLatestMessage(stateSender, 1, robot0, robot2)
	before := c.findLatestMessage(stateSender, robot0).getID()
	c.restartRobot(robot0)
	c.runFor(silenceTimeout)
	c.mergeFact(newFact(before, receipt.Delivered, 2, robot0))
	c.runFor(zoneBroadcastInterval)
	c.confirmLatestMessage(stateSender, 1, robot0)
	c.expectClearance(zoneQuery, "robot-0:restarted")
	c.confirmLatestMessage(stateSender, 2, robot0)
	c.expectClearance(zoneQuery, "clear")
	enrolled := c.mustCall(&Request{Operation: &Enroll{Name: "new", Class: "robot", PublicKey: identity.PublicKey{1}, Zones: []string{"z1"}}}).Member
	c.runFor(2 * zoneBroadcastInterval)
	c.expectLatestMessage(stateSender, enrolled.Index, closedState)
}

func TestLedgerIsNotCurrentPastAChangeThatARobotWasNotSent(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.runFor(time.Second)
	leader, heldStepCount := c.waitForLeader(), 0
	for range 5 {
		c.runFor(2*zoneBroadcastInterval + 7*stepDuration)
		id := c.closeZone("door", "")
		c.mustCall(newRelease("door", id, ""))
		releasedAt := leader.getTime()
		for c.findLatestMessage(stateSender, robot1).header.Digest != message.ComputeDigest([]byte(openState)) {
			heldStepCount++
			if leader.replica.CurrentAt() >= releasedAt || leader.getTime().Sub(releasedAt) > 2*zoneBroadcastInterval {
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
	expectEqual(t, "retained states", maxSupersededCount+len(current.zones.State.Messages), current.countRetainedMessages())
	c.expectLatestMessage(stateSender, robot0, closedState)
}

func TestRobotWithoutZoneStateNeedsThePayload(t *testing.T) {
	c := newZoneCluster(t, roster.ClassSettings{})
	bare := c.closeZone("bare", "")
	c.expectClearance(zoneQuery, "robot-0:unsupported robot-1:unsupported robot-2:unsupported robot-3:unsupported")
	door := c.closeZone("door", "closed")
	c.confirmOutsideZone(payloadSender)
	c.expectClearance(zoneQuery, "robot-0:pending robot-2:pending")
	c.confirmLatestMessage(payloadSender, 1, robot0, robot2)
	c.expectClearance(zoneQuery, "clear")
	before := c.findLatestMessage(payloadSender, robot0).getID()
	c.restartRobot(robot0)
	c.runFor(silenceTimeout)
	c.runFor(2 * zoneBroadcastInterval)
	c.mergeFact(newFact(before, receipt.Delivered, 2, robot0))
	c.expectClearance(zoneQuery, "robot-0:pending")
	c.confirmLatestMessage(payloadSender, 2, robot0)
	c.expectClearance(zoneQuery, "clear")
	c.mustCall(newRelease("door", door, "released"))
	c.expectLatestMessage(payloadSender, robot0, "closed")
	c.mustCall(newRelease("bare", bare, "open"))
	c.runFor(2 * zoneBroadcastInterval)
	c.expectLatestMessage(payloadSender, robot1, "open")
	expectEqual(t, "states", 0, len(c.listRetained(stateSender, robot0)))
}

// measureTimeUntilClear returns the time from now until a watch reports z0 as clear.
func (c *testCluster) measureTimeUntilClear() (time.Duration, *Clearance) {
	start := c.now
	log := c.callLeader(&Request{Operation: &ClearanceQuery{Zone: "z0", Watch: true}})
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
	c.connected = memberset.Of(robot2)
	c.closeZone("door", "")
	closedAt := c.now
	c.confirmLatestMessage(stateSender, 1, robot2)
	c.waitForLeader().cutPower()
	_, clearance := c.measureTimeUntilClear()
	expectDurationBetween(t, c.now.Sub(closedAt), 3060*time.Millisecond, 3120*time.Millisecond)
	expectEqual(t, "stopped", []BlockingRobot{{Name: "s00-robot-0", Index: robot0, Cause: CausePending}}, clearance.Stopped)
	c.mergeFact(newFact(c.findLatestMessage(stateSender, robot0).getID(), receipt.Refused, 1, robot0))
	c.expectClearance(zoneQuery, "robot-0:refused")
}

func TestChangedStopGuaranteeNeverAppliesEarly(t *testing.T) {
	c := newZoneCluster(t, newGuaranteedClass(10*time.Second))
	declare := func(class roster.ClassSettings) {
		c.mustCall(&Request{Operation: &SetSettings{Settings: newZoneSettings(class)}})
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
	c.restartRobot(robot0)
	c.restartRobot(robot2)
	expectClearAfter(11 * time.Second)
	expectClearAfter(2 * time.Second)
	c.closeZone("door", "")
	c.runFor(time.Minute)
	c.expectLatestMessage(stateSender, robot0, `{"max_staleness_ms":1000,"closed":["z0"]}`)
	c.expectLatestMessage(stateSender, robot1, `{"max_staleness_ms":10000,"closed":["z0"]}`)
	c.confirmOutsideZone(stateSender)
	declare(stateReader)
	c.expectClearance(zoneQuery, "robot-0:pending robot-2:pending")
}

func TestStopGuaranteeCoversARobotThatHasJustRestarted(t *testing.T) {
	c := newZoneCluster(t, newGuaranteedClass(2*time.Second))
	query := c.publishConfirmedClosure()
	c.closeZone("door", "")
	c.runStarts(query, 4*time.Second, firstStart)
	c.restartRobot(robot0)
	c.confirmLatestMessage(stateSender, 2, robot0)
	c.expectClearance(&ClearanceQuery{Zone: "z0", Watch: true}, "clear")
	expectEqual(t, "cause", CauseRestarted, c.mustCall(&Request{Operation: zoneQuery}).Clearance.Stopped[0].Cause)
}

func TestRemovedRobotIsStillSentTheState(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.mustCall(&Request{Operation: &Remove{Name: "s00-robot-1"}})
	c.closeZone("door", "")
	c.runFor(2 * zoneBroadcastInterval)
	c.expectLatestMessage(stateSender, robot1, closedState)
}

func TestNothingIsPublishedWhileWitnessesAreAwaited(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.runFor(time.Second)
	before := c.findLatestMessage(stateSender, robot0).getID()
	c.restartAll(0)
	c.closeZone("door", "")
	c.runFor(witnessTimeout / 2)
	expectEqual(t, "latest state", before, c.findLatestMessage(stateSender, robot0).getID())
	c.runFor(witnessTimeout)
	c.expectLatestMessage(stateSender, robot1, closedState)
}

func TestClearPeriodsAreAuditedWithoutAWatch(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	id := c.closeZone("door", "")
	c.confirmLatestMessage(stateSender, 1, robot0, robot2)
	c.runFor(addClockMargin(zonestate.DefaultMaxStaleness))
	c.mustCall(&Request{Operation: &SetPositions{Positions: map[string][]string{"s00-robot-1": {"z0"}}}})
	c.runFor(time.Second)
	c.confirmLatestMessage(stateSender, 1, robot1)
	c.mustCall(newRelease("door", id, ""))
	c.runFor(time.Second)
	kinds := []audit.Kind{audit.KindZoneClose, audit.KindZoneClear, audit.KindZoneClearEnd, audit.KindZoneClear, audit.KindZoneRelease, audit.KindZoneClearEnd}
	lines := c.exportAudit(c.nodes, kinds...)
	if !slices.EqualFunc(lines, kinds, func(line string, kind audit.Kind) bool { return slices.Contains(strings.Fields(line), kind.String()) }) {
		t.Fatalf("audit log has %q, expected %v", lines, kinds)
	}
}

func TestZonesSurviveASnapshotAndAColdStart(t *testing.T) {
	c := newZoneCluster(t, newGuaranteedClass(2*time.Second))
	for i := range 100 {
		c.mustCall(newRelease("door", c.closeZone("door", fmt.Sprint("closed ", i)), "open"))
	}
	c.closeZone("door", "closed")
	c.confirmOutsideZone(stateSender)
	c.confirmLatestMessage(stateSender, 1, robot0, robot2)
	original := c.waitForLeader().replica.state
	view := original.captureSnapshot()
	data := serializeView(t, view)
	decoded, err := restoreState(bytes.NewReader(data), stateConfig{siteName: "s00", observer: silentObserver{}, pages: memoryPages{}}, memoryPages{}, &messageView{})
	if err != nil {
		t.Fatal(err)
	}
	restored := decoded.finishRestore()
	expectEqual(t, "snapshot of the restored state", data, serializeView(t, restored.captureSnapshot()))
	expectEqual(t, "messages that expire by time", 0, len(restored.recent.expiries))
	clearance, _ := restored.readZoneClearance("z0", LevelDelivered, 0, 0)
	expectEqual(t, "restored clearance", "clear", describeClearance(clearance))
	c.closeZone("door", "changed")
	c.restartRobot(robot1)
	expectEqual(t, "snapshot after later changes", data, serializeView(t, view))
	c.runFor(2 * zoneBroadcastInterval)
	c.waitForKey(robot1)
	c.runFor(silenceTimeout)
	c.confirmLatestMessage(stateSender, 2, robot1)
	c.restartAll(72 * time.Hour)
	c.expectClearance(zoneQuery, "clear")
	expectEqual(t, "robots without a confirmation", 0, len(c.mustCall(&Request{Operation: zoneQuery}).Clearance.Stopped))
}

func TestRobotThatRefusedThePayloadBlocksFromAnywhere(t *testing.T) {
	c := newZoneCluster(t, roster.ClassSettings{})
	c.closeZone("door", "closed")
	c.confirmLatestMessage(payloadSender, 1, robot0, robot2)
	c.runFor(addClockMargin(zonestate.DefaultMaxStaleness))
	watch := c.callLeader(&Request{Operation: &ClearanceQuery{Zone: "z0", Watch: true}})
	expectEqual(t, "before the refusal", "clear", describeClearance(watch.getLast().Clearance))
	c.mergeFact(newFact(c.findLatestMessage(payloadSender, robot1).getID(), receipt.Refused, 1, robot1))
	expectEqual(t, "after the refusal", "robot-1:refused", describeClearance(watch.getLast().Clearance))
}

func TestFreshPositionsDoNotEndTheWaitForWitnesses(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.closeZone("door", "")
	c.confirmOutsideZone(stateSender)
	c.confirmLatestMessage(stateSender, 1, robot0, robot2)
	messageQuery := c.publishConfirmedClosure()
	c.mergeFact(newFact(messageQuery.ID, receipt.Delivered, 1, robot1, robot3))
	c.restartFromDisks(func(node *testNode) *store.MemFS { return node.disk.Clone() })
	c.mustCall(newReport("feed", getInitialPositions()))
	for _, query := range []ClearanceQuery{*zoneQuery, *messageQuery} {
		query.Watch = true
		c.expectClearance(&query, "positions_stale")
	}
}
