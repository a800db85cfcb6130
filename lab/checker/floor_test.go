package checker

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/lab/scenario"
)

// placeRobotB states a lookahead, and has robotB stand in z01 at distance from z00.
func (f *fixture) placeRobotB(distance time.Duration) {
	f.plan.PositionFeed = scenario.PositionFeed{CrossingTime: 20 * second, Lookahead: 3 * second}
	f.Waypoints = []Waypoint{{Node: robotB, Coordinate: 20*second + distance}}
}

// In newZoneFixture, robotC is in the zone without the closure, and has a permit until 11.5 s. It brakes for 1 s.
func TestZoneIsClearOnlyIfNoRobotCanMoveInIt(t *testing.T) {
	confirm := func(f *fixture) { f.addView(robotC, 10040*millisecond, "z00") }
	driveOutside := func(distance time.Duration) func(*fixture) {
		return func(f *fixture) {
			confirm(f)
			f.placeRobotB(distance)
			f.addView(robotB, 9500*millisecond)
		}
	}
	setLastPermit := func(f *fixture, at time.Duration) {
		f.Zones.Views[robotC] = nil
		f.addView(robotC, at)
	}
	parkRobot := func(f *fixture, lastPermitAt time.Duration) {
		f.scenario.FindClass(scenario.RobotClass).StopGuarantee = nil
		setLastPermit(f, lastPermitAt)
		f.addFault(scenario.ActionPark, 9*second, 30*second, robotC)
	}
	losePosition := func(f *fixture) {
		f.scenario.FindClass(scenario.RobotClass).StopGuarantee = nil
		confirm(f)
		f.plan.PositionFeed.TTL = 5 * second
		f.PositionReports = []PositionReport{{Interval: Interval{second, second}}, {Interval: Interval{9 * second, 9 * second}}}
		f.addFault(scenario.ActionLosePosition, 2*second, 30*second, robotB)
	}
	for name, test := range map[string]struct {
		alter    func(*fixture)
		expected []Rule
	}{
		"robot beyond its reach":                    {driveOutside(2500 * millisecond), nil},
		"robot that reaches the zone as it brakes":  {driveOutside(2300 * millisecond), []Rule{RuleMovingRobot}},
		"robot that is near around the ring":        {driveOutside(18 * second), []Rule{RuleMovingRobot}},
		"robot that has driven closer":              {func(f *fixture) { driveOutside(12 * second)(f); f.Waypoints[0].Direction = -1 }, []Rule{RuleMovingRobot}},
		"robot that has long been silent":           {func(f *fixture) { setLastPermit(f, 5*second) }, nil},
		"suspension that counts from the last poll": {func(f *fixture) { setLastPermit(f, 6*second) }, []Rule{RuleEarlyStopGuarantee}},
		"old age for a robot that returns": {func(f *fixture) {
			setLastPermit(f, 2*second)
			f.addView(robotC, 10200*millisecond).ValidFor = 1700 * millisecond
		}, []Rule{RuleMovingRobot}},
		"parked robot":               {func(f *fixture) { parkRobot(f, 8*second) }, nil},
		"park that counts too early": {func(f *fixture) { parkRobot(f, 8900*millisecond) }, []Rule{RuleMovingRobot}},
		"lease for a parked robot": {func(f *fixture) {
			parkRobot(f, 8*second)
			f.addView(robotC, 12*second, "z00")
		}, []Rule{RuleLeaseInPark}},
		"lapsed robot with the closure":    {func(f *fixture) { losePosition(f); f.addView(robotB, 10040*millisecond, "z00") }, nil},
		"lapsed robot without the closure": {losePosition, []Rule{RuleUnconfirmedRobot}},
		"spare without a position": {func(f *fixture) {
			losePosition(f)
			f.Faults = nil
			f.addFault(scenario.ActionStartLate, 0, 30*second, robotB)
			f.addFault(scenario.ActionLosePosition, 0, 30*second, robotB)
		}, nil},
		"duplicate in another zone": {func(f *fixture) {
			confirm(f)
			f.addFault(scenario.ActionClone, second, 30*second, robotB)
		}, []Rule{RuleUnconfirmedRobot}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newZoneFixture(t)
			f.declareGuarantee()
			f.Zones.Answers = []ZoneAnswer{{Interval: Interval{10100 * millisecond, 10101 * millisecond}, IsClear: true}}
			test.alter(f)
			c := New(f.scenario, f.plan, &f.Timeline)
			c.CheckZones(&f.Zones)
			requireRules(t, c, test.expected...)
		})
	}
}

// The last message is published at 5 s, and is clear at 5.5 s by the receipt of a clone. The real robot is paused, and gets it later.
func TestMessageIsClearByACloneOnlyIfTheOriginalHasNoLease(t *testing.T) {
	for currentAt, expected := range map[time.Duration][]Rule{3400 * millisecond: nil, 3600 * millisecond: {RuleFalseClearance}} {
		f := newFixture(t)
		f.addFault(scenario.ActionPause, 3700*millisecond, 9*second, robotC)
		f.addFault(scenario.ActionClone, 3800*millisecond, 9*second, robotC)
		f.addClearAnswer(2, 5500*millisecond)
		c := CheckRecords(f.scenario, f.plan, &f.Records)
		device := c.CheckDevice(robotC)
		device.CheckHandoff(f.newHandoff(0))
		device.CheckFreshness(Freshness{At: currentAt, CurrentAt: currentAt})
		device.CheckHandoff(f.newHandoff(1))
		device.CheckHandoff(f.newHandoff(2))
		device.Finish()
		requireRules(t, c, expected...)
	}
}
