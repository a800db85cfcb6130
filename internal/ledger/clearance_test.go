package ledger

import (
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// describeClearance returns "clear", or the causes in the form "cause robot-0:cause".
func describeClearance(clearance *Clearance) string {
	parts := []string{string(clearance.Cause)}
	if clearance.Clear {
		parts = append(parts, "clear")
	}
	for _, robot := range clearance.Blocking {
		parts = append(parts, strings.TrimPrefix(robot.Name, "s00-")+":"+string(robot.Cause))
	}
	return strings.TrimSpace(strings.Join(parts, " "))
}

// readLateClearance reads the clearance of a message once every robot that lacks the message is stale.
func (f *fixture) readLateClearance(query *ClearanceQuery, upper upperTime) (*Clearance, *Error) {
	clearance, _, err := f.readClearance(query, f.appliedAt.Add(time.Hour), upper)
	return clearance, err
}

func (f *fixture) expectClearance(query ClearanceQuery, expected string) *Clearance {
	f.t.Helper()
	clearance, err := f.readLateClearance(&query, upperTime(f.elapsed))
	if err != nil {
		f.t.Fatalf("read clearance: %v", err)
	}
	expectEqual(f.t, "clearance", expected, describeClearance(clearance))
	return clearance
}

// newClearFixture returns a closure of z0 that both robots in the zone have confirmed.
func newClearFixture(t *testing.T) (*fixture, ClearanceQuery) {
	f := newFixture(t)
	query := ClearanceQuery{ID: f.mustPublish(newClosure("z0")), Zone: "z0"}
	f.expectClearance(query, "robot-0:pending robot-2:pending")
	f.mergeFacts("s00", newFact(query.ID, receipt.Delivered, 1, robot0, robot2))
	expectEqual(t, "total", 2, f.expectClearance(query, "clear").Total)
	return f, query
}

func TestClearanceFollowsPositions(t *testing.T) {
	f, query := newClearFixture(t)
	f.setPosition("s00-robot-1", "z1", "z0")
	f.expectClearance(query, "robot-1:pending")
	expectEqual(t, "outcome of the frozen set", OutcomeComplete, f.mustGetStatus(query.ID).Outcome)
	f.setPosition("s00-robot-1")
	f.expectClearance(query, "robot-1:unknown_position")
	f.setPosition("s00-robot-1", "z1")
	f.setPosition("s00-scanner")
	f.expectClearance(query, "clear")
}

func TestClearanceNeedsTheCurrentIncarnation(t *testing.T) {
	f, query := newClearFixture(t)
	register := func(nonce uint64, expected receipt.Incarnation) bool {
		return f.mustSubmit(&Request{Operation: &Register{Member: robot0, Nonce: nonce, Expected: expected}}).registered.Accepted
	}
	expectEqual(t, "repeat and stale registration", []bool{true, false}, []bool{register(1, 0), register(2, 0)})
	f.expectClearance(query, "clear")
	expectEqual(t, "new start, then a delayed old one", []bool{true, false}, []bool{register(2, firstStart), register(1, 0)})
	f.mergeFacts("s00", newFact(query.ID, receipt.Delivered, 2, robot0))
	f.advanceTime(silenceTimeout)
	f.grantKey(robot0, 0)
	for _, incarnation := range []receipt.Incarnation{0, 1, 3} {
		f.mergeFacts("s00", newFact(query.ID, receipt.Delivered, incarnation, robot0))
		f.expectClearance(query, "robot-0:restarted")
	}
	f.mergeFacts("s00", newFact(query.ID, receipt.Delivered, 2, robot0))
	f.expectClearance(query, "clear")
}

func TestClearanceAtLevelApplied(t *testing.T) {
	f, query := newClearFixture(t)
	query.Level = LevelApplied
	f.mergeFacts("s00", newFact(query.ID, receipt.Applied, 1, robot0))
	f.expectClearance(query, "robot-2:not_applied")
	f.mergeFacts("s00", newFact(query.ID, receipt.Applied, 1, robot2))
	f.expectClearance(query, "clear")
}

func TestClearanceIsBlockedByRemovedRefusedAndUntargetedRobots(t *testing.T) {
	f, query := newClearFixture(t)
	f.mustSubmit(&Request{Operation: &Remove{Name: "s00-robot-0"}})
	f.mustSubmit(&Request{Operation: &Enroll{Name: "s00-new", Class: "robot", Zones: []string{"z0"}}})
	f.mergeFacts("s00", newFact(query.ID, receipt.Refused, 1, robot1), newFact(query.ID, receipt.Delivered, 1, robot1))
	f.setPosition("s00-robot-1", "z0")
	f.expectClearance(query, "robot-0:removed robot-1:refused new:not_targeted")
	for _, name := range []string{"s00-robot-0", "s00-robot-1", "s00-new"} {
		f.setPosition(name, "z1")
	}
	f.expectClearance(query, "robot-0:removed robot-1:refused")
	for _, name := range []string{"s00-robot-0", "s00-robot-1"} {
		f.mustSubmit(&Request{Operation: &Remove{Name: name, IsOffSite: true}})
	}
	f.expectClearance(query, "clear")
}

func TestEnrollingANameAgainReplacesTheRemovedRobot(t *testing.T) {
	f, query := newClearFixture(t)
	f.mustSubmit(&Request{Operation: &Remove{Name: "s00-robot-0", IsOffSite: true}})
	f.mustSubmit(&Request{Operation: &Enroll{Name: "s00-robot-0", Class: "robot", PublicKey: identity.PublicKey{1}}})
	f.expectClearance(query, "robot-0:unknown_position")
	f.setPosition("s00-robot-0", "z1")
	f.expectClearance(query, "clear")
}

func TestClearanceNeedsTheLatestRetainedMessageOnTheZone(t *testing.T) {
	f, query := newClearFixture(t)
	f.expectClearance(ClearanceQuery{ID: query.ID, Zone: "empty"}, "subject_mismatch")
	f.expectClearance(ClearanceQuery{ID: f.mustPublish(newClosure("empty")), Zone: "empty"}, "clear")
	_, err := f.readLateClearance(&ClearanceQuery{ID: query.ID, Zone: "z9"}, 0)
	expectError(t, err, Invalid, "zone")

	f.elapsed = time.Minute - time.Millisecond
	expectEqual(t, "validity", time.Millisecond, f.expectClearance(query, "clear").ValidFor)
	f.elapsed = time.Minute
	f.expectClearance(query, "expired")
	expectEqual(t, "expiry is committed", false, f.mustGetStatus(query.ID).Expired)
	f.mustPublish(newClosure("z0"))
	f.expectClearance(query, "superseded")
}

func TestImmobilizationIsAuditedAndLimited(t *testing.T) {
	f, query := newClearFixture(t)
	f.setPosition("s00-robot-1")
	expectError(t, f.submitRequest(&Request{Operation: &Immobilize{Name: "s00-robot-1", Duration: time.Second}}).err, Invalid, "reason")
	f.mustSubmit(&Request{Caller: "alice", Operation: &Immobilize{Name: "s00-robot-1", Reason: "wheels off", Duration: time.Second}})
	expectEqual(t, "overrides", []Override{{Name: "s00-robot-1", Reason: "wheels off", Caller: "alice", Until: time.Unix(3601, 0)}},
		f.expectClearance(query, "clear").Overrides)
	f.elapsed += time.Second
	f.expectClearance(query, "robot-1:unknown_position")
}

func TestZoneDeclaredAfterItsClosureCanBecomeClear(t *testing.T) {
	f := newFixture(t)
	closure := newClosure("dock")
	closure.Require = "" // A selector cannot name the zone yet.
	query := ClearanceQuery{ID: f.mustPublish(closure), Zone: "dock"}
	f.mustSubmit(&Request{Operation: &DeclareZones{Zones: []string{"dock"}}})
	f.setPosition("s00-robot-0", "dock")
	f.mergeFacts("s00", newFact(query.ID, receipt.Delivered, 0, robot0))
	f.expectClearance(query, "robot-0:restarted")
	f.mergeFacts("s00", newFact(query.ID, receipt.Delivered, 1, robot0))
	f.expectClearance(query, "clear")
}

func TestForcedRecoveryInvalidatesPositionsAndSkipsIndexes(t *testing.T) {
	f, query := newClearFixture(t)
	f.recoverHistory(1)
	const epoch = 1 << 20
	f.stampAndApply(&command{Epoch: epoch})
	f.expectClearance(query, "history_lost robot-0:positions_stale robot-1:positions_stale robot-2:positions_stale robot-3:positions_stale")
	expectEqual(t, "feed epoch", epoch, f.findSite("s01").feed.Base.Epoch)
	expectEqual(t, "voters", []string{"s00-gateway-1"}, f.own.getRoster().ListVoterNames(nil))
	expectEqual(t, "serial", message.Serial{Epoch: epoch, Sequence: 2}, f.mustPublish(newPublish("class=robot")).Serial)
	f.mustSubmit(&Request{Operation: &Enroll{Name: "s00-new", Class: "scanner"}})
	if index, _ := f.own.getRoster().Find("s00-new"); index != robot3+1+256 || f.own.getRoster().Version <= history.Number(2).BaseRosterVersion() {
		t.Fatalf("index %d and roster version %d were not skipped ahead", index, f.own.getRoster().Version)
	}

	for _, name := range []string{"s00-robot-1", "s00-robot-2", "s00-robot-3"} {
		f.setPosition(name, "z1")
	}
	f.setPosition("s00-robot-0", "z0")
	f.expectClearance(query, "history_lost")
	query.ID = f.mustPublish(newClosure("z0"))
	f.mergeFacts("s00", newFact(query.ID, receipt.Delivered, 1, robot0))
	f.expectClearance(query, "clear")
}
