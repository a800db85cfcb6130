package fsm

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// readLateClearance reads the clearance of a message once every robot that lacks the message is stale.
func (f *fixture) readLateClearance(query *protocol.ClearanceQuery, upper ledgertime.Upper) (*protocol.Clearance, *protocol.Error) {
	clearance, _, err := f.ReadClearance(query, f.AppliedAt.Add(time.Hour), upper)
	return clearance, err
}

func (f *fixture) expectClearance(query protocol.ClearanceQuery, expected string) *protocol.Clearance {
	f.t.Helper()
	clearance, err := f.readLateClearance(&query, ledgertime.Upper(f.elapsed))
	if err != nil {
		f.t.Fatalf("read clearance: %v", err)
	}
	ledgertest.ExpectEqual(f.t, "clearance", expected, ledgertest.DescribeClearance(clearance))
	return clearance
}

// newClearFixture returns a closure of z0 that both robots in the zone have confirmed.
func newClearFixture(t *testing.T) (*fixture, protocol.ClearanceQuery) {
	f := newFixture(t)
	query := protocol.ClearanceQuery{ID: f.mustPublish(ledgertest.NewClosure("z0")), Zone: "z0"}
	f.expectClearance(query, "robot-0:pending robot-2:pending")
	f.mergeFacts("s00", ledgertest.NewFact(query.ID, receipt.Delivered, 1, ledgertest.Robot0, ledgertest.Robot2))
	ledgertest.ExpectEqual(t, "total", 2, f.expectClearance(query, "clear").Total)
	return f, query
}

func TestClearanceFollowsPositions(t *testing.T) {
	f, query := newClearFixture(t)
	f.setPosition("s00-robot-1", "z1", "z0")
	f.expectClearance(query, "robot-1:pending")
	ledgertest.ExpectEqual(t, "outcome of the frozen set", protocol.OutcomeComplete, f.mustGetStatus(query.ID).Outcome)
	f.setPosition("s00-robot-1")
	f.expectClearance(query, "robot-1:unknown_position")
	f.setPosition("s00-robot-1", "z1")
	f.setPosition("s00-scanner")
	f.expectClearance(query, "clear")
}

func TestClearanceNeedsTheCurrentIncarnation(t *testing.T) {
	f, query := newClearFixture(t)
	register := func(nonce uint64, expected receipt.Incarnation) bool {
		return f.mustSubmit(&protocol.Request{Operation: &protocol.Register{Member: ledgertest.Robot0, Nonce: nonce, Expected: expected}}).Registered.Accepted
	}
	ledgertest.ExpectEqual(t, "repeat and stale registration", []bool{true, false}, []bool{register(1, 0), register(2, 0)})
	f.expectClearance(query, "clear")
	ledgertest.ExpectEqual(t, "new start, then a delayed old one", []bool{true, false}, []bool{register(2, ledgertest.FirstStart), register(1, 0)})
	f.mergeFacts("s00", ledgertest.NewFact(query.ID, receipt.Delivered, 2, ledgertest.Robot0))
	f.advanceTime(protocol.SilenceTimeout)
	f.grantKey(ledgertest.Robot0)
	for _, incarnation := range []receipt.Incarnation{0, 1, 3} {
		f.mergeFacts("s00", ledgertest.NewFact(query.ID, receipt.Delivered, incarnation, ledgertest.Robot0))
		f.expectClearance(query, "robot-0:restarted")
	}
	f.mergeFacts("s00", ledgertest.NewFact(query.ID, receipt.Delivered, 2, ledgertest.Robot0))
	f.expectClearance(query, "clear")
}

func TestClearanceAtLevelApplied(t *testing.T) {
	f, query := newClearFixture(t)
	query.Level = protocol.LevelApplied
	f.mergeFacts("s00", ledgertest.NewFact(query.ID, receipt.Applied, 1, ledgertest.Robot0))
	f.expectClearance(query, "robot-2:not_applied")
	f.mergeFacts("s00", ledgertest.NewFact(query.ID, receipt.Applied, 1, ledgertest.Robot2))
	f.expectClearance(query, "clear")
}

func TestClearanceIsBlockedByRemovedRefusedAndUntargetedRobots(t *testing.T) {
	f, query := newClearFixture(t)
	f.mustSubmit(&protocol.Request{Operation: &protocol.Remove{Name: "s00-robot-0"}})
	f.mustSubmit(&protocol.Request{Operation: &protocol.Enroll{Name: "s00-new", Class: "robot", Zones: []string{"z0"}}})
	f.mergeFacts("s00", ledgertest.NewFact(query.ID, receipt.Refused, 1, ledgertest.Robot1), ledgertest.NewFact(query.ID, receipt.Delivered, 1, ledgertest.Robot1))
	f.setPosition("s00-robot-1", "z0")
	f.expectClearance(query, "robot-0:removed robot-1:refused new:not_targeted")
	for _, name := range []string{"s00-robot-0", "s00-robot-1", "s00-new"} {
		f.setPosition(name, "z1")
	}
	f.expectClearance(query, "robot-0:removed robot-1:refused")
	for _, name := range []string{"s00-robot-0", "s00-robot-1"} {
		f.mustSubmit(&protocol.Request{Operation: &protocol.Remove{Name: name, IsOffSite: true}})
	}
	f.expectClearance(query, "clear")
}

