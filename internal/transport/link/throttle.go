package link

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/health"
)

// The patch budget and the delay windows keep the queue of a throttled gateway too short for health.LocalCongestion, while its patches crawl.
// Unlike the queue of a full radio, that one also delays the answers of the other gateways.
const (
	// A gateway is throttled after throttledIntervalCount consecutive intervals with that evidence.
	throttledIntervalCount = 2
	// A gateway that moves half of its advertised rate may have filled a working link. From 1/throttleRateDivisor of that rate,
	// but at least from minBusyBytesPerSecond, its own work on the datagrams can also delay the answers.
	throttleRateDivisor   = 16
	minBusyBytesPerSecond = 125_000_000 / throttleRateDivisor
)

// throttleDetector is an endpoint's state in the interval from startedAt on.
type throttleDetector struct {
	startedAt, nextShedAt monotonic.Time
	// transferredBytes is the sum of the sent and received bytes at startedAt.
	transferredBytes uint64
	// patchLinks has the links to leaves that have carried a patch.
	patchLinks []*Link
	// idleAt is two intervals after the last part of a large payload to or from any peer.
	idleAt         monotonic.Time
	throttledCount int
}

// throttleEvidence is one link's part of the current interval.
type throttleEvidence struct {
	patchBytes int64
	// initialTransfers began within health.ReturnHold of the link's creation, and are never shed. The leaf may have
	// left another slow relay with them, and firmware that does not resume would restart them forever.
	initialTransfers []uint64
	// usualRTT bounds the samples of a link to a local gateway while this one transfers no large payload. It is 0 until it is known.
	usualRTT               time.Duration
	sampleCount, lateCount int
}

// recordThrottleSample takes each round trip. One that this node has read late is no evidence of a queue.
func (l *Link) recordThrottleSample(now monotonic.Time, sample time.Duration) {
	evidence := &l.throttleEvidence
	evidence.sampleCount++
	if evidence.usualRTT > 0 && sample > evidence.usualRTT && now.Sub(l.endpoint.deadline) < minThrottleDelay {
		evidence.lateCount++
	}
}

// recordChunk takes each sent or received chunk, and reports whether it is part of a large payload.
func (d *throttleDetector) recordChunk(now monotonic.Time, offset uint64) (isLarge bool) {
	if isLarge = offset >= unpacedPayloadBytes; isLarge {
		d.idleAt = now.Add(2 * throttleInterval)
	}
	return isLarge
}

// recordPatchBytes takes each sent packet with data.
func (l *Link) recordPatchBytes(now monotonic.Time, packet *sentPacket) {
	if len(packet.chunk.data) == 0 {
		return
	}
	if packet.chunk.offset == 0 && l.hasLeaf() && now.Sub(l.createdAt) < health.ReturnHold {
		l.throttleEvidence.initialTransfers = append(l.throttleEvidence.initialTransfers, packet.chunk.transfer)
	}
	if !l.endpoint.throttle.recordChunk(now, packet.chunk.offset) || !l.hasLeaf() || slices.Contains(l.throttleEvidence.initialTransfers, packet.chunk.transfer) {
		return
	}
	if l.throttleEvidence.patchBytes == 0 {
		l.endpoint.throttle.patchLinks = append(l.endpoint.throttle.patchLinks, l)
	}
	l.throttleEvidence.patchBytes += int64(packet.cost)
}

// shedSlowPatches closes the links on which a throttled gateway sends a patch at under half of the leaf's rate.
// A leaf then resumes the transfer at its standby, and returns only when it is idle.
func (e *Endpoint) shedSlowPatches(now monotonic.Time) {
	previous := e.throttle
	elapsed, transferredBytes := now.Sub(previous.startedAt), e.counters.SentBytes+e.counters.ReceivedBytes
	if elapsed < throttleInterval {
		return
	}
	e.throttle = throttleDetector{startedAt: now, nextShedAt: previous.nextShedAt, transferredBytes: transferredBytes, idleAt: previous.idleAt}
	ownRate := int64(e.local.Capabilities.BytesPerSecond)
	isRateLow := int64(transferredBytes-previous.transferredBytes) < scaleRate(min(ownRate/2, max(ownRate/throttleRateDivisor, minBusyBytesPerSecond)), elapsed)
	// With a single witness, the queue may be that gateway's own. It would then limit neither this one's patch budget nor its windows.
	minLateCount := 1
	if now >= e.bulk.patches.radioFullUntil && slices.ContainsFunc(previous.patchLinks, func(l *Link) bool { return !l.delayWindow.IsLimitedByQueue(previous.startedAt) }) {
		minLateCount = 2
	}
	if e.evaluateLocalGateways(now >= previous.idleAt, minLateCount) && len(previous.patchLinks) > 0 && isRateLow && !e.lag.IsLagging(now) {
		e.throttle.throttledCount = previous.throttledCount + 1
	}
	isThrottled := e.throttle.throttledCount >= throttledIntervalCount && now >= previous.nextShedAt
	for _, l := range previous.patchLinks {
		if isThrottled && l.state == stateEstablished && l.throttleEvidence.patchBytes < scaleRate(int64(l.Capabilities().BytesPerSecond), elapsed)/2 {
			l.closeTwice(now)
			e.throttle.nextShedAt = now.Add(health.ReturnHold)
		}
		l.throttleEvidence.patchBytes = 0
	}
	if e.throttle.nextShedAt != previous.nextShedAt {
		e.logger.Warn("this gateway's network link is much slower than its advertised rate; moving its transfers to other relays")
	}
}

// evaluateLocalGateways ends the interval, and reports whether most answers of each other gateway of the site were late.
// That needs minLateCount of them.
func (e *Endpoint) evaluateLocalGateways(isIdle bool, minLateCount int) (areAllLate bool) {
	lateCount, promptCount := 0, 0
	for _, l := range e.gateways {
		evidence := &l.throttleEvidence
		switch {
		case !l.JoinsLocalGateways() || evidence.sampleCount == 0:
		case 3*evidence.lateCount >= 2*evidence.sampleCount:
			lateCount++
		default:
			promptCount++
		}
		if isIdle {
			evidence.usualRTT = l.rtt.Smoothed() + max(minThrottleDelay, 2*l.rtt.Variation())
		}
		evidence.sampleCount, evidence.lateCount = 0, 0
	}
	return lateCount >= minLateCount && promptCount == 0
}
