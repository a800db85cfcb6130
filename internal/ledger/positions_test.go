package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// newLapsingFixture is newClearFixture with default settings, in which the source "feed" has just reported every position.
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

func (f *fixture) readTime() Time { return Time{Timeline: f.Timeline, Upper: upperTime(f.elapsed)} }

func TestInitialPositionsClearNoZone(t *testing.T) {
	c := startTestCluster(t, Limits{}, roster.Settings{RobotClasses: []string{"robot"}})
	query := &ClearanceQuery{ID: c.mustCall(&Request{Operation: newClosure("empty")}).Status.ID, Zone: "empty"}
	c.expectClearance(query, allLapsed)
	expectEqual(t, "lapsed robots", 4, len(c.mustCall(newReport("feed", nil)).Lapsed))
	c.expectClearance(query, allLapsed)
	c.mustCall(&Request{Operation: &SetPositions{TTL: new(time.Duration(0))}})
	c.runFor(2 * DefaultPositionTTL)
	c.expectClearance(query, "clear")
}

func TestOnlyItsSourceRenewsAPositionAndOnlyBeforeItLapses(t *testing.T) {
	f, query := newLapsingFixture(t)
	f.mustSubmit(newReport("other", map[string][]string{"s00-robot-3": {"z1"}}))
	f.elapsed += DefaultPositionTTL - time.Millisecond
	f.mustSubmit(newReport("feed", nil))
	expectEqual(t, "validity", time.Millisecond, f.expectClearance(query, "clear").ValidFor)
	f.elapsed += time.Millisecond
	f.mustSubmit(newReport("other", nil))
	f.expectClearance(query, "positions_stale robot-3:positions_stale")
	f.mustSubmit(newReport("other", map[string][]string{"s00-robot-3": {"z1"}}))
	f.expectClearance(query, "clear")
}

func TestPositionOfAnEnrollmentLapses(t *testing.T) {
	f, query := newLapsingFixture(t)
	f.mustSubmit(&Request{Caller: "feed", Operation: &Enroll{Name: "s00-new", Class: "robot", Zones: []string{"z1"}}})
	for _, expected := range []string{"clear", "positions_stale new:positions_stale"} {
		f.elapsed += DefaultPositionTTL / 2
		f.mustSubmit(newReport("feed", nil))
		f.expectClearance(query, expected)
	}
}

func TestBatchWithoutATTLGetsNoMoreThanItsSourceStated(t *testing.T) {
	moved := &SetPositions{Positions: getInitialPositions()}
	expectEqual(t, "ttls", []time.Duration{DefaultPositionTTL, time.Second, DefaultPositionTTL, time.Hour}, []time.Duration{
		positionSource{}.chooseTTL(moved), positionSource{TTL: time.Second}.chooseTTL(moved),
		positionSource{TTL: time.Hour}.chooseTTL(moved), positionSource{TTL: time.Hour}.chooseTTL(&SetPositions{}),
	})
}

func TestSourceSequenceCountsPerSource(t *testing.T) {
	f, _ := newLapsingFixture(t)
	submit := func(source string, sequence uint64) *Error {
		return f.submitRequest(&Request{Caller: "feed", Operation: &SetPositions{Source: source, SourceSequence: &sequence}}).err
	}
	expectEqual(t, "errors", []*Error{nil, nil}, []*Error{submit("", 9), submit("other", 1)})
	expectError(t, submit("feed", 8), Conflict, "source_sequence")
}

func TestFullSourceTableDropsAnIdleSource(t *testing.T) {
	f, _ := newLapsingFixture(t)
	for number := range MaxPositionSourceCount {
		f.elapsed++
		f.mustSubmit(newReport(fmt.Sprint("idle-", number), nil))
	}
	_, hasFeed := f.PositionSources["feed"]
	_, hasOldestIdle := f.PositionSources["idle-0"]
	expectEqual(t, "the source with positions and the oldest idle one are kept", []bool{true, false}, []bool{hasFeed, hasOldestIdle})
	expectEqual(t, "source count", MaxPositionSourceCount, len(f.PositionSources))
}

