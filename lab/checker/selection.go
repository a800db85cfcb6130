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
	member := &c.scenario.Nodes[node]
	isListed := member.ZoneIndex == zone
	wasInZone := isListed
	for _, move := range c.moves[node] {
		if move.Start > window.End {
			break
		}
		if move.End >= window.Start {
			isCertain, isPossible = isCertain && isListed, isPossible || isListed
		}
		isListed = move.listsZone(zone, len(c.scenario.Sites[member.SiteIndex].Zones))
		// A delayed copy of a lost call adds its zones to any later position.
		isPossible, wasInZone = isPossible || move.HasLostCall && isListed, wasInZone || isListed
	}
	// No later report replaces an outdated one for a robot that the feed omits.
	mayBeOutdated := c.mayHaveOutdatedPositions(member.SiteIndex, window) || len(c.timeline.OutdatedReports) > 0 && c.mayLackPosition(node, window)
	isPossible = isPossible || wasInZone && mayBeOutdated
	// A delayed copy of a report without a zone makes any later position unknown, and no selector by zone then matches.
	isCertain = isCertain && (!c.wasPositionUnknown(node) || !mayBeOutdated)
	return isCertain && isListed, isPossible || isListed
}

func (c *Checker) wasPositionUnknown(node int) bool {
	return len(c.moves[node]) > 0 && c.moves[node][0].Zone == NoZone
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
