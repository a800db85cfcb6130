package admission

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// A publish takes no room while the ledger holds it for its predecessor. It therefore needs room when the hold ends,
// or a whole chain would pass the window together with its first publish.

// takeHeldPublish returns the publish that was submitted with c, unless it is exempt from admission.
func (a *Controller) takeHeldPublish(now monotonic.Time, c *protocol.Call) (held queuedPublish, isLimited bool) {
	held, isLimited = a.held[c]
	delete(a.held, c)
	return held, isLimited && !a.isUrgent(now, held.request.AsPublish())
}

// RequeueHeldPublish is told that the predecessor of the publish of c is proposed. If it returns true, the ledger must forget c.
func (a *Controller) RequeueHeldPublish(now monotonic.Time, c *protocol.Call) (isQueued bool) {
	held, isLimited := a.takeHeldPublish(now, c)
	if isLimited {
		// It has been at the front before, and later publishes of its chain may be in the queue.
		successors := &a.lanes[held.request.AsPublish().Priority].successors
		successors.Extend(1)
		items := successors.Items()
		copy(items[1:], items)
		items[0], held.call.Release = held, nil
	}
	return isLimited
}

// RefuseHeldPublish is told that the predecessor of the publish of c is overdue. It answers c if admission may be the cause.
func (a *Controller) RefuseHeldPublish(now monotonic.Time, c *protocol.Call) (isRefused bool) {
	held, isLimited := a.takeHeldPublish(now, c)
	if !isLimited {
		return false
	}
	priority := held.request.AsPublish().Priority
	if isRefused = a.lanes[priority].countWaiting() > 0 || a.IsOverloaded(now, priority); isRefused {
		c.SendError(a.newPriorityRefusal(priority))
	}
	return isRefused
}
