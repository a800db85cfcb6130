package admission

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/backlog"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

const (
	// minMemberCount keeps the slow link of one or two devices from limiting the normal and bulk publishes of the whole site.
	minMemberCount = 4
	// A message leaves the backlog, and a closure is on time, with this part of its targets pending. A minority of slow devices thus has no effect.
	backlogPendingPercent, closurePendingPercent = 50, 25
	// With firstTargetsPendingPercent, a message has reached its fastest targets. Those are more than a large site's gateways.
	firstTargetsPendingPercent = 95
	// maxObservedSiteCount bounds the work of one check.
	maxObservedSiteCount = 3
)

// observedDelivery is the part of a message in one site.
type observedDelivery struct {
	item    messages.StreamItem
	site    *core.Site
	members memberset.Set
}

// isConfirmedBy reports whether at most pendingPercent of members have not answered.
func (d *observedDelivery) isConfirmedBy(members memberset.Set, pendingPercent int) bool {
	if d.item.Entry.Progress.Location != messages.InMemory {
		return true // Later receipts do not change this entry.
	}
	counts := d.item.GetReceipts().CountStates(members)
	return 100*counts.Pending <= pendingPercent*counts.Total
}

// unconfirmedMessage leaves the backlog once one of its deliveries is confirmed.
type unconfirmedMessage struct {
	flow       flowKey
	deliveries []observedDelivery
	cost       int
	acceptedAt monotonic.Time
}

// trackMessage adds an accepted message to the backlog of l, unless its delay would say nothing about the site's capacity.
func (a *Controller) trackMessage(now monotonic.Time, l *lane, key flowKey, status *protocol.Status) {
	targetCount := countDeliveries(status)
	entry := a.findObservableEntry(status)
	if entry == nil || targetCount < l.minMemberCount {
		return
	}
	added := unconfirmedMessage{flow: key, cost: l.computeCost(targetCount, status.Size), acceptedAt: now}
	// Only a site with many of the targets counts. This ledger's own is preferred, so that a slow site delays no other.
	for slot, d := range entry.AllDeliveries {
		observed := observedDelivery{item: messages.StreamItem{Entry: entry, Slot: slot}, site: d.Site, members: d.Record.Targets}
		if 2*observed.members.Len() < targetCount {
			continue
		}
		if d.Site == a.store.Own {
			added.deliveries = []observedDelivery{observed}
			break
		}
		if len(added.deliveries) < maxObservedSiteCount {
			added.deliveries = append(added.deliveries, observed)
		}
	}
	l.unconfirmed = append(l.unconfirmed, added)
	l.addWork(added.flow, added.cost)
}

// findObservableEntry returns nil for a message that waits behind a message of a lower priority.
func (a *Controller) findObservableEntry(status *protocol.Status) *messages.Entry {
	index, found := messages.SearchNumber(a.store.Entries, status.Number)
	if !found || len(status.BlockedBy) > 0 {
		return nil
	}
	return a.store.Entries[index]
}

// removeConfirmed makes room in the window of l.
func (a *Controller) removeConfirmed(now monotonic.Time, l *lane) {
	l.removeIdleFlows(now)
	l.unconfirmed = slices.DeleteFunc(l.unconfirmed, func(tracked unconfirmedMessage) bool {
		age := now.Sub(tracked.acceptedAt)
		isConfirmed := func(d observedDelivery) bool {
			if d.isConfirmedBy(d.members, backlogPendingPercent) {
				if d.site == a.store.Own {
					a.closures.recordConfirmation(tracked.acceptedAt)
				}
				return true
			}
			if age < firstReceiptTimeout {
				return false
			}
			responders := a.responders.selectMembers(d.site, d.members)
			return responders.Len() < l.minMemberCount || d.isConfirmedBy(responders, backlogPendingPercent)
		}
		if slices.ContainsFunc(tracked.deliveries, isConfirmed) {
			l.window.RecordConfirmation(now, tracked.cost)
			l.confirmedAcceptedAt = max(l.confirmedAcceptedAt, tracked.acceptedAt)
			l.editFlow(tracked.flow, func(f *flow) { f.confirmations.Add(now, float64(tracked.cost)) })
		} else if age < maxUnconfirmedAge {
			return false
		}
		l.removeWork(tracked.flow, tracked.cost)
		return true
	})
	l.window.SetEveryTargetLate(l.isEveryTargetLate(now) && a.isEveryMemberAddressed(l))
}

// isEveryTargetLate reports whether a message has waited for MaxDelay, and neither it nor a later one has reached its fastest targets.
func (l *lane) isEveryTargetLate(now monotonic.Time) bool {
	for _, tracked := range slices.Backward(l.unconfirmed) {
		if tracked.acceptedAt <= l.confirmedAcceptedAt ||
			slices.ContainsFunc(tracked.deliveries, func(d observedDelivery) bool { return d.isConfirmedBy(d.members, firstTargetsPendingPercent) }) {
			return false
		}
		if now.Sub(tracked.acceptedAt) >= backlog.MaxDelay {
			return true
		}
	}
	return false
}

// isEveryMemberAddressed reports whether the backlog of l is for nearly all connected members of this site. Any others may be fast.
func (a *Controller) isEveryMemberAddressed(l *lane) bool {
	var addressed memberset.Set
	for _, tracked := range l.unconfirmed {
		if d := tracked.deliveries; len(d) > 0 && d[0].site == a.store.Own {
			addressed.AddAll(d[0].members)
		}
	}
	expected := a.closures.expected
	return !expected.IsEmpty() && 100*expected.Intersection(addressed).Len() >= firstTargetsPendingPercent*expected.Len()
}

// responderTable has the members that have sent a receipt in this responderPeriod or the last. Any other may be
// switched off or cut off, so its silence is no sign of congestion.
type responderTable struct {
	// recent is the union of current and the previous period.
	current, recent map[*core.Site]memberset.Set
	timer           monotonic.PeriodicTimer
}

func newResponderTable() responderTable {
	return responderTable{current: map[*core.Site]memberset.Set{}, recent: map[*core.Site]memberset.Set{}}
}

// ObserveFacts records which members of target have sent a receipt.
func (a *Controller) ObserveFacts(target *core.Site, facts []receipt.Fact) {
	t := &a.responders
	current, recent := t.current[target], t.recent[target]
	for index := range facts {
		if facts[index].Outcome != receipt.Skipped { // That device withholds its receipts, which is no sign of congestion.
			current.AddAll(facts[index].Members)
		}
	}
	recent.AddAll(current)
	t.current[target], t.recent[target] = current, recent
}

func (t *responderTable) rotatePeriods(now monotonic.Time) (hasRotated bool) {
	if hasRotated = t.timer.IsDue(now, responderPeriod); hasRotated {
		t.current, t.recent = map[*core.Site]memberset.Set{}, t.current
	}
	return hasRotated
}

func (t *responderTable) selectMembers(target *core.Site, members memberset.Set) memberset.Set {
	return members.Intersection(t.recent[target])
}