func TestDelayedReportMakesNoPositionFresh(t *testing.T) {
	for name, getIssueTime := range map[string]func(now Time) Time{
		"older than the ttl":  func(now Time) Time { return now.Add(-DefaultPositionTTL) },
		"before a cold start": func(now Time) Time { return Time{Timeline: now.Timeline + 1, Upper: now.Upper} },
		"in the future":       func(now Time) Time { return now.Add(time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			f, query := newLapsingFixture(t)
			f.elapsed += DefaultPositionTTL
			delayed := newReport("feed", getInitialPositions())
			delayed.IssuedAt = getIssueTime(f.readTime())
			f.mustSubmit(delayed)
			f.expectClearance(query, allLapsed)
		})
	}
}

func TestDelayedReportCannotUndoANewerOne(t *testing.T) {
	f, query := newLapsingFixture(t)
	delayed := newReport("feed", getInitialPositions())
	delayed.IssuedAt = f.readTime()
	f.elapsed += time.Second
	f.mustSubmit(newReport("feed", map[string][]string{"s00-robot-1": {"z0"}}))
	f.mustSubmit(delayed)
	f.expectClearance(query, "positions_stale robot-1:positions_stale")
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
		"start": {Operation: &Register{Member: robot1, Nonce: 2, Expected: 1}},
		"move":  newReport("feed", map[string][]string{"s00-robot-1": {"z0", "z1"}}),
	} {
		t.Run(name, func(t *testing.T) {
			f, query := newLapsingFixture(t)
			f.setPosition("s00-robot-1", "z0")
			statement := &Request{IssuedAt: f.readTime(), Operation: &Immobilize{Name: "s00-robot-1", Reason: "battery removed", Duration: time.Hour}}
			f.mustSubmit(statement)
			f.setPosition("s00-robot-1", "z0")
			f.expectClearance(query, "clear")
			f.elapsed += time.Second
			f.mustSubmit(activity)
			f.expectClearance(query, "robot-1:pending")
			expectError(t, f.submitRequest(statement).err, Conflict, "name")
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

func TestDelayedReportCannotUndoANewerOneWithoutLapsing(t *testing.T) {
	f, query := newLapsingFixture(t)
	f.mustSubmit(&Request{Operation: &SetPositions{TTL: new(time.Duration(0))}})
	delayed := newReport("feed", getInitialPositions())
	delayed.IssuedAt = f.readTime()
	f.elapsed += time.Second
	f.setPosition("s00-robot-1", "z0")
	f.mustSubmit(delayed)
	f.expectClearance(query, "positions_stale robot-1:positions_stale")
	f.setPosition("s00-robot-1", "z1")
	f.expectClearance(query, "clear")
}

func TestFeedIsAskedForUnknownPositions(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.mustCall(newReport("operator", map[string][]string{"s00-robot-1": nil}))
	expectEqual(t, "robots to report", []string{"s00-robot-1"}, c.mustCall(newReport("feed", nil)).Lapsed)
	health := c.getHealth()
	expectEqual(t, "unknown and lapsed positions", []int{1, 0}, []int{health.UnknownPositionCount, health.LapsedPositionCount})
	expectEqual(t, "stale", false, health.PositionsStale)
}

func TestArrivalOrdersReportsThatEchoTheSameTime(t *testing.T) {
	f, query := newLapsingFixture(t)
	delayed, newer := newReport("feed", getInitialPositions()), newReport("feed", map[string][]string{"s00-robot-1": {"z0"}})
	delayed.IssuedAt, delayed.ArrivedAt, newer.IssuedAt = f.readTime(), f.readTime(), f.readTime()
	f.elapsed += time.Second
	newer.ArrivedAt = f.readTime()
	f.mustSubmit(newer)
	f.mustSubmit(delayed)
	f.expectClearance(query, "positions_stale robot-1:positions_stale")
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
