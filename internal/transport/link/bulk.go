package link

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
	"github.com/kernwick/kernwick/internal/transport/link/recovery"
)

// While a node sends safety data to leaves, bulk data leaves part of each link unused. The delay window alone keeps
// the radio, the receivers' disks and the node's own loop full, with a short queue in front of each.
// journal/bulk-pacing.md has the measurements.
const (
	safetyMemory = time.Second
	// Bulk data then gets 1/leafBulkDivisor of a leaf's rate, and toward all relays 1/relayBulkDivisor of this node's.
	leafBulkDivisor  = 2
	relayBulkDivisor = 4
	// minBulkBytesPerSecond exempts slow leaves, which take little of anything shared and whose transfers are long anyway.
	minBulkBytesPerSecond = 500_000
	// unpacedPayloadBytes exempts the start of each payload to a leaf, and so all of a small one.
	unpacedPayloadBytes = 16 << 10
	// promotedQueueDelay and backlogQueueDelay make the windows of other relays yield too.
	promotedQueueDelay = 12 * time.Millisecond
	backlogQueueDelay  = promotedQueueDelay / 3
	// closureReserveBytes holds two more closures and their copies. A busy zone often gets three in one round trip.
	closureReserveBytes = 5000
	// maxPatchSample keeps a throttled link from dominating patchQueueDelay.
	maxPatchSample = 100 * time.Millisecond
)

// bulkLimits is the state that the links of an endpoint share, because they share a radio.
type bulkLimits struct {
	// limitedUntil is safetyMemory after the last safety data to a leaf.
	limitedUntil monotonic.Time
	// exhaustedResumeAt is the last turn that was given to a patch with an exhausted window.
	exhaustedResumeAt monotonic.Time
	// patchQueueDelay is the moving average of the queue delay on links with a patch whose window can shrink.
	// Each sample of a more urgent link reduces it, so it vanishes when no such patch is left.
	patchQueueDelay time.Duration
	airtime         airtimeBudget
}

// patchPacing is one link's part of the limits.
type patchPacing struct {
	// bulkPacer is charged only while the node sends safety data. Once empty, it refills until bulkResumeAt.
	bulkPacer    credit.Bucket
	bulkResumeAt monotonic.Time
}

// getClosureReserve returns the part of the window that data of class leaves free, beyond the reserve of its tier for one closure.
func (l *Link) getClosureReserve(now monotonic.Time, class Class) int64 {
	window := l.allowance.Grant.Window
	if class != Normal && class != Bulk || now >= l.endpoint.bulk.limitedUntil || window < 4*closureReserveBytes {
		return 0
	}
	return closureReserveBytes
}

func getBulkRate(bytesPerSecond int64) int64 {
	return max(bytesPerSecond/leafBulkDivisor, minBulkBytesPerSecond)
}

func newBulkPacer(now monotonic.Time, bytesPerSecond, packetBytes int64) credit.Bucket {
	return credit.NewBucket(now, getBulkRate(bytesPerSecond), max(scaleRate(bytesPerSecond, pacingBurst), 2*packetBytes))
}

// IsWindowLimited reports whether the path has room for so much catch-up data that a loss would exhaust the granted window.
func (l *Link) IsWindowLimited() bool { return l.delayWindow.Size() >= l.allowance.Grant.Window/2 }

// adjustDelayWindow ranks the links of a relay: data that a closure waits for, then backlogs, then patches.
// The first two ignore the part of the queue that patches cause.
func (l *Link) adjustDelayWindow(now monotonic.Time, sample time.Duration, ackedBytes int64) {
	limits, isPromoted := &l.endpoint.bulk, l.lanes[Promoted].isAwake
	urgency := recovery.Urgency{OpensFast: l.hasLeaf() && now >= limits.limitedUntil && !isPromoted}
	if isPromoted {
		urgency.ExtraQueueDelay = promotedQueueDelay
	} else if l.delayWindow.CarriesBacklog {
		urgency.ExtraQueueDelay = backlogQueueDelay
	}
	switch {
	case !l.hasLeaf():
	case urgency.ExtraQueueDelay > 0:
		urgency.ExtraQueueDelay += limits.patchQueueDelay
		limits.patchQueueDelay -= limits.patchQueueDelay / 128
	case l.delayWindow.CanShrink():
		limits.patchQueueDelay += (min(sample-l.rtt.Base(), maxPatchSample) - limits.patchQueueDelay) / 16
	}
	l.delayWindow.Adjust(now, sample, &l.rtt, ackedBytes, urgency)
}

// admitBulk reports whether a bulk packet of cost may be sent, and arranges for another attempt if not.
func (l *Link) admitBulk(now monotonic.Time, cost int64) bool {
	if now >= l.bulkResumeAt && l.bulkPacer.Level(now) < cost {
		rate := getBulkRate(int64(l.Capabilities().BytesPerSecond))
		if rate > minBulkBytesPerSecond {
			rate = int64(float64(rate) * l.endpoint.bulk.airtime.computePatchFactor(now))
		}
		l.bulkPacer.Resize(now, rate, l.bulkPacer.Capacity())
		l.bulkResumeAt = min(l.bulkPacer.FindRefillTime(l.bulkPacer.Capacity()*3/4), now.Add(2*pacingBurst))
	}
	if now < l.bulkResumeAt {
		l.resumeAt = min(l.resumeAt, l.bulkResumeAt)
	}
	return now >= l.bulkResumeAt
}

// chargeBulkLimits is called for each packet with data. It exempts messages and small payloads, with which a returning device catches up.
func (l *Link) chargeBulkLimits(now monotonic.Time, packet *sentPacket) {
	e, cost, isChunk := l.endpoint, int64(packet.cost), packet.kinds.Has(frame.Chunk)
	switch {
	case (packet.class == Safety || packet.class == Normal) && l.hasLeaf():
		if e.bulk.airtime.addBytes(now, cost, 0); packet.class == Safety {
			e.bulk.limitedUntil = now.Add(safetyMemory)
		}
	case packet.class != Bulk:
	case l.hasLeaf():
		if l.delayWindow.CarriesBacklog = !isChunk || packet.chunk.offset < unpacedPayloadBytes; !l.delayWindow.CarriesBacklog {
			l.chargePatchPacket(now, cost)
		}
	case isChunk && now < e.bulk.limitedUntil:
		e.egress.Take(now, (relayBulkDivisor-1)*cost)
	}
}

// chargePatchPacket paces a large payload to a leaf. One datagram per round trip on each of many links still overloads
// a radio, and no window could then yield to a backlog. So the links with exhausted windows share minBulkBytesPerSecond.
func (l *Link) chargePatchPacket(now monotonic.Time, cost int64) {
	e := l.endpoint
	if now < e.bulk.limitedUntil {
		l.bulkPacer.Take(now, cost)
		e.bulk.airtime.addBytes(now, 0, cost)
	}
	if l.delayWindow.IsExhausted() {
		e.bulk.exhaustedResumeAt = max(e.bulk.exhaustedResumeAt, now).Add(time.Duration(cost) * time.Second / minBulkBytesPerSecond)
		l.bulkResumeAt = e.bulk.exhaustedResumeAt
		l.delayWindow.KeepActive(l.bulkResumeAt)
	}
}
