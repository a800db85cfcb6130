package link

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
)

const (
	// The IP and UDP headers, which grants count.
	ipv4HeaderBytes = 28
	ipv6HeaderBytes = 48
	// minFragmentBytes is the least data that justifies a packet.
	minFragmentBytes = 16
	// blockedInterval is the least time between two BLOCKED frames.
	blockedInterval = 250 * time.Millisecond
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

// getOutstandingBytes returns the bytes that the peer may have to buffer.
func (l *Link) getOutstandingBytes() int64 {
	bytes := l.flight.bytes
	for index := range l.lanes {
		bytes += int64(l.lanes[index].messages.HeldBytes())
	}
	return bytes
}

// getOvertakenCharge returns the part of the overtaken packets that counts against the window.
func (l *Link) getOvertakenCharge() int64 {
	bytes := l.flight.overtaken.bytes
	if bytes == 0 || l.Peer().Role != identity.Leaf {
		return bytes
	}
	return max(bytes-credit.GetReorderAllowance(l.allowance.Grant.Window), 0)
}

// admitPacket returns the size of the largest datagram of tier that the grant allows
// now. If that is below minSize, it returns 0 and arranges for another attempt.
func (l *Link) admitPacket(now monotonic.Time, tier credit.Tier, outstandingBytes int64, minSize int) int {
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
	if l.canReportBlocked(now) {
		l.blockedReportedAt = now
		l.pending |= frame.Blocked
	}
	return 0
}

func (l *Link) canReportBlocked(now monotonic.Time) bool {
	return l.Peer().Role != identity.Leaf && l.state == stateEstablished && now.Sub(l.blockedReportedAt) >= blockedInterval
}

// getLeastSize returns the size that urgent data of size accepts, after headerSize bytes of other frames. In a small
// window, waiting for room for all of it could take as long as the lifetime of an overtaken packet.
func (l *Link) getLeastSize(class Class, headerSize, size int) int {
	if class.getTier() != credit.Urgent {
		return size
	}
	charge := l.getOvertakenCharge()
	if charge == 0 {
		return size
	}
	usableBytes := int(l.allowance.GetLimit(credit.Urgent) - charge - l.getCost(0))
	return min(size, max(usableBytes/2, headerSize+1+maxChunkHeaderBytes+minFragmentBytes))
}

// admitData is admitPacket for class, with the limits that keep queues in the network short.
func (l *Link) admitData(now monotonic.Time, class Class, minSize int) int {
	if class == Bulk && !l.admitBulk(now, l.getCost(minSize)) || class.isDelayLimited() && !l.delayWindow.Admit(now) {
		return 0
	}
	tier := class.getTier()
	if tier == credit.Ordinary && l.flight.elicitingCount > 0 && l.flight.bytes >= l.getFlightLimit() {
		return 0
	}
	if cost := l.getCost(minSize); tier == credit.Ordinary && l.pacer.Level(now) < cost {
		l.resumeAt = min(l.resumeAt, l.pacer.FindRefillTime(max(cost, l.pacer.Capacity()/2)))
		return 0
	}
	outstandingBytes := l.getOutstandingBytes()
	// A retransmission fills a hole, for which the peer has space. Charging it again could deadlock the stream.
	if l.lanes[class].messages.ResendBytes() > 0 {
		outstandingBytes = l.flight.bytes
	}
	if l.Peer().Role == identity.Leaf && now >= l.leaseExpiresAt.Add(credit.FullWindowLease-credit.Lease) {
		limit := credit.GetRenewalLimit(int64(l.Capabilities().BufferBytes), tier)
		outstandingBytes += max(l.allowance.GetLimit(tier)-limit, 0)
		minSize = min(minSize, int(limit/2)) // A large datagram is cut, or it would never fit.
	} else {
		outstandingBytes += l.getClosureReserve(now, class)
	}
	return l.admitPacket(now, tier, outstandingBytes, minSize)
}
