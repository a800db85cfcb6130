package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/kernwick/kernwick/lab/scenario"
)

const (
	maxRandomFaultCount    = 12
	maxRandomSequenceCount = 4
)

// nodeActions are the faults of single nodes, each as often as it should be drawn.
var nodeActions = []scenario.Action{
	scenario.ActionPause, scenario.ActionPause, scenario.ActionKill, scenario.ActionPowerLoss, scenario.ActionPowerLoss,
	scenario.ActionWipe, scenario.ActionRollback, scenario.ActionIsolate, scenario.ActionThrottle,
	scenario.ActionDiskFull, actionFailSync, scenario.ActionClockSkew,
}

// drawPlan may add traffic to the scenario.
func (g *generator) drawPlan(voters [][]int) *scenario.Plan {
	changes := g.drawVoterChanges(voters)
	var absences []scenario.FaultEvent
	for _, change := range changes {
		absences = append(absences, g.addPendingPayloads(change)...)
	}
	plan := g.scenario.BuildPlan()
	plan.VoterChanges, plan.Faults = changes, slices.Concat(absences, g.drawFaults(voters, changes...), g.drawTrips())
	plan.PositionFeed = g.drawPositionFeed()
	slices.SortStableFunc(plan.Faults, func(a, b scenario.FaultEvent) int { return cmp.Compare(a.At, b.At) })
	return plan
}

// drawFaults returns a schedule in which at most a minority of each ledger has
// failed at once, except during the power loss of a whole site.
func (g *generator) drawFaults(voters [][]int, changes ...scenario.VoterChange) []scenario.FaultEvent {
	var events []scenario.FaultEvent
	budget := g.newFailureBudget(voters, changes)
	for range g.IntN(maxRandomFaultCount + 1) {
		if candidate := g.drawFault(voters); budget.admitFault(candidate) {
			events = append(events, candidate)
		}
	}
	for range g.IntN(maxRandomSequenceCount + 1) {
		if sequence := g.drawSequence(); budget.admitSequence(sequence) {
			events = append(events, sequence...)
		}
	}
	return events
}

func (g *generator) drawNode(matches func(*scenario.Node) bool) int {
	for {
		if index := g.IntN(len(g.scenario.Nodes)); matches(&g.scenario.Nodes[index]) {
			return index
		}
	}
}

func (g *generator) drawFault(voters [][]int) scenario.FaultEvent {
	var event scenario.FaultEvent
	event.At = g.drawDuration(0, randomDuration-time.Second)
	event.For = g.drawDuration(10*time.Millisecond, g.drawMilliseconds(300, 2000, 8000))
	site, robot := g.IntN(len(g.scenario.Sites)), g.drawNode((*scenario.Node).IsRobot)
	switch kind := g.IntN(20); {
	case kind < 6:
		g.drawNodeAction(&event, g.drawNode(func(node *scenario.Node) bool { return !node.IsGateway() }))
		if g.drawBernoulli(0.1) {
			event.For = 0
		}
	case kind < 9:
		g.drawNodeAction(&event, g.drawNode((*scenario.Node).IsGateway))
	case kind < 12:
		g.drawNodeAction(&event, 0)
		event.Nodes, event.LeaderSites = nil, []int{site}
	case kind < 14:
		relay := g.drawNode(func(node *scenario.Node) bool { return node.Class.IsRelay })
		other := drawOne(g, g.IntN(len(g.scenario.Nodes)), drawOne(g, voters[site]...))
		if other == relay {
			other = robot
		}
		event.Action, event.Nodes = drawOne(g, actionCutOneWay, actionCutPair), drawOne(g, []int{relay, other}, []int{other, relay})
	case kind < 16:
		event.Action, event.Sites = scenario.ActionPartitionSite, []int{site}
	case kind < 17:
		event.Action = scenario.ActionPowerLoss
		for _, node := range g.scenario.ListSiteNodes(site) {
			event.Nodes = append(event.Nodes, node.Index)
		}
	case kind < 19:
		event.Action, event.Nodes, event.For = scenario.ActionMove, []int{robot}, drawOne(g, 0, event.For)
	default:
		event.Action, event.Nodes, event.For = scenario.ActionRemove, []int{robot}, 0
	}
	return event
}

func (g *generator) drawNodeAction(event *scenario.FaultEvent, node int) {
	event.Action, event.Nodes = drawOne(g, nodeActions...), []int{node}
	switch event.Action {
	case scenario.ActionThrottle:
		event.BytesPerSecond = drawOne[uint64](g, megabit/20, megabit/4, megabit)
	case scenario.ActionClockSkew:
		event.Offset = drawOne(g, -24*time.Hour, -time.Second, time.Second, 24*time.Hour)
	}
}
