package checker

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

// Freshness is what a ready node told its application at one instant.
type Freshness struct {
	At time.Duration
	// CurrentAt is At less the reported staleness.
	CurrentAt time.Duration
}

// CheckFreshness checks a claim that the node made after the lines so far, with no entry waiting. The application must
// have had every retained safety message of its own site that was accepted before claim.CurrentAt, and each one of
// another site that the node had confirmed by then.
func (d *DeviceCheck) CheckFreshness(claim Freshness) {
	currentAt := d.checker.subtractClockStops(d.node.Index, claim)
	d.checker.checkLeaseInHold(d.node.Index, currentAt, claim.At)
	d.checker.checkLeaseInPark(d.node.Index, currentAt, claim.At)
	d.checkLeaseReliances(claim.At)
	d.currentAt = max(d.currentAt, currentAt)
	for index, sender := range d.checker.plan.Senders {
		for _, m := range d.getCursor(index).remaining {
			if m.End >= currentAt {
				break
			}
			isDue := sender.Site == d.node.SiteIndex || m.delivered.Contains(d.member) && m.settledAt < currentAt
			if isDue && m.traffic.Priority == message.Safety && m.targets.certain.Contains(d.member) && claim.At < m.getEarliestExpiry() {
				d.reportViolation(RuleFalseFreshness, "it was ready with staleness %v at %v, but lacked %s, which was accepted at %v",
					claim.At-claim.CurrentAt, claim.At, m.id, m.End)
				return
			}
		}
	}
}

// subtractClockStops returns the time that claim.CurrentAt stands for. No node can see that its own clock stopped.
func (c *Checker) subtractClockStops(node int, claim Freshness) time.Duration {
	for _, fault := range slices.Backward(c.health.nodeFaults[node]) {
		if fault.Action == scenario.ActionStopClock && fault.Overlaps(Interval{claim.CurrentAt, claim.At}) {
			claim.CurrentAt -= min(fault.End, claim.At) - fault.Start
		}
	}
	return claim.CurrentAt
}
