package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
)

// CallIDHeader is equal in all copies of one request. The ledger executes the first
// that arrives and gives its answer, a rejection included, to the others.
const CallIDHeader = "Kernwick-Call-Id"

// sendMutation sends a change that must not take effect after a later change of the same scope.
// It first repeats each earlier one whose outcome is unknown, until that has a final answer.
func sendMutation[T any](ctx context.Context, client *Client, scope string, mutation *request) (*T, error) {
	if err := client.resolveMutations(ctx, scope, mutation); err != nil {
		return nil, err
	}
	mutation.callID = cmp.Or(mutation.callID, rand.Text())
	body, isOutcomeUnknown, err := client.fetchBody(ctx, mutation)
	if isOutcomeUnknown {
		client.addUnresolved(scope, mutation)
		return nil, mutation.wrapUnknownOutcome(err)
	}
	return decodeBody[T](body, err)
}

// mutateResource is sendMutation with the request's own resource as the scope.
func mutateResource[T any](ctx context.Context, client *Client, mutation *request) (*T, error) {
	return sendMutation[T](ctx, client, mutation.target, mutation)
}

func (r *request) describeCall() string {
	if r.idempotencyKey == "" {
		return "call ID " + r.callID
	}
	return fmt.Sprintf("idempotency key %s and call ID %s", r.idempotencyKey, r.callID)
}

func (r *request) wrapUnknownOutcome(cause error) error {
	return fmt.Errorf("%w for %s: %w", ErrOutcomeUnknown, r.describeCall(), cause)
}

func (c *Client) resolveMutations(ctx context.Context, scope string, next *request) error {
	c.mutex.Lock()
	requests := slices.Clone(c.unresolved[scope])
	c.mutex.Unlock()
	for _, earlier := range requests {
		switch _, _, err := c.fetchBody(ctx, earlier); {
		case isFinal(err):
			c.removeUnresolved(scope, earlier)
		case next.idempotencyKey != "" && next.idempotencyKey == earlier.idempotencyKey:
			return earlier.wrapUnknownOutcome(err)
		default:
			return fmt.Errorf("not sent, because the earlier request for %s with %s is unresolved: %w", scope, earlier.describeCall(), err)
		}
	}
	return nil
}

func (c *Client) addUnresolved(scope string, unresolved *request) {
	// The caller may reuse its payload once the call has returned.
	retained := *unresolved
	retained.body = bytes.Clone(unresolved.body)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unresolved[scope] = append(c.unresolved[scope], &retained)
}

func (c *Client) removeUnresolved(scope string, resolved *request) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unresolved[scope] = slices.DeleteFunc(c.unresolved[scope], func(other *request) bool { return other == resolved })
	if len(c.unresolved[scope]) == 0 {
		delete(c.unresolved, scope)
	}
}
