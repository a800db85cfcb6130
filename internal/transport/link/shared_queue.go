package link

import (
	"math"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

const (
	// minQueueSampleCount samples make it unlikely that jitter or a slow leaf explains the lowest.
	minQueueSampleCount = 8
	// The average moves fastAveragingFactor times as fast while the share has no effect on the queue.
	fastAveragingFactor = 8
	// Below fullRadioShare, the radio limits the patches, and not the rates of their links.
	fullRadioShare = 0.7
)

// sharedQueue estimates the queue that all links with a patch see, as the lowest queue delay in each round of samples.
// A slow leaf, a longer route or one congested radio among several therefore does not count, and is left to the delay windows.
type sharedQueue struct {
	// jitter is the moving average of the difference between two consecutive samples, the last of which is lastSample.
	// They are mostly of different links at nearly the same time, so a shared queue cancels out.
	jitter, lastSample time.Duration
	// minSample and sampleCount describe the round from roundStartedAt on.
	minSample      time.Duration
	sampleCount    int
	roundStartedAt monotonic.Time
	// emptySample is the part of the last round's minSample that did not count as a queue.
	emptySample time.Duration
	// minExcess and previousMinExcess are the lowest arguments of addSample in the last two periods of offsetTimer.
	minExcess, previousMinExcess time.Duration
	offsetTimer                  monotonic.PeriodicTimer
	// delay is the result of the last round. queuedAt is the end of the last round in which it was positive.
	delay    time.Duration
	queuedAt monotonic.Time
	// limitedAt is when the share last held back a patch.
	limitedAt monotonic.Time
	// exponent is the moving average of delay, in units of queueDelayScale.
	exponent float64
}

// addSample takes the excess of a round trip over its link's base. The link's own packets explain up to burstDelay of it.
func (q *sharedQueue) addSample(now monotonic.Time, excess, burstDelay time.Duration) {
	if q.offsetTimer.IsDue(now, offsetPeriod) {
		q.previousMinExcess, q.minExcess = q.minExcess, excess
	}
	q.minExcess = min(q.minExcess, excess)
	queueDelay := min(excess-burstDelay, maxPatchSample)
	q.jitter += ((queueDelay - q.lastSample).Abs() - q.jitter) / 32
	q.lastSample = queueDelay
	if q.sampleCount++; q.sampleCount == 1 || queueDelay < q.minSample {
		q.minSample = queueDelay
	}
	if q.sampleCount >= minQueueSampleCount && now.Sub(q.roundStartedAt) >= budgetUpdateInterval {
		q.finishRound(now, min(max(q.minSample-q.jitter-q.getOffset(), 0), maxSharedQueueDelay))
	}
}

// getOffset returns the delay that has outlasted a pause of all patches. It is a longer route of all links, and no queue.
func (q *sharedQueue) getOffset() time.Duration {
	if offset := min(q.minExcess, q.previousMinExcess); offset > q.jitter {
		return offset
	}
	return 0
}

func (q *sharedQueue) finishRound(now monotonic.Time, delay time.Duration) {
	if delay > 0 {
		q.queuedAt = now
	}
	elapsed, target := float64(now.Sub(q.roundStartedAt))/float64(queueAveragingTime), float64(delay)/float64(queueDelayScale)
	if now.Sub(q.queuedAt) > emptyQueueTimeout || target > q.exponent && now.Sub(q.limitedAt) > emptyQueueTimeout {
		elapsed *= fastAveragingFactor
	}
	q.exponent = target + (q.exponent-target)*math.Exp(-elapsed)
	q.delay, q.emptySample, q.sampleCount, q.roundStartedAt = delay, q.minSample-delay, 0, now
}

// updateShare returns the part of their rates that the links may use, which is at least minShare.
// It depends only on the queue's recent history, so the relays of a radio agree on it without any message.
func (q *sharedQueue) updateShare(now monotonic.Time, minShare float64) float64 {
	if now.Sub(q.roundStartedAt) > queueRoundTimeout {
		q.minExcess = 0
		q.finishRound(now, 0)
	}
	q.exponent = min(q.exponent, -math.Log(minShare))
	return max(math.Exp(-q.exponent-float64(q.delay)/float64(queueDrainTime)), minShare)
}

func (q *sharedQueue) getAverageDelay() time.Duration {
	return time.Duration(q.exponent * float64(queueDelayScale))
}

// getMaxDelay returns the longest queue that the samples may show.
func (q *sharedQueue) getMaxDelay() time.Duration {
	return max(q.delay, q.getAverageDelay()) + q.jitter + q.getOffset()
}
