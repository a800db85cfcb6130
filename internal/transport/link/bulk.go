package link

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/rate"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
	"github.com/kernwick/kernwick/internal/transport/link/recovery"
)

// While a node sends safety data to leaves, bulk data leaves part of each link unused. The delay window alone keeps
// the radio, the receivers' disks and the node's own loop full, with a short queue in front of each.
// journal/decisions/bulk-pacing.md has the measurements.
const (
	// For safetyMemory after safety data, bulk data gets bulkShare of a leaf's rate, and toward all relays from initialRelayShare to bulkShare of this node's.
	bulkShare         = 0.58
	initialRelayShare = 0.25
	// minGatewayBulkBytesPerSecond exempts a slow gateway, which can fill neither its loop nor a receiver's disk.
	minGatewayBulkBytesPerSecond = 12_500_000
	// minBulkBytesPerSecond exempts slow leaves, which take little of anything shared and whose transfers are long anyway.
	minBulkBytesPerSecond = 500_000
	// unpacedPayloadBytes exempts the start of each payload to a leaf, and so all of a small one.
	unpacedPayloadBytes = 16 << 10
	// closureReserveBytes holds two more closures and their copies. A busy zone often gets three in one round trip.
	closureReserveBytes = 5000
)

// bulkLimits is the state that the links of an endpoint share, because they share a radio.
type bulkLimits struct {
	// limitedUntil is safetyMemory after the last safety data to a leaf.
	limitedUntil monotonic.Time
	// relaysLimitedUntil is safetyMemory after the time of SetLastSafetyTime.
	relaysLimitedUntil monotonic.Time
	// patchQueueDelay is the moving average of the queue delay on links with a patch whose window can shrink.
	// Each sample of a more urgent link reduces it, so it vanishes when no such patch is left.
	patchQueueDelay                 time.Duration
	patches                         patchBudget
	relayBytes                      rate.Meter
	leafProbeClock, relayProbeClock recovery.ProbeClock
}

// bulkPacing is one link's part of the limits.
type bulkPacing struct {
	connection *connection
	sender     *sender
	// shared and egress belong to the endpoint.
	shared *bulkLimits
	egress *credit.Bucket
}

// SetLastSafetyTime takes the arrival of the last safety message, or 0. A gateway that serves no device, such as the leader, is on the path of closures too.
func (e *Endpoint) SetLastSafetyTime(at monotonic.Time) {
	if at != 0 {
		e.bulk.relaysLimitedUntil = at.Add(safetyMemory)
	}
}

// IsRelayBulkLimited reports whether bulk data to other relays gets only a share of the node's rate.
func (e *Endpoint) IsRelayBulkLimited(now monotonic.Time) bool { return e.bulk.isRelayBulkLimited(now) }

func (l *bulkLimits) isRelayBulkLimited(now monotonic.Time) bool {
	return now < max(l.limitedUntil, l.relaysLimitedUntil)
}

// getClosureReserve returns the part of a leaf's window that data of class leaves free, beyond the reserve of its tier for one closure.
// Promoted data takes that reserve while half a window is in flight: an acknowledgement then makes room for a closure at once.
func (b *bulkPacing) getClosureReserve(now monotonic.Time, class Class) int64 {
	switch window := b.sender.allowance.Grant.Window; {
	case window < 4*closureReserveBytes || !b.connection.hasLeaf():
	case class == Promoted && b.sender.flight.bytes >= max(window/2, 4*closureReserveBytes):
		return b.sender.allowance.GetLimit(credit.Ordinary) - b.sender.allowance.GetLimit(credit.Urgent)
	case class == Normal && b.sender.isPatchStarved && b.sender.lanes[Bulk].hasData():
		// A starved patch uses the reserve, so the bytes in flight would never fall to a lower limit for normal data.
	case (class == Normal || class == Bulk && !b.sender.isPatchStarved) && now < b.shared.limitedUntil:
		return closureReserveBytes
	}
	return 0
}

