package client

import "time"

const (
	// At minUploadBytesPerSecond, initialWindowBytes arrive within DefaultFailoverDelay.
	initialWindowBytes = 48 << 10
	minWindowBytes     = 16 << 10
	// queueDelayDivisor divides the failover delay into the queueing delay that a Publisher may cause.
	queueDelayDivisor = 4
	// pathHoldTime is how long after congestion, or after a new path, a change of gateway alone does not count as a new path.
	pathHoldTime = 5 * time.Second
)

// byteWindow is the congestion window of a Publisher. A message that waits behind its predecessors for
// the failover delay is copied to the other gateways, and on a slow uplink the copies lengthen that queue.
type byteWindow struct {
	maxQueueDelay time.Duration
	limitBytes    int
	// hasSafety means that a safety message is unfinished. The window is then at least initialWindowBytes: the delay may be that of a
	// late ledger, which commits a larger batch as fast as a small one, and closures would queue here without a bound.
	hasSafety bool
	// sizes has the payload sizes of the unfinished messages. The first includedCount, with includedBytes in total, may be sent.
	sizes                        []int
	includedCount, includedBytes int
	// baseLatency estimates the latency without a queue. It is 0 if unknown.
	baseLatency time.Duration
	// reducedAt is the time of the last reduction, which only later attempts reflect.
	reducedAt time.Time
	// gatewayIndex is that of the last answer.
	gatewayIndex  int
	pathHeldUntil time.Time
	lastLatency   time.Duration
}

// recordAnswer is recordLatency for an answer of any gateway. After a failure on an uncongested path,
// a longer round trip is not a queue, and needs a larger window for the same rate.
func (w *byteWindow) recordAnswer(gatewayIndex, payloadBytes int, latency time.Duration) (isCongested bool) {
	isNewPath := gatewayIndex != w.gatewayIndex && w.baseLatency != 0 && (time.Now().After(w.pathHeldUntil) || w.exceedsSharedQueue(payloadBytes, latency))
	if isNewPath {
		scaledBytes := min(int64(w.limitBytes)*int64(latency/w.baseLatency), maxInFlightBytes)
		w.limitBytes, w.baseLatency = max(w.limitBytes, int(scaledBytes)), max(latency, 1)
	}
	w.gatewayIndex, isCongested = gatewayIndex, w.recordLatency(payloadBytes, latency)
	w.lastLatency = latency
	if isNewPath || isCongested {
		w.pathHeldUntil = time.Now().Add(pathHoldTime)
	}
	return isCongested
}

// exceedsSharedQueue reports whether the uplink's queue cannot explain latency: in it, a message waits at most its own upload longer than the one before.
// That holds only roughly for several connections, so an uplink that has never been fast does not qualify.
func (w *byteWindow) exceedsSharedQueue(payloadBytes int, latency time.Duration) bool {
	uploadTime := time.Duration(max(payloadBytes, maxMultiplexedBytes)) * time.Second / minUploadBytesPerSecond
	isUplinkFast := w.baseLatency <= time.Duration(payloadBytes)*w.maxQueueDelay/initialWindowBytes
	return isUplinkFast && time.Since(w.reducedAt) >= latency && latency > w.lastLatency+uploadTime
}

func (w *byteWindow) includeMessages() {
	limitBytes := w.limitBytes
	if w.hasSafety {
		limitBytes = max(limitBytes, initialWindowBytes)
	}
	for w.includedCount < len(w.sizes) && (w.includedCount == 0 || w.includedBytes+w.sizes[w.includedCount] <= limitBytes) {
		w.includedBytes += w.sizes[w.includedCount]
		w.includedCount++
	}
}

func (w *byteWindow) addMessage(payloadBytes int) {
	w.sizes = append(w.sizes, payloadBytes)
	w.includeMessages()
}

func (w *byteWindow) removeOldest() {
	w.sizes, w.includedCount, w.includedBytes = w.sizes[1:], w.includedCount-1, w.includedBytes-w.sizes[0]
	w.includeMessages()
}

// recordLatency adapts the limit to an accepted attempt, and reports whether congestion delays the waiting messages.
func (w *byteWindow) recordLatency(payloadBytes int, latency time.Duration) (isCongested bool) {
	if time.Since(w.reducedAt) < latency {
		return false
	}
	// One sample does not tell a long round trip from a throttled gateway.
	isCongested = w.baseLatency == 0 && latency > w.maxQueueDelay && payloadBytes > maxMultiplexedBytes
	if w.baseLatency == 0 || latency < w.baseLatency {
		w.baseLatency = max(latency, 1)
	}
	isLimiting := w.includedCount < len(w.sizes)
	if latency > w.baseLatency+w.maxQueueDelay {
		if !isLimiting && w.includedBytes <= minWindowBytes {
			return false // The delay has another cause, such as an election.
		}
		w.limitBytes, w.reducedAt = max(w.limitBytes/2, minWindowBytes), time.Now()
		if w.limitBytes <= max(minWindowBytes, payloadBytes) {
			w.baseLatency = 0 // No queue is left, so a delay that remains is that of the path.
		}
		return isLimiting
	}
	if isLimiting {
		w.limitBytes = min(w.limitBytes+w.computeGrowth(payloadBytes, latency), maxInFlightBytes)
		w.includeMessages()
	}
	return isCongested && isLimiting
}

// estimateQueueDelay returns how long a large message may wait for the upload of another one.
func (w *byteWindow) estimateQueueDelay() time.Duration {
	if w.includedCount <= 1 || w.baseLatency <= w.maxQueueDelay {
		return 0
	}
	return min(w.baseLatency, queueDelayDivisor*w.maxQueueDelay)
}

// computeGrowth doubles the limit in each round trip, unless twice the latency would approach the failover delay.
func (w *byteWindow) computeGrowth(payloadBytes int, latency time.Duration) int {
	if latency > 3*w.maxQueueDelay/2 {
		return payloadBytes / 2
	}
	return payloadBytes
}
