package checker

import (
	"sort"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

// NoNode is the Delay.Node of a message without a healthy device.
const NoNode = -1

// Delay is the time from a scheduled publish until the client saw the last of some healthy devices confirmed.
type Delay struct {
	// Duration is Never for a miss.
	Duration time.Duration
	// Node is the last device, or NoNode if none was healthy.
	Node int
}

func (d *Delay) recordLonger(duration time.Duration, node int) {
	if d.Node == NoNode || duration > d.Duration {
		*d = Delay{duration, node}
	}
}

func (d *Delay) mergeLonger(other Delay) {
	if other.Node != NoNode {
		d.recordLonger(other.Duration, other.Node)
	}
}

// Sample has the latencies of one scheduled publish.
type Sample struct {
	// Publish indexes Plan.Publishes.
	Publish int
	// ID is empty if the publish was rejected or timed out. Rejection is set in the first case.
	ID        string
	Rejection string
	// Required is over the healthy required devices, and Targets over all healthy targets.
	Required, Targets Delay
	// Steady is Required without the devices that had a fault within SteadyMargin before the publish.
	Steady Delay
	// Recovery is over the required devices that were paused when the message was accepted, and confirmed it
	// without another fault. Its duration runs from the end of the pause.
	Recovery Delay
	// Acceptance is the time until the publish returned, and Completion until the outcome was complete. Both may be Never.
	Acceptance, Completion time.Duration
}

// measureLatency finds the last healthy device of the message, in each target site and over all of them.
func (m *messageCheck) measureLatency() {
	empty := Sample{
		Publish: m.publish.Index, ID: m.id, Rejection: m.record.Rejection,
		Required: Delay{Node: NoNode}, Targets: Delay{Node: NoNode}, Steady: Delay{Node: NoNode}, Recovery: Delay{Node: NoNode},
		Acceptance: Never, Completion: m.measureTo(m.completedAt),
	}
	if m.id != "" {
		empty.Acceptance = m.measureTo(m.End)
	}
	sample := empty
	for site := m.firstSite; site < m.firstSite+len(m.sites); site++ {
		siteSample := m.measureSiteLatency(site, empty)
		m.siteSamples[site] = append(m.siteSamples[site], siteSample)
		sample.Required.mergeLonger(siteSample.Required)
		sample.Targets.mergeLonger(siteSample.Targets)
		sample.Steady.mergeLonger(siteSample.Steady)
		sample.Recovery.mergeLonger(siteSample.Recovery)
	}
	m.samples = append(m.samples, sample)
	if m.record.Rejection != "" && m.traffic.Priority == message.Safety && m.hasCertainRequiredTarget() {
		m.checkRejection(m.publish, m.Interval, m.record.Rejection)
	}
}

// measureSiteLatency returns sample with the delays of one site's devices. A device
// that lacks the message's format is refused by design, and has no latency.
func (m *messageCheck) measureSiteLatency(siteIndex int, sample Sample) Sample {
	site := m.findSite(siteIndex)
	for member, node := range m.listNodes(siteIndex, site.targets.possible) {
		seen := &m.peers[node]
		window := Interval{m.publish.At - HealthMargin, min(seen.settledAt, m.timeline.End)}
		if m.record.Rejection != "" {
			window.End = m.End
		}
		if m.scenario.Nodes[node].Class.MaxFormat < m.traffic.MinFormat {
			continue
		}
		if !m.isOwedDelivery(node, window) {
			if site.targets.certain.Contains(member) {
				m.recordDelayBeforeFault(node, window)
			}
			if delay, isRecovery := m.measureRecovery(node); isRecovery && site.required.possible.Contains(member) {
				sample.Recovery.recordLonger(delay, node)
			}
			continue
		}
		delay := m.measureTo(seen.settledAt)
		if seen.state != StateDelivered {
			delay = Never
			m.reportMiss(node, seen.state)
		}
		m.recordDelay(node, delay)
		sample.Targets.recordLonger(delay, node)
		if site.required.possible.Contains(member) {
			sample.Required.recordLonger(delay, node)
			if m.health.isHealthy(node, m.senderSite, Interval{m.publish.At - SteadyMargin, window.Start}) {
				sample.Steady.recordLonger(delay, node)
			}
		}
	}
	return sample
}

// isOwedDelivery reports whether node is healthy in all of window. The outage of a site that has yet
// to freeze its targets excuses a miss only if too little of the message's retention follows it.
func (m *messageCheck) isOwedDelivery(node int, window Interval) bool {
	site := m.scenario.Nodes[node].SiteIndex
	lastChance := Interval{max(window.Start, min(m.getEarliestExpiry(), m.timeline.End)-CatchUpTime), window.End}
	isExcused := m.findSite(site).wasUnresolved && lastChance.Start <= lastChance.End && m.health.outages[site].overlaps(lastChance)
	return !isExcused && m.health.isHealthy(node, m.senderSite, window)
}

// recordDelayBeforeFault records the time for which node waited while it was still healthy. A later fault does not excuse that.
func (m *messageCheck) recordDelayBeforeFault(node int, window Interval) {
	stepCount := int((window.End - m.publish.At) / referenceStep)
	healthyStepCount := sort.Search(stepCount, func(index int) bool {
		return !m.isOwedDelivery(node, Interval{window.Start, m.publish.At + time.Duration(index+1)*referenceStep})
	})
	if m.id != "" {
		m.recordDelay(node, time.Duration(healthyStepCount)*referenceStep)
	}
}

// measureRecovery returns the time from the end of the pause that held the message back at node until its confirmation.
func (m *messageCheck) measureRecovery(node int) (delay time.Duration, isRecovery bool) {
	seen := &m.peers[node]
	for _, fault := range m.health.nodeFaults[node] {
		if fault.Action == scenario.ActionPause && fault.AppliedAt < m.Start && m.End < fault.UndoneAt && fault.End < seen.settledAt &&
			seen.state == StateDelivered && m.health.isHealthy(node, m.senderSite, Interval{fault.End + 1, seen.settledAt}) {
			return seen.settledAt - fault.UndoneAt, true
		}
	}
	return 0, false
}

func (m *messageCheck) measureTo(at time.Duration) time.Duration {
	if at == Never {
		return Never
	}
	return at - m.publish.At
}

// reportMiss reports a healthy target that was never confirmed. A rejected
// publish promised nothing, so it is left to checkRejection.
func (m *messageCheck) reportMiss(node int, state State) {
	if m.id != "" {
		m.reportTargetViolation(node, RuleNeverConfirmed, "the healthy target %s ended as %v", m.scenario.Nodes[node].Name, state)
	} else if m.record.Rejection == "" && m.Start != Never {
		m.reportTargetViolation(node, RuleNeverConfirmed, "publish %d to the healthy target %s was never answered", m.publish.Index, m.scenario.Nodes[node].Name)
	}
}
