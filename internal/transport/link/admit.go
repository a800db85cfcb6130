package link

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/health"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
)

const (
	// minFragmentBytes is the least data that justifies a packet.
	minFragmentBytes = 16
	// maxFragmentCount bounds the cut datagrams in one window.
	maxFragmentCount = 6
	// minMessageRunBytes exceeds the start of a patch, which looks like a small payload.
	minMessageRunBytes = 2 * unpacedPayloadBytes
	// Up to unlimitedWANFlightBytes in flight, normal data between sites is exempt from the delay window.
	unlimitedWANFlightBytes = 16 << 10
)

// admission decides whether a packet may be sent now, and how large it may be.
type admission struct {
	connection *connection
	sender     *sender
	liveness   *liveness
	bulkPacing *bulkPacing
	congestion *health.LocalCongestion

	blockedReportedAt monotonic.Time
	slowPath          slowPath
}

// admitPacket returns the size of the largest datagram of tier that the grant allows
// now. If that is below minSize, it returns 0 and arranges for another attempt.
func (a *admission) admitPacket(now monotonic.Time, tier credit.Tier, outstandingBytes int64, minSize int) int {
	if a.connection.hasLeaf() && a.waitForDrain(now) {
		return 0
	}
	if now >= a.liveness.leaseExpiresAt || a.sender.allowance.Grant.Generation == 0 {
		return 0
	}
	tokens, tokenReserve := &a.sender.allowance.Tokens, a.sender.allowance.GetTokenReserve(tier)
	freeWindow, freeTokens := a.sender.allowance.GetLimit(tier)-outstandingBytes-a.sender.getOvertakenCharge(), tokens.Level(now)-tokenReserve
	cost := a.connection.getCost(minSize)
	switch {
	case freeWindow < cost:
		releaseAt := a.sender.flight.overtaken.getReleaseTime()
		if freeWindow+a.sender.flight.bytes < cost && now < releaseAt && releaseAt != monotonic.Never {
			// No acknowledgement can make room before then.
			a.sender.resumeAt = min(a.sender.resumeAt, releaseAt)
			if a.canReportBlocked(now) {
				a.liveness.isProbeDue = true
				a.sender.pending |= frame.Ping
			}
		} else if a.sender.flight.elicitingCount == 0 && a.connection.state == stateEstablished {
			// Nothing else would make the peer acknowledge what fills the window.
			a.sender.pending |= frame.Ping
			a.liveness.isProbeDue = true
		}
	case freeTokens < cost:
		level := cost + tokenReserve
		if tier == credit.Ordinary {
			// Wait for several datagrams, to save wake-ups.
			level += min(scaleRate(a.sender.allowance.Grant.BytesPerSecond, pacingBurst/2), (tokens.Capacity()-level)/2)
		}
		a.sender.resumeAt = min(a.sender.resumeAt, tokens.FindRefillTime(level))
	default:
		return int(min(freeWindow, freeTokens) - a.connection.getCost(0))
	}
	a.reportBlocked(now)
	return 0
}

func (a *admission) reportBlocked(now monotonic.Time) {
	if a.canReportBlocked(now) {
		a.blockedReportedAt = now
		a.sender.pending |= frame.Blocked
	}
}

func (a *admission) canReportBlocked(now monotonic.Time) bool {
	return !a.sender.isToLeaf && a.connection.state == stateEstablished && now.Sub(a.blockedReportedAt) >= credit.BlockedInterval
}

// admitData is admitPacket for a datagram of class that would have size bytes, with the limits that keep queues in the network short.
// A small window cuts the datagram, down to minSize. It would otherwise stay up to half empty, or wait for an overtaken packet to expire.
func (a *admission) admitData(now monotonic.Time, class Class, minSize, size int) int {
	if a.waitForDrain(now) || a.waitForSlowPath(now, class) {
		return 0
	}
	if (class.isDelayLimited() || a.isNormalBetweenSites(class)) && a.waitForRouteProbe(now) {
		return 0
	}
	a.adaptBurst(now)
	tier, cost := class.getTier(), a.connection.getCost(size)
	if a.needsDelayWindow(class) && !a.sender.delayWindow.Admit(now) {
		a.sender.resumeAt = min(a.sender.resumeAt, a.sender.delayWindow.GetHoldProbeTime())
		return 0
	}
	freeFlightBytes := int(a.sender.getFlightLimit(tier) - a.sender.flight.bytes)
	if freeFlightBytes <= 0 && a.sender.flight.elicitingCount > 0 {
		a.reportBlocked(now)
		return 0
	}
	if tier == credit.Ordinary && a.sender.pacer.Level(now) < cost {
		a.sender.resumeAt = min(a.sender.resumeAt, a.sender.pacer.FindRefillTime(max(cost, a.sender.getPacerCapacity(pacingBurst)/2)))
		return 0
	}
	// A retransmission fills a hole, for which the peer has space. Charging it again could deadlock the stream.
	outstandingBytes := a.sender.flight.bytes
	if a.sender.lanes[class].messages.ResendBytes() == 0 {
		outstandingBytes = a.sender.getOutstandingBytes()
	}
	reservedBytes := a.getReservedBytes(now, class)
	usableBytes := a.sender.allowance.GetLimit(tier) - reservedBytes - a.sender.getOvertakenCharge() - a.connection.getCost(0)
	size = min(size, max(minSize, int(usableBytes/maxFragmentCount), int(usableBytes-outstandingBytes)))
	return min(a.admitPacket(now, tier, outstandingBytes+reservedBytes, size), max(freeFlightBytes, maxFlightExcessBytes))
}

