package checker

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/lab/scenario"
)

// holdsMessage reports whether the application could read the message from the disk, or had already committed it.
func (c *Checker) holdsMessage(audit *Audit, m *summary) bool {
	return audit.Readable[m.id] == m.digest || audit.Committed[c.plan.Senders[m.publish.Sender].Name] >= m.sequence
}

// hasUncommittedMessage is holdsMessage for a message that the application has not passed.
func hasUncommittedMessage(audit *Audit, m *summary) bool { return audit.Readable[m.id] == m.digest }

// mayBeOnReplacedDisk reports whether a receipt for m can have come from a clone, or from a disk that was replaced by end.
// Without a record of the replaced disks, any of them may have held it.
func (c *Checker) mayBeOnReplacedDisk(node int, end time.Duration, m *summary, holds func(*Audit, *summary) bool) bool {
	window, disks := Interval{m.Start, end}, c.timeline.ReplacedDisks
	if !c.health.wasDiskReplaced(node, window) {
		return false
	}
	return len(disks) == 0 || c.health.hasClone(node, window) ||
		slices.ContainsFunc(disks, func(disk Audit) bool { return disk.Node == node && disk.Overlaps(window) && holds(&disk, m) })
}

// checkAudits checks that a message whose receipt the client saw at confirmedAt
// was on each later image of the node's disk, unless a disk that was replaced in between held it.
func (m *messageCheck) checkAudits(node int, confirmedAt time.Duration) {
	for _, audit := range m.audits[node] {
		if confirmedAt >= audit.End || m.mayBeOnReplacedDisk(node, audit.Start, m.summary, m.holdsMessage) || m.health.hasClone(node, Interval{m.Start, confirmedAt}) {
			continue
		}
		m.totals.AuditedDeliveries++
		if !m.holdsMessage(audit, m.summary) {
			m.reportViolation(RuleNotOnDisk, "%s was delivered at %v, but its disk lacks the message at %v",
				m.scenario.Nodes[node].Name, confirmedAt, audit.Start)
		}
	}
}

// start is one restart of a node.
type start struct {
	// Interval lies within the lifetime of the process, and ends where the next fault that kills it starts.
	Interval
	// registeredBy is when the client first saw a receipt that only this process can have issued, or Never.
	registeredBy time.Duration
}

func (c *Checker) listStarts(node int) []start {
	var starts []start
	for _, fault := range c.health.nodeFaults[node] {
		if !fault.Action.KillsNode() || fault.End == Never ||
			c.health.hasFault(node, Interval{fault.End + 1, fault.End + 1}, scenario.Action.KillsNode) {
			continue
		}
		lifetime := Interval{fault.End, Never}
		for _, next := range c.health.nodeFaults[node] {
			if next.Action.KillsNode() && next.Start > fault.End {
				lifetime.End = min(lifetime.End, next.Start)
			}
		}
		starts = append(starts, start{Interval: lifetime, registeredBy: Never})
	}
	return starts
}

// observeRegistration notes a receipt for a message that was sent after a restart. It proves that the restart is registered.
func (c *Checker) observeRegistration(node int, sentAt, confirmedAt time.Duration) {
	for index := range c.starts[node] {
		if start := &c.starts[node][index]; start.Start < sentAt && confirmedAt < start.End {
			start.registeredBy = min(start.registeredBy, confirmedAt)
		}
	}
}
