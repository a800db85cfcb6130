package fsm

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestReportRenewsOnlyTheRobotsThatItNames(t *testing.T) {
	f, query := newLapsingFixture(t)
	others := ledgertest.GetInitialPositions()
	delete(others, "s00-robot-3")
	f.elapsed += protocol.DefaultPositionTTL - time.Millisecond
	f.mustSubmit(ledgertest.NewReport("feed", others))
	f.mustSubmit(ledgertest.NewReport("feed", nil))
	ledgertest.ExpectEqual(t, "validity", time.Millisecond, f.expectClearance(query, "clear").ValidFor)
	f.elapsed += time.Millisecond
	f.expectClearance(query, "positions_stale robot-3:positions_stale")
	f.setPosition("s00-robot-3", "z1")
	f.expectClearance(query, "clear")
}

func TestTTLCountsFromTheTicket(t *testing.T) {
	for delay, expected := range map[time.Duration]string{protocol.DefaultPositionTTL - 1: "clear", protocol.DefaultPositionTTL: ledgertest.AllLapsed} {
		f, query := newLapsingFixture(t)
		delayed := ledgertest.NewReport("feed", ledgertest.GetInitialPositions())
		delayed.Ticket = f.takeTicket()
		f.elapsed += delay
		f.mustSubmit(delayed)
		f.expectClearance(query, expected)
	}
}

func TestTTLIsBounded(t *testing.T) {
	f, _ := newLapsingFixture(t)
	f.mustSubmit(&protocol.Request{Operation: &protocol.SetPositions{Positions: ledgertest.GetInitialPositions(), TTL: protocol.MaxPositionTTL}})
	ledgertest.ExpectError(t, f.submitRequest(&protocol.Request{Operation: &protocol.SetPositions{Positions: ledgertest.GetInitialPositions(), TTL: protocol.MaxPositionTTL + 1}}).Err, protocol.Invalid, "ttl")
}

func TestStatedTTLSwitchesLapsingOnForTheSite(t *testing.T) {
	f, query := newClearFixture(t)
	delayed := &protocol.Request{Ticket: f.takeTicket(), Operation: &protocol.SetSettings{Settings: *f.GetSettings(), PositionsNeverLapse: new(true)}}
	others := ledgertest.GetInitialPositions()
	delete(others, "s00-robot-3")
	f.mustSubmit(&protocol.Request{Operation: &protocol.SetPositions{Positions: others, TTL: time.Minute}})
	ledgertest.ExpectError(t, f.submitRequest(delayed).Err, protocol.PreconditionFailed, protocol.TicketParameter)
	f.elapsed += protocol.DefaultPositionTTL
	f.expectClearance(query, "positions_stale robot-3:positions_stale")
}

func TestRefusedReportSwitchesNoLapsingOn(t *testing.T) {
	f, _ := newClearFixture(t)
	ledgertest.ExpectError(t, f.submitRequest(f.measureRobot1("feed", time.Second, "undeclared")).Err, protocol.Invalid, "positions")
	ledgertest.ExpectEqual(t, "PositionsNeverLapse", true, f.GetSettings().PositionsNeverLapse)
}

func TestReportFromBeforeTheSettingKeepsItsTTLButSwitchesNoLapsingOn(t *testing.T) {
	f, query := newClearFixture(t)
	delayed := f.measureRobot1("feed", time.Second, "z1")
	f.setLapsing(false)
	f.mustSubmit(delayed)
	f.setPosition("s00-robot-3", "z1")
	ledgertest.ExpectEqual(t, "members whose clearance needs a proof of the clock", 1, f.Members.Expiring.Len())
	f.elapsed += 2 * protocol.DefaultPositionTTL
	f.expectClearance(query, "positions_stale robot-1:positions_stale")
	f.setPosition("s00-robot-1", "z1")
	f.LapseDeadlines()
	f.expectClearance(query, "clear")
	ledgertest.ExpectEqual(t, "members whose clearance needs a proof of the clock", 0, f.Members.Expiring.Len())
}

func TestSwitchingLapsingOffRevivesNoPosition(t *testing.T) {
	for name, lapsePositions := range map[string]func(*fixture){
		"ttl":        func(f *fixture) { f.elapsed += protocol.DefaultPositionTTL },
		"cold start": func(f *fixture) { f.LapseDeadlines() },
	} {
		t.Run(name, func(t *testing.T) {
			f, query := newLapsingFixture(t)
			lapsePositions(f)
			others := ledgertest.GetInitialPositions()
			delete(others, "s00-robot-1")
			f.mustSubmit(ledgertest.NewReport("feed", others))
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
	f.LapseDeadlines()
	f.expectClearance(query, "clear")
	f.setLapsing(true)
	f.elapsed += protocol.DefaultPositionTTL
	f.setLapsing(false)
	f.expectClearance(query, ledgertest.AllLapsed)
}
