package checker

import (
	"slices"
	"time"
)

// A recovery excuses no wrong answer. It adds an outage, and then a hold in which a missing clearance is expected,
// and any clearance or lease is a violation.

// Recovery is an operator's recovery of a site whose voters have lost no committed entry.
type Recovery struct {
	Site int
	// Outage ends when the new history has a leader.
	Outage Interval
	// Resume runs from the first request to resume until the operator saw the site serving.
	Resume Interval
}

// mayBeHeld reports whether site may have been held, or awaited positions after a hold, during window.
func (c *Checker) mayBeHeld(site int, window Interval) bool {
	return slices.ContainsFunc(c.timeline.Recoveries, func(recovery Recovery) bool {
		return recovery.Site == site && window.Overlaps(Interval{recovery.Outage.Start, recovery.Resume.End})
	})
}

// wasHeldThroughout reports whether site was held for all of window.
func (c *Checker) wasHeldThroughout(site int, window Interval) bool {
	return slices.ContainsFunc(c.timeline.Recoveries, func(recovery Recovery) bool {
		return recovery.Site == site && recovery.Outage.End <= window.Start && window.End < recovery.Resume.Start
	})
}

// checkLeaseInHold checks a node that was told at givenAt that it was current as of currentAt.
func (c *Checker) checkLeaseInHold(node int, currentAt, givenAt time.Duration) {
	if member := &c.scenario.Nodes[node]; !member.IsGateway() && c.wasHeldThroughout(member.SiteIndex, Interval{currentAt, givenAt}) {
		c.Violations.Add(RuleLeaseInHold, "%s was told at %v that it was current at %v, while its site was held", member.Name, givenAt, currentAt)
	}
}
