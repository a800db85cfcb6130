package sim

import (
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/lab/scenario"
)

// drawZones gives the robots of two fleets in three zone state and closures, and half of those a stop guarantee.
func (g *generator) drawZones() {
	robots := g.scenario.FindClass(scenario.RobotClass)
	robots.ZoneState = g.IntN(3) != 0
	if !robots.ZoneState {
		return
	}
	if g.drawBernoulli(0.5) {
		robots.StopGuarantee = &roster.StopGuarantee{MaxStaleness: g.drawMilliseconds(1000, 2000), BrakingTime: g.drawMilliseconds(10, 200, 1000)}
	}
	size := drawOne[uint64](g, 0, 0, 300)
	g.addTraffic(scenario.Traffic{
		Name: "doors", Operation: scenario.OperationCloseZone, Hold: g.drawMilliseconds(0, 200, 1000, 6000),
		SenderCount: 1 + g.IntN(3), Origin: drawOne(g, scenario.OriginLocal, scenario.OriginRemote), Rate: drawOne(g, 0.5, 2, 5),
		MinSize: size, MaxSize: size, Priority: message.Safety, Scope: scenario.ScopeZone, Classes: []string{scenario.RobotClass},
	})
}

// drawTrips returns moves of robots into a neighbouring zone and back, if the run closes zones.
func (g *generator) drawTrips() (trips []scenario.FaultEvent) {
	if !g.scenario.ClosesZones() {
		return nil
	}
	for range drawOne(g, 0, 5, 20) {
		trips = append(trips, g.drawEvent(scenario.ActionMove, g.drawDuration(0, randomDuration), 2*time.Second, g.drawNode((*scenario.Node).IsRobot)))
	}
	return trips
}

// drawPositionFeed lets positions lapse in a third of the runs.
func (g *generator) drawPositionFeed() scenario.PositionFeed {
	if g.IntN(3) != 0 {
		return scenario.PositionFeed{}
	}
	feed := scenario.PositionFeed{TTL: g.drawMilliseconds(1000, 3000), SilentFrom: g.drawDuration(0, randomDuration)}
	feed.SilentUntil = feed.SilentFrom + g.drawDuration(0, 8*time.Second)
	return feed
}
