package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"sync"
)

// CallIDHeader is equal in all copies of one request. The ledger executes the first
// that arrives and gives its answer, a rejection included, to the others.
const CallIDHeader = "Kernwick-Call-Id"

// earlierCallIndex stands in request.unknownCopies for the copies of an earlier call.
const earlierCallIndex = -1

// sendMutation sends a publish, a close or a release, which must not take effect after a later one of the same scope.
// It first cancels each earlier one whose outcome is unknown.
func sendMutation[T any](ctx context.Context, client *Client, scopeName string, mutation *request) (*T, error) {
	if err := mutation.checkHeaderSize(); err != nil {
		return nil, err
	}
	scope := client.acquireScope(scopeName)
	defer client.releaseScope(scope)
	isResumed := client.adoptEarlierCall(scope, mutation)
	body, err := client.fetchInScope(ctx, scope, mutation)
	if isResumed && isCancelled(err) {
		mutation.callID, mutation.unknownCopies = "", nil // The earlier call has had no effect, so this one is new.
		body, err = client.fetchInScope(ctx, scope, mutation)
	}
	return decodeBody[T](body, err)
}

func (c *Client) fetchInScope(ctx context.Context, scope *mutationScope, mutation *request) (body []byte, err error) {
	if err = c.attachCachedTicket(ctx, mutation); err != nil {
		err = c.explainUnsent(scope, mutation, err)
	} else {
		err = c.admitMutation(ctx, scope, mutation)
	}
	if err != nil {
		if mutation.mayHaveForeignCopies {
			mutation.isUnsent = true
			c.addUnresolved(scope, mutation)
			c.unknownCalls.recordResult(mutation, err)
		}
		return nil, err
	}
	mutation.callID = cmp.Or(mutation.callID, rand.Text())
	defer c.watchForStall(scope, mutation)()
	defer func() { c.unknownCalls.recordResult(mutation, err) }()
	body, isOutcomeUnknown, err := c.fetchChange(ctx, mutation)
	// The admission has resolved every earlier call of this Client.
	if isOutcomeUnknown && mutation.hasOnlyEarlierCopies() && !mutation.mayHaveForeignCopies {
		isOutcomeUnknown, err = false, mutation.wrapUnknownOutcome(err)
	}
	if isOutcomeUnknown {
		if mutation.predecessorDone != nil {
			<-mutation.predecessorDone // A successor that was resolved first would wait for its timeout.
		}
		c.addUnresolved(scope, mutation)
		return nil, mutation.wrapUnknownOutcome(err)
	}
	scope.slots.release()
	return body, err
}

// adoptEarlierCall makes the outcome of next unknown from the start if it repeats a call whose outcome is.
// If next.isRepeatable, it takes that call's ID and so gets its answer, which isResumed reports.
func (c *Client) adoptEarlierCall(scope *mutationScope, next *request) (isResumed bool) {
	earlierID, isRemembered := c.unknownCalls.findCallID(next.identity)
	if isResumed = isRemembered && next.isRepeatable; isResumed {
		next.callID = earlierID
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isRemembered || next.callID != "" || slices.ContainsFunc(scope.unresolved, next.isRepetitionOf) {
		next.unknownCopies = []int{earlierCallIndex}
	}
	return isResumed
}

func (r *request) hasOnlyEarlierCopies() bool {
	return slices.Equal(r.unknownCopies, []int{earlierCallIndex})
}

func (r *request) isRepetitionOf(earlier *request) bool {
	return r.callID == earlier.callID || r.idempotencyKey != "" && r.idempotencyKey == earlier.idempotencyKey
}

func (r *request) hasSameContent(other *request) bool {
	return r.method == other.method && r.target == other.target && r.contentType == other.contentType &&
		r.idempotencyKey == other.idempotencyKey && bytes.Equal(r.body, other.body)
}

// maxHeaderBytes is below the limit of a gateway, with room for the token and the parameters of a cancellation.
const maxHeaderBytes = 416 << 10

// checkHeaderSize rejects a request that no gateway would read, and whose outcome none could therefore resolve.
func (r *request) checkHeaderSize() error {
	if size := len(r.target) + len(r.contentType) + len(r.idempotencyKey) + len(r.callID); size > maxHeaderBytes {
		status := http.StatusRequestHeaderFieldsTooLarge
		detail := fmt.Sprintf("the parameters and headers of %s %.100s have %d bytes, and the limit is %d", r.method, r.target, size, maxHeaderBytes)
		return &Problem{Status: status, Title: http.StatusText(status), Detail: detail, Final: true}
	}
	return nil
}

// sendChange sends a change that no earlier call needs to be cancelled for: tickets order it, or nothing can undo it.
func sendChange[T any](ctx context.Context, client *Client, change *request) (*T, error) {
	change.callID = rand.Text()
	body, isOutcomeUnknown, err := client.fetchChange(ctx, change)
	if isOutcomeUnknown {
		return nil, change.wrapUnknownOutcome(err)
	}
	return decodeBody[T](body, err)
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

// maxResolveBatchSize bounds the unresolved mutations of one scope that are resolved at once.
const maxResolveBatchSize = 64

// resolveMutations resolves the unresolved mutations, oldest first, in batches that double while they are answered. Their
// calls overlapped, since each would otherwise have waited for the other, so they have no order. The caller holds scope.admission.
func (c *Client) resolveMutations(ctx context.Context, scope *mutationScope, next *request) error {
	for batchSize := 1; ; batchSize = min(2*batchSize, maxResolveBatchSize) {
		batch := c.listOldestUnresolved(scope, batchSize)
		errs := make([]error, len(batch))
		var calls sync.WaitGroup
		for index, earlier := range batch {
			calls.Go(func() { errs[index] = c.resolveMutation(ctx, scope, earlier, next) })
		}
		calls.Wait()
		if err := cmp.Or(errs...); err != nil || len(batch) == 0 {
			return err
		}
	}
}

// resolveMutation makes sure that earlier cannot take effect after next. A repetition would execute an
// outdated change, so it is used only if next is that very call.
func (c *Client) resolveMutation(ctx context.Context, scope *mutationScope, earlier, next *request) error {
	resolution := earlier
	if next.callID != earlier.callID || !next.hasSameContent(earlier) {
		resolution = earlier.buildCancellation()
	}
	if resolution != earlier || !earlier.isUnsent { // Otherwise next takes over the copies of earlier.
		_, isOutcomeUnknown, err := c.fetchBody(ctx, resolution)
		// Gateways may refuse the call of another process for good, which must not block the scope.
		if isOutcomeUnknown && (isTransient(err) || !resolution.hasOnlyEarlierCopies()) {
			return err
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	scope.unresolved = slices.DeleteFunc(scope.unresolved, func(other *request) bool { return other == earlier })
	if !earlier.isUnsent {
		scope.slots.release()
	}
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
	retained.unknownCopies = slices.DeleteFunc(slices.Clone(unresolved.unknownCopies), func(index int) bool {
		return index == earlierCallIndex && !unresolved.mayHaveForeignCopies
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if retained.isUnsent && slices.ContainsFunc(scope.unresolved, func(other *request) bool { return other.callID == retained.callID && other.hasSameContent(&retained) }) {
		return
	}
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
