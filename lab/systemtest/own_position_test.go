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

// startReportingFleet allows the robots of s00 to report their own positions.
func startReportingFleet(t *testing.T, options fleetOptions) *testFleet {
	t.Helper()
	f := startFleet(t, options)
	f.allowOwnPositions(true)
	return f
}

func (f *testFleet) allowOwnPositions(isAllowed bool) {
	f.t.Helper()
	settings := f.mustCall("s00", protocol.Request{Operation: &protocol.HealthQuery{}}).Health.Settings
	declared := settings.Classes[scenario.RobotClass]
	declared.ReportsPosition = isAllowed
	settings.Classes = map[string]roster.ClassSettings{scenario.RobotClass: declared}
	f.mustCall("s00", protocol.Request{Operation: &protocol.SetSettings{Settings: settings}})
}

// measurePosition reports zone with a new ticket, the longest ttl and a sufficient lookahead.
func (f *testFleet) measurePosition(name, zone string) error {
	f.t.Helper()
	ticket, _ := f.awaitPosition(f.startPositionReport(name, wire.Position{}))
	_, err := f.awaitPosition(f.startPositionReport(name, wire.Position{Ticket: ticket, Zones: []string{zone}, TTL: time.Minute, Lookahead: time.Minute}))
	return err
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
		f := startReportingFleet(t, fleetOptions{sites: []string{nodes}, zoneCount: 3, hasZoneState: true})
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
	f := startReportingFleet(t, fleetOptions{sites: []string{"{gateway: 1, robot: 6}"}, zoneCount: 2})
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
	f := startReportingFleet(t, fleetOptions{sites: []string{"{gateway: 1, robot: 30}"}})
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
		f := startReportingFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 3}"}, zoneCount: 2})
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
	f := startReportingFleet(t, fleetOptions{zoneCount: 2, manualApplications: []string{robot1}})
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
	f := startReportingFleet(t, fleetOptions{zoneCount: 2, hasZoneState: true})
	const stopTime = 8 * time.Second
	settings := f.getGossipedRoster(f.findLeader("s00"), "s00").Settings
	settings.Classes = map[string]roster.ClassSettings{
		scenario.RobotClass: {ZoneState: true, ReportsPosition: true, StopGuarantee: &roster.StopGuarantee{MaxStaleness: 2 * time.Second, BrakingTime: stopTime - 2*time.Second}},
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

func TestRobotClearsNoZoneByItsOwnReportUnlessItsClassMay(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{zoneCount: 2, hasZoneState: true})
	for _, isAllowed := range []bool{false, true, false} {
		f.reportPositions("s00")
		if err := f.measurePosition(robot1, "z01"); isAllowed {
			requireNoError(t, err)
			f.requireZones(robot1, "z01")
		} else if f.requireZones(robot1, "z00"); err == nil || !strings.Contains(err.Error(), "--class robot --reports-position") {
			t.Fatalf("the report gives %v, expected the command that allows it", err)
		}
		f.allowOwnPositions(!isAllowed)
	}
}

// The original stands in emptyZone. While it is cut off, a copy gets its key and reports z00.
func TestReportOfACopyDoesNotCoverItsReturnedOriginal(t *testing.T) {
	t.Parallel()
	f := startReportingFleet(t, fleetOptions{zoneCount: 2, hasZoneState: true})
	requireNoError(t, f.measurePosition(robot1, emptyZone))
	reconnect, cloneName := f.injectFault(scenario.ActionIsolate, robot1), f.StartClone(robot1)
	f.waitUntil(settleTimeout, "the copy has reported", func() bool { return f.measurePosition(cloneName, "z00") == nil })
	f.injectFault(scenario.ActionKill, cloneName)
	reconnect()
	f.Run(settleTimeout)
	f.confirmRobot1()
	f.waitUntil(2*settleTimeout, "the original may move", func() bool { return f.mayMove(robot1, true) })
	f.injectFault(scenario.ActionIsolate, robot1)
	if f.closeEmptyZone(); !f.isBlockingEmptyZone(robot1) {
		t.Errorf("%s does not block %s, in which it may move without the closure", robot1, emptyZone)
	}
}

