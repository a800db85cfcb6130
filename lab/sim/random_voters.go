package sim

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

// drawVoterChanges gives one site other voters in a third of the fleets that have a gateway to spare.
// In half of those, a voter loses its disk as soon as the change is reported as complete.
func (g *generator) drawVoterChanges(voters [][]int) []scenario.VoterChange {
	var gateways []int
	for _, node := range g.scenario.Nodes {
		if node.IsGateway() {
			gateways = append(gateways, node.Index)
		}
	}
	if len(gateways) <= fleet.MinVoterCount || g.IntN(3) != 0 {
		return nil
	}
	change := scenario.VoterChange{At: g.drawDuration(0, randomDuration-time.Second), Site: g.IntN(len(voters))}
	local := g.drawNode(func(node *scenario.Node) bool { return node.IsGateway() && node.SiteIndex == change.Site })
	others := slices.DeleteFunc(gateways, func(gateway int) bool { return gateway == local })
	g.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	change.Voters = append([]int{local}, others[:2*min(len(others)/2, drawOne(g, 1, 1, 1, 2))]...)
	if g.drawBernoulli(0.5) {
		change.NextFault = new(g.drawEvent(scenario.ActionWipe, change.At, 2*time.Second, local))
	}
	return []scenario.VoterChange{change}
}

// addPendingPayloads publishes large messages to the scanners shortly before change, so that the new voters have payloads
// to copy. It returns the fault that keeps the scanners away until the change is over.
func (g *generator) addPendingPayloads(change scenario.VoterChange) []scenario.FaultEvent {
	const size, retention = 512 << 10, 30 * time.Second
	start := max(0, change.At-g.drawDuration(0, 3*time.Second))
	absence := scenario.FaultEvent{Fault: scenario.Fault{Action: scenario.ActionKill, At: start, For: change.At - start + 5*time.Second}}
	for _, node := range g.scenario.ListSiteNodes(change.Site) {
		if node.Class.Name == scannerClass && !node.Class.IsRelay {
			absence.Nodes = append(absence.Nodes, node.Index)
		}
	}
	if len(absence.Nodes) == 0 {
		return nil
	}
	count := 2 * len(g.scenario.Sites)
	g.scenario.Traffic = append(g.scenario.Traffic, scenario.Traffic{
		Name: "images", SenderCount: len(g.scenario.Sites), Origin: scenario.OriginLocal, Rate: 1, Arrival: scenario.ArrivalBurst, BurstSize: count,
		MinSize: size, MaxSize: size, Payload: scenario.PayloadRandom, Priority: message.Bulk, Scope: scenario.ScopeSite,
		Classes: []string{scannerClass}, Retention: retention, MinFormat: message.FormatV1, Start: start, Stop: start + time.Second,
	})
	return []scenario.FaultEvent{absence}
}
