package checker

import (
	"cmp"
	"maps"
	"runtime"
	"slices"
	"sync"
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
	lateBySite := make([]map[int]slowDelivery, len(c.scenario.Sites))
	var workers sync.WaitGroup
	slots := make(chan struct{}, runtime.GOMAXPROCS(0))
	for site := range c.slowDeliveries {
		slots <- struct{}{}
		workers.Go(func() {
			lateBySite[site] = c.findLateMessages(site)
			<-slots
		})
	}
	workers.Wait()
	worst := map[int]slowDelivery{}
	for site, late := range lateBySite {
		for _, slow := range late {
			c.Violations.countAtSite(site, RuleHealthyDelay)
			slow.keepIfWorst(worst)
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

// findLateMessages returns, by publish, the latest delivery in site of each message that breaks the rule there. It does not change c.
func (c *Checker) findLateMessages(site int) map[int]slowDelivery {
	late, delays := map[int]slowDelivery{}, c.slowDeliveries[site]
	c.runReferenceSchedule(site, func(finished delivery, confirmedAt, bulkTime time.Duration) {
		slow := slowDelivery{finished, delays[finished], confirmedAt - finished.publish.At}
		if slow.traffic.Priority == message.Bulk {
			slow.forcedDelay += (bulkPacingFactor - 1) * min(bulkTime, slow.forcedDelay)
		}
		if slow.getAddedDelay() > MaxAddedDelay {
			slow.keepIfWorst(late)
		}
	})
	return late
}

// keepIfWorst stores s in worst, which is by publish, unless that has a longer added delay.
func (s *slowDelivery) keepIfWorst(worst map[int]slowDelivery) {
	if previous := worst[s.publish.Index]; cmp.Or(cmp.Compare(s.getAddedDelay(), previous.getAddedDelay()), previous.node-s.node) > 0 {
		worst[s.publish.Index] = *s
	}
}
