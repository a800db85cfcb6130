package client

import (
	"context"
	"sync"
	"time"
)

// sendWindow selects the messages of a Publisher that may be sent. After a refusal that is only the oldest, since its
// successors would take its share of an overloaded site and then be rejected. Each answer lets one more be in flight.
type sendWindow struct {
	mutex sync.Mutex
	// A message may be sent if bytes includes it and its index is below finishedCount+size or urgentCount, or if its index is below lendingCount.
	finishedCount, size, urgentCount, lendingCount uint64
	bytes                                          byteWindow
	// waiters has, by index, a channel that is closed when the window has reached the message.
	waiters map[uint64]chan struct{}
}

func (w *sendWindow) getEnd() uint64 {
	includedEnd := w.finishedCount + uint64(w.bytes.includedCount)
	return max(min(includedEnd, max(w.finishedCount+w.size, w.urgentCount)), w.lendingCount)
}

// addMessage is called for each message, in order.
func (w *sendWindow) addMessage(payloadBytes int) {
	w.extendWindow(func() { w.bytes.addMessage(payloadBytes) })
}

func (w *sendWindow) recordLatency(gatewayIndex, payloadBytes int, latency time.Duration) (isCongested bool) {
	w.extendWindow(func() { isCongested = w.bytes.recordAnswer(gatewayIndex, payloadBytes, latency) })
	return isCongested
}

func (w *sendWindow) estimateQueueDelay() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.bytes.estimateQueueDelay()
}

// countBytesAhead returns the size of the unfinished messages before the one at index.
func (w *sendWindow) countBytesAhead(index uint64) (byteCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, size := range w.bytes.sizes[:index-w.finishedCount] {
		byteCount += size
	}
	return byteCount
}

func (w *sendWindow) waitUntilIncluded(ctx context.Context, index uint64) error {
	w.mutex.Lock()
	if index < w.getEnd() {
		w.mutex.Unlock()
		return nil
	}
	included := make(chan struct{})
	w.waiters[index] = included
	w.mutex.Unlock()
	select {
	case <-included:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (w *sendWindow) extendWindow(change func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	index := w.getEnd()
	for change(); index < w.getEnd(); index++ {
		if included := w.waiters[index]; included != nil {
			delete(w.waiters, index)
			close(included)
		}
	}
}

// finishOldest is called for each message, in order.
func (w *sendWindow) finishOldest() {
	w.extendWindow(func() {
		w.finishedCount, w.size = w.finishedCount+1, w.size+1
		w.bytes.hasSafety = w.finishedCount < w.urgentCount
		w.bytes.removeOldest()
	})
}

// markUrgent exempts a safety message and its predecessors from the effect of refusals. If it follows another kind, it must reach the
// gateway to lend its priority, and so is exempt from the congestion window too. After a safety message that gains nothing.
func (w *sendWindow) markUrgent(index uint64) {
	w.extendWindow(func() {
		if w.urgentCount < index {
			w.lendingCount = index + 1
		}
		w.urgentCount, w.bytes.hasSafety = index+1, true
		w.bytes.includeMessages()
	})
}

// recordRefusal shrinks the window, and reports whether the refused message is now outside it.
func (w *sendWindow) recordRefusal(index uint64) (isExcluded bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.size = 1
	return index >= w.getEnd()
}
