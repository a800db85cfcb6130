package admission

import (
	"cmp"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/backlog"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// closureMeter times the delivery of one safety message in each round.
type closureMeter struct {
	samples     []closureSample
	sampleTimer monotonic.PeriodicTimer
	// stateNumber is the number of the latest zone state that has been considered, or 0.
	stateNumber uint64
	// The shorter of shortestDelay and previousShortestDelay is the part of a delay that is due to disks and links, and not to a queue.
	shortestDelay, previousShortestDelay time.Duration
	baselineTimer                        monotonic.PeriodicTimer
}

type closureSample struct {
	observedDelivery
	acceptedAt monotonic.Time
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

// sampleClosure starts to time entry, which may be nil, if a sample is due. It observes only this ledger's
// own site, because a relay of another merges its receipts for longer than a closure may queue.
func (a *Controller) sampleClosure(now monotonic.Time, entry *messages.Entry) {
	if entry == nil || now < a.closures.sampleTimer.Deadline() {
		return
	}
	for slot, d := range entry.AllDeliveries {
		if d.Site != a.store.Own {
			continue
		}
		members := a.responders.selectMembers(d.Site, d.Record.Required)
		observed := observedDelivery{item: messages.StreamItem{Entry: entry, Slot: slot}, site: d.Site, members: members}
		if !observed.isConfirmedBy(members, closurePendingPercent) && a.closures.sampleTimer.IsDue(now, backlog.RoundDuration) {
			a.closures.samples = append(a.closures.samples, closureSample{observedDelivery: observed, acceptedAt: now})
		}
	}
}

// checkSamples removes the samples that have ended or are late, and reports whether one is late, and whether one is timely.
func (m *closureMeter) checkSamples(now monotonic.Time) (hasLateSample, hasTimelySample bool) {
	m.samples = slices.DeleteFunc(m.samples, func(sample closureSample) bool {
		delay, isConfirmed := now.Sub(sample.acceptedAt), sample.isConfirmedBy(sample.members, closurePendingPercent)
		isLate := !isConfirmed && delay-min(m.shortestDelay, m.previousShortestDelay) > maxClosureQueueingDelay
		// The delay of a late sample is a lower bound, which lets the baseline rise on a site whose links are always this slow.
		if isConfirmed || isLate {
			m.addDelay(now, delay)
		}
		hasLateSample, hasTimelySample = hasLateSample || isLate, hasTimelySample || isConfirmed
		return isConfirmed || isLate
	})
	return hasLateSample, hasTimelySample
}

func (m *closureMeter) addDelay(now monotonic.Time, delay time.Duration) {
	if m.baselineTimer.IsDue(now, baselinePeriod) {
		m.previousShortestDelay, m.shortestDelay = cmp.Or(m.shortestDelay, delay), delay
	}
	m.shortestDelay = min(m.shortestDelay, delay)
}
