package checker

import (
	"slices"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/lab/scenario"
)

// bounds encloses a set that the checker cannot know exactly, because a move or a removal overlapped the request.
type bounds struct {
	// Invariant: certain is a subset of possible.
	certain, possible memberset.Set
}

func (b *bounds) addMember(member memberset.Index, isCertain, isPossible bool) {
	if isCertain {
		b.certain.Add(member)
	}
	if isPossible {
		b.possible.Add(member)
	}
}

// locateNode reports whether node was in zone for all of window, and whether it may have been for some of it.
func (c *Checker) locateNode(node, zone int, window Interval) (isCertain, isPossible bool) {
	isCertain = true
	current := c.scenario.Nodes[node].ZoneIndex
	wasInZone := current == zone
	for _, move := range c.moves[node] {
		if move.Start > window.End {
			break
		}
		if move.End >= window.Start {
			isCertain, isPossible = isCertain && current == zone, isPossible || current == zone
		}
		// A delayed copy of a lost call adds its zone to any later position.
		isPossible = isPossible || move.HasLostCall && move.Zone == zone
		current, wasInZone = move.Zone, wasInZone || move.Zone == zone
	}
	isPossible = isPossible || wasInZone && c.mayHaveOutdatedPositions(c.scenario.Nodes[node].SiteIndex, window)
	return isCertain && current == zone, isPossible || current == zone
}

// selectTargets evaluates a publish's selectors in one site, on the checker's
// own model of the fleet. The API evaluated them at some instant of window.
func (c *Checker) selectTargets(publish *scenario.Publish, site int, window Interval) (targets, required bounds) {
	traffic := &c.scenario.Traffic[publish.Traffic]
	// A selector without a zone uses the gossiped roster of another site, which may still list a removed member.
	hasCurrentRoster := site == c.plan.Senders[publish.Sender].Site || publish.Zone != scenario.AnyZone
	for offset, node := range c.scenario.ListSiteNodes(site) {
		if !slices.Contains(traffic.Classes, node.Class.Name) {
			continue
		}
		removal := c.health.findRemoval(node.Index)
		isCertain, isPossible := removal.Start > window.End, removal.End >= window.Start || !hasCurrentRoster
		isCertainInZone, isPossibleInZone := true, true
		if publish.Zone != scenario.AnyZone {
			isCertainInZone, isPossibleInZone = c.locateNode(node.Index, publish.Zone, window)
		}
		member := memberset.Index(offset)
		required.addMember(member, isCertain && isCertainInZone, isPossible && isPossibleInZone)
		if traffic.RequiresZone {
			targets.addMember(member, isCertain, isPossible)
		} else {
			targets.addMember(member, isCertain && isCertainInZone, isPossible && isPossibleInZone)
		}
	}
	return targets, required
}
