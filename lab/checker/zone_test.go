package checker

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/lab/scenario"
)

// newZoneFixture closes z00 from 10 s to 20 s. Its robots may move until 11.5 s, and robotA has the closure after 30 ms.
func newZoneFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.scenario.Drain = 20 * second
	f.plan.Closures = []scenario.Publish{{At: 10 * second}}
	f.Zones = ZoneLog{HasEveryView: true, Views: map[int][]ZoneView{}, Closures: []*Closure{{
		Closing: Interval{10 * second, 10005 * millisecond}, Release: Interval{20 * second, 20005 * millisecond}, ClearAt: 14 * second,
	}}}
	f.addView(robotA, 9500*millisecond)
	f.addView(robotC, 9500*millisecond)
	f.addView(robotA, 10030*millisecond, "z00")
	return f
}

func (f *fixture) addView(node int, at time.Duration, closedZones ...string) *ZoneView {
	f.Zones.Views[node] = append(f.Zones.Views[node], ZoneView{Interval: Interval{at, at}, ValidFor: 2 * second, Closed: closedZones})
	return &f.Zones.Views[node][len(f.Zones.Views[node])-1]
}

func (f *fixture) declareGuarantee() {
	f.scenario.FindClass(scenario.RobotClass).StopGuarantee = &roster.StopGuarantee{MaxStaleness: 2 * second, BrakingTime: second}
}

func requireRules(t *testing.T, c *Checker, expected ...Rule) {
	t.Helper()
	if actual := slices.Sorted(maps.Keys(c.Violations.GetCounts())); !slices.Equal(actual, expected) {
		t.Errorf("violations are %q, expected the rules %q", c.Violations.ListDetails(), expected)
	}
}

