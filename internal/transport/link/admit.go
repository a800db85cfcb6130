package link

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
)

const (
	// The IP and UDP headers, which grants count.
	ipv4HeaderBytes = 28
	ipv6HeaderBytes = 48
	// minFragmentBytes is the least data that justifies a packet.
	minFragmentBytes = 16
	// maxFragmentCount bounds the cut datagrams in one window.
	maxFragmentCount = 6
)

// getCost returns the credit that a datagram of size bytes takes.
func (l *Link) getCost(size int) int64 {
	if l.path.address.Addr().Unmap().Is4() {
		return int64(size) + ipv4HeaderBytes
	}
	return int64(size) + ipv6HeaderBytes
}

// getMaxSize returns the largest datagram that the path and the grant allow.
func (l *Link) getMaxSize() int {
	return int(min(int64(l.size.Current()), l.allowance.GetMaxPacketBytes()-l.getCost(0)))
}

// admitPacket returns the size of the largest datagram of tier that the grant allows
// now. If that is below minSize, it returns 0 and arranges for another attempt.
func (l *Link) admitPacket(now monotonic.Time, tier credit.Tier, outstandingBytes int64, minSize int) int {
	if l.hasLeaf() && l.waitForDrain(now) {
		return 0
	}
	if now >= l.leaseExpiresAt || l.allowance.Grant.Generation == 0 {
		return 0
	}
	tokens, tokenReserve := &l.allowance.Tokens, l.allowance.GetTokenReserve(tier)
	freeWindow, freeTokens := l.allowance.GetLimit(tier)-outstandingBytes-l.getOvertakenCharge(), tokens.Level(now)-tokenReserve
	cost := l.getCost(minSize)
	switch {
	case freeWindow < cost:
		if releaseAt := l.flight.overtaken.getReleaseTime(); freeWindow+l.flight.bytes < cost && now < releaseAt && releaseAt != monotonic.Never {
			// No acknowledgement can make room before then.
			l.resumeAt = min(l.resumeAt, releaseAt)
			if l.canReportBlocked(now) {
				l.isProbeDue = true
				l.pending |= frame.Ping
			}
		} else if l.flight.elicitingCount == 0 && l.state == stateEstablished {
			// Nothing else would make the peer acknowledge what fills the window.
			l.pending |= frame.Ping
			l.isProbeDue = true
		}
	case freeTokens < cost:
		level := cost + tokenReserve
		if tier == credit.Ordinary {
			// Wait for several datagrams, to save wake-ups.
			level += min(scaleRate(l.allowance.Grant.BytesPerSecond, pacingBurst/2), (tokens.Capacity()-level)/2)
		}
		l.resumeAt = min(l.resumeAt, tokens.FindRefillTime(level))
	default:
		return int(min(freeWindow, freeTokens) - l.getCost(0))
	}
	l.reportBlocked(now)
	return 0
}

func (l *Link) reportBlocked(now monotonic.Time) {
	if l.canReportBlocked(now) {
		l.blockedReportedAt = now
		l.pending |= frame.Blocked
	}
}

func (l *Link) canReportBlocked(now monotonic.Time) bool {
	return !l.isToLeaf && l.state == stateEstablished && now.Sub(l.blockedReportedAt) >= credit.BlockedInterval
}

// admitData is admitPacket for a datagram of class that would have size bytes, with the limits that keep queues in the network short.
// A small window cuts the datagram, down to minSize. It would otherwise stay up to half empty, or wait for an overtaken packet to expire.
func (l *Link) admitData(now monotonic.Time, class Class, minSize, size int) int {
	if l.waitForDrain(now) {
		return 0
	}
	tier, cost := class.getTier(), l.getCost(size)
	if class == Bulk && !l.admitBulk(now, cost) || class.isDelayLimited() && !l.delayWindow.Admit(now) {
		return 0
	}
	freeFlightBytes := int(l.getFlightLimit(tier) - l.flight.bytes)
	if freeFlightBytes <= 0 && l.flight.elicitingCount > 0 {
		l.reportBlocked(now)
		return 0
	}
	if tier == credit.Ordinary && l.pacer.Level(now) < cost {
		l.resumeAt = min(l.resumeAt, l.pacer.FindRefillTime(max(cost, l.pacer.Capacity()/2)))
		return 0
	}
	// A retransmission fills a hole, for which the peer has space. Charging it again could deadlock the stream.
	outstandingBytes := l.flight.bytes
	if l.lanes[class].messages.ResendBytes() == 0 {
		outstandingBytes = l.getOutstandingBytes()
	}
	reservedBytes := l.getReservedBytes(now, class)
	usableBytes := l.allowance.GetLimit(tier) - reservedBytes - l.getOvertakenCharge() - l.getCost(0)
	size = min(size, max(minSize, int(usableBytes/maxFragmentCount), int(usableBytes-outstandingBytes)))
	return min(l.admitPacket(now, tier, outstandingBytes+reservedBytes, size), max(freeFlightBytes, maxFlightExcessBytes))
}

// getReservedBytes returns the part of its tier's window that data of class may not use now.
func (l *Link) getReservedBytes(now monotonic.Time, class Class) int64 {
	if !l.isToLeaf || now < l.leaseExpiresAt.Add(credit.FullWindowLease-credit.Lease) {
		return l.getClosureReserve(now, class)
	}
	tier := class.getTier()
	return max(l.allowance.GetLimit(tier)-credit.GetRenewalLimit(int64(l.Capabilities().BufferBytes), tier), 0)
}
