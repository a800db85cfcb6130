package checker

import "time"

// NoNode is the Delay.Node of a message without a healthy device.
const NoNode = -1

// Delay is the time from a scheduled publish until the client saw the last of some healthy devices confirmed.
type Delay struct {
	// Duration is Never for a miss.
	Duration time.Duration
	// Node is the last device, or NoNode if none was healthy.
	Node int
}

func (d *Delay) extend(duration time.Duration, node int) {
	if d.Node == NoNode || duration > d.Duration {
		*d = Delay{duration, node}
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
	// Acceptance is the time until the publish returned, and Completion until the outcome was complete. Both may be Never.
	Acceptance, Completion time.Duration
}

// measureLatency finds the last healthy device of the message. A device that
// lacks the message's format is refused by design, and has no latency.
func (m *messageCheck) measureLatency() {
	sample := Sample{
		Publish: m.publish.Index, ID: m.id, Rejection: m.record.Rejection,
		Required: Delay{Node: NoNode}, Targets: Delay{Node: NoNode}, Acceptance: Never, Completion: m.measureTo(m.completedAt),
	}
	if m.id != "" {
		sample.Acceptance = m.measureTo(m.End)
	}
	for offset, site := range m.sites {
		for member, node := range m.listNodes(m.firstSite+offset, site.targets.possible) {
			seen := &m.peers[node]
			window := Interval{m.publish.At - HealthMargin, min(seen.settledAt, m.timeline.End)}
			if m.record.Rejection != "" {
				window.End = m.End
			}
			if m.scenario.Nodes[node].Class.MaxFormat < m.traffic.MinFormat || !m.health.isHealthy(node, m.senderSite, window) {
				continue
			}
			delay := m.measureTo(seen.settledAt)
			if seen.state != StateDelivered {
				delay = Never
				m.reportMiss(node, seen.state)
			}
			sample.Targets.extend(delay, node)
			if site.required.possible.Contains(member) {
				sample.Required.extend(delay, node)
			}
		}
	}
	m.samples = append(m.samples, sample)
}

func (m *messageCheck) measureTo(at time.Duration) time.Duration {
	if at == Never {
		return Never
	}
	return at - m.publish.At
}

// reportMiss reports a healthy target that was never confirmed. A rejected
// publish promised nothing, so it counts only as a miss in the latencies.
func (m *messageCheck) reportMiss(node int, state State) {
	if m.id != "" {
		m.report(RuleNeverConfirmed, "the healthy target %s ended as %v", m.scenario.Nodes[node].Name, state)
	} else if m.record.Rejection == "" && m.Start != Never {
		m.report(RuleNeverConfirmed, "publish %d to the healthy target %s was never answered", m.publish.Index, m.scenario.Nodes[node].Name)
	}
}
