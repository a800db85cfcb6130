package admission

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/ratelimit"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// MaxDeliveryQueueingDelays has, by priority, the queueing delay of a message's median target above which
// relays or devices are congested. Each exceeds the median wait for a burst of such messages.
var MaxDeliveryQueueingDelays = [...]time.Duration{message.Safety: 130 * time.Millisecond, message.Normal: 700 * time.Millisecond}

// maxBurstDelay is the longest that a relay delays a normal message while its devices confirm in time. The rates do not grow above it.
const maxBurstDelay = 300 * time.Millisecond

// minSampleMemberCount keeps the slow link of one or two devices from limiting the whole site.
const minSampleMemberCount = 4

// deliveryMeter times the delivery of one message of one priority in each round.
type deliveryMeter struct {
	samples     []deliverySample
	baseline    ratelimit.Baseline
	sampleTimer monotonic.PeriodicTimer
}

// deliverySample ends when half of members have answered, so a minority of slow or paused devices has no effect.
type deliverySample struct {
	item       messages.StreamItem
	members    memberset.Set
	acceptedAt monotonic.Time
}

// sampleDelivery starts to time a small message in the site where it has the most responding targets, if a sample is due.
func (a *Controller) sampleDelivery(now monotonic.Time, status *protocol.Status) {
	if status.Priority == message.Bulk || status.Size > protocol.MaxInlinePayload || len(status.BlockedBy) > 0 {
		return
	}
	meter := &a.deliveries[status.Priority]
	if !meter.sampleTimer.IsDue(now, ratelimit.RoundDuration) {
		return
	}
	index, found := messages.SearchNumber(a.store.Entries, status.Number)
	if !found {
		return
	}
	sample := deliverySample{item: messages.StreamItem{Entry: a.store.Entries[index]}, acceptedAt: now}
	for slot, d := range sample.item.Entry.AllDeliveries {
		// A relay of another site merges its receipts for longer than a closure may queue.
		if status.Priority == message.Safety && d.Site != a.store.Own {
			continue
		}
		members := a.responders.selectMembers(d.Site, d.Record.Required)
		if members.Len() > sample.members.Len() {
			sample.item.Slot, sample.members = slot, members
		}
	}
	if sample.members.Len() >= minSampleMemberCount {
		meter.samples = append(meter.samples, sample)
	}
}

// responderTable has the members that have sent a receipt in this second or the last. Any other may be
// switched off or cut off, so its silence is no sign of congestion.
type responderTable struct {
	current, previous map[*core.Site]memberset.Set
	timer             monotonic.PeriodicTimer
}

func (t *responderTable) addFacts(target *core.Site, facts []receipt.Fact) {
	members := t.current[target]
	for index := range facts {
		if facts[index].Outcome != receipt.Skipped { // That device withholds its receipts, which is no sign of congestion.
			members.AddAll(facts[index].Members)
		}
	}
	t.current[target] = members
}

func (t *responderTable) rotateGenerations(now monotonic.Time) {
	if t.timer.IsDue(now, time.Second) {
		t.current, t.previous = map[*core.Site]memberset.Set{}, t.current
	}
}

func (t *responderTable) selectMembers(target *core.Site, members memberset.Set) memberset.Set {
	return members.Difference(members.Difference(t.current[target]).Difference(t.previous[target]))
}

// checkSamples removes the samples that have ended or have queued for longer than maxDelay, and reports whether one has.
func (m *deliveryMeter) checkSamples(now monotonic.Time, maxDelay time.Duration) (hasLateSample bool) {
	m.samples = slices.DeleteFunc(m.samples, func(sample deliverySample) bool {
		delay := now.Sub(sample.acceptedAt)
		if counts := sample.item.GetReceipts().CountStates(sample.members); 2*counts.Pending <= counts.Total {
			m.baseline.AddDelay(now, delay)
			return true
		}
		isLate := m.baseline.GetQueueingDelay(delay) > maxDelay
		if isLate {
			// This lower bound lets the baseline rise on a site whose links are always this slow.
			m.baseline.AddDelay(now, delay)
		}
		hasLateSample = hasLateSample || isLate
		return isLate
	})
	return hasLateSample
}

// getQueueingDelay returns that of the oldest sample so far.
func (m *deliveryMeter) getQueueingDelay(now monotonic.Time) time.Duration {
	if len(m.samples) == 0 {
		return 0
	}
	return m.baseline.GetQueueingDelay(now.Sub(m.samples[0].acceptedAt))
}

// ObserveFacts records which members of target have sent a receipt.
func (a *Controller) ObserveFacts(target *core.Site, facts []receipt.Fact) {
	a.responders.addFacts(target, facts)
}
