package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/kernwick/kernwick/lab/scenario"
)

// CheckZones checks each clear answer for a zone, and each current state that a robot was given.
func (c *Checker) CheckZones(log *ZoneLog) {
	histories := c.buildZoneHistories(log.Closures)
	for _, closure := range log.Closures {
		history := histories[c.plan.Closures[closure.Index].Destination]
		c.closureSamples = append(c.closureSamples, c.measureClosure(closure, history))
		c.checkProgress(closure)
		if closure.Rejection != "" {
			c.checkRejection(&c.plan.Closures[closure.Index], Interval{closure.Closing.Start, closure.Closing.Start + CatchUpTime}, closure.Rejection)
		}
	}
	c.totals.Clearances += len(log.Answers)
	lastClearPeriods := map[scenario.Destination]Interval{}
	for _, answer := range log.Answers {
		if answer.IsClear {
			c.totals.ClearAnswers++
			check := zoneCheck{Checker: c, ZoneAnswer: answer, log: log, history: histories[answer.Destination]}
			if period, _ := check.history.certain.findOverlap(answer.Interval); check.history.certain.contains(answer.Interval) {
				check.isFirstOfPeriod, lastClearPeriods[answer.Destination] = period != lastClearPeriods[answer.Destination], period
			}
			check.checkClearAnswer()
		}
	}
	for index := range c.scenario.Nodes {
		for _, view := range log.Views[index] {
			if view.ValidFor > 0 {
				c.totals.ZoneViews++
				c.checkCurrentView(&c.scenario.Nodes[index], view, histories)
			}
		}
	}
}

// checkCurrentView checks that a state with which a robot may move has each standing closure that was
// acknowledged before the robot started, or longer than max_staleness before the end of the state's validity.
func (c *Checker) checkCurrentView(robot *scenario.Node, view ZoneView, histories map[scenario.Destination]zoneHistory) {
	maxStaleness := getMaxStaleness(robot)
	c.checkLeaseInPark(robot.Index, view.Start+view.ValidFor-maxStaleness, view.End)
	c.checkLeaseInHold(robot.Index, view.Start+view.ValidFor-maxStaleness, view.End)
	window := Interval{min(view.End, max(view.StartedAt, view.Start+view.ValidFor-maxStaleness)), view.End}
	for index, zone := range c.scenario.Sites[robot.SiteIndex].Zones {
		if !slices.Contains(view.Closed, zone) && histories[scenario.Destination{Site: robot.SiteIndex, Zone: index}].certain.contains(window) {
			c.Violations.Add(RuleMissingClosure, "%s, started at %v, was told at %v that it may move for %v with closed zones %v, but %s was closed from before %v",
				robot.Name, view.StartedAt, view.Start, view.ValidFor, view.Closed, zone, window.Start)
		}
	}
}

// checkProgress checks that a closure was not given up while its zone had every reason to be clear.
func (c *Checker) checkProgress(closure *Closure) {
	planned, end := &c.plan.Closures[closure.Index], min(closure.Release.Start, c.timeline.End-CatchUpTime, c.scenario.Duration+c.scenario.Drain)
	window := Interval{end - CatchUpTime, end}
	if closure.ClearAt != Never || closure.Rejection != "" || closure.Closing.Start > window.Start ||
		c.mayPositionsLapse(planned.Site, window) || c.mayBeHeld(planned.Site, window) {
		return
	}
	if !slices.ContainsFunc(c.scenario.ListSiteNodes(planned.Site), func(node scenario.Node) bool {
		_, mayBeInZone := c.locateNode(node.Index, planned.Zone, window)
		isRemoved := c.health.findRemoval(node.Index).Start < window.End
		return node.IsRobot() && (isRemoved || c.health.mayBeDuplicate(node.Index, window) || mayBeInZone && !c.health.isHealthy(node.Index, planned.Site, window))
	}) && !c.health.outages[planned.Site].overlaps(window) && c.health.hasRoute(c.plan.Senders[planned.Sender].Site, planned.Site, window) {
		c.Violations.Add(RuleNeverClear, "%s was closed at %v and never clear, although its robots had no fault from %v to %v",
			c.formatZone(planned.Destination), closure.Closing.Start, window.Start, end)
	}
}

func (c *Checker) formatZone(zone scenario.Destination) string {
	site := &c.scenario.Sites[zone.Site]
	return site.Name + "/" + site.Zones[zone.Zone]
}

// zoneCheck looks for a reason, true for the whole duration of a request, why its clear answer is wrong.
type zoneCheck struct {
	*Checker
	ZoneAnswer
	log     *ZoneLog
	history zoneHistory
	// isFirstOfPeriod marks the first clear answer in the log of each time for which the zone was certainly closed.
	isFirstOfPeriod bool
	// closedAt is the earliest time since which the zone can have been closed.
	closedAt time.Duration
}

