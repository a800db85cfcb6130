package admission

import (
	"hash/fnv"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/rate"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Messages to slow devices or a slow site can fill a window although the site has capacity. A flow whose own backlog is
// below what it has had confirmed in promptDelay therefore does not wait for the window. All such flows together
// have at most promptDelay of the site's work, so an overload stays bounded.

// flowKey identifies the publishes of one sender with one selector.
type flowKey struct {
	sender       message.Sender
	selectorHash uint64
}

func getFlowKey(publish *protocol.Publish) flowKey {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(publish.To)) // Write never fails.
	return flowKey{sender: publish.Sender, selectorHash: hash.Sum64()}
}

// flow has the backlog of one flowKey, and the cost per second that it has had confirmed.
type flow struct {
	cost          int
	confirmations rate.Meter
}

func (l *lane) editFlow(key flowKey, edit func(*flow)) {
	edited := l.flows[key]
	edit(&edited)
	l.flows[key] = edited
}

func (l *lane) removeIdleFlows(now monotonic.Time) {
	for key, recent := range l.flows {
		if recent.cost == 0 && recent.confirmations.Get(now) < 1 {
			delete(l.flows, key)
		}
	}
}

// isPromptFlow reports whether a normal publish may start although the window is full.
func (a *Controller) isPromptFlow(now monotonic.Time, publish *protocol.Publish) bool {
	own := a.lanes[message.Normal].flows[getFlowKey(publish)]
	return float64(own.cost) < own.confirmations.Get(now)*promptDelay.Seconds() && a.uncommittedCount < maxUncommittedCount && !a.isRestricted(now, message.Normal)
}

// takeProbeTurn lets one normal publish in each probeInterval pass a full window, if the backlog has nothing for its selector.
// Only its confirmation can show that the late closures and the backlog are those of slow devices, and not of the site.
func (a *Controller) takeProbeTurn(now monotonic.Time, publish *protocol.Publish) bool {
	if now < max(a.nextProbeAt, a.suspendedUntil) || a.uncommittedCount >= maxUncommittedCount {
		return false
	}
	selectorHash := getFlowKey(publish).selectorHash
	for key, other := range a.lanes[message.Normal].flows {
		if key.selectorHash == selectorHash && other.cost > 0 {
			return false
		}
	}
	a.nextProbeAt = now.Add(probeInterval)
	return true
}
