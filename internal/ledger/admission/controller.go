package admission

import (
	"cmp"
	"maps"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/ledger/backlog"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

const (
	// maxQueuedPublishCount bounds the queue of each priority.
	maxQueuedPublishCount = 4096
	// maxUncommittedCount bounds the normal and bulk publishes in the log, and so what a closure can wait for there.
	// It is above what one client.Publisher has in flight.
	maxUncommittedCount = 384
	// minTargetCount is the least that a publish is charged for, so that the minimum rate admits 1,000 a second.
	minTargetCount = 12
	// datagramBytes converts a payload's size to datagrams.
	datagramBytes = 1200
)

// Controller has the queues and the measurements of one period of leadership.
type Controller struct {
	// store is only read. A replica steps down before it replaces its state.
	store         *messages.Store
	submitPublish publishSubmitter
	getPresence   presenceGetter

	// lanes is by priority. Nothing waits in that of safety.
	lanes            [message.Bulk + 1]lane
	uncommittedCount int
	// uncommittedKeys has the idempotency keys of the publishes that are proposed and not yet answered.
	uncommittedKeys map[messages.IdempotencyKey]bool
	// deliveryCounts has the count of each sender's last message, which estimates the next. Targets are selected only after the commit.
	deliveryCounts map[message.Sender]int
	// urgentUntil has the senders whose publishes do not wait, because a safety publish needs one of them.
	urgentUntil map[message.Sender]monotonic.Time
	// held has the publishes that the ledger holds for their predecessor, by the call that it got.
	held map[*protocol.Call]queuedPublish
	// floodedUntil is floodMemory after the last refusal of a safety publish.
	floodedUntil monotonic.Time
	// saturatedAt has the recent reports of gateways. Nothing that can wait starts before suspendedUntil.
	saturatedAt    map[string]monotonic.Time
	suspendedUntil monotonic.Time
	// nextProbeAt is for takeProbeTurn.
	nextProbeAt monotonic.Time
	// answered has the publishes that were answered since the last Advance.
	answered []answeredPublish

	checkTimer monotonic.PeriodicTimer
	closures   closureMeter
	responders responderTable
}

// lane has the publishes of one priority, from their arrival until most targets have confirmed them.
type lane struct {
	// successors has the waiting publishes that name a predecessor, and heads the others. The two queues alternate,
	// so the publishes of one never time out only because the other is kept full.
	heads, successors queue.Queue[queuedPublish]
	// isSuccessorsTurn is set if the last publish that started from a queue was one of heads.
	isSuccessorsTurn bool
	window           backlog.Window
	unconfirmed      []unconfirmedMessage
	// confirmedAcceptedAt is the latest acceptance of a message that has left unconfirmed by its confirmation.
	confirmedAcceptedAt monotonic.Time
	// senders and flows each divide the backlog of window.
	senders map[message.Sender]senderBacklog
	flows   map[flowKey]flow
	// minMemberCount is the least number of responding targets for which a message stays in the backlog.
	minMemberCount int
	// minCost is the least that a message adds to the backlog.
	minCost int
}

func (l *lane) countWaiting() int { return l.heads.Len() + l.successors.Len() }

// listWaiting returns the queued publishes of every priority.
func (a *Controller) listWaiting() (waiting []*queuedPublish) {
	for priority := range a.lanes {
		for _, items := range [...][]queuedPublish{a.lanes[priority].heads.Items(), a.lanes[priority].successors.Items()} {
			for index := range items {
				if items[index].isWaiting() {
					waiting = append(waiting, &items[index])
				}
			}
		}
	}
	return waiting
}

type queuedPublish struct {
	// request is nil once the publish has left the queue out of order.
	request  *protocol.Request
	key      messages.IdempotencyKey
	call     *protocol.Call
	queuedAt monotonic.Time
}

func (q *queuedPublish) isWaiting() bool { return q.request != nil && q.call.IsActive() }

type answeredPublish struct {
	// status is nil unless the publish has added a message.
	status *protocol.Status
	flow   flowKey
	lane   *lane
	// estimatedCost is what the publish has in its window. It is 0 for a copy, and for one that has waited for its predecessor.
	estimatedCost int
}

// publishSubmitter proposes an admitted publish. Unless it returns an error, it answers the call.
type publishSubmitter func(monotonic.Time, *protocol.Request, *protocol.Call) *protocol.Error

// presenceGetter returns what the relays report about a member of the ledger's site.
type presenceGetter func(monotonic.Time, memberset.Index) (connection protocol.Connection, relay string)

// New derives the initial windows from the sizes of sites.
func New(now monotonic.Time, sites []*roster.Roster, store *messages.Store, submit publishSubmitter, getPresence presenceGetter) Controller {
	memberCount := 0
	for _, target := range sites {
		memberCount = max(memberCount, len(target.Members))
	}
	newLane := func(minMemberCount, minCost int) lane {
		return lane{
			window: backlog.NewWindow(now, memberCount), senders: map[message.Sender]senderBacklog{}, flows: map[flowKey]flow{},
			minMemberCount: minMemberCount, minCost: minCost,
		}
	}
	return Controller{
		store: store, submitPublish: submit, getPresence: getPresence, saturatedAt: map[string]monotonic.Time{},
		lanes:          [...]lane{newLane(1, minSafetyCost), newLane(minMemberCount, 1), newLane(minMemberCount, 1)},
		deliveryCounts: map[message.Sender]int{}, urgentUntil: map[message.Sender]monotonic.Time{}, responders: newResponderTable(),
		uncommittedKeys: map[messages.IdempotencyKey]bool{}, held: map[*protocol.Call]queuedPublish{},
	}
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
	l, added := &a.lanes[publish.Priority], queuedPublish{request: request, key: messages.ComputeKey(request), call: c, queuedAt: now}
	isNext := a.lanes[message.Normal].countWaiting()+l.countWaiting() == 0
	switch {
	case a.isCopy(added.key):
	case a.isUrgent(now, publish):
		if err := a.checkSafetyBacklog(now, publish); err != nil {
			return err
		}
	case isLarge(publish):
		if a.IsOverloaded(now, publish.Priority) || !a.hasRoomForLargePayload(now) {
			return a.newPriorityRefusal(publish.Priority)
		}
	case isNext && a.getStartTime(now, publish.Priority) == now:
	case publish.Priority == message.Normal && (publish.After == "" || a.isCopy(messages.ComputePredecessorKey(publish))) &&
		(a.isPromptFlow(now, publish) || a.takeProbeTurn(now, publish)):
	case l.countWaiting() >= maxQueuedPublishCount:
		return a.newPriorityRefusal(publish.Priority)
	case publish.After == "":
		l.heads.Push(added)
		return nil
	default:
		l.successors.Push(added)
		return nil
	}
	a.startPublish(now, added)
	return nil
}

// isCopy reports whether a publish with key is accepted or proposed. Clients send copies when answers are late. A copy adds no delivery,
// and its answer ends an unknown outcome.
func (a *Controller) isCopy(key messages.IdempotencyKey) bool {
	return a.uncommittedKeys[key] || a.store.MayHaveKey(key)
}

func (a *Controller) isUrgent(now monotonic.Time, publish *protocol.Publish) bool {
	return publish.Priority == message.Safety || now < a.urgentUntil[publish.Sender]
}

// promoteSender lends the priority of a safety publish to the other publishes of its sender.
func (a *Controller) promoteSender(now monotonic.Time, sender message.Sender) {
	a.urgentUntil[sender] = now.Add(inheritanceDuration)
	for _, queued := range a.listWaiting() {
		if promoted := *queued; promoted.isWaiting() && promoted.request.AsPublish().Sender == sender {
			queued.request = nil
			a.startPublish(now, promoted)
		}
	}
}

// getStartTime returns now if a publish of priority may start, and otherwise when to ask again. A full window also stops the lower priorities.
func (a *Controller) getStartTime(now monotonic.Time, priority message.Priority) monotonic.Time {
	if now >= a.suspendedUntil && a.uncommittedCount < maxUncommittedCount && a.lanes[message.Normal].window.HasRoom(now) && a.lanes[priority].window.HasRoom(now) {
		return now
	}
	return now.Add(checkInterval)
}

// isRestricted reports whether the site's queueing delay allows no more work of priority, whatever the site confirms.
func (a *Controller) isRestricted(now monotonic.Time, priority message.Priority) bool {
	return now < a.suspendedUntil || a.lanes[priority].window.IsRestricted(now)
}

// IsOverloaded reports whether publishes of priority, or normal ones, have waited for longer than a stall explains.
func (a *Controller) IsOverloaded(now monotonic.Time, priority message.Priority) bool {
	return a.lanes[message.Normal].window.IsOverloaded(now) || a.lanes[priority].window.IsOverloaded(now)
}

// computeCost returns the datagrams that a message needs. A large payload has its own pacing, so it counts as the largest inline one.
func (l *lane) computeCost(targetCount int, payloadBytes uint32) int {
	return max(targetCount*int(min(payloadBytes, protocol.MaxInlinePayload)/datagramBytes+1), l.minCost)
}

// startPublish charges the estimated cost until the publish is answered, even if its caller has left.
func (a *Controller) startPublish(now monotonic.Time, started queuedPublish) {
	publish, c := started.request.AsPublish(), started.call
	answer, isUrgent, isCopy := answeredPublish{flow: getFlowKey(publish), lane: &a.lanes[publish.Priority]}, a.isUrgent(now, publish), a.isCopy(started.key)
	if isUrgent {
		answer.lane = &a.lanes[message.Safety]
	} else if isLarge(publish) {
		answer.lane = &a.lanes[message.Bulk]
	}
	isAnswered, ownsKey := false, false
	metered := &protocol.Call{}
	metered.Respond = func(response *protocol.Response) {
		delete(a.held, metered)
		if status := response.Status; status != nil && !status.Replayed {
			answer.status, a.deliveryCounts[publish.Sender] = status, countDeliveries(status)
		}
		if answer.estimatedCost > 0 && !isUrgent {
			a.uncommittedCount--
		}
		if ownsKey {
			delete(a.uncommittedKeys, started.key)
		}
		a.answered, isAnswered = append(a.answered, answer), true
		c.SendResponse(response)
	}
	// A publish that waits for its predecessor ends with its caller.
	c.Release = func() {
		if metered.Release != nil {
			metered.SendResponse(&protocol.Response{})
		}
	}
	if err := a.submitPublish(now, started.request, metered); err != nil {
		metered.SendError(err)
	}
	// Publishes that wait for their predecessor take no room, which it might need.
	if metered.Release != nil && !isCopy && !isLarge(publish) {
		a.held[metered] = started
	}
	if isCopy || isAnswered || metered.Release != nil {
		return
	}
	if ownsKey = started.key != (messages.IdempotencyKey{}); ownsKey {
		a.uncommittedKeys[started.key] = true
	}
	targetCount := cmp.Or(a.deliveryCounts[publish.Sender], len(a.store.Own.GetRoster().Members))
	answer.estimatedCost = answer.lane.computeCost(targetCount, publish.Size)
	answer.lane.addWork(answer.flow, answer.estimatedCost)
	if !isUrgent {
		a.uncommittedCount++
		answer.lane.window.ChargeMinRate(now, max(targetCount, minTargetCount))
	}
}

// countDeliveries counts the targets of one site only, because the sites deliver in parallel.
func countDeliveries(status *protocol.Status) (targetCount int) {
	for index := range status.Sites {
		targetCount = max(targetCount, status.Sites[index].Targets.Total)
	}
	return targetCount
}

// Advance updates the backlogs, and submits or refuses the queued publishes in order of priority.
func (a *Controller) Advance(now monotonic.Time) monotonic.Time {
	a.trackAnswered(now)
	a.sampleZoneState(now)
	a.reportQueueingDelay(now)
	if a.checkTimer.IsDue(now, checkInterval) {
		for priority := range a.lanes {
			a.removeConfirmed(now, &a.lanes[priority])
		}
		maps.DeleteFunc(a.urgentUntil, func(_ message.Sender, until monotonic.Time) bool { return now >= until })
	}
	return min(a.advanceLane(now, message.Normal, maxNormalQueueingDelay), a.advanceLane(now, message.Bulk, maxBulkQueueingDelay))
}

// trackAnswered replaces the estimates with the accepted messages.
func (a *Controller) trackAnswered(now monotonic.Time) {
	for _, answer := range a.answered {
		if answer.estimatedCost > 0 {
			answer.lane.removeWork(answer.flow, answer.estimatedCost)
		}
		if answer.status == nil {
			continue
		}
		a.trackMessage(now, answer.lane, answer.flow, answer.status)
		if entry := a.findObservableEntry(answer.status); entry != nil && answer.status.Priority == message.Safety && answer.status.Size <= protocol.MaxInlinePayload {
			a.sampleClosure(now, entry)
		}
	}
	clear(a.answered)
	a.answered = a.answered[:0]
}

func (a *Controller) advanceLane(now monotonic.Time, priority message.Priority, maxOverloadedDelay time.Duration) monotonic.Time {
	l, maxHeadDelay := &a.lanes[priority], MaxQueueingDelay
	if a.IsOverloaded(now, priority) {
		maxHeadDelay = maxOverloadedDelay
	}
	for {
		// A sender that uses After slows down by itself while it waits, and a refusal would fail all that it has in flight.
		if l.isSuccessorsTurn && a.isSuccessorReady(l) && a.startOldest(now, priority, &l.successors, MaxQueueingDelay) == now {
			l.isSuccessorsTurn = false
			continue
		}
		deadline := a.startOldest(now, priority, &l.heads, maxHeadDelay)
		if deadline == now {
			l.isSuccessorsTurn = true
		} else if deadline = min(deadline, a.startOldest(now, priority, &l.successors, MaxQueueingDelay)); deadline > now {
			l.window.RecordWaiting(now, l.countWaiting() > 0)
			return deadline
		}
	}
}

// isSuccessorReady reports whether the oldest successor's predecessor is accepted or proposed. Any other takes no room while
// it is held, so its whole chain would pass the window together with a predecessor from heads.
func (a *Controller) isSuccessorReady(l *lane) bool {
	for l.successors.Len() > 0 && !l.successors.Items()[0].isWaiting() {
		l.successors.Drop(1)
	}
	return l.successors.Len() > 0 && a.isCopy(messages.ComputePredecessorKey(l.successors.Items()[0].request.AsPublish()))
}

// startOldest refuses the publishes that have waited for maxDelay. It returns now if it has started the next one, and otherwise a later deadline.
func (a *Controller) startOldest(now monotonic.Time, priority message.Priority, waiting *queue.Queue[queuedPublish], maxDelay time.Duration) monotonic.Time {
	for waiting.Len() > 0 {
		oldest := waiting.Items()[0]
		startAt, refuseAt := a.getStartTime(now, priority), oldest.queuedAt.Add(maxDelay)
		if a.isCopy(oldest.key) {
			startAt, refuseAt = now, monotonic.Never
		}
		if dueAt := min(startAt, refuseAt); oldest.isWaiting() && now < dueAt {
			return dueAt
		}
		switch waiting.Drop(1); {
		case !oldest.isWaiting():
		case now >= refuseAt:
			a.refuseWithSuccessors(oldest)
		default:
			a.startPublish(now, oldest)
			return now
		}
	}
	return monotonic.Never
}

// refuseWithSuccessors also refuses the queued publishes that could only wait for refused. They would all start at once after its retry.
func (a *Controller) refuseWithSuccessors(refused queuedPublish) {
	last := refused.request.AsPublish()
	err, items := a.newPriorityRefusal(last.Priority), a.lanes[last.Priority].successors.Items()
	calls := []*protocol.Call{refused.call}
	for index, queued := range items {
		if !queued.isWaiting() {
			continue
		}
		if next := queued.request.AsPublish(); next.After == last.IdempotencyKey && next.Sender == last.Sender {
			items[index].request, last, calls = nil, next, append(calls, queued.call)
		}
	}
	for _, ended := range calls {
		ended.SendError(err)
	}
}

// EndAll answers every queued publish with err.
func (a *Controller) EndAll(err *protocol.Error) {
	for _, queued := range a.listWaiting() {
		if queued.isWaiting() { // An answer may cancel other calls.
			queued.call.SendError(err)
		}
	}
}
