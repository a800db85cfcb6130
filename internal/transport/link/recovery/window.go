package recovery

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

const (
	// minRoundSampleCount is the least number of samples whose minimum can shrink the window.
	minRoundSampleCount = 4
	// overloadLossCount is the least number of packets lost in a round that counts as overload rather than noise.
	overloadLossCount = 8
)

// DelayWindow limits bulk bytes in flight so that they build only a short queue
// in the network. Like LEDBAT, it compares the round-trip time with its base.
// One fast sample proves that the queue is short, so the window grows on single
// samples and shrinks only on the minimum of a round, which filters out jitter.
type DelayWindow struct {
	datagramBytes, initialBytes int64
	// transmissionTime is what a full datagram adds to the base, which small ones measure.
	transmissionTime    time.Duration
	size, inFlight      int64
	isSlowStart         bool
	activeAt, limitedAt monotonic.Time
	round               delayRound
	route               routeEstimate
	hold                holdEstimate
	// CarriesBacklog is set by the sender: its latest data was a message or a small payload, and not part of a patch.
	CarriesBacklog bool
}

type delayRound struct {
	startedAt                          monotonic.Time
	minSample                          time.Duration
	sampleCount, ackedCount, lostCount int
}

// NewDelayWindow returns a window that starts at initialCount datagrams and never falls below one.
func NewDelayWindow(datagramBytes, initialCount, bytesPerSecond int64) DelayWindow {
	initialBytes := datagramBytes * initialCount
	return DelayWindow{
		datagramBytes: datagramBytes, initialBytes: initialBytes, size: initialBytes, isSlowStart: true,
		transmissionTime: time.Duration(datagramBytes * int64(time.Second) / bytesPerSecond),
	}
}

// Size returns the window in bytes.
func (w *DelayWindow) Size() int64 { return w.size }

// Admit reports whether another packet may be sent, and notes the demand if not.
func (w *DelayWindow) Admit(now monotonic.Time) bool {
	if w.IsIdle(now) {
		w.size, w.isSlowStart, w.round = w.initialBytes, true, delayRound{startedAt: now}
		w.hold = holdEstimate{}
	}
	w.activeAt = now
	if w.inFlight+w.datagramBytes <= w.size {
		w.hold.admittedAt = now
		return true
	}
	w.limitedAt = now
	if now >= w.hold.getProbeTime() {
		w.hold.probeSentAt, w.hold.predecessorSentAt = now, w.hold.admittedAt
		return true
	}
	return false
}

// IsIdle reports whether the next packet restarts the window.
func (w *DelayWindow) IsIdle(now monotonic.Time) bool {
	return w.inFlight == 0 && now.Sub(w.activeAt) > idleTimeout
}

// IsLimitedByQueue reports whether a queue has reduced the window, and the window has held back data at or after since.
func (w *DelayWindow) IsLimitedByQueue(since monotonic.Time) bool {
	return !w.isSlowStart && w.limitedAt >= since
}

// CanShrink reports whether the window allows more than one datagram.
func (w *DelayWindow) CanShrink() bool { return w.size >= 2*w.datagramBytes }

// HandleSent adds a packet of size bytes.
func (w *DelayWindow) HandleSent(size int64) { w.inFlight += size }

// HandleAcked removes an acknowledged packet of size bytes.
func (w *DelayWindow) HandleAcked(size int64) {
	w.inFlight -= size
	w.round.ackedCount++
}

// HandleLost removes a lost packet of size bytes.
func (w *DelayWindow) HandleLost(size int64) {
	w.inFlight -= size
	w.round.lostCount++
}

// Urgency says how a window competes with those of other links.
type Urgency struct {
	// ExtraQueueDelay raises the target, so that other windows yield.
	ExtraQueueDelay time.Duration
	// OpensFast means that no closure needs the queue to be short during slow start.
	OpensFast bool
}

// Adjust takes the round-trip sample of an acknowledgement that covered ackedBytes of this window.
func (w *DelayWindow) Adjust(now monotonic.Time, sample time.Duration, rtt *RTT, ackedBytes int64, urgency Urgency) {
	target, base := w.getTarget(rtt)+urgency.ExtraQueueDelay, w.GetBase(rtt)
	queueDelay := sample - base
	if queueDelay < target && now.Sub(w.limitedAt) <= 2*sample+MaxAckDelay {
		w.increaseWindow(ackedBytes, queueDelay < target/2 || w.isSlowStart && urgency.OpensFast)
	}
	if now.Add(-sample) < w.round.startedAt {
		return // The packet was sent before the last change.
	}
	if w.round.sampleCount == 0 || sample < w.round.minSample {
		w.round.minSample = sample
	}
	w.round.sampleCount++
	isFarAboveTarget := w.round.sampleCount >= 2 && w.round.minSample > base+4*target
	if w.round.sampleCount >= minRoundSampleCount || isFarAboveTarget {
		w.finishRound(now, base+target)
	}
}

func (w *DelayWindow) getTarget(rtt *RTT) time.Duration {
	return targetQueueDelay + w.transmissionTime + min(2*rtt.variation, maxJitterAllowance)
}

func (w *DelayWindow) increaseWindow(ackedBytes int64, isQueueEmpty bool) {
	switch additive := w.datagramBytes * ackedBytes / w.size; {
	case w.isSlowStart && isQueueEmpty:
		w.size += ackedBytes
	case w.isSlowStart || isQueueEmpty:
		w.size += max(ackedBytes/4, additive)
	default:
		w.size += additive
	}
}

func (w *DelayWindow) finishRound(now monotonic.Time, targetRTT time.Duration) {
	factor := 1.0
	if w.round.lostCount >= overloadLossCount && w.round.lostCount*4 > w.round.ackedCount {
		factor = 0.5 // The queue overflows before it reaches the target delay.
	} else if w.round.minSample > targetRTT {
		factor = max(0.5, 0.95*float64(targetRTT)/float64(w.round.minSample))
	}
	if factor < 1 {
		w.size, w.isSlowStart = max(int64(float64(w.size)*factor), w.datagramBytes), false
	}
	w.round = delayRound{startedAt: now}
}
