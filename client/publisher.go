package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"net/http"
	"sync"
	"time"
)

const (
	// DefaultMaxInFlight is within every gateway's limit, also for a sender of another site.
	DefaultMaxInFlight = 256
	// maxMultiplexedBytes is the largest payload that shares a connection with other requests.
	maxMultiplexedBytes = 16 << 10
	// maxInFlightBytes bounds the payloads that a Publisher uploads in parallel. At minUploadBytesPerSecond they arrive before a gateway checks the rate of any.
	maxInFlightBytes = 1 << 20
)

// PublisherIDHeader is equal in the publishes of one Publisher. The parameter after then ignores a message that another has left under that key.
const PublisherIDHeader = "Kernwick-Publisher-Id"

// ErrPredecessorFailed marks a message that is not accepted because an earlier one of its Publisher has failed.
// If the outcome of an earlier call with its key is unknown, the error also wraps ErrOutcomeUnknown.
var ErrPredecessorFailed = errors.New("an earlier publish has failed")

// Publisher publishes the messages of one sender in order, without waiting for each answer. It stops at the first
// failure, so the accepted messages are always a prefix of the submitted ones. To continue, also after a restart
// of the program, submit the rest with the same idempotency keys to a new Publisher. It is safe for concurrent use.
type Publisher struct {
	client *Client
	id     string
	sender string
	slots  semaphore
	window sendWindow

	mutex sync.Mutex
	// last is the latest message, and failed the earliest that has failed. Both may be nil.
	last, failed *PendingPublish
	// recent has the latest messages, with recentBytes of payload, that may be in flight together. barrier is the one before them, or nil.
	recent      []*PendingPublish
	recentBytes int
	barrier     *PendingPublish
}

// PendingPublish is a submitted message.
type PendingPublish struct {
	index          uint64
	idempotencyKey string
	payloadBytes   int
	// status and err are final once done is closed, which happens in the order of submission.
	done   chan struct{}
	status *Status
	err    error
}

// NewPublisher returns a Publisher with at most maxInFlight unanswered messages, or DefaultMaxInFlight if that is not positive.
// Its rate is at most maxInFlight and 1 MiB, or one larger message, per round trip. It starts with 48 KiB, and adapts that to the latency.
// A gateway of the sender's site admits 1,024 for all senders of one priority.
func (c *Client) NewPublisher(sender string, maxInFlight int) *Publisher {
	// A message that waited for a slot of the scope could be the predecessor of all that hold one.
	slotCount := min(cmp.Or(max(maxInFlight, 0), DefaultMaxInFlight), maxScopeMutationCount)
	return &Publisher{
		client: c, id: rand.Text(), sender: sender, slots: make(semaphore, slotCount),
		window: sendWindow{
			size: uint64(slotCount), waiters: map[uint64]chan struct{}{},
			bytes: byteWindow{maxQueueDelay: c.failoverDelay / queueDelayDivisor, limitBytes: initialWindowBytes},
		},
	}
}

