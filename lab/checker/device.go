package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/zonestate"
	"github.com/kernwick/kernwick/lab/scenario"
)

// DeviceCheck checks the application log of one node, line by line.
type DeviceCheck struct {
	checker *Checker
	node    *scenario.Node
	member  memberset.Index
	// cursors is by index into Plan.Senders.
	cursors []*senderCursor
	// versionSequences has the sequence with which the application first got each version of the artifact.
	versionSequences map[int]uint64
	// currentAt is that of the latest claim of freshness. leaseReliances has the answers that are not judged yet.
	currentAt      time.Duration
	leaseReliances []leaseReliance
}

// senderCursor is the position of an application in the messages of one sender.
type senderCursor struct {
	// sequence is the last one that the application was handed, as a message or in a gap.
	sequence uint64
	// remaining has the later messages that may target the node's site.
	remaining []siteSummary
}

// CheckDevice starts the check of a node's application log. After
// FinishMessages, the logs of different nodes may be checked concurrently.
func (c *Checker) CheckDevice(node int) *DeviceCheck {
	device := &c.scenario.Nodes[node]
	member := memberset.Index(node - c.scenario.Sites[device.SiteIndex].FirstNode)
	return &DeviceCheck{
		checker: c, node: device, member: member, cursors: make([]*senderCursor, len(c.senders)), versionSequences: map[int]uint64{},
		currentAt: -Never, leaseReliances: slices.Clone(c.leaseReliances[node]),
	}
}

func (d *DeviceCheck) reportViolation(rule Rule, format string, arguments ...any) {
	d.checker.Violations.Add(rule, "%s: %s", d.node.Name, fmt.Sprintf(format, arguments...))
	d.checker.Violations.countAtSite(d.node.SiteIndex, rule)
}

func (d *DeviceCheck) getCursor(sender int) *senderCursor {
	cursor := d.cursors[sender]
	if cursor == nil {
		cursor = &senderCursor{remaining: d.checker.senders[sender].bySite[d.node.SiteIndex]}
		d.cursors[sender] = cursor
	}
	return cursor
}

// takeThrough removes and returns the remaining messages with a sequence of at most last.
func (s *senderCursor) takeThrough(last uint64) []siteSummary {
	count := 0
	for count < len(s.remaining) && s.remaining[count].sequence <= last {
		count++
	}
	taken := s.remaining[:count]
	s.remaining = s.remaining[count:]
	return taken
}

// CheckHandoff checks the next line of the log.
func (d *DeviceCheck) CheckHandoff(handoff Handoff) {
	sender, isKnown := d.checker.senderIndexes[handoff.Sender]
	switch {
	case isKnown:
	case zonestate.IsReserved(handoff.Sender) && d.node.IsRobot():
		return // CheckZones covers what a robot knows of zones.
	case handoff.Sender == scenario.ArtifactName.GetSender(d.node.Site):
		d.checkVersionHandoff(handoff)
		return
	default:
		d.reportViolation(RuleNotATarget, "the application got %+v, whose sender published nothing", handoff)
		return
	}
	cursor := d.getCursor(sender)
	if handoff.FirstSequence <= cursor.sequence || handoff.LastSequence < handoff.FirstSequence {
		d.reportViolation(RuleRepeatedHandoff, "the application got %+v after sequence %d", handoff, cursor.sequence)
		return
	}
	for _, skipped := range cursor.takeThrough(handoff.FirstSequence - 1) {
		if skipped.targets.certain.Contains(d.member) {
			d.reportViolation(RuleSilentlySkipped, "the application got %+v, but neither %s nor a gap notice for it", handoff, skipped.id)
		}
	}
	isAdjacent := cursor.sequence > 0 && handoff.FirstSequence == cursor.sequence+1
	cursor.sequence = handoff.LastSequence
	covered := cursor.takeThrough(handoff.LastSequence)
	attempted := d.checker.senders[sender].attempted
	if handoff.IsGap {
		d.checkGapRange(handoff, isAdjacent, covered, attempted)
		d.checkGapContent(handoff, covered)
	} else {
		d.checkDelivery(handoff, covered, attempted)
	}
}

func (d *DeviceCheck) checkDelivery(handoff Handoff, coveredMessages []siteSummary, attempts []*summary) {
	if len(coveredMessages) == 0 || !coveredMessages[0].targets.possible.Contains(d.member) {
		if !slices.ContainsFunc(attempts, func(m *summary) bool { return m.mayBeAccepted && m.digest == handoff.SHA256 }) {
			d.reportViolation(RuleNotATarget, "the application got %s, which is not an accepted message that targets it", handoff.ID)
		}
		return
	}
	m := coveredMessages[0]
	if handoff.ID != m.id || handoff.Size != uint64(m.publish.Size) || handoff.SHA256 != m.digest {
		d.reportViolation(RuleWrongBytes, "the application got %s with size %d and sha256 %s, expected %s with size %d and sha256 %s",
			handoff.ID, handoff.Size, handoff.SHA256, m.id, m.publish.Size, m.digest)
	}
	if d.node.Class.MaxFormat < m.traffic.MinFormat {
		d.reportViolation(RuleUndecodable, "the application got %s, which needs format %d", m.id, m.traffic.MinFormat)
	}
}