func (z *zoneCheck) reportViolation(rule Rule, format string, arguments ...any) {
	z.Violations.Add(rule, "%s answered clear for %s between %v and %v, but %s",
		z.scenario.Nodes[z.Gateway].Name, z.formatZone(z.Destination), z.Start, z.End, fmt.Sprintf(format, arguments...))
}

func (z *zoneCheck) checkClearAnswer() {
	closed, mayBeClosed := z.history.possible.findOverlap(z.Interval)
	if !mayBeClosed {
		z.reportViolation(RuleOpenZoneClear, "no holder had closed it")
		return
	}
	z.closedAt = closed.Start
	if z.wasHeldThroughout(z.Site, z.Interval) {
		z.reportViolation(RuleClearInHold, "the site was held")
	}
	if z.areAllRobotsLapsed(z.Site, z.Interval) {
		z.reportViolation(RuleFalseClearance, "the positions had lapsed")
	}
	for _, node := range z.scenario.ListSiteNodes(z.Site) {
		if !node.IsRobot() {
			continue
		}
		z.checkMotion(node.Name, &node, z.log.Views[node.Index])
		switch isInZone, _ := z.locateNode(node.Index, z.Zone, z.Interval); {
		case z.mayBeParked(node.Index, z.Interval):
		case z.health.findRemoval(node.Index).End < z.Start:
			z.reportViolation(RuleUnconfirmedRobot, "%s is removed", node.Name)
		case z.health.isKnownDuplicate(node.Index, z.Interval):
			z.reportViolation(RuleUnconfirmedRobot, "%s is a duplicate", node.Name)
		case isInZone || z.lacksPosition(node.Index, z.Interval):
			z.checkConfirmation(&node)
		}
	}
	for _, clone := range z.log.Clones {
		if original := &z.scenario.Nodes[clone.Node]; original.SiteIndex == z.Site {
			z.checkMotion("a clone of "+original.Name, original, clone.Views)
		}
	}
}

// checkConfirmation checks that a robot which counts as being in the zone has the closure, or a stop guarantee that applies.
func (z *zoneCheck) checkConfirmation(robot *scenario.Node) {
	motion := replayMotion(z.log.Views[robot.Index], z.scenario.Sites[z.Site].Zones[z.Zone], z.End)
	// If the zone was opened during the request, the robot may rightly have moved on by its end.
	if !z.log.HasEveryView || !z.history.certain.contains(z.Interval) {
		motion.hasClosure = !z.wasStoppedThroughout(robot.Index, Interval{z.closedAt, z.End})
	}
	switch guarantee := robot.Class.StopGuarantee; {
	case motion.hasClosure, z.health.hasUndetectableClone(robot.Index, z.closedAt, z.Interval):
	case guarantee == nil:
		z.reportViolation(RuleUnconfirmedRobot, "%s is in the zone or has no position, and lacks the closure", robot.Name)
	default:
		waitsFrom := min(z.closedAt, z.findEarliestRevocation(robot.Index))
		if dueAt := waitsFrom + guarantee.MaxStaleness + guarantee.BrakingTime; z.End < dueAt {
			z.reportViolation(RuleEarlyStopGuarantee, "%s is in the zone and lacks the closure, and its stop guarantee applies only from %v", robot.Name, dueAt)
		}
		z.totals.StoppedRobots++
	}
}

// findEarliestRevocation returns when the ledger can have revoked the leases of node, after the last permit that it had
// got by the time of the answer, or -Never. A suspension needs a silence of max_staleness, and so follows that permit's
// end. A park, and the registration of a restart or a clone, revoke them at once.
func (z *zoneCheck) findEarliestRevocation(node int) time.Duration {
	views := z.log.Views[node]
	for _, view := range slices.Backward(views[:countViewsThrough(views, z.End)]) {
		if view.ValidFor > 0 {
			revokedAt := view.Start + view.ValidFor
			for _, fault := range z.health.nodeFaults[node] {
				if fault.Action.KillsNode() && fault.AppliedAt >= view.Start {
					revokedAt = min(revokedAt, fault.UndoneAt)
				} else if fault.Action == scenario.ActionClone && fault.UndoneAt >= view.Start {
					revokedAt = min(revokedAt, fault.Start)
				}
			}
			for _, park := range z.health.statements[node] {
				if park.Action == scenario.ActionPark && park.End >= view.Start {
					revokedAt = min(revokedAt, park.Start)
				}
			}
			return revokedAt
		}
	}
	return -Never
}
