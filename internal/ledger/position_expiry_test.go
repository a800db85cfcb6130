package ledger

import (
	"testing"
	"time"
)

func TestReportRenewsOnlyTheRobotsThatItNames(t *testing.T) {
	f, query := newLapsingFixture(t)
	others := getInitialPositions()
	delete(others, "s00-robot-3")
	f.elapsed += DefaultPositionTTL - time.Millisecond
	f.mustSubmit(newReport("feed", others))
	f.mustSubmit(newReport("feed", nil))
	expectEqual(t, "validity", time.Millisecond, f.expectClearance(query, "clear").ValidFor)
	f.elapsed += time.Millisecond
	f.expectClearance(query, "positions_stale robot-3:positions_stale")
	f.setPosition("s00-robot-3", "z1")
	f.expectClearance(query, "clear")
}

func TestTTLCountsFromTheTicket(t *testing.T) {
	for delay, expected := range map[time.Duration]string{DefaultPositionTTL - 1: "clear", DefaultPositionTTL: allLapsed} {
		f, query := newLapsingFixture(t)
		delayed := newReport("feed", getInitialPositions())
		delayed.Ticket = f.takeTicket()
		f.elapsed += delay
		f.mustSubmit(delayed)
		f.expectClearance(query, expected)
	}
}

func TestTTLIsBounded(t *testing.T) {
	f, _ := newLapsingFixture(t)
	f.mustSubmit(&Request{Operation: &SetPositions{Positions: getInitialPositions(), TTL: MaxPositionTTL}})
	expectError(t, f.submitRequest(&Request{Operation: &SetPositions{Positions: getInitialPositions(), TTL: MaxPositionTTL + 1}}).err, Invalid, "ttl")
}

func TestStatedTTLSwitchesLapsingOnForTheSite(t *testing.T) {
	f, query := newClearFixture(t)
	delayed := &Request{Ticket: f.takeTicket(), Operation: &SetSettings{Settings: *f.getSettings(), PositionsNeverLapse: new(true)}}
	others := getInitialPositions()
	delete(others, "s00-robot-3")
	f.mustSubmit(&Request{Operation: &SetPositions{Positions: others, TTL: time.Minute}})
	expectError(t, f.submitRequest(delayed).err, PreconditionFailed, TicketParameter)
	f.elapsed += DefaultPositionTTL
	f.expectClearance(query, "positions_stale robot-3:positions_stale")
}

func TestRefusedReportSwitchesNoLapsingOn(t *testing.T) {
	f, _ := newClearFixture(t)
	expectError(t, f.submitRequest(f.measureRobot1("feed", time.Second, "undeclared")).err, Invalid, "positions")
	expectEqual(t, "PositionsNeverLapse", true, f.getSettings().PositionsNeverLapse)
}

func TestReportFromBeforeTheSettingKeepsItsTTLButSwitchesNoLapsingOn(t *testing.T) {
	f, query := newClearFixture(t)
	delayed := f.measureRobot1("feed", time.Second, "z1")
	f.setLapsing(false)
	f.mustSubmit(delayed)
	f.setPosition("s00-robot-3", "z1")
	expectEqual(t, "members whose clearance needs a proof of the clock", 1, f.members.expiring.Len())
	f.elapsed += 2 * DefaultPositionTTL
	f.expectClearance(query, "positions_stale robot-1:positions_stale")
	f.setPosition("s00-robot-1", "z1")
	f.lapseDeadlines()
	f.expectClearance(query, "clear")
	expectEqual(t, "members whose clearance needs a proof of the clock", 0, f.members.expiring.Len())
}

func TestSwitchingLapsingOffRevivesNoPosition(t *testing.T) {
	for name, lapsePositions := range map[string]func(*fixture){
		"ttl":        func(f *fixture) { f.elapsed += DefaultPositionTTL },
		"cold start": func(f *fixture) { f.lapseDeadlines() },
	} {
		t.Run(name, func(t *testing.T) {
			f, query := newLapsingFixture(t)
			lapsePositions(f)
			others := getInitialPositions()
			delete(others, "s00-robot-1")
			f.mustSubmit(newReport("feed", others))
			for _, isLapsing := range []bool{false, true} {
				f.setLapsing(isLapsing)
				f.expectClearance(query, "positions_stale robot-1:positions_stale")
			}
			f.setPosition("s00-robot-1", "z1")
			f.expectClearance(query, "clear")
		})
	}
}

func TestReportThatHasOutlivedAColdStartLapsesOnceLapsingIsOn(t *testing.T) {
	f, query := newLapsingFixture(t)
	f.setLapsing(false)
	f.lapseDeadlines()
	f.expectClearance(query, "clear")
	f.setLapsing(true)
	f.elapsed += DefaultPositionTTL
	f.setLapsing(false)
	f.expectClearance(query, allLapsed)
}
