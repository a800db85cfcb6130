package systemtest

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/lab/scenario"
)

type positionAnswer struct {
	ticket string
	err    error
	isDone bool
}

func (f *testFleet) startPositionReport(name string, report wire.Position) *positionAnswer {
	answer := &positionAnswer{}
	f.Enter(name, func(_ monotonic.Time, target *engine.Engine) {
		target.ReportPosition(report, func(ticket string, err error) { *answer = positionAnswer{ticket: ticket, err: err, isDone: true} })
	})
	return answer
}

func (f *testFleet) awaitPosition(answer *positionAnswer) (ticket string, err error) {
	f.t.Helper()
	f.waitUntil(settleTimeout, "the position report is answered", func() bool { return answer.isDone })
	return answer.ticket, answer.err
}

func (f *testFleet) mustReportPosition(name string, report wire.Position) (ticket string) {
	f.t.Helper()
	ticket, err := f.awaitPosition(f.startPositionReport(name, report))
	requireNoError(f.t, err)
	return ticket
}

func (f *testFleet) requireZones(name string, expected ...string) {
	f.t.Helper()
	if actual := f.getMember("s00", name).Zones; !slices.Equal(actual, expected) {
		f.t.Fatalf("%s is in %v, expected %v", name, actual, expected)
	}
}

func TestOwnPositionFollowsTheRulesOfAFeed(t *testing.T) {
	t.Parallel()
	for _, nodes := range []string{"{gateway: 3, robot: 3}", "{gateway: 1, relay: 6, robot: 3}"} {
		f := startFleet(t, fleetOptions{sites: []string{nodes}, zoneCount: 3, hasZoneState: true})
		first := f.mustReportPosition(robot1, wire.Position{})
		second := f.mustReportPosition(robot1, wire.Position{Ticket: first, Zones: []string{"z01"}})
		f.requireZones(robot1, "z01")
		f.mustReportPosition(robot1, wire.Position{Ticket: second, Zones: []string{"z02"}})
		f.requireZones(robot1, "z02")
		last := f.mustReportPosition(robot1, wire.Position{Ticket: first, Zones: []string{"z00"}})
		f.requireZones(robot1, "z00", "z02")

		f.mustReportPosition(robot1, wire.Position{Ticket: last, Zones: []string{"z00"}, TTL: 2 * time.Second})
		listLapsed := func() []string {
			return f.mustCall("s00", protocol.Request{Operation: &protocol.SetPositions{}}).Lapsed
		}
		if lapsed := listLapsed(); len(lapsed) > 0 {
			t.Errorf("%s: %v have lapsed within the ttl", nodes, lapsed)
		}
		// The other robots have no feed, and lapse after 10 s if the report has changed the site's settings.
		if f.Run(11 * time.Second); !slices.Equal(listLapsed(), []string{robot1}) {
			t.Errorf("%s: %v have lapsed, expected only %s", nodes, listLapsed(), robot1)
		}
	}
}

func TestInvalidOwnPositionSparesTheOthersOfItsBatch(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 1, robot: 6}"}, zoneCount: 2})
	robots, ticket := f.listNodes("s00-robot"), f.mustReportPosition(robot1, wire.Position{})
	cases := []struct {
		report       wire.Position
		expectedText string
	}{
		{wire.Position{}, ""},
		{wire.Position{Ticket: ticket, Zones: []string{"z09"}}, "z09"},
		{wire.Position{Ticket: ticket, Zones: []string{"z00", "z01"}}, ""},
		{wire.Position{Ticket: ticket, Zones: []string{"z00"}, TTL: 2 * time.Minute}, "ttl 2m0s"},
		{wire.Position{Ticket: ticket + "x", Zones: []string{"z00"}}, "not a ticket"},
		{wire.Position{Zones: []string{"z00"}}, "as_of is required"},
	}
	var answers []*positionAnswer
	for i, test := range cases {
		answers = append(answers, f.startPositionReport(robots[i], test.report))
	}
	for i, test := range cases {
		if _, err := f.awaitPosition(answers[i]); (err == nil) != (test.expectedText == "") || err != nil && !strings.Contains(err.Error(), test.expectedText) {
			t.Errorf("report %+v gives %v, expected %q", test.report, err, test.expectedText)
		}
	}
	f.requireZones(robots[2], "z00", "z01")
}

func TestOwnPositionsOfOneRelayShareACommand(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 1, robot: 30}"}})
	ticket := f.mustReportPosition(robot1, wire.Position{})
	var answers []*positionAnswer
	for _, name := range f.listNodes("s00-robot") {
		answers = append(answers, f.startPositionReport(name, wire.Position{Ticket: ticket, Zones: []string{"z00"}}))
		f.Run(2 * time.Millisecond)
	}
	tickets := map[string]bool{}
	for _, answer := range answers {
		next, err := f.awaitPosition(answer)
		requireNoError(t, err)
		tickets[next] = true
	}
	if len(tickets) > 3 {
		t.Errorf("%d reports take %d commands, expected at most 3", len(answers), len(tickets))
	}
}

func TestOwnPositionSurvivesTheFailureOfEachGateway(t *testing.T) {
	t.Parallel()
	for index := range 3 {
		f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 3}"}, zoneCount: 2})
		ticket := f.mustReportPosition(robot1, wire.Position{})
		f.injectFault(scenario.ActionKill, f.listNodes("s00-gateway")[index])
		replaced := f.startPositionReport(robot1, wire.Position{})
		f.mustReportPosition(robot1, wire.Position{Ticket: ticket, Zones: []string{"z01"}})
		f.requireZones(robot1, "z01")
		if !errors.Is(replaced.err, engine.ErrPositionRefused) {
			t.Errorf("the replaced report gives %v", replaced.err)
		}
	}
}

func TestCopyOfAKeyCannotMoveItsOriginal(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{zoneCount: 2, manualApplications: []string{robot1}})
	f.mustReportPosition(robot1, wire.Position{Ticket: f.mustReportPosition(robot1, wire.Position{}), Zones: []string{"z00"}, TTL: time.Minute})
	ticket, cloneName := f.mustReportPosition(robot1, wire.Position{}), f.StartClone(robot1)
	for range 20 {
		f.startPositionReport(cloneName, wire.Position{Ticket: ticket, Zones: []string{"z01"}})
		f.Run(500 * time.Millisecond)
		f.requireZones(robot1, "z00")
	}
}

func TestRestartedRobotReportsOnceItsFormerStartCannotMove(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{zoneCount: 2, hasZoneState: true})
	const stopTime = 8 * time.Second
	settings := f.getGossipedRoster(f.findLeader("s00"), "s00").Settings
	settings.Classes = map[string]roster.ClassSettings{
		scenario.RobotClass: {ZoneState: true, StopGuarantee: &roster.StopGuarantee{MaxStaleness: 2 * time.Second, BrakingTime: stopTime - 2*time.Second}},
	}
	f.mustCall("s00", protocol.Request{Operation: &protocol.SetSettings{Settings: settings}})
	f.cutPower(robot1)()
	delay := f.waitUntil(2*stopTime, "a report is accepted", func() bool {
		_, err := f.awaitPosition(f.startPositionReport(robot1, wire.Position{Ticket: f.mustReportPosition(robot1, wire.Position{}), Zones: []string{"z01"}}))
		return err == nil
	})
	if delay < stopTime {
		t.Errorf("a report is accepted %v after the restart, expected at least %v", delay, stopTime)
	}
}