func TestEnrollingANameAgainReplacesTheRemovedRobot(t *testing.T) {
	f, query := newClearFixture(t)
	f.mustSubmit(&protocol.Request{Operation: &protocol.Remove{Name: "s00-robot-0", IsOffSite: true}})
	f.mustSubmit(&protocol.Request{Operation: &protocol.Enroll{Name: "s00-robot-0", Class: "robot", PublicKey: identity.PublicKey{1}}})
	f.expectClearance(query, "clear") // The new robot is parked until it has a position.
	f.setPosition("s00-robot-0", "z1")
	f.expectClearance(query, "clear")
	f.setPosition("s00-robot-0")
	f.expectClearance(query, "robot-0:unknown_position")
}

func TestClearanceNeedsTheLatestRetainedMessageOnTheZone(t *testing.T) {
	f, query := newClearFixture(t)
	f.expectClearance(protocol.ClearanceQuery{ID: query.ID, Zone: "empty"}, "subject_mismatch")
	f.expectClearance(protocol.ClearanceQuery{ID: f.mustPublish(ledgertest.NewClosure("empty")), Zone: "empty"}, "clear")
	_, err := f.readLateClearance(&protocol.ClearanceQuery{ID: query.ID, Zone: "z9"}, 0)
	ledgertest.ExpectError(t, err, protocol.Invalid, "zone")

	f.elapsed = time.Minute - time.Millisecond
	ledgertest.ExpectEqual(t, "validity", time.Millisecond, f.expectClearance(query, "clear").ValidFor)
	f.elapsed = time.Minute
	f.expectClearance(query, "expired")
	ledgertest.ExpectEqual(t, "expiry is committed", false, f.mustGetStatus(query.ID).Expired)
	f.mustPublish(ledgertest.NewClosure("z0"))
	f.expectClearance(query, "superseded")
}

func TestImmobilizationIsAuditedAndLimited(t *testing.T) {
	f, query := newClearFixture(t)
	f.setPosition("s00-robot-1")
	ledgertest.ExpectError(t, f.submitRequest(&protocol.Request{Operation: &protocol.Immobilize{Name: "s00-robot-1", Duration: time.Second}}).Err, protocol.Invalid, "reason")
	f.mustSubmit(&protocol.Request{Caller: "alice", Operation: &protocol.Immobilize{Name: "s00-robot-1", Reason: "wheels off", Duration: time.Second}})
	ledgertest.ExpectEqual(t, "overrides", []protocol.Override{{Name: "s00-robot-1", Reason: "wheels off", Caller: "alice", Until: time.Unix(3601, 0)}},
		f.expectClearance(query, "clear").Overrides)
	f.elapsed += time.Second
	f.expectClearance(query, "robot-1:unknown_position")
}

func TestZoneDeclaredAfterItsClosureCanBecomeClear(t *testing.T) {
	f := newFixture(t)
	closure := ledgertest.NewClosure("dock")
	closure.Require = "" // A selector cannot name the zone yet.
	query := protocol.ClearanceQuery{ID: f.mustPublish(closure), Zone: "dock"}
	f.mustSubmit(&protocol.Request{Operation: &protocol.DeclareZones{Zones: []string{"dock"}}})
	f.setPosition("s00-robot-0", "dock")
	f.mergeFacts("s00", ledgertest.NewFact(query.ID, receipt.Delivered, 0, ledgertest.Robot0))
	f.expectClearance(query, "positions_stale robot-0:restarted robot-1:positions_stale robot-2:positions_stale robot-3:positions_stale")
	for _, name := range []string{"s00-robot-1", "s00-robot-2", "s00-robot-3"} {
		f.setPosition(name, "z1")
	}
	f.expectClearance(query, "robot-0:restarted")
	f.mergeFacts("s00", ledgertest.NewFact(query.ID, receipt.Delivered, 1, ledgertest.Robot0))
	f.expectClearance(query, "clear")
}

func TestForcedRecoveryInvalidatesPositionsAndSkipsIndexes(t *testing.T) {
	f, query := newClearFixture(t)
	f.recoverHistory(1)
	const epoch = 1 << 20
	f.stampAndApply(&Command{Epoch: epoch})
	f.expectClearance(query, "history_lost robot-0:positions_stale robot-1:positions_stale robot-2:positions_stale robot-3:positions_stale")
	ledgertest.ExpectEqual(t, "feed epoch", epoch, f.FindSite("s01").Feed.Base.Epoch)
	ledgertest.ExpectEqual(t, "voters", []string{"s00-gateway-1"}, f.Own.GetRoster().ListVoterNames(nil))
	ledgertest.ExpectEqual(t, "serial", message.Serial{Epoch: epoch, Sequence: 2}, f.mustPublish(ledgertest.NewPublish("class=robot")).Serial)
	f.mustSubmit(&protocol.Request{Operation: &protocol.Enroll{Name: "s00-new", Class: "scanner"}})
	if index, _ := f.Own.GetRoster().Find("s00-new"); index != ledgertest.Robot3+1+256 || f.Own.GetRoster().Version <= history.Number(2).BaseRosterVersion() {
		t.Fatalf("index %d and roster version %d were not skipped ahead", index, f.Own.GetRoster().Version)
	}

	for _, name := range []string{"s00-robot-1", "s00-robot-2", "s00-robot-3"} {
		f.setPosition(name, "z1")
	}
	f.setPosition("s00-robot-0", "z0")
	f.expectClearance(query, "history_lost")
	query.ID = f.mustPublish(ledgertest.NewClosure("z0"))
	f.mergeFacts("s00", ledgertest.NewFact(query.ID, receipt.Delivered, 1, ledgertest.Robot0))
	f.expectClearance(query, "clear")
}
