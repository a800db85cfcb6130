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
	// exhaustedResumeAt is the last turn that was given to a patch with an exhausted window.
	exhaustedResumeAt monotonic.Time
	// patchQueueDelay is the moving average of the queue delay on links with a patch whose window can shrink.
	// Each sample of a more urgent link reduces it, so it vanishes when no such patch is left.
	patchQueueDelay time.Duration
	// jitter is the moving average of the difference between two consecutive samples, the last of which is lastPatchSample.
	// They are mostly of different links at nearly the same time, so a shared queue cancels out.
	jitter, lastPatchSample         time.Duration
	clock                           patchClock
	relayBytes                      rate.Meter
	slowdown                        slowdown
	leafProbeClock, relayProbeClock recovery.ProbeClock
}

// bulkPacing is one link's part of the limits.
type bulkPacing struct {
	connection *connection
	sender     *sender
	// shared and egress belong to the endpoint.
	shared *bulkLimits
	egress *credit.Bucket

	// bulkPacer runs on the patchClock, and is charged only while the node sends safety data. Once empty, it refills until refilledAt on that clock.
	bulkPacer  credit.Bucket
	refilledAt monotonic.Time
	// bulkResumeAt is the link's next turn while its window is exhausted.
	bulkResumeAt monotonic.Time
	baseCheck    baseCheck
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

// SetPatchLate gives the patches of a leaf its full rate. A device that has fallen behind would otherwise stay behind.
func (b *bulkPacing) SetPatchLate(isLate bool) { b.sender.isPatchLate = isLate }

// getClosureReserve returns the part of a leaf's window that data of class leaves free, beyond the reserve of its tier for one closure.
// Promoted data takes that reserve while half a window is in flight: an acknowledgement then makes room for a closure at once.
func (b *bulkPacing) getClosureReserve(now monotonic.Time, class Class) int64 {
	switch window := b.sender.allowance.Grant.Window; {
	case window < 4*closureReserveBytes || !b.connection.hasLeaf():
	case class == Promoted && b.sender.flight.bytes >= max(window/2, 4*closureReserveBytes):
		return b.sender.allowance.GetLimit(credit.Ordinary) - b.sender.allowance.GetLimit(credit.Urgent)
	case class == Normal && b.sender.isPatchLate && b.sender.lanes[Bulk].hasData():
		// A late patch uses the reserve, so the bytes in flight would never fall to a lower limit for normal data.
	case (class == Normal || class == Bulk && !b.sender.isPatchLate) && now < b.shared.limitedUntil:
		return closureReserveBytes
	}
	return 0
}

func getBulkRate(bytesPerSecond int64) int64 {
	return max(int64(float64(bytesPerSecond)*bulkShare), minBulkBytesPerSecond)
}

// newBulkPacer allows half of a pacingBurst, and a reserve for a late timer.
func newBulkPacer(_ monotonic.Time, bytesPerSecond, packetBytes int64) credit.Bucket {
	return credit.NewBucket(0, getBulkRate(bytesPerSecond), max(scaleRate(bytesPerSecond, pacingBurst*3/4), 2*packetBytes))
}

// IsWindowLimited reports whether the path has room for so much catch-up data that a loss would exhaust the granted window.
func (s *sender) IsWindowLimited() bool { return s.delayWindow.Size() >= s.allowance.Grant.Window/2 }

// adjustDelayWindow ranks the links of a relay: data that a closure waits for, then backlogs, then patches.
// The first two ignore the part of the queue that patches cause.
func (b *bulkPacing) adjustDelayWindow(now monotonic.Time, sample time.Duration, ackedBytes int64) {
	limits, isPromoted := b.shared, b.sender.lanes[Promoted].isAwake
	urgency := recovery.Urgency{
		JitterAllowance: recovery.MaxJitterAllowance, OpensFast: b.connection.hasLeaf() && now >= limits.limitedUntil && !isPromoted,
	}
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
		queueDelay := min(sample-b.sender.delayWindow.GetBase(&b.sender.rtt), maxPatchSample)
		limits.jitter += ((queueDelay - limits.lastPatchSample).Abs() - limits.jitter) / 16
		limits.lastPatchSample = queueDelay
		if now < limits.limitedUntil {
			urgency.JitterAllowance = min(2*limits.jitter, recovery.MaxJitterAllowance)
		}
		if b.sender.delayWindow.CanShrink() {
			limits.patchQueueDelay += (queueDelay - limits.patchQueueDelay) / 16
		}
	}
	// On a full radio a probe can take the queue for the route, and closures and backlogs would wait in it.
	b.sender.delayWindow.MustYield = b.connection.hasLeaf() && urgency.ExtraQueueDelay == 0 && now < limits.limitedUntil
	previousSize := b.sender.delayWindow.Size()
	b.sender.delayWindow.Adjust(now, sample, &b.sender.rtt, ackedBytes, urgency)
	if b.connection.hasLeaf() && urgency.ExtraQueueDelay == 0 {
		b.updateSlowdown(now, b.sender.delayWindow.Size() < previousSize)
	}
}

// admitBulk reports whether a bulk packet of cost may be sent, and arranges for another attempt if not.
func (b *bulkPacing) admitBulk(now monotonic.Time, cost int64) bool {
	clock := &b.shared.clock
	patchTime, resumeAt := clock.getPatchTime(now), b.bulkResumeAt
	if patchTime >= b.refilledAt && b.bulkPacer.Level(patchTime) < cost {
		bytesPerSecond := float64(getBulkRate(int64(b.connection.Capabilities().BytesPerSecond))) / clock.getSpeed(now)
		b.bulkPacer.Resize(patchTime, int64(bytesPerSecond), b.bulkPacer.Capacity())
		b.refilledAt = b.bulkPacer.FindRefillTime(max(cost, b.bulkPacer.Capacity()*2/3))
	}
	if patchTime < b.refilledAt {
		resumeAt = max(resumeAt, clock.findNodeTime(b.refilledAt))
	}
	if b.waitForSlowdown(now) {
		resumeAt = max(resumeAt, b.shared.slowdown.endsAt)
	}
	if now < resumeAt {
		b.sender.resumeAt = min(b.sender.resumeAt, resumeAt)
	}
	return now >= resumeAt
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
		b.shared.clock.addLiveBytes(now, cost)
		if packet.class == Safety {
			b.shared.limitedUntil = now.Add(safetyMemory)
		}
	case packet.class != Bulk:
	case b.connection.hasLeaf():
		b.sender.delayWindow.CarriesBacklog = !isPatch
		if isPatch {
			b.chargePatchPacket(now, cost)
		}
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

// chargePatchPacket paces a large payload to a leaf. One datagram per round trip on each of many links still overloads
// a radio, and no window could then yield to a backlog. So the links with exhausted windows share minBulkBytesPerSecond.
func (b *bulkPacing) chargePatchPacket(now monotonic.Time, cost int64) {
	if now < b.shared.limitedUntil && !b.sender.isPatchLate {
		b.bulkPacer.Take(b.shared.clock.getPatchTime(now), cost)
		b.shared.clock.patchBytes.Add(now, float64(cost))
	}
	if b.sender.delayWindow.IsExhausted() {
		b.shared.exhaustedResumeAt = max(b.shared.exhaustedResumeAt, now).Add(time.Duration(cost) * time.Second / minBulkBytesPerSecond)
		b.bulkResumeAt = b.shared.exhaustedResumeAt
		b.sender.delayWindow.KeepActive(b.bulkResumeAt)
	}
}
