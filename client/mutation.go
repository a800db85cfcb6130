package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"runtime"
	"slices"
	"sync"
)

// CallIDHeader is equal in all copies of one request. The ledger executes the first
// that arrives and gives its answer, a rejection included, to the others.
const CallIDHeader = "Kernwick-Call-Id"

// earlierCallIndex stands in request.unknownCopies for the copies of an earlier call.
const earlierCallIndex = -1

// sendMutation sends a change that must not take effect after a later change of the same scope.
// It first repeats each earlier one whose outcome is unknown, until that has a final answer.
func sendMutation[T any](ctx context.Context, client *Client, scopeName string, mutation *request) (*T, error) {
	scope := client.acquireScope(scopeName)
	defer client.releaseScope(scope)
	if client.repeatsUnresolved(scope, mutation) {
		// The earlier call may be accepted while it is resolved, and this one then be refused for overload.
		mutation.unknownCopies = []int{earlierCallIndex}
	}
	if err := client.admitMutation(ctx, scope, mutation); err != nil {
		return nil, err
	}
	mutation.callID = cmp.Or(mutation.callID, rand.Text())
	defer client.watchForStall(scope, mutation)()
	body, isOutcomeUnknown, err := client.fetchBody(ctx, mutation)
	if isOutcomeUnknown {
		if mutation.predecessorDone != nil {
			<-mutation.predecessorDone // A successor that was repeated first would wait for its timeout.
		}
		client.addUnresolved(scope, mutation)
		return nil, mutation.wrapUnknownOutcome(err)
	}
	scope.slots.release()
	return decodeBody[T](body, err)
}

func (c *Client) repeatsUnresolved(scope *mutationScope, next *request) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.ContainsFunc(scope.unresolved, next.isRepetitionOf)
}

func (r *request) isRepetitionOf(earlier *request) bool {
	return r.callID == earlier.callID || r.idempotencyKey != "" && r.idempotencyKey == earlier.idempotencyKey
}

// mutateResource is sendMutation with the request's own resource as the scope.
func mutateResource[T any](ctx context.Context, client *Client, mutation *request) (*T, error) {
	return sendMutation[T](ctx, client, mutation.target, mutation)
}

func (r *request) describeCall() string {
	if r.callID == "" {
		return r.method + " " + r.target
	}
	if r.idempotencyKey == "" {
		return "call ID " + r.callID
	}
	return fmt.Sprintf("idempotency key %s and call ID %s", r.idempotencyKey, r.callID)
}

func (r *request) wrapUnknownOutcome(cause error) error {
	return fmt.Errorf("%w for %s: %w", ErrOutcomeUnknown, r.describeCall(), cause)
}

// maxResolveBatchSize bounds the unresolved mutations of one scope that are repeated at once.
const maxResolveBatchSize = 64

// resolveMutations repeats the unresolved mutations, oldest first, in batches that double while they are answered. Their
// calls overlapped, since each would otherwise have waited for the other, so they have no order. The caller holds scope.admission.
func (c *Client) resolveMutations(ctx context.Context, scope *mutationScope) error {
	for batchSize := 1; ; batchSize = min(2*batchSize, maxResolveBatchSize) {
		batch := c.listOldestUnresolved(scope, batchSize)
		errs := make([]error, len(batch))
		var calls sync.WaitGroup
		for index, earlier := range batch {
			calls.Go(func() { errs[index] = c.resolveMutation(ctx, scope, earlier) })
		}
		calls.Wait()
		if err := cmp.Or(errs...); err != nil || len(batch) == 0 {
			return err
		}
	}
}

func (c *Client) resolveMutation(ctx context.Context, scope *mutationScope, earlier *request) error {
	if _, isOutcomeUnknown, err := c.fetchBody(ctx, earlier); isOutcomeUnknown {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	scope.unresolved = slices.DeleteFunc(scope.unresolved, func(other *request) bool { return other == earlier })
	scope.slots.release()
	return nil
}

func (c *Client) listOldestUnresolved(scope *mutationScope, maxCount int) []*request {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(scope.unresolved[:min(maxCount, len(scope.unresolved))])
}

func (c *Client) addUnresolved(scope *mutationScope, unresolved *request) {
	// The caller may reuse its payload once the call has returned.
	retained := *unresolved
	retained.body = clonePayload(unresolved.body)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	scope.unresolved = append(scope.unresolved, &retained)
	select {
	case scope.hasUnresolved <- struct{}{}:
	default:
	}
}

// clonePayload copies in parts. Go cannot preempt one large copy, so a garbage collection would stall every goroutine until its end.
func clonePayload(payload []byte) []byte {
	const partBytes = 64 << 10
	copied := make([]byte, 0, len(payload))
	for part := range slices.Chunk(payload, partBytes) {
		if len(copied) > 0 {
			runtime.Gosched()
		}
		copied = append(copied, part...)
	}
	return copied
}

// explainUnsent returns the error of next, which was not sent. Its outcome is still unknown if it repeats an unresolved call.
func (c *Client) explainUnsent(scope *mutationScope, next *request, cause error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, earlier := range scope.unresolved {
		if next.isRepetitionOf(earlier) {
			return earlier.wrapUnknownOutcome(cause)
		}
	}
	if len(next.unknownCopies) > 0 {
		return next.wrapUnknownOutcome(cause)
	}
	if len(scope.unresolved) == 0 {
		return fmt.Errorf("request for %s not sent: %w", scope.name, cause)
	}
	return fmt.Errorf("not sent, because the earlier request for %s with %s is unresolved: %w", scope.name, scope.unresolved[0].describeCall(), cause)
}
