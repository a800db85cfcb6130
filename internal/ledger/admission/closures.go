package admission

import (
	"cmp"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/backlog"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// closureMeter measures the site's queueing delay on one safety message in each round.
//
// A shortage of the site delays every message, and a closure least. So a late closure counts until it is confirmed, unless a
// later message of any priority is confirmed first. Its pending members then have a fault of their own.
type closureMeter struct {
	// samples is in order of acceptance.
	samples     []closureSample
	sampleTimer monotonic.PeriodicTimer
	// stateNumber is the number of the latest zone state that has been considered, or 0.
	stateNumber uint64
	// overtakerAcceptedAt is the latest acceptance of a message that the site has confirmed.
	overtakerAcceptedAt monotonic.Time
	// expected has the members whose receipts count: those that are connected or have just answered.
	expected memberset.Set
	// lagging has the members that were overtaken, and have not confirmed a sample on time since.
	lagging memberset.Set
	// lastDelay is the queueing delay of the sample that was confirmed last, at lastConfirmedAt.
	lastDelay       time.Duration
	lastConfirmedAt monotonic.Time
	// shortestDelay is that of the period until periodEndsAt, which is 0 before the first confirmation.
	shortestDelay, previousShortestDelay time.Duration
	periodEndsAt                         monotonic.Time
}

type closureSample struct {
	observedDelivery
	acceptedAt monotonic.Time
}

// reportQueueingDelay passes the site's queueing delay to the windows.
func (a *Controller) reportQueueingDelay(now monotonic.Time) {
	delay := a.closures.measureDelay(now)
	if now < a.suspendedUntil {
		delay = max(delay, saturationDelay)
	}
	a.lanes[message.Normal].window.ReportDelay(now, delay)
	a.lanes[message.Bulk].window.ReportDelay(now, delay)
	if a.responders.rotatePeriods(now) {
		a.closures.expected = nil
		for index := range a.store.Own.Index.Live().All() {
			if connection, _ := a.getPresence(now, index); connection == protocol.Connected {
				a.closures.expected.Add(index)
			}
		}
	}
	a.closures.expected.AddAll(a.responders.recent[a.store.Own])
}

// sampleZoneState offers a new zone state to sampleClosure. The ledger publishes those itself.
func (a *Controller) sampleZoneState(now monotonic.Time) {
	origin := a.store.Senders[zonestate.GetStateSender(a.store.SiteName)]
	if origin == nil || len(origin.Entries) == 0 {
		return
	}
	if latest := origin.Entries[len(origin.Entries)-1]; latest.Number != a.closures.stateNumber {
		a.closures.stateNumber = latest.Number
		a.sampleClosure(now, latest)
	}
}

// sampleClosure starts to time entry if a sample is due. It observes only this ledger's
// own site, because a relay of another merges its receipts for longer than a closure may queue.
func (a *Controller) sampleClosure(now monotonic.Time, entry *messages.Entry) {
	if now < a.closures.sampleTimer.Deadline() {
		return
	}
	for slot, d := range entry.AllDeliveries {
		if d.Site != a.store.Own {
			continue
		}
		observed := observedDelivery{item: messages.StreamItem{Entry: entry, Slot: slot}, site: d.Site, members: d.Record.Required.Intersection(a.closures.expected)}
		if !observed.isConfirmedBy(observed.members, closurePendingPercent) && a.closures.sampleTimer.IsDue(now, backlog.RoundDuration) {
			a.closures.samples = append(a.closures.samples, closureSample{observedDelivery: observed, acceptedAt: now})
		}
	}
}

// measureDelay removes the samples that have ended, and returns the queueing delay, or 0 without a recent sample.
func (m *closureMeter) measureDelay(now monotonic.Time) (delay time.Duration) {
	m.samples = slices.DeleteFunc(m.samples, func(sample closureSample) bool {
		age := now.Sub(sample.acceptedAt)
		sampleDelay := max(age-m.getBaseline(), 0)
		isLate, members := sampleDelay > backlog.TargetDelay, sample.members.Intersection(m.expected)
		if timely := members.Difference(m.lagging); isLate || !timely.IsEmpty() {
			members = timely
		}
		switch {
		case members.IsEmpty():
		case sample.isConfirmedBy(members, closurePendingPercent):
			if !isLate {
				m.lagging.RemoveAll(sample.item.GetReceipts().GetDelivered(sample.members))
			}
			m.addDelay(now, age)
			m.lastDelay, m.lastConfirmedAt = age-m.getBaseline(), now
			m.recordConfirmation(sample.acceptedAt)
		case isLate && sample.acceptedAt < m.overtakerAcceptedAt || age >= maxUnconfirmedAge:
			m.lagging.AddAll(members.Intersection(sample.item.GetReceipts().Awaited[protocol.LevelDelivered]))
		default:
			delay = max(delay, sampleDelay)
			return false
		}
		return true
	})
	if now.Sub(m.lastConfirmedAt) < delayLifetime {
		return max(delay, m.lastDelay)
	}
	return delay
}

func (m *closureMeter) recordConfirmation(acceptedAt monotonic.Time) {
	m.overtakerAcceptedAt = max(m.overtakerAcceptedAt, acceptedAt)
}

// getBaseline returns the part of a delay that is due to disks and links, and not to a queue.
// A busy device first finishes its previous sync, so a slow disk takes up to twice its shortest time.
func (m *closureMeter) getBaseline() time.Duration {
	shortest := min(m.shortestDelay, m.previousShortestDelay)
	return cmp.Or(max(shortest, 2*shortest-backlog.TargetDelay), initialBaseline)
}

func (m *closureMeter) addDelay(now monotonic.Time, delay time.Duration) {
	switch {
	case m.periodEndsAt == 0:
		m.previousShortestDelay, m.shortestDelay, m.periodEndsAt = initialBaseline, delay, now.Add(firstBaselinePeriod)
	case now >= m.periodEndsAt:
		m.previousShortestDelay, m.shortestDelay, m.periodEndsAt = m.shortestDelay, delay, now.Add(baselinePeriod)
	}
	m.shortestDelay = min(m.shortestDelay, delay)
}
