package fsm

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/position"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// measureRobot1 takes a ticket, and returns the report of a measurement that follows it.
func (f *fixture) measureRobot1(source string, ttl time.Duration, zones ...string) *protocol.Request {
	return &protocol.Request{Ticket: f.takeTicket(), Operation: &protocol.SetPositions{Source: source, TTL: ttl, Positions: map[string][]string{"s00-robot-1": zones}}}
}

func (f *fixture) expectRobot1Position(deadline time.Duration, zones ...string) {
	f.t.Helper()
	ledgertest.ExpectEqual(f.t, "zones", zones, f.Members.States[ledgertest.Robot1].Zones)
	ledgertest.ExpectEqual(f.t, "deadline", deadline, time.Duration(f.GetPositionDeadline(ledgertest.Robot1)))
}

func TestDelayedReportCannotUndoANewerOne(t *testing.T) {
	for _, isLapsing := range []bool{true, false} {
		for _, source := range []string{"feed", "other"} {
			f, query := newLapsingFixture(t)
			f.setLapsing(isLapsing)
			delayed := f.measureRobot1("feed", 0, "z1")
			f.mustSubmit(f.measureRobot1(source, 0, "z0"))
			f.mustSubmit(delayed)
			f.restoreFromSnapshot()
			f.expectClearance(query, "robot-1:pending")
			f.setPosition("s00-robot-1", "z1")
			f.expectClearance(query, "clear")
		}
	}
}

func TestDelayedReportCannotExtendTheTTLOfANewerOne(t *testing.T) {
	f, _ := newLapsingFixture(t)
	delayed := f.measureRobot1("feed", time.Minute, "z0")
	f.elapsed += time.Second
	deadline := f.elapsed + 5*time.Second
	f.mustSubmit(f.measureRobot1("feed", 5*time.Second, "z1"))
	f.mustSubmit(delayed)
	f.expectRobot1Position(deadline, "z0", "z1")
}

func TestDelayedReportCannotRestoreAnUnknownPosition(t *testing.T) {
	for name, makeUnknown := range map[string]func(*fixture){
		"reported":  func(f *fixture) { f.setPosition("s00-robot-1") },
		"forgotten": func(f *fixture) { f.stampAndApply(&Command{}); f.ForgetPosition(ledgertest.Robot1) },
	} {
		t.Run(name, func(t *testing.T) {
			f, query := newLapsingFixture(t)
			delayed := f.measureRobot1("feed", 0, "z1")
			makeUnknown(f)
			f.mustSubmit(delayed)
			f.expectClearance(query, "robot-1:unknown_position")
		})
	}
}

func TestCopyOfAReportDoesNotWidenALaterPosition(t *testing.T) {
	f, query := newClearFixture(t)
	copied := f.measureRobot1("feed", 0, "z0")
	copied.Nonce = 1
	f.mustSubmit(copied)
	f.setPosition("s00-robot-1", "z1")
	f.mustSubmit(copied)
	f.expectClearance(query, "clear")
}

func TestSlowSequentialReportReplacesItsPredecessor(t *testing.T) {
	f, _ := newLapsingFixture(t)
	f.mustSubmit(f.measureRobot1("feed", 0, "z0"))
	slow, deadline := f.measureRobot1("feed", 0, "z1"), f.elapsed+protocol.DefaultPositionTTL
	f.elapsed += 5 * time.Second
	f.mustSubmit(slow)
	f.expectRobot1Position(deadline, "z1")
}

func TestOverlappingReportsOfAMovingRobotCauseNoLapse(t *testing.T) {
	const period = 333 * time.Millisecond
	for _, sourceCount := range []int{1, 2} {
		for _, inFlightCount := range []int{2, 3, 12} {
			f, _ := newLapsingFixture(t)
			var inFlight []*protocol.Request
			for number := range 120 {
				f.elapsed += period
				zone := []string{"z0", "z1"}[min(number, 70)%2]
				if inFlight = append(inFlight, f.measureRobot1(fmt.Sprint(number%sourceCount), 0, zone)); len(inFlight) == inFlightCount {
					f.mustSubmit(inFlight[0])
					inFlight = inFlight[1:]
				}
				if cause := f.FindPositionCause(ledgertest.Robot1, ledgertime.Upper(f.elapsed)); cause != "" {
					t.Fatalf("%d sources, %d in flight: the position is %s after report %d", sourceCount, inFlightCount, cause, number)
				}
			}
			ledgertest.ExpectEqual(t, "zones after the robot has stopped", []string{"z0"}, f.Members.States[ledgertest.Robot1].Zones)
		}
	}
}

