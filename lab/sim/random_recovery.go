package sim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kernwick/kernwick/lab/scenario"
)

// recoveryProbability is the share of the runs without a change of voters in which a site needs an operator.
const recoveryProbability = 0.3

// addRecovery may cut the power of a site's voters and destroy the disk of one, so that the site needs `sites recover`.
// That loses no entry, so every promise still holds. It has its own generator, and changes no other draw.
func addRecovery(s *scenario.Scenario, plan *scenario.Plan, voters [][]int) {
	g := &generator{Rand: rand.New(rand.NewPCG(s.Seed, 2)), scenario: s}
	site := g.IntN(len(s.Sites))
	if !g.drawBernoulli(recoveryProbability) || len(plan.VoterChanges) > 0 || len(voters[site]) < 3 {
		return
	}
	outage := scenario.FaultEvent{Nodes: slices.Clone(voters[site])}
	outage.Action = scenario.ActionPowerLoss
	outage.At, outage.For = g.drawDuration(time.Second, randomDuration-2*time.Second), g.drawDuration(100*time.Millisecond, 2*time.Second)
	wipe := outage
	wipe.Action, wipe.Nodes = scenario.ActionWipe, []int{drawOne(g, voters[site]...)}
	if g.drawBernoulli(0.5) {
		for _, node := range s.ListSiteNodes(site) {
			if !slices.Contains(outage.Nodes, node.Index) {
				outage.Nodes = append(outage.Nodes, node.Index)
			}
		}
	}
	// Any other failure of a voter could make the recovery lose entries.
	isGateway := func(node int) bool { return s.Nodes[node].IsGateway() }
	plan.Faults = slices.DeleteFunc(plan.Faults, func(event scenario.FaultEvent) bool {
		touchesVoter := len(event.LeaderSites)+len(event.Sites) > 0 || slices.ContainsFunc(event.Nodes, isGateway)
		return touchesVoter && event.Action != scenario.ActionClockSkew && event.At+event.For+recoveryTime > outage.At
	})
	plan.Faults = append(plan.Faults, outage, wipe)
	slices.SortStableFunc(plan.Faults, func(a, b scenario.FaultEvent) int { return cmp.Compare(a.At, b.At) })
}
