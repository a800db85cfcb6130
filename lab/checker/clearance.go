package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/lab/scenario"
)

// reliance is a clear answer for a zone in which a robot with a restart was positioned.
type reliance struct {
	message   *summary
	clearance Clearance
	node      int
}

func (c *Checker) reportFalseClearance(m *summary, clearance Clearance, format string, arguments ...any) {
	c.Violations.Add(RuleFalseClearance, "%s answered clear for %s in zone %d between %v and %v, but %s",
		c.scenario.Nodes[clearance.Gateway].Name, m.id, clearance.Zone, clearance.Start, clearance.End, fmt.Sprintf(format, arguments...))
}

// checkClearances looks for a reason, true for the whole duration of a request, why its clear answer is wrong.
func (m *messageCheck) checkClearances() {
	m.totals.Clearances += len(m.record.Clearances)
	for _, clearance := range m.record.Clearances {
		if !clearance.IsClear {
			continue
		}
		m.totals.ClearAnswers++
		m.clearAnswers = append(m.clearAnswers, clearance)
		if clearance.Zone != m.publish.Zone {
			m.reportFalseClearance(m.summary, clearance, "the subject is zone %d", m.publish.Zone)
		}
		if m.wasHeldThroughout(m.senderSite, clearance.Interval) {
			m.reportViolation(RuleClearInHold, "it was clear between %v and %v, while the site was held", clearance.Start, clearance.End)
		}
		if m.hasExpiredBefore(clearance.Start) {
			m.reportFalseClearance(m.summary, clearance, "its retention had ended")
		}
		if m.areAllRobotsLapsed(m.senderSite, clearance.Interval) {
			m.reportFalseClearance(m.summary, clearance, "the positions had lapsed")
		}
		for offset, node := range m.scenario.ListSiteNodes(m.senderSite) {
			if !node.IsRobot() {
				continue
			}
			isInZone, _ := m.locateNode(node.Index, clearance.Zone, clearance.Interval)
			site, mayBeParked := m.findSite(m.senderSite), m.mayBeParked(node.Index, clearance.Interval)
			switch isTarget := site != nil && site.targets.certain.Contains(memberset.Index(offset)); {
			case isInZone && !mayBeParked:
				m.checkRobot(clearance, memberset.Index(offset), node.Index)
			case isTarget && (mayBeParked || len(m.health.nodeFaults[node.Index]) > 0):
				m.relyOnLease(clearance, node.Index)
			}
		}
	}
}

func (m *messageCheck) hasExpiredBefore(at time.Duration) bool {
	window := Interval{m.Start, at}
	isUnhealthy := func(voter int) bool { return !m.health.isHealthy(voter, m.senderSite, window) }
	hasLedgerFault := slices.ContainsFunc(m.timeline.Voters[m.senderSite], isUnhealthy) ||
		slices.ContainsFunc(m.timeline.VoterChanges, func(change VoterChange) bool {
			return change.Site == m.senderSite && change.Start <= at && (change.Overlaps(window) || slices.ContainsFunc(change.Voters, isUnhealthy))
		})
	lag := maxExpiryLag
	if hasLedgerFault {
		lag = maxExpiryLagAfterFault
		for _, outage := range m.health.outages[m.senderSite].selectOverlapping(window) {
			lag += min(outage.End, at) - max(outage.Start, m.Start)
		}
	}
	return m.expiredAt < at || m.End+m.traffic.Retention+lag < at
}

func (m *messageCheck) checkRobot(clearance Clearance, member memberset.Index, node int) {
	name, seen := m.scenario.Nodes[node].Name, &m.peers[node]
	switch site := m.findSite(m.senderSite); {
	case site == nil || !site.targets.possible.Contains(member):
		m.reportFalseClearance(m.summary, clearance, "%s is in the zone and is not a target", name)
	case seen.state != StatePending && seen.state != StateDelivered:
		m.reportFalseClearance(m.summary, clearance, "%s is in the zone and is refused (%v)", name, seen.state)
	case seen.pendingAt > clearance.End:
		m.reportFalseClearance(m.summary, clearance, "%s is in the zone and was still pending at %v", name, seen.pendingAt)
	case m.health.findRemoval(node).End < clearance.Start:
		m.reportFalseClearance(m.summary, clearance, "%s is in the zone and is removed", name)
	case m.health.hasUndetectableClone(node, m.Start, clearance.Interval):
		m.relyOnLease(clearance, node)
	case m.wasStoppedThroughout(node, Interval{m.Start, clearance.End}):
		m.reportFalseClearance(m.summary, clearance, "%s is in the zone and could store nothing since the publish", name)
	case len(m.starts[node]) > 0:
		m.reliances = append(m.reliances, reliance{m.summary, clearance, node})
	}
}

// wasStoppedThroughout reports whether node was paused, dead, isolated or out of disk space for all of window.
func (c *Checker) wasStoppedThroughout(node int, window Interval) bool {
	return slices.ContainsFunc(c.health.nodeFaults[node], func(fault *Fault) bool {
		return (fault.Action.PausesNode() || fault.Action.KillsNode() || fault.Action == scenario.ActionIsolate || fault.Action == scenario.ActionDiskFull) &&
			fault.AppliedAt < window.Start && window.End < fault.UndoneAt
	})
}

// checkSupersededClearances checks that no message was clear after a later one on its subject was accepted.
func (c *Checker) checkSupersededClearances(attempts []*summary) {
	supersededAt := map[string]time.Duration{}
	for _, current := range slices.Backward(attempts) {
		subject := c.scenario.GetSubject(current.publish)
		if current.id == "" || subject == "" {
			continue
		}
		for _, clearance := range current.clearAnswers {
			if at, isSuperseded := supersededAt[subject]; isSuperseded && at < clearance.Start {
				c.reportFalseClearance(current, clearance, "a later message on subject %s was accepted at %v", subject, at)
			}
		}
		supersededAt[subject] = current.End
	}
}

// checkRestartDependencies checks that a robot whose restart was registered before a clear answer held the message in that incarnation.
func (c *Checker) checkRestartDependencies() {
	for _, relied := range c.reliances {
		for _, start := range c.starts[relied.node] {
			if start.registeredBy >= relied.clearance.Start || start.End <= relied.clearance.End {
				continue
			}
			for _, audit := range c.audits[relied.node] {
				isOfThisIncarnation := audit.Start >= relied.clearance.End &&
					!c.health.wasDiskReplaced(relied.node, Interval{relied.clearance.End, audit.Start})
				if isOfThisIncarnation && !c.holdsMessage(audit, relied.message) {
					c.reportFalseClearance(relied.message, relied.clearance, "%s restarted at %v, and its disk lacks the message at %v",
						c.scenario.Nodes[relied.node].Name, start.Start, audit.Start)
					break
				}
			}
		}
	}
}