func getBulkRate(bytesPerSecond int64) int64 {
	return max(int64(float64(bytesPerSecond)*bulkShare), minBulkBytesPerSecond)
}

// IsWindowLimited reports whether the path has room for so much catch-up data that a loss would exhaust the granted window.
func (s *sender) IsWindowLimited() bool { return s.delayWindow.Size() >= s.allowance.Grant.Window/2 }

// adjustDelayWindow ranks the links of a relay: data that a closure waits for, then backlogs, then patches.
// The first two ignore the part of the queue that patches cause. A patch ignores the part to which the patchBudget reacts.
func (b *bulkPacing) adjustDelayWindow(now monotonic.Time, sample time.Duration, ackedBytes int64) {
	limits, isPromoted := b.shared, b.sender.lanes[Promoted].isAwake
	urgency := recovery.Urgency{OpensFast: b.connection.hasLeaf() && now >= limits.limitedUntil && !isPromoted}
	if isPromoted {
		urgency.ExtraQueueDelay = promotedQueueDelay
	} else if b.sender.delayWindow.CarriesBacklog {
		urgency.ExtraQueueDelay = backlogQueueDelay
	}
	switch {
	case !b.connection.hasLeaf():
	case urgency.ExtraQueueDelay > 0:
		urgency.ExtraQueueDelay += limits.patchQueueDelay
		limits.patchQueueDelay -= limits.patchQueueDelay / 128
	default:
		if now < limits.patches.radioFullUntil {
			urgency.ExtraQueueDelay = limits.patches.queue.getAverageDelay()
		}
		if b.sender.delayWindow.CanShrink() {
			queueDelay := min(sample-b.sender.delayWindow.GetBase(&b.sender.rtt), maxPatchSample)
			limits.patchQueueDelay += (queueDelay - limits.patchQueueDelay) / 16
		}
	}
	b.sender.delayWindow.Adjust(now, sample, &b.sender.rtt, ackedBytes, urgency)
}

// chargeBulkLimits is called for each packet with data. It exempts messages and small payloads, with which a returning device catches up.
func (b *bulkPacing) chargeBulkLimits(now monotonic.Time, packet *sentPacket) {
	cost, isChunk := int64(packet.cost), packet.kinds.Has(frame.Chunk)
	isPatch := isChunk && packet.chunk.offset >= unpacedPayloadBytes
	if b.sender.messageRunBytes += cost; isPatch {
		b.sender.messageRunBytes = 0
	}
	switch {
	case (packet.class == Safety || packet.class == Normal) && b.connection.hasLeaf():
		if packet.class == Safety {
			b.shared.limitedUntil = now.Add(safetyMemory)
		}
		if now < b.shared.limitedUntil {
			b.shared.patches.clock.addLiveBytes(now, cost)
		}
	case packet.class != Bulk:
	case b.connection.hasLeaf():
		b.sender.delayWindow.CarriesBacklog = !isPatch
	case isChunk && b.shared.isRelayBulkLimited(now):
		b.chargeRelayPacket(now, float64(cost))
	}
}

// chargeRelayPacket paces bulk data to all relays. Its rate grows by its own recent mean, so a short
// transfer barely disturbs closures, and a long one takes at most twice the link's time, as P5 allows.
func (b *bulkPacing) chargeRelayPacket(now monotonic.Time, cost float64) {
	fullRate := float64(b.connection.ownCapabilities.BytesPerSecond)
	bulkRate := min(fullRate*initialRelayShare+b.shared.relayBytes.Add(now, cost), fullRate*bulkShare)
	if b.connection.joinsGateways() {
		bulkRate = min(fullRate, max(bulkRate, minGatewayBulkBytesPerSecond))
	}
	b.egress.Take(now, int64(cost*(fullRate-bulkRate)/bulkRate))
}