// adaptBurst lets a link to a leaf save more tokens. What does not fit a bucket is lost, so a relay that is late by more than
// a burst cannot use the link's rate. The short burst only keeps data out of the way of closures, which a late relay delays anyway.
// A patch has time, and needs fewer acknowledgements with the short burst.
func (a *admission) adaptBurst(now monotonic.Time) {
	s := a.sender
	isLong := s.isToLeaf && s.messageRunBytes >= minMessageRunBytes && (now >= a.bulkPacing.shared.limitedUntil || a.liveness.lag.IsLagging(now))
	if s.allowance.Grant.Generation == 0 || !s.allowance.SetLongBurst(now, isLong) {
		return
	}
	burst := pacingBurst
	if isLong {
		burst = longPacingBurst
	}
	s.pacer.Resize(now, int64(a.connection.Capabilities().BytesPerSecond), s.getPacerCapacity(burst))
}

// getPacerCapacity returns the bytes that the peer's link carries in burst, or two datagrams if that is more.
func (s *sender) getPacerCapacity(burst time.Duration) int64 {
	return max(scaleRate(int64(s.connection.Capabilities().BytesPerSecond), burst), s.minPacerBytes)
}

// needsDelayWindow reports whether the next packet of class counts against the delay window.
// A WAN can be far slower than the granted rate, so normal data to another site needs the window too.
func (a *admission) needsDelayWindow(class Class) bool {
	return class.isDelayLimited() || class == Normal && a.slowPath.mayBeHeld() || a.isNormalBetweenSites(class) && a.sender.flight.bytes >= unlimitedWANFlightBytes-a.sender.exemptionCutBytes
}

func (a *admission) isNormalBetweenSites(class Class) bool {
	return class == Normal && a.connection.joinsGateways() && !a.connection.JoinsLocalGateways()
}

// adjustExemption takes each round-trip sample.
func (s *sender) adjustExemption(sample time.Duration) {
	if sample-s.delayWindow.GetBase(&s.rtt) > maxExemptQueueDelay {
		s.exemptionCutBytes += (unlimitedWANFlightBytes - s.exemptionCutBytes) / 4
	} else {
		s.exemptionCutBytes = max(s.exemptionCutBytes-exemptionStepBytes, 0)
	}
}

// waitForRouteProbe reports whether the delay window pauses to measure its route, and arranges for the next step of that probe.
func (a *admission) waitForRouteProbe(now monotonic.Time) bool {
	s, clock := a.sender, &a.bulkPacing.shared.relayProbeClock
	if a.connection.hasLeaf() {
		clock = &a.bulkPacing.shared.leafProbeClock
	}
	resumeAt, needsPing := s.delayWindow.AdvanceRouteProbe(now, &s.rtt, clock, a.connection.hasLeaf())
	if needsPing {
		s.pending |= frame.Ping
	}
	if now < resumeAt {
		s.resumeAt = min(s.resumeAt, resumeAt)
		return true
	}
	s.resumeAt = min(s.resumeAt, s.delayWindow.GetRouteProbeTime(now))
	return false
}

// getReservedBytes returns the part of its tier's window that data of class may not use now.
func (a *admission) getReservedBytes(now monotonic.Time, class Class) int64 {
	if !a.sender.isToLeaf || now < a.liveness.leaseExpiresAt.Add(a.sender.allowance.Grant.GetFullWindowLease()-credit.Lease) {
		return a.bulkPacing.getClosureReserve(now, class)
	}
	tier := class.getTier()
	return max(a.sender.allowance.GetLimit(tier)-credit.GetRenewalLimit(int64(a.connection.Capabilities().BufferBytes), tier), 0)
}

// waitForDrain reports whether the node's queue is draining, and arranges for another attempt if so. Relays then get no data, and leaves nothing.
func (a *admission) waitForDrain(now monotonic.Time) bool {
	isDraining := a.congestion.IsDraining(now)
	if isDraining {
		a.sender.resumeAt = min(a.sender.resumeAt, now.Add(ackDelay))
	}
	return isDraining
}
