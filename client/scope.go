package client

import "context"

// maxScopeMutationCount bounds the mutations of one scope that are in progress or unresolved. Further ones wait.
const maxScopeMutationCount = 1024

// mutationScope orders the mutations of one sender or resource after those whose outcome is unknown.
type mutationScope struct {
	name string
	// admission is held by the one call that repeats the unresolved mutations and then takes a slot.
	admission semaphore
	slots     semaphore
	// Client.mutex guards the remaining fields.
	unresolved []*request
	userCount  int
	// hasUnresolved tells the holder of admission that a slot will not become free without it.
	hasUnresolved chan struct{}
}

type semaphore chan struct{}

func (s semaphore) release() { <-s }

// acquireScope returns the scope of name, which is kept until releaseScope and for as long as it has unresolved mutations.
func (c *Client) acquireScope(name string) *mutationScope {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.scopes[name] == nil {
		c.scopes[name] = &mutationScope{
			name: name, admission: make(semaphore, 1), slots: make(semaphore, maxScopeMutationCount), hasUnresolved: make(chan struct{}, 1),
		}
	}
	c.scopes[name].userCount++
	return c.scopes[name]
}

func (c *Client) releaseScope(scope *mutationScope) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if scope.userCount--; scope.userCount == 0 && len(scope.unresolved) == 0 {
		delete(c.scopes, scope.name)
	}
}

// admitMutation takes a slot for next, once no earlier mutation is unresolved.
func (c *Client) admitMutation(ctx context.Context, scope *mutationScope, next *request) error {
	waitCtx, cancel := context.WithTimeout(ctx, c.retryTimeout)
	defer cancel()
	select {
	case scope.admission <- struct{}{}:
		defer scope.admission.release()
	case <-waitCtx.Done():
		return c.explainUnsent(scope, next, waitCtx.Err())
	}
	for {
		if err := c.resolveMutations(ctx, scope); err != nil {
			return c.explainUnsent(scope, next, err)
		}
		select {
		case scope.slots <- struct{}{}:
			return nil
		case <-scope.hasUnresolved:
		case <-ctx.Done():
			return c.explainUnsent(scope, next, ctx.Err())
		}
	}
}
