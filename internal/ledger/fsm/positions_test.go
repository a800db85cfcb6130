package fsm

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// newLapsingFixture is newClearFixture with default settings, in which a feed has just reported every position.
func newLapsingFixture(t *testing.T) (*fixture, protocol.ClearanceQuery) {
	f, query := newClearFixture(t)
	f.elapsed += time.Second
	f.enableLapsing()
	f.mustSubmit(ledgertest.NewReport("feed", ledgertest.GetInitialPositions()))
	return f, query
}

func TestPositionOfAnEnrollmentLapses(t *testing.T) {
	f, query := newLapsingFixture(t)
	f.mustSubmit(&protocol.Request{Caller: "feed", Operation: &protocol.Enroll{Name: "s00-new", Class: "robot", Zones: []string{"z1"}}})
	for _, expected := range []string{"clear", "positions_stale new:positions_stale"} {
		f.elapsed += protocol.DefaultPositionTTL / 2
		f.mustSubmit(ledgertest.NewReport("feed", ledgertest.GetInitialPositions()))
		f.expectClearance(query, expected)
	}
}

func TestRemovedRobotBlocksUntilItIsOffSite(t *testing.T) {
	f, query := newLapsingFixture(t)
	f.mustSubmit(&protocol.Request{Operation: &protocol.Remove{Name: "s00-robot-0"}})
	f.expectClearance(query, "robot-0:removed")
	f.mustSubmit(&protocol.Request{Operation: &protocol.Remove{Name: "s00-robot-0", IsOffSite: true}})
	f.expectClearance(query, "clear")
	f.setPosition("s00-robot-0", "z0")
	f.expectClearance(query, "robot-0:removed")
}

func TestImmobilizationEndsWhenTheRobotStartsOrChangesZone(t *testing.T) {
	for name, activity := range map[string]*protocol.Request{
		"start": {Operation: &protocol.Register{Member: ledgertest.Robot1, Nonce: 2, Expected: ledgertest.FirstStart}},
		"move":  ledgertest.NewReport("feed", map[string][]string{"s00-robot-1": {"z0", "z1"}}),
	} {
		t.Run(name, func(t *testing.T) {
			f, query := newLapsingFixture(t)
			f.setPosition("s00-robot-1", "z0")
			statement := &protocol.Request{Ticket: f.takeTicket(), Operation: &protocol.Immobilize{Name: "s00-robot-1", Reason: "battery removed", Duration: time.Hour}}
			f.mustSubmit(statement)
			f.setPosition("s00-robot-1", "z0")
			f.expectClearance(query, "clear")
			f.elapsed += time.Second
			f.mustSubmit(activity)
			f.grantKey(ledgertest.Robot1)
			f.expectClearance(query, "robot-1:pending")
			ledgertest.ExpectError(t, f.submitRequest(statement).Err, protocol.PreconditionFailed, protocol.TicketParameter)
		})
	}
}

func TestOnlyASafetyMessageAboutTheOwnSiteClearsAZone(t *testing.T) {
	for _, test := range []struct {
		priority              message.Priority
		to, require, expected string
	}{
		{message.Normal, "site=s00", "", "not_safety"},
		{message.Bulk, "site=s00", "", "not_safety"},
		{message.Safety, "site=s01", "", "wrong_site"},
		{message.Safety, "class=robot", "", "wrong_site"},
		{message.Safety, "class=robot", "site=s00", "clear"},
	} {
		f := newFixture(t)
		id := f.mustPublish(ledgertest.NewPublish(test.to, func(p *protocol.Publish) { p.Priority, p.Subject, p.Require = test.priority, "empty", test.require }))
		f.mergeFacts("s00", ledgertest.NewFact(id, receipt.Delivered, 1, ledgertest.AllRobots...))
		f.expectClearance(protocol.ClearanceQuery{ID: id, Zone: "empty"}, test.expected)
	}
}

func TestNameOfARemovedRobotIsNotEnrolledUntilItIsOffSite(t *testing.T) {
	f, query := newLapsingFixture(t)
	f.mustSubmit(&protocol.Request{Operation: &protocol.Remove{Name: "s00-robot-0"}})
	replacement := &protocol.Request{Operation: &protocol.Enroll{Name: "s00-robot-0", Class: "robot", PublicKey: [32]byte{1}, Zones: []string{"z1"}}}
	ledgertest.ExpectError(t, f.submitRequest(replacement).Err, protocol.Conflict, "name")
	f.expectClearance(query, "robot-0:removed")
	f.mustSubmit(&protocol.Request{Operation: &protocol.Remove{Name: "s00-robot-0", IsOffSite: true}})
	f.mustSubmit(replacement)
	f.expectClearance(query, "clear")
}

func TestRemovedRobotBlocksFromAnyZone(t *testing.T) {
	f, query := newLapsingFixture(t)
	f.mustSubmit(&protocol.Request{Operation: &protocol.Remove{Name: "s00-robot-1"}})
	f.expectClearance(query, "robot-1:removed")
	f.mustSubmit(&protocol.Request{Operation: &protocol.Remove{Name: "s00-robot-1", IsOffSite: true}})
	f.expectClearance(query, "clear")
}