func TestOwnPositionPassesEachKindOfRelay(t *testing.T) {
	t.Parallel()
	for _, kind := range relayKinds {
		f := startPermitFleet(t, true)
		f.allowOwnPositions(true)
		f.pinRelay(robot1, f.selectRelay(kind))
		requireNoError(t, f.measurePosition(robot1, "z01"))
		f.requireZones(robot1, "z01")
	}
}

func TestOwnPositionLeavesARobotParked(t *testing.T) {
	t.Parallel()
	f := startReportingFleet(t, fleetOptions{zoneCount: 2, hasZoneState: true})
	f.parkRobot1()
	requireNoError(t, f.measurePosition(robot1, "z01"))
	f.requireStandstill(3*time.Second, true, robot1)
}

func TestOwnPositionNeedsANewTicketInANewHistory(t *testing.T) {
	t.Parallel()
	for name, replaceHistory := range map[string]func(*testFleet){
		"backup": func(f *testFleet) {
			backup := f.writeBackup("s00")
			f.wipeVoters("s00")
			f.restoreBackup("s00", backup)
		},
		"recovery": func(f *testFleet) {
			f.injectFault(scenario.ActionKill, excludeNames(f.listNodes("s00-gateway"), f.findLeader("s00"))...)
			f.Run(settleTimeout)
			f.recoverSite("s00")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startReportingFleet(t, fleetOptions{zoneCount: 2, hasZoneState: true})
			oldTicket := f.mustReportPosition(robot1, wire.Position{})
			replaceHistory(f)
			f.waitUntil(2*settleTimeout, "a report is accepted", func() bool { return f.measurePosition(robot1, "z01") == nil })
			if slices.Contains(f.getPhase("s00").Unpositioned, robot1) {
				t.Errorf("the resumption still needs a position of %s", robot1)
			}
			next, err := f.awaitPosition(f.startPositionReport(robot1, wire.Position{Ticket: oldTicket, Zones: []string{"z00"}}))
			if !errors.Is(err, engine.ErrPositionRefused) || next == "" {
				t.Errorf("the old ticket gives %v and the ticket %q, expected a refusal and a ticket", err, next)
			}
			f.requireZones(robot1, "z01")
		})
	}
}

// The robot has a lease of the new history when it loses that ledger, and reaches only the excluded voters.
func TestExcludedVotersAcceptNoPositionOfARobotOfTheNewHistory(t *testing.T) {
	t.Parallel()
	f := startReportingFleet(t, fleetOptions{zoneCount: 2, hasZoneState: true})
	leader := f.findLeader("s00")
	followers := excludeNames(f.listNodes("s00-gateway"), leader)
	survivor, excluded := followers[0], []string{leader, followers[1]}
	newSide := append(f.listNodes("s00-robot"), survivor)
	f.cutPaths(newSide, excluded)
	f.recoverAndResume(survivor)
	f.waitUntil(settleTimeout, "the robot may move", func() bool { return f.mayMove(robot1, true) })
	f.cutPaths(excludeNames(newSide, robot1), append(excluded, robot1))
	f.waitUntil(time.Minute, "an excluded voter refuses the report as halted", func() bool {
		ticket := f.startPositionReport(robot1, wire.Position{})
		for endAt := f.Now() + time.Second; !ticket.isDone && f.Now() < endAt; {
			f.Run(time.Millisecond)
		}
		if !ticket.isDone {
			return false
		}
		_, err := f.awaitPosition(f.startPositionReport(robot1, wire.Position{Ticket: ticket.ticket, Zones: []string{"z01"}}))
		if err == nil {
			t.Fatalf("t=%v: an excluded voter accepts the report", f.Now())
		}
		return strings.Contains(err.Error(), "halted")
	})
}
