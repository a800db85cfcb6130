package emulator

import (
	"time"

	"github.com/kernwick/kernwick/internal/aio"
	"github.com/kernwick/kernwick/internal/monotonic"
)

// minCourierCount is the number of held trains from which the courier delivers them.
// Below it, the goroutine of Receive does, in the wake-ups that it has anyway.
const minCourierCount = 40

// StartCourier delivers a large number of held datagrams on a goroutine of their own until Close.
//
// On loopback, a send also runs the receiver's network stack and wakes its process.
// That is the work of the network and of other machines, and on a gateway's own
// goroutines it would delay the ledger. It must be called before the first Send.
func (t *Transport) StartCourier() {
	t.outbound.courierSignal = make(chan struct{}, 1)
	t.courier.Go(func() {
		var next shipment
		for range t.outbound.courierSignal {
			for t.deliverTick(&next) {
				now := ReadClock()
				aio.Sleep(tickDuration - time.Duration(now%monotonic.Time(tickDuration)))
			}
		}
	})
}

// deliverTick sends what is due and reports whether the courier goes on.
func (t *Transport) deliverTick(next *shipment) bool {
	t.waitWhilePaused()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := ReadClock()
	t.collectDue(now, next)
	t.prepareShipment(now, next)
	t.mutex.Unlock()
	t.sendShipment(next)
	t.mutex.Lock()
	t.recycleShipment(next)
	if t.outbound.isCourierRunning = len(t.outbound.line.waiting) >= minCourierCount/2 && !t.isClosed; !t.outbound.isCourierRunning {
		t.inner.Wake()
	}
	return t.outbound.isCourierRunning
}

// stopCourier returns when the courier no longer uses the socket or the shared state.
func (t *Transport) stopCourier() {
	defer t.courier.Wait()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.outbound.courierSignal != nil && !t.isClosed {
		close(t.outbound.courierSignal)
	}
	t.isClosed = true
}