// checkGapRange checks that a gap notice ends with a message that targeted the
// node. It must also start with one, unless it is adjacent to the previous line
// of its sender: it is then the remainder of a range, whose next target only a relay knows.
// A notice from a tombstone is either adjacent too, or starts at sequence 1.
func (d *DeviceCheck) checkGapRange(handoff Handoff, isAdjacent bool, coveredMessages []siteSummary, attempts []*summary) {
	wasTarget := func(sequence uint64) bool {
		return slices.ContainsFunc(coveredMessages, func(m siteSummary) bool { return m.sequence == sequence && m.targets.possible.Contains(d.member) })
	}
	hasUnknownMessage := len(attempts) > 0 && attempts[len(attempts)-1].mayBeAccepted
	if !hasUnknownMessage && (!wasTarget(handoff.LastSequence) ||
		!isAdjacent && !wasTarget(handoff.FirstSequence) && !d.mayBeFromTombstone(handoff, coveredMessages[len(coveredMessages)-1].summary)) {
		d.reportViolation(RuleWrongGap, "the gap notice %+v starts or ends with a message that did not target the node", handoff)
	}
}

// mayBeFromTombstone reports whether a sender's first notice, which ends with last, is what a purge leaves.
func (d *DeviceCheck) mayBeFromTombstone(handoff Handoff, last *summary) bool {
	return handoff.FirstSequence == 1 && handoff.Reason == StateExpired.String() &&
		last.Start+d.checker.scenario.GetMinLifetime(last.traffic) <= d.findLatestHandoffTime(handoff.Sender)
}

// findLatestHandoffTime returns a time by which the node had stored the current line of sender. The log has no
// times, but a receipt for a later message proves that every earlier one was resolved on the node's disk.
func (d *DeviceCheck) findLatestHandoffTime(sender message.Sender) time.Duration {
	latest := d.checker.timeline.End
	for _, later := range d.getCursor(d.checker.senderIndexes[sender]).remaining {
		if later.Start >= latest {
			break
		}
		if later.delivered.Contains(d.member) && !d.wasDiskReplacedSince(later.Start) {
			latest = min(latest, later.settledAt)
		}
	}
	return latest
}

// checkGapContent checks that the node will never get the messages in a gap notice, for the reason that it gives.
func (d *DeviceCheck) checkGapContent(handoff Handoff, coveredMessages []siteSummary) {
	for _, m := range coveredMessages {
		hasExpired := m.getEarliestExpiry() <= d.checker.timeline.End+CatchUpTime
		lacksFormat := d.node.Class.MaxFormat < m.traffic.MinFormat
		switch {
		case !m.targets.certain.Contains(d.member):
		case m.delivered.Contains(d.member) && !d.mayHaveLostWithDisk(m.summary):
			d.reportViolation(RuleNotHandedOff, "%s is delivered, but the application got the gap notice %+v", m.id, handoff)
		case handoff.Reason == StateExpired.String() && !hasExpired, handoff.Reason != StateExpired.String() && !lacksFormat:
			d.reportViolation(RuleWrongGap, "the reason of the gap notice %+v is not true of %s", handoff, m.id)
		}
	}
}

func (d *DeviceCheck) mayHaveLostWithDisk(m *summary) bool {
	return d.checker.mayBeOnReplacedDisk(d.node.Index, Never, m, hasUncommittedMessage)
}

func (d *DeviceCheck) wasDiskReplacedSince(at time.Duration) bool {
	return d.checker.health.wasDiskReplaced(d.node.Index, Interval{at, Never})
}

// Finish checks the messages that follow the end of the log.
func (d *DeviceCheck) Finish() {
	c := d.checker
	d.checkLeaseReliances(Never)
	d.finishArtifact()
	// The disk of a node that is stopped at the end has been audited instead.
	isAudited := slices.ContainsFunc(c.audits[d.node.Index], func(audit *Audit) bool { return audit.End >= c.timeline.End })
	lastWindow := Interval{c.timeline.End - CatchUpTime, c.timeline.End}
	for sender := range c.senders {
		isCaughtUp := c.health.isHealthy(d.node.Index, c.plan.Senders[sender].Site, lastWindow) &&
			!c.health.outages[d.node.SiteIndex].overlaps(lastWindow)
		for _, m := range d.getCursor(sender).remaining {
			isDue := isCaughtUp && m.settledAt <= lastWindow.Start
			if m.delivered.Contains(d.member) && (isDue || !isAudited && !d.mayHaveLostWithDisk(m.summary)) {
				d.reportViolation(RuleNotHandedOff, "%s is delivered, but the application never got it", m.id)
			} else if m.missed.Contains(d.member) && isDue {
				d.reportViolation(RuleSilentlySkipped, "%s is refused, but the application got neither it nor a gap notice", m.id)
			}
		}
	}
}
