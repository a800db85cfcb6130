package checker

import (
	"slices"

	"github.com/kernwick/kernwick/lab/scenario"
)

// checkRejection reports a safety publish or a closure that was rejected during request, unless
// the sender's ledger lacked a quorum, a site was cut off, or the disk of a gateway was full.
func (c *Checker) checkRejection(planned *scenario.Publish, request Interval, rejection string) {
	request.Start -= HealthMargin
	senderSite := c.plan.Senders[planned.Sender].Site
	if c.health.outages[senderSite].overlaps(request) || planned.Site != scenario.AnySite && !c.health.hasRoute(senderSite, planned.Site, request) {
		return
	}
	isDiskFull := func(action scenario.Action) bool { return action == scenario.ActionDiskFull }
	for _, voter := range c.timeline.Voters[senderSite] {
		if c.health.hasFault(voter, request, isDiskFull) {
			return
		}
	}
	c.Violations.Add(RuleRejectedSafety, "the request of %s that was scheduled at %v was rejected, although its ledger had a quorum: %s",
		c.plan.Senders[planned.Sender].Name, planned.At, rejection)
}

// hasCertainRequiredTarget is false if the API may have rejected the publish because its selectors match no member.
func (m *messageCheck) hasCertainRequiredTarget() bool {
	return slices.ContainsFunc(m.sites, func(site siteCheck) bool { return !site.required.certain.IsEmpty() })
}
