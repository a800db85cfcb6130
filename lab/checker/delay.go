package checker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
)

const (
	// bulkPacingFactor multiplies the time for which a bulk message waits for the transmission of bulk data, which must leave the queues of a shared link empty.
	bulkPacingFactor = 2
)

// delivery is one message at one node.
type delivery struct {
	*summary
	node int
}

// slowDelivery is a delivery to a healthy device that took more than MaxAddedDelay. Both durations start at the scheduled publish.
type slowDelivery struct {
	delivery
	delay, forcedDelay time.Duration
}

func (s *slowDelivery) getAddedDelay() time.Duration { return s.delay - s.forcedDelay }

// recordDelay keeps the confirmation of a healthy node for checkDelays, unless it is too early to break the rule.
func (m *messageCheck) recordDelay(node int, delay time.Duration) {
	if delay <= MaxAddedDelay || delay == Never || m.peers[node].isTimeInexact {
		return
	}
	site := m.scenario.Nodes[node].SiteIndex
	if m.slowDeliveries[site] == nil {
		m.slowDeliveries[site] = map[delivery]time.Duration{}
	}
	m.slowDeliveries[site][delivery{m.summary, node}] = delay
}

// checkDelays reports each message that a healthy device confirmed more than MaxAddedDelay later than in the reference schedule.
func (c *Checker) checkDelays() {
	worst := map[int]slowDelivery{}
	for site, delays := range c.slowDeliveries {
		isLate := map[int]bool{}
		c.runReferenceSchedule(site, func(finished delivery, confirmedAt, bulkTime time.Duration) {
			slow := slowDelivery{finished, delays[finished], confirmedAt - finished.publish.At}
			if slow.traffic.Priority == message.Bulk {
				slow.forcedDelay += (bulkPacingFactor - 1) * min(bulkTime, slow.forcedDelay)
			}
			added, previous := slow.getAddedDelay(), worst[slow.publish.Index]
			if added <= MaxAddedDelay {
				return
			}
			isLate[slow.publish.Index] = true
			if cmp.Or(cmp.Compare(added, previous.getAddedDelay()), previous.node-slow.node) > 0 {
				worst[slow.publish.Index] = slow
			}
		})
		for range isLate {
			c.Violations.countAtSite(site, RuleHealthyDelay)
		}
	}
	// Only the first few violations are described, so the largest come first.
	for _, slow := range slices.SortedFunc(maps.Values(worst), func(a, b slowDelivery) int {
		return cmp.Or(cmp.Compare(b.getAddedDelay(), a.getAddedDelay()), a.publish.Index-b.publish.Index)
	}) {
		round := func(duration time.Duration) time.Duration { return duration.Round(time.Millisecond) }
		c.Violations.Add(RuleHealthyDelay, "%s (%s, scheduled at %v, accepted after %v): the healthy target %s was confirmed after %v, expected at most %v more than the forced %v",
			slow.id, slow.traffic.Name, round(slow.publish.At), round(slow.End-slow.publish.At), c.scenario.Nodes[slow.node].Name,
			round(slow.delay), MaxAddedDelay, round(slow.forcedDelay))
	}
}
