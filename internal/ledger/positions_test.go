package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// newLapsingFixture is newClearFixture with default settings, in which a feed has just reported every position.
func newLapsingFixture(t *testing.T) (*fixture, ClearanceQuery) {
	f, query := newClearFixture(t)
	f.elapsed += time.Second
	f.enableLapsing()
	f.mustSubmit(newReport("feed", getInitialPositions()))
	return f, query
}

func newReport(caller string, positions map[string][]string) *Request {
	return &Request{Caller: caller, Operation: &SetPositions{Positions: positions}}
}

func TestInitialPositionsClearNoZone(t *testing.T) {
	c := startTestCluster(t, Limits{}, roster.Settings{RobotClasses: []string{"robot"}})
	query := &ClearanceQuery{ID: c.mustCall(&Request{Operation: newClosure("empty")}).Status.ID, Zone: "empty"}
	c.expectClearance(query, allLapsed)
	expectEqual(t, "lapsed robots", 4, len(c.mustCall(newReport("feed", nil)).Lapsed))
	c.expectClearance(query, allLapsed)
	c.mustCall(&Request{Operation: &SetSettings{Settings: c.getHealth().Settings, PositionsNeverLapse: new(true)}})
	c.runFor(2 * DefaultPositionTTL)
	c.expectClearance(query, "clear")
}

func TestPositionOfAnEnrollmentLapses(t *testing.T) {
	f, query := newLapsingFixture(t)
	f.mustSubmit(&Request{Caller: "feed", Operation: &Enroll{Name: "s00-new", Class: "robot", Zones: []string{"z1"}}})
	for _, expected := range []string{"clear", "positions_stale new:positions_stale"} {
		f.elapsed += DefaultPositionTTL / 2
		f.mustSubmit(newReport("feed", getInitialPositions()))
		f.expectClearance(query, expected)
	}
}

func TestRemovedRobotBlocksUntilItIsOffSite(t *testing.T) {
	f, query := newLapsingFixture(t)
	f.mustSubmit(&Request{Operation: &Remove{Name: "s00-robot-0"}})
	f.expectClearance(query, "robot-0:removed")
	f.mustSubmit(&Request{Operation: &Remove{Name: "s00-robot-0", IsOffSite: true}})
	f.expectClearance(query, "clear")
	f.setPosition("s00-robot-0", "z0")
	f.expectClearance(query, "robot-0:removed")
}

func TestImmobilizationEndsWhenTheRobotStartsOrChangesZone(t *testing.T) {
	for name, activity := range map[string]*Request{
		"start": {Operation: &Register{Member: robot1, Nonce: 2, Expected: firstStart}},
		"move":  newReport("feed", map[string][]string{"s00-robot-1": {"z0", "z1"}}),
	} {
		t.Run(name, func(t *testing.T) {
			f, query := newLapsingFixture(t)
			f.setPosition("s00-robot-1", "z0")
			statement := &Request{Ticket: f.takeTicket(), Operation: &Immobilize{Name: "s00-robot-1", Reason: "battery removed", Duration: time.Hour}}
			f.mustSubmit(statement)
			f.setPosition("s00-robot-1", "z0")
			f.expectClearance(query, "clear")
			f.elapsed += time.Second
			f.mustSubmit(activity)
			f.grantKey(robot1, 0)
			f.expectClearance(query, "robot-1:pending")
			expectError(t, f.submitRequest(statement).err, PreconditionFailed, TicketParameter)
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
		id := f.mustPublish(newPublish(test.to, func(p *Publish) { p.Priority, p.Subject, p.Require = test.priority, "empty", test.require }))
		f.mergeFacts("s00", newFact(id, receipt.Delivered, 1, allRobots...))
		f.expectClearance(ClearanceQuery{ID: id, Zone: "empty"}, test.expected)
	}
}

func TestFeedIsAskedForUnknownPositions(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.mustCall(newReport("operator", map[string][]string{"s00-robot-1": nil}))
	expectEqual(t, "robots to report", []string{"s00-robot-1"}, c.mustCall(newReport("feed", nil)).Lapsed)
	health := c.getHealth()
	expectEqual(t, "unknown and lapsed positions", []int{1, 0}, []int{health.UnknownPositionCount, health.LapsedPositionCount})
	expectEqual(t, "stale", false, health.PositionsStale)
}

func TestNameOfARemovedRobotIsNotEnrolledUntilItIsOffSite(t *testing.T) {
	f, query := newLapsingFixture(t)
	f.mustSubmit(&Request{Operation: &Remove{Name: "s00-robot-0"}})
	replacement := &Request{Operation: &Enroll{Name: "s00-robot-0", Class: "robot", PublicKey: [32]byte{1}, Zones: []string{"z1"}}}
	expectError(t, f.submitRequest(replacement).err, Conflict, "name")
	f.expectClearance(query, "robot-0:removed")
	f.mustSubmit(&Request{Operation: &Remove{Name: "s00-robot-0", IsOffSite: true}})
	f.mustSubmit(replacement)
	f.expectClearance(query, "clear")
}

func TestRemovedRobotBlocksFromAnyZone(t *testing.T) {
	f, query := newLapsingFixture(t)
	f.mustSubmit(&Request{Operation: &Remove{Name: "s00-robot-1"}})
	f.expectClearance(query, "robot-1:removed")
	f.mustSubmit(&Request{Operation: &Remove{Name: "s00-robot-1", IsOffSite: true}})
	f.expectClearance(query, "clear")
}
