package admission

import (
	"cmp"
	"math"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/rate"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Safety publishes never wait for admission. A flood of them would delay every closure without a bound, so its senders are
// refused while a gateway lacks the CPU time for safety data and most targets confirm late. See journal/bugs/k18-collapse-under-overload.md.
const (
	// lateSafetyLifetime spans the rounds without a sample.
	lateSafetyLifetime = 2 * time.Second
	// minFloodRate is the publishes per second below which a sender is never refused.
	minFloodRate = 3
	// minFloodDatagramRate is the load below which a sender is never refused. It is 1/32 of deliveryLimits.MinRate.
	minFloodDatagramRate = 375
	// minRefusableShare is the share of the measured load that the senders above both minimums must have. Refusing less would not end an overload.
	minRefusableShare = 0.1
	// minMeteredRate is the publishes per second below which a sender is forgotten.
	minMeteredRate = 0.25
	// escalationInterval lets the backlog of the refused senders drain before lighter ones are refused.
	escalationInterval = 2 * time.Second
	maxEscalationCount = 4
	// loadDatagramBytes converts a payload's size to datagrams.
	loadDatagramBytes = 1200
)

// safetyLoad measures the publishes that are exempt from the rate limiters, including refused ones.
type safetyLoad struct {
	senders map[message.Sender]*senderLoad
	// maxDatagramRate is the load of the heaviest sender in the last round.
	maxDatagramRate                            float64
	saturatedUntil, lateUntil, overloadedSince monotonic.Time
	// hasRefusableShare means that the last round reached minRefusableShare.
	hasRefusableShare bool
}

type senderLoad struct{ publishes, datagrams rate.Meter }

// ObserveSafetySaturation records that a gateway lacks the CPU time for safety messages.
func (a *Controller) ObserveSafetySaturation(now monotonic.Time) {
	load := &a.SafetyLoad
	if load.isOverloaded(now) {
		load.RecordLateSample(now) // Refused publishes give no sample.
	} else {
		load.overloadedSince = now
	}
	load.saturatedUntil = now.Add(saturationReportLifetime)
}

func (l *safetyLoad) RecordLateSample(now monotonic.Time) { l.lateUntil = now.Add(lateSafetyLifetime) }

func (l *safetyLoad) isOverloaded(now monotonic.Time) bool {
	return now < min(l.saturatedUntil, l.lateUntil)
}

// getRefusalThreshold is half of the heaviest load, and halves in each escalationInterval that the overload lasts, at most maxEscalationCount times.
func (l *safetyLoad) getRefusalThreshold(now monotonic.Time) float64 {
	if !l.hasRefusableShare {
		return math.Inf(1)
	}
	return max(math.Ldexp(l.maxDatagramRate, -1-min(int(now.Sub(l.overloadedSince)/escalationInterval), maxEscalationCount)), minFloodDatagramRate)
}

// CheckSafetyLoad counts an exempt publish, and refuses it if the site is overloaded and its sender is among the heaviest.
func (a *Controller) CheckSafetyLoad(now monotonic.Time, request *protocol.Request) *protocol.Error {
	publish := request.AsPublish()
	load := &a.SafetyLoad
	sender := load.senders[publish.Sender]
	if sender == nil {
		sender = &senderLoad{}
		load.senders[publish.Sender] = sender
	}
	datagramCount := float64(cmp.Or(a.DeliveryCounts[publish.Sender], 1)) * float64(publish.Size/loadDatagramBytes+1)
	publishRate, datagramRate := sender.publishes.Add(now, 1), sender.datagrams.Add(now, datagramCount)
	// A replay adds no delivery, and its answer ends an unknown outcome.
	if !load.isOverloaded(now) || publishRate <= minFloodRate+1 || datagramRate < load.getRefusalThreshold(now) || a.store.MayHaveKey(messages.ComputeKey(request)) {
		return nil
	}
	return protocol.Errorf(protocol.Overloaded, "priority", "priority %q is refused for sender %s, which publishes faster than site %s delivers; retry later",
		publish.Priority, publish.Sender, a.store.SiteName)
}

func (l *safetyLoad) finishRound(now monotonic.Time) {
	l.maxDatagramRate = 0
	var totalRate, refusableRate float64
	for name, sender := range l.senders {
		publishRate, datagramRate := sender.publishes.Add(now, 0), sender.datagrams.Add(now, 0)
		l.maxDatagramRate, totalRate = max(l.maxDatagramRate, datagramRate), totalRate+datagramRate
		if publishRate > minFloodRate && datagramRate >= minFloodDatagramRate {
			refusableRate += datagramRate
		}
		if publishRate < minMeteredRate {
			delete(l.senders, name)
		}
	}
	l.hasRefusableShare = refusableRate >= minRefusableShare*totalRate
}
