package client

import (
	"context"
	"time"

	"github.com/kernwick/kernwick/internal/base/hedge"
)

// maxScopeMutationCount bounds the mutations of one scope that are in progress or unresolved. Further ones wait.
const maxScopeMutationCount = 1024

// stallFactor times the failover delay is the age at which a mutation suggests an outage of its ledger.
const stallFactor = 6

// mutationScope orders the mutations of one sender or resource after those whose outcome is unknown.
type mutationScope struct {
	name string
	// admission is held by the one call that resolves the unresolved mutations and then takes a slot.
	admission semaphore
	slots     semaphore
	// Client.mutex guards the remaining fields.
	unresolved []*request
	userCount  int
	// stallEnds has, for each class, a channel that is closed when the mutation that stalled last has ended.
	stallEnds map[hedge.Class]chan struct{}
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
			stallEnds: map[hedge.Class]chan struct{}{},
		}
	}
	c.scopes[name].userCount++
	return c.scopes[name]
}

func (c *Client) releaseScope(scope *mutationScope) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	scope.userCount--
	if scope.userCount == 0 && len(scope.unresolved) == 0 {
		delete(c.scopes, scope.name)
	}
}

// watchForStall makes later mutations of its scope and class wait once mutation has stalled, until finish. During an outage they
// then fail unsent. Each one that was sent would be unresolved, and all of those precede the first publish after the outage.
func (c *Client) watchForStall(scope *mutationScope, mutation *request) (finish func()) {
	end := make(chan struct{})
	timer := time.AfterFunc(stallFactor*c.failoverDelay+mutation.duration, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		// A mutation that waits for its predecessor must not delay that one.
		if mutation.predecessorDone == nil {
			scope.stallEnds[mutation.getClass()] = end
		}
	})
	return func() {
		timer.Stop()
		close(end)
	}
}

func (c *Client) waitForStallEnd(ctx context.Context, scope *mutationScope, next *request) error {
	c.mutex.Lock()
	end := scope.stallEnds[next.getClass()]
	c.mutex.Unlock()
	if end != nil {
		select {
		case <-end:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// admitMutation takes a slot for next, once no earlier mutation is unresolved.
func (c *Client) admitMutation(ctx context.Context, scope *mutationScope, next *request) error {
	waitCtx, cancel := context.WithTimeout(ctx, c.retryTimeout)
	defer cancel()
	if err := c.waitForStallEnd(waitCtx, scope, next); err != nil {
		return c.explainUnsent(scope, next, err)
	}
	select {
	case scope.admission <- struct{}{}:
		defer scope.admission.release()
	case <-waitCtx.Done():
		return c.explainUnsent(scope, next, waitCtx.Err())
	}
	for {
		if err := c.resolveMutations(ctx, scope, next); err != nil {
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
