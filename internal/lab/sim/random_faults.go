package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/lab/scenario"
)

const (
	maxRandomFaultCount = 12
	// recoveryTime is how long a voter still counts as failed after its fault, because it has to catch up.
	recoveryTime = 3 * time.Second
	// wholeLedger is a weight that no ledger tolerates beside another failure.
	wholeLedger = -1
)

// nodeActions are the faults of single nodes, each as often as it should be drawn.
var nodeActions = []scenario.Action{
	scenario.ActionPause, scenario.ActionPause, scenario.ActionKill, scenario.ActionPowerLoss, scenario.ActionPowerLoss,
	scenario.ActionWipe, scenario.ActionRollback, scenario.ActionIsolate, scenario.ActionThrottle,
	scenario.ActionDiskFull, actionFailSync, scenario.ActionClockSkew,
}

// drawFaults returns a schedule in which at most a minority of each ledger has
// failed at once, except during the power loss of a whole site.
func (g *generator) drawFaults(voters [][]int) []scenario.FaultEvent {
	var events []scenario.FaultEvent
	for range g.IntN(maxRandomFaultCount + 1) {
		candidate := g.drawFault(voters)
		if !slices.ContainsFunc(voters, func(ledger []int) bool { return !g.keepsQuorum(ledger, events, &candidate) }) {
			events = append(events, candidate)
		}
	}
	slices.SortStableFunc(events, func(a, b scenario.FaultEvent) int { return cmp.Compare(a.At, b.At) })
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
		if g.drawChance(0.1) {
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

// keepsQuorum reports whether a ledger keeps a majority if candidate is added to events.
// It assumes that all the faults that overlap candidate also overlap each other.
func (g *generator) keepsQuorum(ledger []int, events []scenario.FaultEvent, candidate *scenario.FaultEvent) bool {
	weight := g.countFailedVoters(ledger, candidate)
	if weight == 0 {
		return true
	}
	for index := range events {
		event := &events[index]
		other := g.countFailedVoters(ledger, event)
		if other == 0 || event.At > candidate.At+candidate.For+recoveryTime || candidate.At > event.At+event.For+recoveryTime {
			continue
		}
		if weight == wholeLedger || other == wholeLedger {
			return false
		}
		weight += other
	}
	return weight <= (len(ledger)-1)/2
}

// countFailedVoters returns how many of a ledger's voters a fault can take from its majority.
func (g *generator) countFailedVoters(ledger []int, event *scenario.FaultEvent) int {
	count := 0
	for _, voter := range ledger {
		site := g.scenario.Nodes[voter].SiteIndex
		if slices.Contains(event.Nodes, voter) || slices.Contains(event.Sites, site) {
			count++
		}
	}
	switch {
	case event.Action == scenario.ActionClockSkew:
		return 0
	case len(event.LeaderSites) > 0:
		// The leader is not known in advance, and may vote in any ledger that borrows voters.
		return 1
	case event.Action == scenario.ActionPartitionSite:
		return min(count, len(ledger)-count)
	case event.Action == scenario.ActionPowerLoss && len(event.Nodes) > 1 && count > 0:
		return wholeLedger
	}
	return min(count, 1)
}
