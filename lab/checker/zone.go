package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/model/zonestate"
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
	for _, answer := range log.Answers {
		if answer.IsClear {
			c.totals.ClearAnswers++
			check := zoneCheck{Checker: c, ZoneAnswer: answer, log: log, history: histories[answer.Destination]}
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
	maxStaleness := zonestate.DefaultMaxStaleness
	if guarantee := robot.Class.StopGuarantee; guarantee != nil {
		maxStaleness = guarantee.MaxStaleness
	}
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
	if z.wasHeldThroughout(z.Site, z.Interval) {
		z.reportViolation(RuleClearInHold, "the site was held")
	}
	if z.havePositionsLapsed(z.Site, z.Interval) {
		z.reportViolation(RuleFalseClearance, "the positions had lapsed")
	}
	for _, node := range z.scenario.ListSiteNodes(z.Site) {
		switch isInZone, _ := z.locateNode(node.Index, z.Zone, z.Interval); {
		case !node.IsRobot():
		case z.health.findRemoval(node.Index).End < z.Start:
			z.reportViolation(RuleUnconfirmedRobot, "%s is removed", node.Name)
		case isInZone:
			z.checkRobot(&node, closed.Start)
		default:
			z.checkLease(node.Name, z.log.Views[node.Index])
		}
	}
	for _, clone := range z.log.Clones {
		if original := &z.scenario.Nodes[clone.Node]; original.SiteIndex == z.Site {
			z.checkLease("a clone of "+original.Name, clone.Views)
		}
	}
}

// checkRobot checks a robot in the zone, which has been closed since closedAt at the earliest.
func (z *zoneCheck) checkRobot(robot *scenario.Node, closedAt time.Duration) {
	motion := robotMotion{hasClosure: !z.wasStoppedThroughout(robot.Index, Interval{closedAt, z.End}), drivesUntil: -Never}
	// If the zone was opened during the request, the robot may rightly have moved on by its end.
	if z.log.HasEveryView && z.history.certain.contains(z.Interval) {
		motion = replayMotion(z.log.Views[robot.Index], z.scenario.Sites[z.Site].Zones[z.Zone], z.End)
	}
	switch guarantee := robot.Class.StopGuarantee; {
	case motion.hasClosure:
	case z.health.hasUndetectableClone(robot.Index, closedAt, z.Interval):
		z.checkLease(robot.Name, z.log.Views[robot.Index])
	case guarantee == nil:
		z.reportViolation(RuleUnconfirmedRobot, "%s is in the zone and lacks the closure", robot.Name)
	default:
		if stopsAt := motion.drivesUntil + guarantee.BrakingTime; z.End < stopsAt {
			z.reportViolation(RuleMovingRobot, "%s lacks the closure, and moves in the zone until %v", robot.Name, stopsAt)
		}
		if dueAt := closedAt + guarantee.MaxStaleness + guarantee.BrakingTime; z.End < dueAt {
			z.reportViolation(RuleEarlyStopGuarantee, "%s is in the zone and lacks the closure, and its stop guarantee applies only from %v", robot.Name, dueAt)
		}
		z.totals.StoppedRobots++
	}
}

// checkLease checks that the machine with views has the closure or no lease. That holds for every machine with a robot's key.
func (z *zoneCheck) checkLease(name string, views []ZoneView) {
	if !z.log.HasEveryView || !z.history.certain.contains(z.Interval) {
		return
	}
	motion := replayMotion(views, z.scenario.Sites[z.Site].Zones[z.Zone], z.End)
	if !motion.hasClosure && z.End < motion.drivesUntil {
		z.reportViolation(RuleMovingRobot, "%s lacks the closure, and may drive into the zone until %v", name, motion.drivesUntil)
	}
}
