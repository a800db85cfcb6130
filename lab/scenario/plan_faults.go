package scenario

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// FaultEvent is one occurrence of a fault.
type FaultEvent struct {
	// Fault has the time of this occurrence in At.
	Fault
	// Nodes indexes Scenario.Nodes. It is empty if Sites or LeaderSites is not.
	Nodes []int
	// Zones has the destination zone of each of Nodes, for ActionMove.
	Zones []int
	// Sites lists the sites that ActionPartitionSite cuts off.
	Sites []int
	// LeaderSites lists the sites whose ledger leader, at that time, gets the fault.
	LeaderSites []int
}

// ListAffectedNodes returns the nodes that get the fault, given those that event has selected.
func (p *Plan) ListAffectedNodes(event *FaultEvent, selectedNodes []int) (nodes []int) {
	if !event.Select.IsWholeMachine || p.NodeMachines == nil {
		return selectedNodes
	}
	isAffected := map[int]bool{}
	for _, node := range selectedNodes {
		isAffected[p.NodeMachines[node]] = true
	}
	for node, machine := range p.NodeMachines {
		if isAffected[machine] {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (s *Scenario) planFaults() []FaultEvent {
	var events []FaultEvent
	for faultIndex, fault := range s.Faults {
		random := rand.New(rand.NewPCG(s.Seed, faultStream+uint64(faultIndex)))
		for isFirst := true; isFirst || fault.Every > 0 && fault.At < s.Duration; isFirst = false {
			events = append(events, s.drawFaultEvent(fault, random))
			fault.At += fault.Every
		}
	}
	slices.SortStableFunc(events, func(a, b FaultEvent) int { return cmp.Compare(a.At, b.At) })
	s.planMoves(events)
	return events
}

func (s *Scenario) drawFaultEvent(fault Fault, random *rand.Rand) FaultEvent {
	event := FaultEvent{Fault: fault}
	selection := fault.Select
	switch {
	case selection.HostsSender != "":
		if selection.Fraction == 0 {
			selection.Count = max(selection.Count, 1)
		}
		event.LeaderSites = drawSubset(s.listHostingSites(&selection), &selection, random)
		if fault.Action == ActionPartitionSite {
			event.Sites, event.LeaderSites = event.LeaderSites, nil
		}
	case fault.Action == ActionPartitionSite:
		sites := s.listMatchingNodes(&selection)
		for position, nodeIndex := range sites {
			sites[position] = s.Nodes[nodeIndex].SiteIndex
		}
		event.Sites = drawSubset(slices.Compact(sites), &selection, random)
	default:
		event.Nodes = drawSubset(s.listMatchingNodes(&selection), &selection, random)
	}
	return event
}

// planMoves gives each moved node a zone other than the one that it is in.
func (s *Scenario) planMoves(events []FaultEvent) {
	random := rand.New(rand.NewPCG(s.Seed, faultStream+uint64(len(s.Faults))))
	movedTo := map[int]int{}
	for eventIndex := range events {
		event := &events[eventIndex]
		if event.Action != ActionMove {
			continue
		}
		for _, nodeIndex := range event.Nodes {
			node := &s.Nodes[nodeIndex]
			zone, hasMoved := movedTo[nodeIndex]
			if !hasMoved {
				zone = node.ZoneIndex
			}
			if zoneCount := len(s.Sites[node.SiteIndex].Zones); zoneCount > 1 {
				zone = (zone + 1 + random.IntN(zoneCount-1)) % zoneCount
			}
			if event.For == 0 {
				movedTo[nodeIndex] = zone
			}
			event.Zones = append(event.Zones, zone)
		}
	}
}

func (s *Scenario) listMatchingNodes(selection *Selection) []int {
	var matches []int
	for index := range s.Nodes {
		node := &s.Nodes[index]
		if (selection.Class == "" || selection.Class == node.Class.Name) && (selection.Site == AnySite || selection.Site == node.SiteIndex) {
			matches = append(matches, index)
		}
	}
	return matches[min(selection.SkippedCount, len(matches)):]
}

func (s *Scenario) listHostingSites(selection *Selection) []int {
	var sites []int
	for _, sender := range s.listSenders(s.FindTraffic(selection.HostsSender)) {
		if selection.Site == AnySite || selection.Site == sender.Site {
			sites = append(sites, sender.Site)
		}
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

// drawSubset returns the selection's count or fraction of candidates, at least one, in ascending order.
func drawSubset(candidates []int, selection *Selection, random *rand.Rand) []int {
	count := len(candidates)
	if selection.Count > 0 {
		count = min(count, selection.Count)
	} else if selection.Fraction > 0 {
		count = max(1, int(math.Round(selection.Fraction*float64(count))))
	}
	random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	return slices.Sorted(slices.Values(candidates[:count]))
}

// GetEnd returns when the fault is undone, or false if it never is.
func (f *Fault) GetEnd() (time.Duration, bool) { return f.At + f.For, f.For > 0 }
