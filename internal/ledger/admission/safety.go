package admission

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Safety publishes never wait. A flood of them would delay every closure without a bound, so a sender with a large backlog
// is refused. Lateness alone refuses nothing: a site's usual closures take many seconds to reach these sizes.
const (
	// minSafetyLimit is the backlog of all senders below which none is refused.
	minSafetyLimit = 24_000
	// A sender is never refused while its own backlog is below minFloodCost or has fewer than minFloodMessageCount messages.
	minFloodCost         = minSafetyLimit / 8
	minFloodMessageCount = 4
	// minSafetyCost makes 2,000 messages to one device a full backlog.
	minSafetyCost = minSafetyLimit / 2000
)

// senderBacklog sums the uncommitted and unconfirmed safety messages of one sender.
type senderBacklog struct{ cost, messageCount int }

// addWork adds a publish or a message to the backlog of l.
func (l *lane) addWork(key flowKey, cost int) {
	sender := key.sender
	l.editFlow(key, func(f *flow) { f.cost += cost })
	l.window.AddWork(cost)
	l.senders[sender] = senderBacklog{cost: l.senders[sender].cost + cost, messageCount: l.senders[sender].messageCount + 1}
}

// removeWork undoes addWork.
func (l *lane) removeWork(key flowKey, cost int) {
	sender := key.sender
	l.editFlow(key, func(f *flow) { f.cost -= cost })
	l.window.RemoveWork(cost)
	if own := l.senders[sender]; own.messageCount > 1 {
		l.senders[sender] = senderBacklog{cost: own.cost - cost, messageCount: own.messageCount - 1}
	} else {
		delete(l.senders, sender)
	}
}

// checkSafetyBacklog refuses publish if the backlog is full and late, and its sender has at least an equal share of it.
func (a *Controller) checkSafetyBacklog(now monotonic.Time, publish *protocol.Publish) *protocol.Error {
	l := &a.lanes[message.Safety]
	isLate := now < a.floodedUntil || len(l.unconfirmed) > 0 && now.Sub(l.unconfirmed[0].acceptedAt) >= minFloodDelay
	limit, own := max(l.window.GetCapacityLimit(now), minSafetyLimit), l.senders[publish.Sender]
	if !isLate || l.window.Cost() < limit || own.messageCount < minFloodMessageCount || own.cost < max(limit/len(l.senders), minFloodCost) {
		return nil
	}
	a.floodedUntil = now.Add(floodMemory)
	return protocol.Errorf(protocol.Overloaded, "priority", "priority %q is refused for sender %s, which publishes faster than site %s delivers; retry later",
		publish.Priority, publish.Sender, a.store.SiteName)
}
