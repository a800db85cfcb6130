package sim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/model/zonestate"
	"github.com/kernwick/kernwick/lab/scenario"
)

// addDrivingRobots changes half of the runs that close zones: their robots drive, and some are absent for long, are
// parked, are lost by the position feed, or are spares. It has its own generator, and changes no other draw.
func addDrivingRobots(s *scenario.Scenario, plan *scenario.Plan) {
	g := &generator{Rand: rand.New(rand.NewPCG(s.Seed, 4)), scenario: s}
	if !s.ClosesZones() || g.drawBernoulli(0.5) {
		return
	}
	feed := &plan.PositionFeed
	feed.TTL, feed.Lookahead = cmp.Or(feed.TTL, g.drawMilliseconds(1000, 3000)), g.drawLookahead()
	// A site has few zones, so a robot is beyond the reach of one only if they are long.
	feed.CrossingTime = (feed.TTL + feed.Lookahead) << g.IntN(3)
	plan.Faults = slices.DeleteFunc(plan.Faults, func(event scenario.FaultEvent) bool { return event.Action == scenario.ActionMove })
	for range g.IntN(5) {
		robot := g.drawNode((*scenario.Node).IsRobot)
		event := g.drawEvent(scenario.ActionLosePosition, g.drawDuration(time.Millisecond, randomDuration), randomDuration, robot)
		switch g.IntN(6) {
		case 0:
		case 2, 3:
			event.Action, event.At = scenario.ActionPark, event.At/2
			if g.drawBernoulli(0.7) {
				// Only a silent robot needs its park. It drives on until its permit ends.
				plan.Faults = append(plan.Faults, g.drawEvent(scenario.ActionIsolate, event.At, randomDuration, robot))
			}
		case 1:
			plan.Faults = append(plan.Faults, g.drawSpare(robot, plan.Faults)...)
			continue
		default:
			// A closure soon after the start can count from the suspension of such a robot, and it returns while zones are closed.
			event.Action, event.At = drawOne(g, scenario.ActionIsolate, scenario.ActionPause, scenario.ActionKill), g.drawDuration(0, time.Second)
			event.For = g.drawDuration(4*time.Second, randomDuration+2*time.Second)
		}
		plan.Faults = append(plan.Faults, event)
	}
	slices.SortStableFunc(plan.Faults, func(a, b scenario.FaultEvent) int { return cmp.Compare(a.At, b.At) })
}

// drawLookahead returns none, one that is too short for the robots' limits, or one that covers them.
func (g *generator) drawLookahead() time.Duration {
	stopTime := zonestate.DefaultMaxStaleness
	if guarantee := g.scenario.FindClass(scenario.RobotClass).StopGuarantee; guarantee != nil {
		stopTime = guarantee.MaxStaleness + guarantee.BrakingTime
	}
	sufficient := stopTime + stopTime/50
	return drawOne(g, 0, stopTime/4, sufficient, sufficient, sufficient)
}

// drawSpare returns the faults of a robot that starts and gets its first position during the run, in either order.
// A robot with another fault is left as it is, since that fault could start it or copy its disk.
func (g *generator) drawSpare(robot int, faults []scenario.FaultEvent) []scenario.FaultEvent {
	if slices.ContainsFunc(faults, func(event scenario.FaultEvent) bool { return slices.Contains(event.Nodes, robot) }) {
		return nil
	}
	return []scenario.FaultEvent{
		g.drawEvent(scenario.ActionStartLate, 0, randomDuration, robot), g.drawEvent(scenario.ActionLosePosition, 0, randomDuration, robot),
	}
}
