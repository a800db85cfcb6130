package checker

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/lab/scenario"
)

// A recovery excuses no wrong answer. It adds an outage, and then a hold in which a missing clearance is expected,
// and any clearance or lease is a violation. The ledger cannot know that its voters have lost no entry, so it also
// fails the earlier messages whose targets a lost entry could have frozen.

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

// mayHaveLostTargets reports whether the message selects a zone of another site, and whether its own site was
// recovered between its first attempt and observation.
func (m *messageCheck) mayHaveLostTargets(observation *Observation) bool {
	if m.publish.Zone == scenario.AnyZone || m.publish.Site == m.senderSite {
		return false
	}
	return slices.ContainsFunc(m.timeline.Recoveries, func(recovery Recovery) bool {
		return recovery.Site == m.senderSite && recovery.Outage.Overlaps(Interval{m.Start, observation.End})
	})
}

// hasFailedByRecovery reports whether a recovery explains a failure in observation, and a status gives that cause.
func (m *messageCheck) hasFailedByRecovery(observation *Observation) bool {
	return m.mayHaveLostTargets(observation) &&
		slices.ContainsFunc(m.record.Observations, func(o Observation) bool { return o.Status != nil && o.Status.HasLostHistory })
}