func TestZoneRules(t *testing.T) {
	confirm := func(f *fixture) { f.addView(robotC, 10040*millisecond, "z00") }
	cloneSilentRobot := func(f *fixture) {
		f.addFault(scenario.ActionPause, 9600*millisecond, 15*second, robotC)
		f.addFault(scenario.ActionClone, 9700*millisecond, 15*second, robotC)
	}
	// A clone runs from 7 s, so without the pause of a gateway it must be detected by 11 s.
	cloneBesidePause := func(pausedAt time.Duration) func(*fixture) {
		return func(f *fixture) {
			confirm(f)
			f.addFault(scenario.ActionClone, 7*second, 15*second, robotC)
			f.addFault(scenario.ActionPause, pausedAt, 15*second, gatewayB)
		}
	}
	for name, test := range map[string]struct {
		clearAt  time.Duration
		alter    func(*fixture)
		expected []Rule
	}{
		"every robot has the closure": {11 * second, confirm, nil},
		"reopened zone":               {21 * second, confirm, []Rule{RuleOpenZoneClear}},
		"robot without the closure":   {14 * second, func(*fixture) {}, []Rule{RuleUnconfirmedRobot}},
		"paused robot on real processes": {14 * second, func(f *fixture) {
			f.Zones.HasEveryView = false
			f.addFault(scenario.ActionPause, 9600*millisecond, 15*second, robotC)
		}, []Rule{RuleUnconfirmedRobot}},
		"guarantee on time":                       {13100 * millisecond, (*fixture).declareGuarantee, nil},
		"early guarantee for a stopped robot":     {12700 * millisecond, (*fixture).declareGuarantee, []Rule{RuleEarlyStopGuarantee}},
		"early guarantee for a robot that brakes": {12 * second, (*fixture).declareGuarantee, []Rule{RuleEarlyStopGuarantee, RuleMovingRobot}},
		"permission renewed without the closure": {13100 * millisecond, func(f *fixture) {
			f.declareGuarantee()
			f.addView(robotC, 11*second)
		}, []Rule{RuleMissingClosure, RuleMovingRobot}},
		"restarted robot without the closure": {11 * second, func(f *fixture) {
			confirm(f)
			view := f.addView(robotC, 11500*millisecond)
			view.StartedAt, view.ValidFor = 11100*millisecond, millisecond
		}, []Rule{RuleMissingClosure, RuleMovingRobot}},
		"lapsed positions": {14 * second, func(f *fixture) {
			confirm(f)
			f.plan.PositionFeed.TTL, f.PositionReports = second, []PositionReport{{Interval: Interval{12 * second, 12005 * millisecond}}}
		}, []Rule{RuleFalseClearance}},
		"clone of a running robot": {14 * second, func(f *fixture) {
			f.addFault(scenario.ActionClone, 4*second, 15*second, robotC)
			f.addFault(scenario.ActionPause, 9600*millisecond, 15*second, robotC)
		}, []Rule{RuleUnconfirmedRobot}},
		"removed robot in another zone": {11 * second, func(f *fixture) {
			confirm(f)
			f.addFault(scenario.ActionRemove, 4*second, Never, robotB)
		}, []Rule{RuleUnconfirmedRobot}},
		"robot in another zone with a valid open state": {11 * second, func(f *fixture) {
			confirm(f)
			f.addView(robotB, 9500*millisecond)
		}, []Rule{RuleMovingRobot}},
		"isolated robot on real processes": {14 * second, func(f *fixture) {
			f.Zones.HasEveryView = false
			f.addFault(scenario.ActionIsolate, 9600*millisecond, 15*second, robotC)
		}, []Rule{RuleUnconfirmedRobot}},
		"clone of a robot that was silent only at first": {14 * second, func(f *fixture) {
			f.addFault(scenario.ActionClone, 2*second, 15*second, robotC)
			f.addFault(scenario.ActionPause, second, 3*second, robotC)
		}, []Rule{RuleUnconfirmedRobot}},
		"clone of a robot that falls silent soon after an outage": {14 * second, func(f *fixture) {
			f.addFault(scenario.ActionClone, 4*second, 15*second, robotC)
			f.addFault(scenario.ActionKill, 5*second, 7*second, gatewayA, gatewayB, gatewayC)
			f.addFault(scenario.ActionPause, 9600*millisecond, 15*second, robotC)
		}, nil},
		"clone of a robot that keeps running after an outage": {14 * second, func(f *fixture) {
			f.addFault(scenario.ActionClone, 4*second, 15*second, robotC)
			f.addFault(scenario.ActionKill, 5*second, 11*second, gatewayA, gatewayB, gatewayC)
		}, []Rule{RuleUnconfirmedRobot}},
		"clone of a robot that falls silent long after an outage": {14 * second, func(f *fixture) {
			f.addFault(scenario.ActionClone, second, 15*second, robotC)
			f.addFault(scenario.ActionKill, 2*second, 3*second, gatewayA, gatewayB, gatewayC)
			f.addFault(scenario.ActionPause, 9600*millisecond, 15*second, robotC)
		}, []Rule{RuleUnconfirmedRobot}},
		"detection during a failover":       {12900 * millisecond, cloneBesidePause(10 * second), nil},
		"late detection despite a failover": {13100 * millisecond, cloneBesidePause(10 * second), []Rule{RuleUnconfirmedRobot}},
		"late detection after a failover":   {11100 * millisecond, cloneBesidePause(5 * second), []Rule{RuleUnconfirmedRobot}},
		"late detection before a failover":  {11200 * millisecond, cloneBesidePause(11100 * millisecond), []Rule{RuleUnconfirmedRobot}},
		"clone with a valid open state": {11 * second, func(f *fixture) {
			confirm(f)
			f.Zones.Clones = []CloneViews{{Node: robotC, Views: []ZoneView{{Interval: Interval{9500 * millisecond, 9500 * millisecond}, ValidFor: 2 * second}}}}
		}, []Rule{RuleMovingRobot}},
		"clone of a silent robot whose lease has ended": {14 * second, cloneSilentRobot, nil},
		"clone of a silent robot that has a lease":      {10500 * millisecond, cloneSilentRobot, []Rule{RuleMovingRobot}},
		"closure that never clears":                     {11 * second, func(f *fixture) { confirm(f); f.Zones.Closures[0].ClearAt = Never }, []Rule{RuleNeverClear}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newZoneFixture(t)
			f.Zones.Answers = []ZoneAnswer{{Interval: Interval{test.clearAt, test.clearAt + millisecond}, IsClear: true}}
			test.alter(f)
			c := f.checkRun()
			c.CheckZones(&f.Zones)
			requireRules(t, c, test.expected...)
		})
	}
}

func TestFreshnessNeedsEveryEarlierSafetyMessage(t *testing.T) {
	// The application has the first message. The second was accepted at 4.005 s, and is retained until 14 s.
	for claim, expected := range map[Freshness][]Rule{
		{At: 4500 * millisecond, CurrentAt: 4004 * millisecond}:  nil,
		{At: 4500 * millisecond, CurrentAt: 4006 * millisecond}:  {RuleFalseFreshness},
		{At: 14500 * millisecond, CurrentAt: 4006 * millisecond}: nil,
	} {
		f := newFixture(t)
		c := CheckRecords(f.scenario, f.plan, &f.Records)
		device := c.CheckDevice(robotA)
		device.CheckHandoff(f.newHandoff(0))
		device.CheckFreshness(claim)
		requireRules(t, c, expected...)
	}
}

func TestReturnedDeviceMustGetARetainedMessage(t *testing.T) {
	f := newFixture(t)
	f.expireLast()
	f.scenario.Expect.MaxCatchUpTime = new(8 * second)
	requireRules(t, f.checkRun())
	f.Faults[0].End = 6 * second
	requireRules(t, f.checkRun(), RuleLostPayload)
}
