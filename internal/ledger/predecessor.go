package ledger

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/model/message"
)

// The state machine rejects a publish whose predecessor it lacks, which alone guarantees the order. The leader
// avoids that rejection by holding a publish until its predecessor is proposed. See journal/decisions/ordered-publishes.md.
const (
	// predecessorTimeout is how long a publish waits for the one that Publish.After names.
	predecessorTimeout = time.Second
	// maxHeldPublishCount bounds the waiting publishes of each priority.
	maxHeldPublishCount = 2048
)

// publishOrder has the publishes in progress of one period of leadership.
type publishOrder struct {
	// proposedCounts counts, by key, the publishes that are proposed and not yet applied.
	proposedCounts map[idempotencyKey]int
	// successors has the held publishes by the key of their predecessor.
	successors map[idempotencyKey][]*heldPublish
	// byDeadline may also have publishes that are no longer held.
	byDeadline []*heldPublish
	heldCounts [message.Bulk + 1]int
}

type heldPublish struct {
	// request is nil once the publish is no longer held.
	request     *Request
	call        *call
	predecessor idempotencyKey
	deadline    monotonic.Time
}

func computePredecessorKey(request *Publish) idempotencyKey {
	return computeKey(&Request{Operation: &Publish{Sender: request.Sender, IdempotencyKey: request.After}})
}

func (s *state) checkPredecessor(request *Publish) *Error {
	if request.After == "" {
		return nil
	}
	predecessor := computePredecessorKey(request)
	switch {
	case s.findKey(predecessor) == nil:
		return errorf(PreconditionFailed, "after", "after is %q, but sender %s has no accepted message with that Idempotency-Key", request.After, request.Sender)
	case !s.hasPublisherReached(request, predecessor):
		return errorf(PreconditionFailed, "after", "after is %q, but sender %s has that Idempotency-Key from another Kernwick-Publisher-Id; repeat that publish first",
			request.After, request.Sender)
	}
	return nil
}

// computeStepNonce mixes two values that are hashes already.
func computeStepNonce(request *Publish, key idempotencyKey) uint64 {
	return max(request.PublisherID^binary.LittleEndian.Uint64(key[:]), 1)
}

// hasPublisherReached reports whether the publisher of request has succeeded with key and its predecessors. It is true without a publisher.
// A message that an earlier run left under key does not suffice, because this run's may have other content and be rejected.
func (s *state) hasPublisherReached(request *Publish, key idempotencyKey) bool {
	if request.PublisherID == 0 {
		return true
	}
	if _, isReplayed := s.nonces.findResult(computeStepNonce(request, key)); isReplayed {
		return true
	}
	e := s.findKey(key)
	return e != nil && (e.fingerprint^request.PublisherID)&publisherMask == 0
}

// recordPublisherStep follows the replay of request, whose key is key.
func (s *state) recordPublisherStep(request *Publish, key idempotencyKey) {
	if !s.hasPublisherReached(request, key) && (request.After == "" || s.hasPublisherReached(request, computePredecessorKey(request))) {
		s.nonces.addResult(nonceResult{Nonce: computeStepNonce(request, key), Class: publisherSteps})
	}
}

// submitPublish proposes a prepared publish, or holds it while its predecessor is unknown.
func (r *Replica) submitPublish(now monotonic.Time, request *Request, c *call) *Error {
	order, publish := &r.leadership.order, request.AsPublish()
	if publish.After != "" {
		predecessor := computePredecessorKey(publish)
		isExpected := order.proposedCounts[predecessor] == 0 && !r.rejected.containsKey(now, predecessor)
		isReached := func(key idempotencyKey) bool {
			defer paging.Recover()
			return r.state.mayHaveKey(key) && r.state.hasPublisherReached(publish, key)
		}
		if isExpected && !isReached(predecessor) && !isReached(computeKey(request)) {
			return order.holdPublish(&heldPublish{request: request, call: c, predecessor: predecessor, deadline: now.Add(predecessorTimeout)})
		}
	}
	r.proposeChain(now, request, c)
	return nil
}

// proposeChain proposes request, and then each held publish that waits for it directly or indirectly.
func (r *Replica) proposeChain(now monotonic.Time, request *Request, c *call) {
	order := &r.leadership.order
	for ready := []heldPublish{{request: request, call: c}}; len(ready) > 0; ready = ready[1:] {
		key := computeKey(ready[0].request)
		if !r.proposePublish(now, key, ready[0].request, ready[0].call) {
			continue
		}
		for len(order.successors[key]) > 0 {
			ready = append(ready, order.takePublish(order.successors[key][0]))
		}
	}
}

// proposePublish answers c itself if it cannot propose request.
func (r *Replica) proposePublish(now monotonic.Time, key idempotencyKey, request *Request, c *call) (isProposed bool) {
	order, priority := &r.leadership.order, request.AsPublish().Priority
	counts := order.proposedCounts
	proposed := &command{Request: request, Capacity: r.state.computeCapacity(&r.config.Limits, priority), FullSites: r.listFullSites(now, priority)}
	err := r.proposeCommand(now, proposed, func(_ monotonic.Time, outcome result) {
		counts[key]--
		if counts[key] == 0 {
			delete(counts, key)
		}
		c.sendResponse(r.describeResult(outcome))
	})
	if err != nil {
		c.sendError(err)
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
			taken := order.takePublish(oldest)
			r.proposePublish(now, computeKey(taken.request), taken.request, taken.call)
		}
	}
	return monotonic.Never
}

func (o *publishOrder) holdPublish(successor *heldPublish) *Error {
	priority := successor.request.AsPublish().Priority
	if o.heldCounts[priority] >= maxHeldPublishCount {
		return errorf(Overloaded, "after", "the limit of %d %s publishes that wait for a predecessor is reached", maxHeldPublishCount, priority)
	}
	o.heldCounts[priority]++
	o.successors[successor.predecessor], o.byDeadline = append(o.successors[successor.predecessor], successor), append(o.byDeadline, successor)
	successor.call.release = func() { o.takePublish(successor) }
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
	successor.call.release, *successor = nil, heldPublish{}
	return taken
}

func (o *publishOrder) endAll(err *Error) {
	for _, held := range o.byDeadline {
		if held.request != nil {
			held.call.sendError(err)
		}
	}
}