// Submit starts to publish a message after all those submitted before, and blocks only while maxInFlight are unanswered.
// ctx covers the whole publish. publication.Sender may be empty, and After and CallID must be.
// An IdempotencyKey that was used before must keep its position, since the next message is ordered after that key.
// An error of Submit stops the Publisher like any other failure.
func (p *Publisher) Submit(ctx context.Context, publication Publication) (*PendingPublish, error) {
	publication.Sender = cmp.Or(publication.Sender, p.sender)
	if publication.Sender != p.sender || publication.After != "" || publication.CallID != "" {
		return nil, p.recordUnsubmitted(&publication,
			fmt.Errorf("sender %q must be %q, and after %q and call ID %q must be empty", publication.Sender, p.sender, publication.After, publication.CallID))
	}
	if err := publication.normalizeHeaders(); err != nil {
		return nil, p.recordUnsubmitted(&publication, err)
	}
	identity := publication.getIdentity()
	publication.IdempotencyKey, publication.Payload = cmp.Or(publication.IdempotencyKey, rand.Text()), clonePayload(publication.Payload)
	select {
	case p.slots <- struct{}{}:
	case <-ctx.Done():
		return nil, p.recordUnsubmitted(&publication, p.client.unknownCalls.explainUnsent(identity, ctx.Err()))
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.failed != nil {
		p.slots.release()
		return nil, p.client.unknownCalls.explainUnsent(identity, p.failed.explainToSuccessor())
	}
	pending, previous := &PendingPublish{idempotencyKey: publication.IdempotencyKey, payloadBytes: len(publication.Payload), done: make(chan struct{})}, p.last
	p.last = pending
	if previous != nil {
		pending.index = previous.index + 1
	}
	p.window.addMessage(pending.payloadBytes)
	if publication.isSafety() {
		p.window.markUrgent(pending.index)
	}
	go p.runPublish(ctx, pending, previous, p.addRecent(pending), &publication)
	return pending, nil
}

// recordUnsubmitted makes err, which it returns, the failure of a message that follows all submitted ones.
func (p *Publisher) recordUnsubmitted(publication *Publication, err error) error {
	p.recordFailure(&PendingPublish{index: math.MaxUint64, idempotencyKey: publication.IdempotencyKey, err: err})
	return err
}

// addRecent returns the message that must be answered before pending is sent, or nil.
func (p *Publisher) addRecent(pending *PendingPublish) (barrier *PendingPublish) {
	p.recent, p.recentBytes = append(p.recent, pending), p.recentBytes+pending.payloadBytes
	for len(p.recent) > 1 && (p.recentBytes > maxInFlightBytes || len(p.recent) > cap(p.slots)) {
		p.barrier, p.recentBytes, p.recent = p.recent[0], p.recentBytes-p.recent[0].payloadBytes, p.recent[1:]
	}
	return p.barrier
}

// Flush waits until every submitted message is answered, and returns the error of the first that has failed.
func (p *Publisher) Flush(ctx context.Context) error {
	p.mutex.Lock()
	last := p.last
	p.mutex.Unlock()
	var err error
	if last != nil {
		_, err = last.Wait(ctx)
	}
	// The failure of a Submit says nothing about the messages that are still unanswered.
	if failed := p.getFailed(); failed != nil && (err == nil || failed.done != nil) {
		return failed.err
	}
	return err
}

// Wait returns what Client.Publish would, or an error that wraps ErrPredecessorFailed.
func (p *PendingPublish) Wait(ctx context.Context) (*Status, error) {
	select {
	case <-p.done:
		return p.status, p.err
	case <-ctx.Done():
		return nil, fmt.Errorf("%w for idempotency key %s: %w", ErrOutcomeUnknown, p.idempotencyKey, ctx.Err())
	}
}

func (p *PendingPublish) isAccepted() bool {
	select {
	case <-p.done:
		return p.err == nil
	default:
		return false
	}
}

// explainToSuccessor does not wrap p.err, whose outcome and status code are not the successor's.
func (p *PendingPublish) explainToSuccessor() error {
	return fmt.Errorf("%w: idempotency key %s: %s", ErrPredecessorFailed, p.idempotencyKey, p.err.Error())
}

func (p *Publisher) getFailed() *PendingPublish {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.failed
}

func (p *Publisher) recordFailure(pending *PendingPublish) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.failed == nil || pending.index < p.failed.index {
		p.failed = pending
	}
}

func (p *Publisher) runPublish(ctx context.Context, pending, previous, barrier *PendingPublish, publication *Publication) {
	if barrier != nil {
		select {
		case <-barrier.done:
		case <-ctx.Done(): // The message then fails unsent.
		}
	}
	if pending.status, pending.err = p.sendAfter(ctx, pending.index, previous, publication); pending.err != nil {
		p.recordFailure(pending)
	}
	if previous != nil {
		<-previous.done
	}
	close(pending.done)
	p.window.finishOldest()
	p.slots.release()
}

// sendAfter sends publication again for as long as the ledger lacks previous or refuses it for overload, and no earlier message has failed.
func (p *Publisher) sendAfter(ctx context.Context, index uint64, previous *PendingPublish, publication *Publication) (*Status, error) {
	for {
		if err := p.window.waitUntilIncluded(ctx, index); err != nil {
			return nil, p.client.unknownCalls.explainUnsent(publication.getIdentity(), err)
		}
		var predecessorDone chan struct{}
		publication.After = ""
		if previous != nil && !previous.isAccepted() {
			publication.After, predecessorDone = previous.idempotencyKey, previous.done
		}
		// An accepted predecessor may be a replay behind the failed message.
		if failed := p.getFailed(); failed != nil && failed.index < index {
			return nil, p.client.unknownCalls.explainUnsent(publication.getIdentity(), failed.explainToSuccessor())
		}
		request := publication.buildRequest()
		request.isMultiplexed, request.predecessorDone = len(publication.Payload) <= maxMultiplexedBytes, predecessorDone
		request.publisherID = p.id
		if !request.isMultiplexed && !publication.isSafety() {
			request.duration += p.window.estimateQueueDelay()
		}
		if publication.isSafety() && p.window.countBytesAhead(index) > minWindowBytes {
			// The window keeps its queue within the whole failover delay, of which a safety message otherwise gets half.
			request.duration += p.client.failoverDelay / 2
		}
		request.observeSuccess = func(gatewayIndex int, latency time.Duration) {
			// The window keeps the latency of a throttled gateway below the failover delay, so nothing else would leave it.
			if p.window.recordLatency(gatewayIndex, len(publication.Payload), latency) {
				p.client.policy.RecordBrokenStream(gatewayIndex)
			}
		}
		hasYielded := false
		request.yieldToOverload = func() bool {
			hasYielded = p.window.recordRefusal(index)
			return hasYielded
		}
		status, err := sendMutation[Status](ctx, p.client, publication.getScopeName(), request)
		problem, isProblem := errors.AsType[*Problem](err)
		if isProblem && problem.Status == http.StatusPreconditionFailed && problem.Parameter == "after" && !errors.Is(err, ErrOutcomeUnknown) {
			p.window.recordRefusal(index)
		} else if !hasYielded {
			return status, err
		}
	}
}
