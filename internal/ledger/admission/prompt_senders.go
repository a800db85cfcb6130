package admission

import (
	"maps"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/rate"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Messages to slow devices or a slow site can fill a window although the site has capacity. A sender whose own backlog is
// below what it has had confirmed in promptDelay therefore does not wait for the window. All such senders together
// have at most promptDelay of the site's work, so an overload stays bounded.

// confirmationRates has the cost per second that each recent sender has had confirmed.
type confirmationRates map[message.Sender]rate.Meter

func (r confirmationRates) addConfirmation(now monotonic.Time, sender message.Sender, cost int) {
	meter := r[sender]
	meter.Add(now, float64(cost))
	r[sender] = meter
}

func (r confirmationRates) removeIdleSenders(now monotonic.Time) {
	maps.DeleteFunc(r, func(_ message.Sender, meter rate.Meter) bool { return meter.Get(now) < 1 })
}

// isPromptSender reports whether a normal publish of sender may start although the window is full.
func (a *Controller) isPromptSender(now monotonic.Time, sender message.Sender) bool {
	l := &a.lanes[message.Normal]
	meter := l.confirmations[sender]
	return float64(l.senders[sender].cost) < meter.Get(now)*promptDelay.Seconds() && a.uncommittedCount < maxUncommittedCount && !l.window.IsRestricted(now)
}
