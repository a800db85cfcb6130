package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/hedge"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/lab/load"
	"github.com/kernwick/kernwick/lab/scenario"
)

// The timing of the real client and of the real HTTP server, which a call imitates.
const (
	// failoverDelay is how long a gateway may be silent before the next one is tried as well.
	failoverDelay = 500 * time.Millisecond
	// uploadBytesPerSecond extends failoverDelay for a large payload.
	uploadBytesPerSecond = 4 << 20
	// retryDelay separates attempts once each gateway has failed.
	retryDelay = 100 * time.Millisecond
	// attemptTimeout is when a gateway gives up on a ledger.
	attemptTimeout = 5 * time.Second
	// callTimeout is when the client gives up on a request.
	callTimeout = 30 * time.Second
	// streamTimeout is how long a stream may be silent before the client moves it to the next gateway.
	streamTimeout = 750 * time.Millisecond
)

var (
	errUnanswered         = errors.New("no gateway answered")
	errPreconditionFailed = errors.New("a precondition has failed")
)

// call is one request of a client, which fails over along its route. A slow attempt continues beside later ones.
type call struct {
	sim   *simulation
	route load.Route
	site  string
	// buildRequest returns a new request for each attempt, because the engine modifies it.
	buildRequest func() *ledger.Request
	// handle gets each response, or one error. It returns whether it expects another response.
	handle func(*ledger.Response, error) (keepGoing bool)
	// uploadTime is added to the time that an attempt may take.
	uploadTime time.Duration

	policy   *hedge.Policy
	plan     hedge.Plan
	attempts []*attempt
	// startedCount counts the attempts so far.
	startedCount int
	// timerCount identifies the timer that starts the next attempt.
	timerCount int
	// isStreaming means that the one remaining attempt has answered.
	isStreaming, isDone bool
}

// attempt is a call at one gateway.
type attempt struct {
	call    *call
	process *process
	// position indexes the call's route.
	position  int
	startedAt time.Duration
	// cancel is nil until the gateway has passed the request to its engine.
	cancel   func()
	isClosed bool
}

func (c *call) startCall() {
	if c.sim.policies[c.route[0]] == nil {
		c.sim.policies[c.route[0]] = hedge.NewPolicy(len(c.route))
	}
	c.policy = c.sim.policies[c.route[0]]
	c.plan = c.policy.PlanRequest(c.sim.Now(), failoverDelay, c.uploadTime)
	c.scheduleAttempt(0)
	c.sim.scheduleAfter(callTimeout+c.uploadTime, func() {
		if !c.isDone && !c.isStreaming {
			c.finishCall()
			c.handle(nil, errUnanswered)
		}
	})
}

func (c *call) scheduleAttempt(delay time.Duration) {
	c.timerCount++
	timer := c.timerCount
	c.sim.scheduleAfter(delay, func() {
		if timer == c.timerCount && !c.isDone && !c.isStreaming {
			c.startAttempt()
		}
	})
}

func (c *call) scheduleRetry() {
	if c.startedCount < len(c.route) {
		c.scheduleAttempt(0)
	} else {
		c.scheduleAttempt(retryDelay)
	}
}

func (c *call) startAttempt() {
	position, delay := c.plan.Order[c.startedCount%len(c.route)], failoverDelay+c.uploadTime
	gateway := c.sim.nodes[c.route[position]].process
	if c.startedCount++; c.startedCount == 1 {
		delay = c.plan.FirstDelay
	}
	if gateway == nil || slices.ContainsFunc(c.attempts, func(a *attempt) bool { return a.process == gateway }) {
		c.scheduleRetry()
		return
	}
	started := &attempt{call: c, process: gateway, position: position, startedAt: c.sim.Now()}
	c.attempts, gateway.attempts = append(c.attempts, started), append(gateway.attempts, started)
	c.scheduleAttempt(delay)
	c.sim.scheduleAfter(attemptTimeout+4*c.uploadTime, func() {
		if !c.isStreaming {
			started.failAttempt()
		}
	})
	// A paused gateway reads the request when it resumes, even if the client has left by then.
	gateway.handleInput(func() {
		started.cancel = gateway.engine.Call(gateway.getTime(), c.site, c.buildRequest(), func(response *ledger.Response) {
			gateway.scheduleAfter(0, func() { started.handleResponse(response) })
		})
		if started.isClosed {
			started.scheduleCancel()
		}
	})
}

func (c *call) finishCall() {
	c.isDone = true
	c.closeAttempts(nil)
}

func (c *call) closeAttempts(kept *attempt) {
	for _, other := range slices.Clone(c.attempts) {
		if other != kept {
			other.close()
		}
	}
}

func (a *attempt) handleResponse(response *ledger.Response) {
	c := a.call
	switch {
	case a.isClosed:
	case response.Err == nil:
		if !c.isStreaming {
			c.isStreaming = true
			c.policy.RecordAnswer(c.plan, a.position, c.sim.Now()-a.startedAt)
		}
		if c.closeAttempts(a); !c.handle(response, nil) {
			c.finishCall()
		}
	case isTransient(response.Err.Code):
		a.failAttempt()
	default:
		c.finishCall()
		var err error = &load.Rejection{IsMissing: response.Err.Code == ledger.NotFound || response.Err.Code == ledger.Gone, Detail: response.Err.Detail}
		if response.Err.Code == ledger.PreconditionFailed {
			err = fmt.Errorf("%w: %w", errPreconditionFailed, err)
		}
		c.handle(nil, err)
	}
}

func isTransient(code ledger.Code) bool {
	return code == ledger.Unavailable || code == ledger.NotLeader || code == ledger.Overloaded
}

// failAttempt ends the attempt without a definite answer, and lets the call try the next gateway.
func (a *attempt) failAttempt() {
	if !a.isClosed {
		a.close()
		if c := a.call; c.isStreaming {
			c.policy.RecordBrokenStream(a.position)
			c.isStreaming, c.startedCount, c.plan = false, 0, c.policy.PlanRequest(c.sim.Now(), failoverDelay, c.uploadTime)
		}
		a.call.scheduleRetry()
	}
}

func (a *attempt) close() {
	isThis := func(other *attempt) bool { return other == a }
	a.isClosed = true
	a.call.attempts, a.process.attempts = slices.DeleteFunc(a.call.attempts, isThis), slices.DeleteFunc(a.process.attempts, isThis)
	if a.cancel != nil {
		a.scheduleCancel()
	}
}

func (a *attempt) scheduleCancel() {
	a.call.sim.scheduleAfter(0, func() { a.process.handleInput(a.cancel) })
}

func (p *process) breakAttempts(matches func(*attempt) bool) {
	for _, served := range slices.Clone(p.attempts) {
		if matches(served) {
			served.failAttempt()
		}
	}
}

// breakSilentStreams moves the streams away from a gateway that is still paused.
func (p *process) breakSilentStreams() {
	if p.node.hasMatchingFault(scenario.Action.PausesNode) {
		p.breakAttempts(func(served *attempt) bool { return served.call.isStreaming })
	}
}
