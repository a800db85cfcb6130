package ledger

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// The state machine rejects a publish whose predecessor it lacks, which alone guarantees the order. The leader
// avoids that rejection by holding a publish until its predecessor is proposed. See journal/decisions/ordered-publishes.md.
// maxHeldPublishCount bounds the waiting publishes of each priority.
const maxHeldPublishCount = 2048

// publishOrder has the publishes in progress of one period of leadership.
type publishOrder struct {
	// proposedCounts counts, by key, the publishes that are proposed and not yet applied.
	proposedCounts map[messages.IdempotencyKey]int
	// successors has the held publishes by the key of their predecessor.
	successors map[messages.IdempotencyKey][]*heldPublish
	// byDeadline may also have publishes that are no longer held.
	byDeadline []*heldPublish
	heldCounts [message.Bulk + 1]int
}

type heldPublish struct {
	// request is nil once the publish is no longer held.
	request     *protocol.Request
	call        *protocol.Call
	predecessor messages.IdempotencyKey
	deadline    monotonic.Time
}

// submitPublish proposes a prepared publish, or holds it while its predecessor is unknown.
func (r *Replica) submitPublish(now monotonic.Time, request *protocol.Request, c *protocol.Call) *protocol.Error {
	order, publish := &r.leadership.order, request.AsPublish()
	if publish.After != "" {
		predecessor := messages.ComputePredecessorKey(publish)
		isExpected := order.proposedCounts[predecessor] == 0 && !r.rejected.containsKey(now, predecessor)
		isReached := func(key messages.IdempotencyKey) bool {
			defer paging.Recover()
			return r.state.MayHaveKey(key) && r.state.HasPublisherReached(publish, key)
		}
		if isExpected && !isReached(predecessor) && !isReached(messages.ComputeKey(request)) {
			return order.holdPublish(&heldPublish{request: request, call: c, predecessor: predecessor, deadline: now.Add(predecessorTimeout)})
		}
	}
	r.proposeChain(now, request, c)
	return nil
}

// proposeChain proposes request, and then each held publish that waits for it directly or indirectly and needs no admission.
func (r *Replica) proposeChain(now monotonic.Time, request *protocol.Request, c *protocol.Call) {
	order := &r.leadership.order
	for ready := []heldPublish{{request: request, call: c}}; len(ready) > 0; ready = ready[1:] {
		key := messages.ComputeKey(ready[0].request)
		if !r.proposePublish(now, key, ready[0].request, ready[0].call) {
			continue
		}
		for len(order.successors[key]) > 0 {
			if taken := order.takePublish(order.successors[key][0]); !r.leadership.admission.RequeueHeldPublish(now, taken.call) {
				ready = append(ready, taken)
			}
		}
	}
}

// isDeferrable reports whether publish, which may be nil, can wait to share a commit. The sender of an ordered run does not wait for each answer.
func isDeferrable(publish *protocol.Publish) bool {
	return publish != nil && publish.Priority != message.Safety && publish.PublisherID != 0
}

// proposePublish answers c itself if it cannot propose request.
func (r *Replica) proposePublish(now monotonic.Time, key messages.IdempotencyKey, request *protocol.Request, c *protocol.Call) (isProposed bool) {
	order, priority := &r.leadership.order, request.AsPublish().Priority
	counts := order.proposedCounts
	proposed := &fsm.Command{Request: request, Capacity: r.state.ComputeCapacity(&r.config.Limits, priority), FullSites: r.listFullSites(now, priority)}
	err := r.proposeCommand(now, proposed, func(_ monotonic.Time, outcome fsm.Result) {
		counts[key]--
		if counts[key] == 0 {
			delete(counts, key)
		}
		c.SendResponse(r.describeResult(outcome))
	})
	if err != nil {
		c.SendError(err)
		return false
	}
	counts[key]++
	return true
}

// advanceHeldPublishes proposes those that have timed out, so that every copy of them gets the same rejection.
func (r *Replica) advanceHeldPublishes(now monotonic.Time) monotonic.Time {
	for order := &r.leadership.order; len(order.byDeadline) > 0; order.byDeadline[0], order.byDeadline = nil, order.byDeadline[1:] {
		switch oldest := order.byDeadline[0]; {
		case oldest.request == nil:
		case now < oldest.deadline:
			return oldest.deadline
		default:
			if taken := order.takePublish(oldest); !r.leadership.admission.RefuseHeldPublish(now, taken.call) {
				r.proposePublish(now, messages.ComputeKey(taken.request), taken.request, taken.call)
			}
		}
	}
	return monotonic.Never
}

func (o *publishOrder) holdPublish(successor *heldPublish) *protocol.Error {
	priority := successor.request.AsPublish().Priority
	if o.heldCounts[priority] >= maxHeldPublishCount {
		return protocol.Errorf(protocol.Overloaded, "after", "the limit of %d %s publishes that wait for a predecessor is reached", maxHeldPublishCount, priority)
	}
	o.heldCounts[priority]++
	o.successors[successor.predecessor], o.byDeadline = append(o.successors[successor.predecessor], successor), append(o.byDeadline, successor)
	successor.call.Release = func() { o.takePublish(successor) }
	return nil
}

// takePublish ends the hold.
func (o *publishOrder) takePublish(successor *heldPublish) heldPublish {
	taken := *successor
	o.heldCounts[successor.request.AsPublish().Priority]--
	o.successors[successor.predecessor] = slices.DeleteFunc(o.successors[successor.predecessor], func(other *heldPublish) bool { return other == successor })
	if len(o.successors[successor.predecessor]) == 0 {
		delete(o.successors, successor.predecessor)
	}
	successor.call.Release, *successor = nil, heldPublish{}
	return taken
}

func (o *publishOrder) endAll(err *protocol.Error) {
	for _, held := range o.byDeadline {
		if held.request != nil {
			held.call.SendError(err)
		}
	}
}
