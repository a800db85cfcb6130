package load

import (
	"fmt"
	"slices"
	"time"

	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/scenario"
)

func (d *Driver) scheduleFaults() {
	for index := range d.plan.Faults {
		event := &d.plan.Faults[index]
		d.unfinishedFaultCount++
		if event.Action == scenario.ActionRollback && event.At > rollbackAge {
			d.scheduleInPhase(event.At-rollbackAge, func() { d.saveDisks(event) })
		}
		sites, lookupAt := d.planLeaderLookup(event)
		d.scheduleInPhase(lookupAt, func() {
			d.findLeaders(sites, event.Nodes, func(nodes []int) {
				if d.Clock.Now() < event.At {
					d.scheduleInPhase(event.At, func() { d.startFault(event, nodes) })
				} else {
					d.startFault(event, nodes)
				}
			})
		})
	}
}

// planLeaderLookup returns the sites whose leader may be this machine's to fail, and when to look for it.
func (d *Driver) planLeaderLookup(event *scenario.FaultEvent) (sites []int, at time.Duration) {
	at = event.At
	for _, site := range event.LeaderSites {
		localCount := len(d.selectLocalNodes(d.Voters[site]))
		if localCount > 0 || d.HasSite(site) {
			sites = append(sites, site)
			if localCount < len(d.Voters[site]) {
				at = event.At - leaderLookupLead
			}
		}
	}
	return sites, at
}

func (d *Driver) recordError(action string, err error) {
	if err != nil {
		d.errs = append(d.errs, fmt.Errorf("%s at %v: %w", action, d.Clock.Now(), err))
	}
}

func (d *Driver) saveDisks(event *scenario.FaultEvent) {
	candidates := slices.Clone(event.Nodes)
	for _, site := range event.LeaderSites {
		candidates = append(candidates, d.Voters[site]...)
	}
	for _, node := range d.selectLocalNodes(d.plan.ListAffectedNodes(event, candidates)) {
		d.Fleet.SaveDisk(node, func(err error) { d.recordError("save a disk", err) })
	}
}

// findLeaders passes nodes, and the present leader of each of sites, to next.
func (d *Driver) findLeaders(sites, nodes []int, next func(nodes []int)) {
	if len(sites) == 0 {
		next(nodes)
		return
	}
	d.API.FindLeader(d.drawRoute(sites[0]), sites[0], func(leader int, err error) {
		if d.phase != phaseLoad || d.shouldRetry(err, func() { d.findLeaders(sites, nodes, next) }) {
			return
		}
		d.recordError("find a leader", err)
		if err == nil && !slices.Contains(nodes, leader) {
			nodes = append(slices.Clone(nodes), leader)
		}
		d.findLeaders(sites[1:], nodes, next)
	})
}

func (d *Driver) startFault(event *scenario.FaultEvent, nodes []int) {
	switch event.Action {
	case scenario.ActionMove:
		d.startMove(event, nodes)
	case scenario.ActionLosePosition:
		d.losePositions(event, d.selectNodesOfOwnSites(nodes))
	case scenario.ActionPark:
		d.unfinishedFaultCount--
		for _, node := range d.selectNodesOfOwnSites(nodes) {
			d.parkRobot(event, node)
		}
	case scenario.ActionRemove:
		nodes = d.selectNodesOfOwnSites(nodes)
		d.unfinishedFaultCount += len(nodes) - 1
		for _, node := range nodes {
			d.removeMember(node, d.addFault(event, []int{node}))
		}
	default:
		// Every machine applies a partition, since each has its own queues.
		nodes = d.selectLocalNodes(d.plan.ListAffectedNodes(event, nodes))
		if len(nodes)+len(event.Sites) > 0 {
			d.applyFault(event, nodes)
		} else {
			d.unfinishedFaultCount--
		}
	}
}

func (d *Driver) selectNodesOfOwnSites(nodes []int) []int {
	return slices.DeleteFunc(slices.Clone(nodes), func(node int) bool { return !d.HasSite(d.scenario.Nodes[node].SiteIndex) })
}

// addFault records the start of a fault, and returns its index in the records.
func (d *Driver) addFault(event *scenario.FaultEvent, nodes []int) int {
	planned := checker.Interval{Start: event.At, End: checker.Never}
	if end, hasEnd := event.GetEnd(); hasEnd {
		planned.End = end
	}
	d.records.Faults = append(d.records.Faults, checker.Fault{
		Interval: checker.Interval{Start: d.Clock.Now(), End: checker.Never}, Planned: planned, Action: event.Action, BytesPerSecond: event.BytesPerSecond,
		Nodes: nodes, Sites: event.Sites, AppliedAt: checker.Never, UndoneAt: checker.Never,
	})
	return len(d.records.Faults) - 1
}

// applyFault starts a fault, audits the disks of the nodes that it killed, and schedules its end.
func (d *Driver) applyFault(event *scenario.FaultEvent, nodes []int) {
	index := d.addFault(event, nodes)
	for _, site := range event.Sites {
		nodes = append(nodes, d.scenario.Sites[site].FirstNode)
	}
	var killed []int
	if event.Action.KillsNode() {
		killed = nodes
	}
	d.Fleet.Apply(&event.Fault, nodes, func(err error) {
		d.recordError("apply "+string(event.Action), err)
		d.records.Faults[index].AppliedAt = d.Clock.Now()
		d.auditNodes(killed, checker.Never, func(audits []int) {
			if event.For == 0 || d.phase != phaseLoad {
				d.unfinishedFaultCount--
				return
			}
			d.scheduleInPhase(d.records.Faults[index].Start+event.For, func() { d.undoFault(event, nodes, index, audits) })
		})
	})
}

func (d *Driver) undoFault(event *scenario.FaultEvent, nodes []int, index int, audits []int) {
	d.records.Faults[index].UndoneAt = d.Clock.Now()
	for _, audit := range audits {
		d.records.Audits[audit].End = d.Clock.Now()
	}
	d.Fleet.Undo(&event.Fault, nodes, func(err error) {
		d.recordError("undo "+string(event.Action), err)
		d.records.Faults[index].End = d.Clock.Now()
		d.unfinishedFaultCount--
	})
}

// auditNodes records an audit of each node that is valid until end, and passes their indexes in the records to next.
func (d *Driver) auditNodes(nodes []int, end time.Duration, next func(audits []int)) {
	var audits []int
	remainingCount := len(nodes)
	for _, node := range nodes {
		d.Fleet.AuditDisk(node, func(audit checker.Audit, err error) {
			d.recordError("audit the disk of "+d.scenario.Nodes[node].Name, err)
			if err == nil {
				audit.Node, audit.Interval = node, checker.Interval{Start: d.Clock.Now(), End: end}
				audits = append(audits, len(d.records.Audits))
				d.records.Audits = append(d.records.Audits, audit)
			}
			remainingCount--
			if remainingCount == 0 {
				next(audits)
			}
		})
	}
	if len(nodes) == 0 {
		next(nil)
	}
}

// auditPausedNodes kills the nodes that are still paused, whose applications cannot show what they hold.
func (d *Driver) auditPausedNodes(next func()) {
	var paused []int
	for _, fault := range d.records.Faults {
		if fault.Action.PausesNode() && fault.End == checker.Never {
			paused = append(paused, fault.Nodes...)
		}
	}
	slices.Sort(paused)
	paused = slices.Compact(paused)
	d.Fleet.Apply(&scenario.Fault{Action: scenario.ActionKill}, paused, func(err error) {
		d.recordError("kill paused nodes", err)
		d.auditNodes(paused, checker.Never, func([]int) { next() })
	})
}
