package emulator

import (
	"runtime"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/storage/aio"
)

// minBackgroundTrainCount is the number of held trains from which the background sender delivers them.
// Below it, the goroutine of Receive does, in the wake-ups that it has anyway.
const minBackgroundTrainCount = 40

// StartBackgroundSender delivers a large number of held datagrams on a goroutine of their own, while the process has several processors.
//
// On loopback, a send also runs the receiver's network stack and wakes its process.
// That is the work of the network and of other machines, and on a gateway's own
// goroutines it would delay the ledger. It must be called before the first Send.
func (t *Transport) StartBackgroundSender() {
	t.outbound.backgroundSignal = make(chan struct{}, 1)
	t.backgroundSender.Go(func() {
		var next outboundBatch
		for range t.outbound.backgroundSignal {
			for t.deliverTick(&next) {
				now := ReadClock()
				aio.Sleep(tickDuration - time.Duration(now%monotonic.Time(tickDuration)))
			}
		}
	})
}

// deliverTick sends what is due and reports whether the background sender goes on.
func (t *Transport) deliverTick(next *outboundBatch) bool {
	t.waitWhilePaused()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := ReadClock()
	t.collectDue(now, next)
	t.prepareBatch(now, next)
	t.mutex.Unlock()
	t.sendBatch(next)
	t.mutex.Lock()
	t.recycleBatch(next)
	t.outbound.isBackgroundRunning = len(t.outbound.line.waiting) >= minBackgroundTrainCount/2 && !t.isClosed && runtime.GOMAXPROCS(0) > 1
	if !t.outbound.isBackgroundRunning {
		t.inner.Wake()
	}
	return t.outbound.isBackgroundRunning
}

// stopBackgroundSender returns when the background sender no longer uses the socket or the shared state.
func (t *Transport) stopBackgroundSender() {
	defer t.backgroundSender.Wait()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.outbound.backgroundSignal != nil && !t.isClosed {
		close(t.outbound.backgroundSignal)
	}
	t.isClosed = true
}