func TestLatestMeasurementSurvivesRandomDelays(t *testing.T) {
	type measurement struct {
		number   int
		request  *protocol.Request
		zone     string
		deadline ledgertime.Upper
	}
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		f, _ := newLapsingFixture(t)
		var inFlight []measurement
		var latest measurement
		for number := 1; number <= 200; number++ {
			f.elapsed += time.Duration(random.IntN(300)) * time.Millisecond
			zone, ttl := chooseRandomValue(random, "z0", "z1", "empty"), chooseRandomValue(random, time.Second, time.Minute)
			inFlight = append(inFlight, measurement{number, f.measureRobot1(chooseRandomValue(random, "a", "b"), ttl, zone), zone, ledgertime.Upper(f.elapsed + ttl)})
			for len(inFlight) > 0 && random.IntN(5) < 3 {
				index := random.IntN(len(inFlight))
				arrived := inFlight[index]
				if isDuplicated := random.IntN(10) == 0; !isDuplicated {
					inFlight = slices.Delete(inFlight, index, index+1)
				}
				if f.mustSubmit(arrived.request); arrived.number > latest.number {
					latest = arrived
				}
				if zones := f.Members.States[ledgertest.Robot1].Zones; !slices.Contains(zones, latest.zone) || f.GetPositionDeadline(ledgertest.Robot1) > latest.deadline {
					t.Fatalf("seed %d: the position is %v until %d despite measurement %+v", seed, zones, f.GetPositionDeadline(ledgertest.Robot1), latest)
				}
			}
		}
	}
}

func TestSelectorMatchesEachZoneOfConcurrentReports(t *testing.T) {
	f, _ := newLapsingFixture(t)
	expectRequired := func(expected map[string]bool) {
		t.Helper()
		for range 2 {
			for selector, isExpected := range expected {
				answer, err := f.ResolveTargets(&protocol.Resolve{To: "site=s00", Require: selector})
				ledgertest.ExpectEqual(t, "error", nil, err)
				ledgertest.ExpectEqual(t, "robot-1 is required by "+selector, isExpected, answer.Required.Contains(ledgertest.Robot1))
			}
			f.restoreFromSnapshot()
		}
	}
	sharedTicket := f.takeTicket()
	reportConcurrently := func(zones ...string) {
		report := f.measureRobot1("feed", 0, zones...)
		report.Ticket = sharedTicket
		f.mustSubmit(report)
	}
	for range position.MaxEntryCount {
		reportConcurrently("z0")
	}
	expectRequired(map[string]bool{"zone=z0": true, "zone=z1": false, "zone!=z0": false, "zone!=z1": true})
	// Each further report is merged with its predecessor.
	reportConcurrently("z0", "z1")
	expectRequired(map[string]bool{"zone=z0": true, "zone=z1": true, "zone!=z0": false, "zone!=z1": true})
	reportConcurrently("z1")
	expectRequired(map[string]bool{"zone=z0": true, "zone=z1": true, "zone=empty": false, "zone!=z0": true, "zone!=z1": true})
	reportConcurrently("empty")
	reportConcurrently()
	expectRequired(map[string]bool{"zone=z0": true, "zone=z1": true, "zone=empty": true, "zone": true, "!zone": true})
	f.InvalidatePositions()
	expectRequired(map[string]bool{"zone=z0": true, "zone=z1": true, "zone=empty": true, "zone": true, "!zone": true})

	f.setPosition("s00-robot-1", "z1")
	expectRequired(map[string]bool{"zone=z0": false, "zone=z1": true, "zone!=z1": false})
	sharedTicket = f.takeTicket()
	reportConcurrently("z0")
	reportConcurrently("z1")
	expectRequired(map[string]bool{"zone=z0": true, "zone=z1": true, "zone!=z0": true, "zone!=z1": true})
	f.InvalidatePositions()
	expectRequired(map[string]bool{"zone=z0": true, "zone=z1": true, "zone!=z0": true, "zone!=z1": true})
}

func TestMoveWithinTheUnionEndsAnImmobilization(t *testing.T) {
	f, _ := newLapsingFixture(t)
	first, second, third := f.measureRobot1("a", 0, "z0"), f.measureRobot1("b", 0, "z1"), f.measureRobot1("c", 0, "z0")
	f.mustSubmit(first)
	f.mustSubmit(second)
	f.mustSubmit(&protocol.Request{Operation: &protocol.Immobilize{Name: "s00-robot-1", Reason: "battery removed", Duration: time.Hour}})
	f.mustSubmit(third)
	ledgertest.ExpectEqual(t, "immobilization", nil, f.Members.States[ledgertest.Robot1].Immobilization)
}

func BenchmarkApplyReportOfAFullSite(b *testing.B) {
	const robotCount = 1900
	f := newSizedFixture(b, 1, robotCount)
	report := &protocol.SetPositions{Positions: map[string][]string{}, TTL: protocol.DefaultPositionTTL}
	for i := range robotCount {
		report.Positions[fmt.Sprint("s00-robot-", i)] = []string{"z0"}
	}
	b.ReportAllocs()
	for b.Loop() {
		f.ApplyCommand(&Command{Stamp: f.Stamp, Request: &protocol.Request{Ticket: f.takeTicket(), Operation: report}})
	}
}
