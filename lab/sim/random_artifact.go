package sim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kernwick/kernwick/lab/scenario"
)

// addArtifact gives one run in five an artifact, and a robot that is away while a version is superseded. It draws from a stream of its own.
func addArtifact(s *scenario.Scenario, plan *scenario.Plan) {
	if s.Seed%5 != 1 {
		return
	}
	g := &generator{Rand: rand.New(rand.NewPCG(s.Seed, 18)), scenario: s}
	s.Artifact = scenario.ArtifactTraffic{
		VersionCount: 2 + g.IntN(6), Size: drawOne[uint64](g, 2, 20, 60) << 10, Start: g.drawDuration(0, 2*time.Second), Interval: g.drawMilliseconds(50, 500, 1200),
	}
	robot := g.drawNode((*scenario.Node).IsRobot)
	absence := g.drawEvent(drawOne(g, scenario.ActionKill, scenario.ActionIsolate), s.Artifact.Start/2, randomDuration, robot)
	// A robot with another fault is left as it is, since the two could not be undone separately.
	if !slices.ContainsFunc(plan.Faults, func(event scenario.FaultEvent) bool { return slices.Contains(event.Nodes, robot) }) {
		plan.Faults = append(plan.Faults, absence)
		slices.SortStableFunc(plan.Faults, func(a, b scenario.FaultEvent) int { return cmp.Compare(a.At, b.At) })
	}
}
