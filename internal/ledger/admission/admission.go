package admission

import (
	"cmp"
	"maps"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/ratelimit"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// The leader proposes every request at once, except normal and bulk publishes. Those wait in front of the
// log, where they delay nothing else, until two rate limiters admit them. See journal/decisions/admission.md.
const (
	// A congested site refuses a publish that has waited this long. Both are below a client's failover delay.
	maxNormalQueueingDelay = 200 * time.Millisecond
	maxBulkQueueingDelay   = 100 * time.Millisecond
	// MaxUncongestedQueueingDelay lets a burst wait while the rates grow.
	MaxUncongestedQueueingDelay = 2 * time.Second
	// maxQueuedPublishCount bounds the queue of each priority.
	maxQueuedPublishCount = 4096
	// inheritanceDuration covers the retry of a refused predecessor.
	inheritanceDuration = 3 * time.Second
	// maxCommitQueueingDelay is the queueing delay of a round's fastest commit above which the log is congested.
	maxCommitQueueingDelay = 30 * time.Millisecond
	// The delivery rate stops growing at 1/holdDivisor of that delay, when the processors are nearly saturated.
	holdDivisor = 5
	// idleBroadcastRate is the number of messages to a whole site that may start each second before any congestion has shown.
	idleBroadcastRate = 200
	// minBroadcastRate is admitted whatever the delay, unless a gateway is saturated. The usual traffic of a site equals 11 such messages per second.
	minBroadcastRate = 19
)

var (
	// A commit shows within a round whether the log can take more publishes.
	publishLimits = ratelimit.Config{MinRate: 1000, IdleRate: 5000, Growth: 0.25}
	// Relays send in bursts, so too many deliveries show only after up to a second.
	deliveryLimits = ratelimit.Config{MinRate: 12_000, Growth: 0.05}
)

// Controller has the queues and the measurements of one period of leadership.
type Controller struct {
	// store is only read. A replica steps down before it replaces its state.
	store         *messages.Store
	submitPublish publishSubmitter

	publishLimiter, deliveryLimiter ratelimit.Limiter
	queues                          [message.Bulk + 1]queue.Queue[queuedPublish]
	// DeliveryCounts has the count of each sender's last message, which estimates the next. Targets are selected only after the commit.
	DeliveryCounts map[message.Sender]int
	// urgentUntil has the senders whose publishes do not wait, because a safety publish needs one of them.
	urgentUntil map[message.Sender]monotonic.Time
	// accepted has the publishes that were accepted since the last Advance.
	accepted []acceptedPublish

	commitBaseline ratelimit.Baseline
	// fastestCommit is 0 before the first commit of a round.
	fastestCommit time.Duration
	roundTimer    monotonic.PeriodicTimer
	deliveries    [message.Normal + 1]deliveryMeter
	responders    responderTable
	SafetyLoad    safetyLoad
}

type queuedPublish struct {
	// request is nil once the publish has left the queue out of order.
	request  *protocol.Request
	call     *protocol.Call
	queuedAt monotonic.Time
}

type acceptedPublish struct {
	status *protocol.Status
	// proposedAt is 0 if the publish has waited for its predecessor.
	proposedAt monotonic.Time
}

func (a *Controller) newPriorityRefusal(priority message.Priority) *protocol.Error {
	return protocol.Errorf(protocol.Overloaded, "priority", "priority %q is refused, because site %s is overloaded; retry later", priority, a.store.SiteName)
}

// AdmitPublish submits a prepared publish now or later, or refuses it.
func (a *Controller) AdmitPublish(now monotonic.Time, request *protocol.Request, c *protocol.Call) *protocol.Error {
	publish := request.AsPublish()
	if publish.Priority == message.Safety && publish.After != "" && !a.store.MayHaveKey(messages.ComputePredecessorKey(publish)) {
		a.promoteSender(now, publish.Sender)
	}
	waiting := &a.queues[publish.Priority]
	isExempt := publish.Priority == message.Safety || now < a.urgentUntil[publish.Sender]
	if isExempt {
		if err := a.CheckSafetyLoad(now, request); err != nil {
			return err
		}
	}
	isNext := a.queues[message.Normal].Len()+waiting.Len() == 0
	switch {
	// A replay adds no delivery, and its answer ends an unknown outcome.
	case isExempt || isNext && a.requestStart(now) == now || a.store.MayHaveKey(messages.ComputeKey(request)):
		a.startPublish(now, request, c)
	// The voters' confirmations of a large payload must still hold at its proposal, so it never waits.
	case publish.Size > protocol.MaxInlinePayload && !a.deliveryLimiter.IsCongested(now):
		a.startPublish(now, request, c)
	case publish.Size > protocol.MaxInlinePayload || waiting.Len() >= maxQueuedPublishCount:
		return a.newPriorityRefusal(publish.Priority)
	default:
		waiting.Push(queuedPublish{request: request, call: c, queuedAt: now})
	}
	return nil
}

// promoteSender lends the priority of a safety publish to the other publishes of its sender.
func (a *Controller) promoteSender(now monotonic.Time, sender message.Sender) {
	a.urgentUntil[sender] = now.Add(inheritanceDuration)
	for priority := range a.queues {
		items := a.queues[priority].Items()
		for index, queued := range items {
			if queued.isWaiting() && queued.request.AsPublish().Sender == sender {
				items[index].request = nil
				a.startPublish(now, queued.request, queued.call)
			}
		}
	}
}

func (q *queuedPublish) isWaiting() bool { return q.request != nil && q.call.IsActive() }

func (a *Controller) requestStart(now monotonic.Time) monotonic.Time {
	return max(a.publishLimiter.RequestStart(now), a.deliveryLimiter.RequestStart(now))
}

// startPublish charges the estimated cost, and corrects it when the publish is answered, even if its caller has left.
func (a *Controller) startPublish(now monotonic.Time, request *protocol.Request, c *protocol.Call) {
	publish := request.AsPublish()
	isCharged, estimatedCount := publish.Priority != message.Safety, cmp.Or(a.DeliveryCounts[publish.Sender], len(a.store.Own.GetRoster().Members))
	if isCharged {
		a.publishLimiter.RecordStart(1)
		a.deliveryLimiter.RecordStart(estimatedCount)
	}
	proposedAt := now
	metered := &protocol.Call{Respond: func(response *protocol.Response) {
		deliveryCount := 0
		if status := response.Status; status != nil && !status.Replayed {
			deliveryCount = countDeliveries(status)
			a.accepted, a.DeliveryCounts[publish.Sender] = append(a.accepted, acceptedPublish{status: status, proposedAt: proposedAt}), deliveryCount
		}
		if isCharged {
			a.publishLimiter.RecordCompletion(1, 1)
			a.deliveryLimiter.RecordCompletion(estimatedCount, deliveryCount)
		}
		c.SendResponse(response)
	}}
	// A publish that waits for its predecessor ends with its caller.
	c.Release = func() {
		if metered.Release != nil {
			metered.SendResponse(&protocol.Response{})
		}
	}
	if err := a.submitPublish(now, request, metered); err != nil {
		metered.SendError(err)
	} else if metered.Release != nil {
		proposedAt = 0
	}
}

// countDeliveries counts the targets of one site only, because the sites deliver in parallel.
func countDeliveries(status *protocol.Status) (targetCount int) {
	for index := range status.Sites {
		targetCount = max(targetCount, status.Sites[index].Targets.Total)
	}
	return targetCount
}

// Advance measures the delays, and submits or refuses the queued publishes in order of priority.
func (a *Controller) Advance(now monotonic.Time) monotonic.Time {
	a.measureDelays(now)
	a.publishLimiter.Advance(now)
	a.deliveryLimiter.Advance(now)
	return min(a.advanceQueue(now, message.Normal, maxNormalQueueingDelay), a.advanceQueue(now, message.Bulk, maxBulkQueueingDelay))
}

func (a *Controller) advanceQueue(now monotonic.Time, priority message.Priority, maxCongestedDelay time.Duration) monotonic.Time {
	for waiting := &a.queues[priority]; waiting.Len() > 0; {
		oldest, startAt := waiting.Items()[0], a.requestStart(now)
		// A sender that uses After slows down by itself while it waits, and a refusal would fail all that it has in flight.
		maxDelay := MaxUncongestedQueueingDelay
		if oldest.isWaiting() && oldest.request.AsPublish().After == "" && a.deliveryLimiter.IsCongested(now) {
			maxDelay = maxCongestedDelay
		}
		if dueAt := min(startAt, oldest.queuedAt.Add(maxDelay)); oldest.isWaiting() && now < dueAt {
			return dueAt
		}
		switch waiting.Drop(1); {
		case !oldest.isWaiting():
		case now >= oldest.queuedAt.Add(maxDelay):
			a.refuseWithSuccessors(oldest)
		default:
			a.startPublish(now, oldest.request, oldest.call)
		}
	}
	return monotonic.Never
}

// refuseWithSuccessors also refuses the queued publishes that could only wait for refused. They would all start at once after its retry.
func (a *Controller) refuseWithSuccessors(refused queuedPublish) {
	last := refused.request.AsPublish()
	err, items := a.newPriorityRefusal(last.Priority), a.queues[last.Priority].Items()
	calls := []*protocol.Call{refused.call}
	for index, queued := range items {
		if !queued.isWaiting() {
			continue
		}
		if next := queued.request.AsPublish(); next.After != "" && next.After == last.IdempotencyKey && next.Sender == last.Sender {
			items[index].request, last, calls = nil, next, append(calls, queued.call)
		}
	}
	for _, ended := range calls {
		ended.SendError(err)
	}
}

// measureDelays reports a standing queue in the log, or between the log and the devices.
func (a *Controller) measureDelays(now monotonic.Time) {
	a.responders.rotateGenerations(now)
	for _, accepted := range a.accepted {
		if delay := max(now.Sub(accepted.proposedAt), 1); accepted.proposedAt != 0 {
			a.commitBaseline.AddDelay(now, delay)
			a.fastestCommit = min(cmp.Or(a.fastestCommit, delay), delay)
		}
		a.sampleDelivery(now, accepted.status)
	}
	clear(a.accepted)
	a.accepted = a.accepted[:0]
	isCongested := false
	for priority := range a.deliveries {
		isLate := a.deliveries[priority].checkSamples(now, MaxDeliveryQueueingDelays[priority])
		if isLate && message.Priority(priority) == message.Safety {
			a.SafetyLoad.RecordLateSample(now)
		}
		isCongested = isCongested || isLate
	}
	if a.roundTimer.IsDue(now, ratelimit.RoundDuration) {
		commitDelay := a.commitBaseline.GetQueueingDelay(a.fastestCommit)
		isCongested = isCongested || commitDelay > maxCommitQueueingDelay
		if commitDelay > maxCommitQueueingDelay/holdDivisor {
			a.deliveryLimiter.HoldRate()
			if a.publishLimiter.IsCongested(now) {
				a.publishLimiter.HoldRate()
			}
		}
		a.fastestCommit = 0
		a.SafetyLoad.finishRound(now)
		maps.DeleteFunc(a.urgentUntil, func(_ message.Sender, until monotonic.Time) bool { return now >= until })
	}
	if isCongested {
		a.publishLimiter.ReportCongestion()
		a.deliveryLimiter.ReportCongestion()
	} else if a.deliveries[message.Normal].getQueueingDelay(now) > maxBurstDelay {
		a.publishLimiter.HoldRate()
		a.deliveryLimiter.HoldRate()
	}
}

// publishSubmitter proposes an admitted publish. Unless it returns an error, it answers the call.
type publishSubmitter func(monotonic.Time, *protocol.Request, *protocol.Call) *protocol.Error

// New derives the initial rates from the sizes of sites.
func New(now monotonic.Time, sites []*roster.Roster, store *messages.Store, submit publishSubmitter) Controller {
	limits := deliveryLimits
	limits.IdleRate = limits.MinRate
	for _, target := range sites {
		limits.MinRate = max(limits.MinRate, minBroadcastRate*float64(len(target.Members)))
		limits.IdleRate = max(limits.IdleRate, idleBroadcastRate*float64(len(target.Members)))
	}
	return Controller{
		store: store, submitPublish: submit,
		publishLimiter: ratelimit.NewLimiter(now, publishLimits), deliveryLimiter: ratelimit.NewLimiter(now, limits),
		DeliveryCounts: map[message.Sender]int{}, urgentUntil: map[message.Sender]monotonic.Time{}, responders: responderTable{current: map[*core.Site]memberset.Set{}},
		SafetyLoad: safetyLoad{senders: map[message.Sender]*senderLoad{}},
	}
}

// EndAll answers each queued publish with err.
func (a *Controller) EndAll(err *protocol.Error) {
	for priority := range a.queues {
		for _, queued := range a.queues[priority].Items() {
			if queued.isWaiting() {
				queued.call.SendError(err)
			}
		}
	}
}

// saturationReportLifetime spans a few reports, because a saturated gateway sends them late.
const saturationReportLifetime = 300 * time.Millisecond

// ObserveSaturation suspends the normal and bulk publishes, because a gateway lacks the CPU time for the accepted ones.
func (a *Controller) ObserveSaturation(now monotonic.Time) {
	a.deliveryLimiter.Suspend(now, saturationReportLifetime)
}
