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
)

func newBulkPacer(now monotonic.Time, bytesPerSecond, packetBytes int64) credit.Bucket {
	return credit.NewBucket(now, max(bytesPerSecond/leafBulkDivisor, minBulkBytesPerSecond), max(scaleRate(bytesPerSecond, pacingBurst), 2*packetBytes))
}

// IsWindowLimited reports whether the path has room for so much catch-up data that a loss would exhaust the granted window.
func (l *Link) IsWindowLimited() bool { return l.delayWindow.Size() >= l.allowance.Grant.Window/2 }

func (l *Link) getUrgency(now monotonic.Time) recovery.Urgency {
	switch {
	case l.lanes[Promoted].isAwake:
		return recovery.BeforeClosure
	case l.hasLeaf() && now >= l.endpoint.bulkLimitedUntil:
		return recovery.WithoutClosures
	}
	return recovery.BesideClosures
}

// admitBulk reports whether a bulk packet of cost may be sent, and arranges for another attempt if not.
func (l *Link) admitBulk(now monotonic.Time, cost int64) bool {
	if now >= l.bulkResumeAt && l.bulkPacer.Level(now) < cost {
		l.bulkResumeAt = l.bulkPacer.FindRefillTime(l.bulkPacer.Capacity() * 3 / 4)
	}
	if now < l.bulkResumeAt {
		l.resumeAt = min(l.resumeAt, l.bulkResumeAt)
	}
	return now >= l.bulkResumeAt
}

// chargeBulkLimits is called for each packet with data. It exempts messages and small payloads, with which a returning device catches up.
func (l *Link) chargeBulkLimits(now monotonic.Time, packet *sentPacket) {
	switch e, cost := l.endpoint, int64(packet.cost); {
	case packet.class == Safety && l.hasLeaf():
		e.bulkLimitedUntil = now.Add(safetyMemory)
	case packet.class != Bulk || !packet.kinds.Has(frame.Chunk) || now >= e.bulkLimitedUntil:
	case !l.hasLeaf():
		e.egress.Take(now, (relayBulkDivisor-1)*cost)
	case packet.chunk.offset >= unpacedPayloadBytes:
		l.bulkPacer.Take(now, cost)
	}
}
