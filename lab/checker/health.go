package checker

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/lab/scenario"
)

// intervals is a set of instants.
type intervals []Interval

func (list intervals) overlaps(window Interval) bool {
	return slices.ContainsFunc(list, window.Overlaps)
}

func (list intervals) selectOverlapping(window Interval) intervals {
	return slices.DeleteFunc(slices.Clone(list), func(span Interval) bool { return !span.Overlaps(window) })
}

// health answers which faults touched a node, a ledger or a route at a given time.
type health struct {
	scenario *scenario.Scenario
	// nodeFaults is by node, and omits the actions that leave a device healthy.
	nodeFaults [][]*Fault
	// statements has, by node, the faults whose action is a statement.
	statements map[int][]*Fault
	// partitions and outages are by site. In an outage, the site's ledger has no quorum.
	partitions []intervals
	outages    []intervals
	// failovers has, by site, the sorted starts of the faults of its relays and voters.
	failovers [][]time.Duration
}

func newHealth(s *scenario.Scenario, timeline *Timeline) *health {
	h := &health{scenario: s, nodeFaults: make([][]*Fault, len(s.Nodes)), partitions: make([]intervals, len(s.Sites))}
	h.statements = map[int][]*Fault{}
	for index := range timeline.Faults {
		fault := &timeline.Faults[index]
		for _, site := range fault.Sites {
			h.partitions[site] = append(h.partitions[site], fault.Interval)
		}
		if fault.Action.IsStatement() {
			for _, node := range fault.Nodes {
				h.statements[node] = append(h.statements[node], fault)
			}
		}
		if fault.Action.LeavesNodeHealthy() {
			continue
		}
		if fault.Action == scenario.ActionClone {
			fault = extendClone(*fault, timeline.Faults)
		}
		for _, node := range fault.Nodes {
			h.nodeFaults[node] = append(h.nodeFaults[node], fault)
		}
	}
	for site, voters := range timeline.Voters {
		h.outages = append(h.outages, h.findOutages(site, voters))
		h.failovers = append(h.failovers, h.listFailovers(site, voters))
	}
	for _, change := range timeline.VoterChanges {
		site := change.Site
		union := slices.Compact(slices.Sorted(slices.Values(slices.Concat(timeline.Voters[site], change.Voters))))
		h.outages[site] = slices.Concat(h.outages[site].selectOverlapping(Interval{-Never, change.End}),
			h.findOutages(site, union).selectOverlapping(change.Interval),
			h.findOutages(site, change.Voters).selectOverlapping(Interval{change.Start, Never}))
	}
	for _, recovery := range timeline.Recoveries {
		h.outages[recovery.Site] = append(h.outages[recovery.Site], recovery.Outage)
	}
	return h
}

// isHealthy reports whether, in all of window, no fault touches node, and senderSite has a quorum and a route to it.
func (h *health) isHealthy(node, senderSite int, window Interval) bool {
	return !h.hasFault(node, window, func(scenario.Action) bool { return true }) &&
		!h.outages[senderSite].overlaps(window) &&
		h.hasRoute(senderSite, h.scenario.Nodes[node].SiteIndex, window)
}

func (h *health) hasRoute(fromSite, toSite int, window Interval) bool {
	return fromSite == toSite || !h.partitions[fromSite].overlaps(window) && !h.partitions[toSite].overlaps(window)
}

// hasFault reports whether a fault whose action matches touches node during window.
func (h *health) hasFault(node int, window Interval, matches func(scenario.Action) bool) bool {
	return slices.ContainsFunc(h.nodeFaults[node], func(fault *Fault) bool {
		return fault.Overlaps(window) && matches(fault.Action)
	})
}

func (h *health) hasStatement(node int, action scenario.Action, matches func(*Fault) bool) bool {
	return slices.ContainsFunc(h.statements[node], func(fault *Fault) bool { return fault.Action == action && matches(fault) })
}

// wasDiskReplaced reports whether node got another disk during window, or a clone could confirm from its own.
func (h *health) wasDiskReplaced(node int, window Interval) bool {
	return slices.ContainsFunc(h.nodeFaults[node], func(fault *Fault) bool {
		return fault.Action.ReplacesDisk() && window.Overlaps(Interval{fault.Start, fault.AppliedAt})
	}) || h.hasClone(node, window)
}

// findRemoval returns the time from the first request to remove node until its acknowledgement.
func (h *health) findRemoval(node int) Interval {
	for _, fault := range h.nodeFaults[node] {
		if fault.Action == scenario.ActionRemove {
			return Interval{fault.Start, fault.AppliedAt}
		}
	}
	return Interval{Never, Never}
}

// findOutages returns the intervals in which fewer than a majority of a site's voters can vote.
// A restarted voter cannot vote until a majority has admitted it, or all voters are reachable for a cold start.
func (h *health) findOutages(site int, voters []int) intervals {
	majority := len(voters)/2 + 1
	isRestarted := make([]bool, len(voters))
	var outages intervals
	wasAvailable := true
	for _, now := range h.listChangeTimes(site, voters) {
		instant := Interval{now, now}
		var reachable []int
		for position, voter := range voters {
			isRestarted[position] = isRestarted[position] || h.hasFault(voter, instant, scenario.Action.KillsNode)
			if !h.hasFault(voter, instant, stopsVoter) && h.hasRoute(site, h.scenario.Nodes[voter].SiteIndex, instant) {
				reachable = append(reachable, position)
			}
		}
		votingCount := 0
		for _, position := range reachable {
			if !isRestarted[position] {
				votingCount++
			}
		}
		isAvailable := votingCount >= majority || len(reachable) == len(voters)
		for _, position := range reachable {
			isRestarted[position] = isRestarted[position] && !isAvailable
		}
		if wasAvailable && !isAvailable {
			outages = append(outages, Interval{now, Never})
		} else if !wasAvailable && isAvailable {
			outages[len(outages)-1].End = now
		}
		wasAvailable = isAvailable
	}
	return outages
}

func (h *health) listFailovers(site int, voters []int) (starts []time.Duration) {
	for index, node := range h.scenario.Nodes {
		for _, fault := range h.nodeFaults[index] {
			if slices.Contains(voters, index) || node.SiteIndex == site && node.Class.IsRelay {
				starts = append(starts, fault.Start)
			}
		}
	}
	slices.Sort(starts)
	return slices.Compact(starts)
}

// stopsVoter reports whether a voter cannot acknowledge entries during a fault. A throttled one can.
func stopsVoter(action scenario.Action) bool { return action != scenario.ActionThrottle }

// listChangeTimes returns, in order, the first instant of each state of a site's voters.
func (h *health) listChangeTimes(site int, voters []int) []time.Duration {
	spans := slices.Clone(h.partitions[site])
	for _, voter := range voters {
		spans = append(spans, h.partitions[h.scenario.Nodes[voter].SiteIndex]...)
		for _, fault := range h.nodeFaults[voter] {
			spans = append(spans, fault.Interval)
		}
	}
	var times []time.Duration
	for _, span := range spans {
		times = append(times, span.Start)
		if span.End != Never {
			times = append(times, span.End+1)
		}
	}
	slices.Sort(times)
	return slices.Compact(times)
}
