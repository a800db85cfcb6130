package emulator

import (
	"time"

	"github.com/kernwick/kernwick/internal/aio"
	"github.com/kernwick/kernwick/internal/monotonic"
)

// StartCourier delivers the held datagrams on a goroutine of their own until Close.
//
// On loopback, a send also runs the receiver's network stack and wakes its process.
// That is the work of the network and of other machines, and on a gateway's own
// goroutines it would delay the ledger. It must be called before the first Send.
func (t *Transport) StartCourier() {
	t.outbound.courierSignal, t.outbound.isCourierIdle = make(chan struct{}, 1), true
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

// deliverTick sends what is due and reports whether more is held.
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
	t.outbound.isCourierIdle = len(t.outbound.line.waiting) == 0 && !t.isClosed
	return len(t.outbound.line.waiting) > 0 && !t.isClosed
}

// stopCourier returns when the courier no longer uses the socket or the shared state.
func (t *Transport) stopCourier() {
	defer t.courier.Wait()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.outbound.courierSignal != nil && !t.isClosed {
		close(t.outbound.courierSignal)
	}
	t.isClosed, t.outbound.isCourierIdle = true, false
}
