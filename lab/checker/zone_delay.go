package checker

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/lab/scenario"
)

// CheckClearanceDelays applies MaxAddedDelay to each closure in a site whose robots are all healthy.
func (c *Checker) CheckClearanceDelays(log *ZoneLog) {
	for _, closure := range log.Closures {
		c.checkClearanceDelay(closure)
	}
}

// checkClearanceDelay takes as forced the commits of the closure, of the receipts and of the answer, and the robots' round trip and sync.
func (c *Checker) checkClearanceDelay(closure *Closure) {
	planned, robots := &c.plan.Closures[closure.Index], c.scenario.FindClass(scenario.RobotClass)
	if closure.Rejection != "" || closure.Closing.Start == Never {
		return
	}
	senderSite := c.plan.Senders[planned.Sender].Site
	forcedDelay := 3*c.computeCommitTime(planned.Site) + 2*c.computeWANRoundTrip(senderSite, planned.Site) + c.computeRoundTrip(robots) + c.computeSyncTime(robots)
	window := Interval{closure.Closing.Start - HealthMargin, c.findKeyWaitEnd(planned.Site, closure.Closing.Start) + forcedDelay + MaxAddedDelay}
	if min(closure.ClearAt, closure.Release.Start, c.timeline.End) <= window.End || c.mayPositionsLapse(planned.Site, window) ||
		c.health.outages[planned.Site].overlaps(window) || c.mayBeHeld(planned.Site, window) {
		return
	}
	if !slices.ContainsFunc(c.scenario.ListSiteNodes(planned.Site), func(node scenario.Node) bool {
		return node.IsRobot() && (!c.health.isHealthy(node.Index, senderSite, window) || c.health.findRemoval(node.Index).Start < window.End)
	}) {
		c.Violations.Add(RuleHealthyDelay, "%s was closed at %v and not clear at %v, although no robot of its site had a fault",
			c.formatZone(planned.Destination), closure.Closing.Start, window.End)
	}
}

// findKeyWaitEnd returns the time, at least closedAt, from which each robot of site that restarted before closedAt has its key.
func (c *Checker) findKeyWaitEnd(site int, closedAt time.Duration) time.Duration {
	end := closedAt
	for _, node := range c.scenario.ListSiteNodes(site) {
		for _, fault := range c.health.nodeFaults[node.Index] {
			if node.IsRobot() && fault.Action.KillsNode() && fault.End < closedAt {
				end = max(end, fault.End+keyWaitTime)
			}
		}
	}
	return end
}
