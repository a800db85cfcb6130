package checker

import (
	"slices"
	"time"
)

// A message can clear a zone without the receipt of a robot's machine: if the robot is outside or parked, or if a clone
// has confirmed in its place. That machine must then be unable to move in or into the zone without the message.

// leaseReliance is such a clear answer.
type leaseReliance struct {
	reliance
	// lacksMessage means that the machine could store nothing from the publish until the answer.
	lacksMessage bool
}

func (m *messageCheck) relyOnLease(clearance Clearance, node int) {
	m.leaseReliances[node] = append(m.leaseReliances[node], leaseReliance{
		reliance: reliance{m.summary, clearance, node}, lacksMessage: m.wasStoppedThroughout(node, Interval{m.Start, clearance.End}),
	})
}

// checkLeaseReliances judges each answer that is due, by the claims before it. At the time until, the application has only the lines so far.
func (d *DeviceCheck) checkLeaseReliances(until time.Duration) {
	d.leaseReliances = slices.DeleteFunc(d.leaseReliances, func(relied leaseReliance) bool {
		if relied.clearance.End > until {
			return false
		}
		hasMessage := d.getCursor(relied.message.publish.Sender).sequence >= relied.message.sequence && !relied.lacksMessage
		stopsAt := d.currentAt + getMaxStaleness(d.node) + getBrakingTime(d.node)
		if !hasMessage && d.checker.canEnterZone(d.node.Index, relied.clearance.Zone, Interval{relied.clearance.End, stopsAt}) {
			d.checker.reportFalseClearance(relied.message, relied.clearance, "%s lacks it, and may move in or into the zone until %v", d.node.Name, stopsAt)
		}
		return true
	})
}
