package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/hedge"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/ticket"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/load"
)

var silenceTimeout = hedge.ComputeSilenceTimeout(hedge.DefaultFailoverDelay)

var (
	errUnanswered         = errors.New("no gateway answered")
	errPreconditionFailed = errors.New("a precondition has failed")
)

// call is one request of a client, which fails over along its route. A slow attempt continues beside later ones.
type call struct {
	sim    *simulation
	copier *callCopier
	route  load.Route
	site   string
	// buildRequest returns a new request for each attempt, because the engine modifies it.
	buildRequest func() *protocol.Request
	// handle gets each response, or one error. It returns whether it expects another response.
	handle func(*protocol.Response, error) (keepGoing bool)
	// yieldToOverload, if not nil, is told of a refusal for overload that leaves no attempt open. If it returns true, the call ends.
	yieldToOverload func() bool
	// uploadTime is added to the time that an attempt may take.
	uploadTime time.Duration
	class      hedge.Class
	// earlierTicket is the latest ticket of site at the start of the call.
	earlierTicket ticket.Ticket

	policy   *hedge.Policy
	schedule *hedge.Call
	attempts []*attempt
	// timerCount identifies the timer that starts the next attempt.
	timerCount int
	// stream is the open attempt that has answered, or nil.
	stream *attempt
	isDone bool
}

// clientConnections is the clients' side of one gateway process.
type clientConnections struct {
	// attempts lists the API requests that the gateway is serving.
	attempts []*attempt
	isSilent bool
	// silenceGeneration identifies the timers of the current pause.
	silenceGeneration int
}

// attempt is a call at one gateway.
type attempt struct {
	call    *call
	process *process
	// position indexes the call's route.
	position  int
	startedAt time.Duration
	// cancel is nil until the gateway has passed the request to its engine.
	cancel        func()
	isClosed      bool
	responseCount int
}

func (c *call) startCall() {
	c.earlierTicket = c.copier.tickets[c.site]
	if c.sim.policies[c.route[0]] == nil {
		c.sim.policies[c.route[0]] = hedge.NewPolicy(len(c.route))
	}
	c.policy = c.sim.policies[c.route[0]]
	c.planAttempts()
	c.sim.scheduleAfter(hedge.DefaultRetryTimeout+c.uploadTime, func() {
		if !c.isDone && c.stream == nil {
			c.finishCall()
			c.handle(nil, errUnanswered)
		}
	})
}

func (c *call) planAttempts() {
	c.schedule = c.policy.StartCall(c.sim.Now(), hedge.Request{
		Class: c.class, FailoverDelay: hedge.DefaultFailoverDelay, WorkTime: c.uploadTime, DrawDuration: c.sim.drawDuration,
		IsSilent: func(position int) bool {
			gateway := c.sim.nodes[c.route[position]].process
			return gateway != nil && gateway.isSilent
		},
	})
	c.scheduleAttempt(0)
}

func (c *call) scheduleAttempt(delay time.Duration) {
	c.timerCount++
	timer := c.timerCount
	c.sim.scheduleAfter(delay, func() {
		if timer != c.timerCount || c.isDone {
			return
		}
		position, isStarted, delay := c.schedule.StartNextAttempt(c.sim.Now())
		c.scheduleAttempt(delay)
		if isStarted {
			c.startAttempt(position)
		}
	})
}

func (c *call) recordFailure(position int, failure hedge.Failure) {
	c.schedule.RecordFailure(c.sim.Now(), position, failure)
	c.scheduleAttempt(0)
}

func (c *call) startAttempt(position int) {
	gateway := c.sim.nodes[c.route[position]].process
	if gateway == nil {
		c.recordFailure(position, hedge.Failure{IsUnreachable: true})
		return
	}
	started := &attempt{call: c, process: gateway, position: position, startedAt: c.sim.Now()}
	c.attempts, gateway.attempts = append(c.attempts, started), append(gateway.attempts, started)
	c.sim.scheduleAfter(attemptTimeout+4*c.uploadTime, func() {
		if c.stream != started {
			started.failAttempt(hedge.Failure{RetryAfter: retryAfter})
		}
	})
	// A paused gateway reads the request when it resumes, even if the client has left by then.
	gateway.handleInput(func() {
		started.cancel = gateway.engine.Call(gateway.getTime(), c.site, c.buildRequest(), func(response *protocol.Response) {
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

// closeAttempts also cancels the timer of the next attempt.
func (c *call) closeAttempts(kept *attempt) {
	c.timerCount++
	for _, other := range slices.Clone(c.attempts) {
		if other != kept {
			other.close()
		}
	}
}

func (a *attempt) handleResponse(response *protocol.Response) {
	c := a.call
	switch {
	case a.isClosed:
	case response.Err == nil:
		if c.stream != a {
			c.stream = a
			c.schedule.RecordAnswer(a.position, c.sim.Now()-a.startedAt)
		}
		a.responseCount++
		c.scheduleCopy(response)
		c.closeAttempts(a)
		if !c.handle(response, nil) {
			c.finishCall()
		}
	case response.Err.Code == protocol.Overloaded && len(c.attempts) == 1 && c.yieldToOverload != nil && c.yieldToOverload():
		c.finishCall()
	case isTransient(response.Err.Code):
		a.failAttempt(hedge.Failure{RetryAfter: retryAfter, IsOverload: response.Err.Code == protocol.Overloaded, IsSiteWide: response.Err.Parameter == "priority"})
	default:
		c.finishCall()
		var err error = &load.Rejection{
			IsMissing: response.Err.Code == protocol.NotFound || response.Err.Code == protocol.Gone, Detail: response.Err.Detail,
			IsTicketRefused: response.Err.Parameter == protocol.TicketParameter,
		}
		if response.Err.Code == protocol.PreconditionFailed {
			err = fmt.Errorf("%w: %w", errPreconditionFailed, err)
		}
		c.handle(nil, err)
	}
}

// classifyRequest returns the class that the real client gives to the HTTP request.
func classifyRequest(request *protocol.Request) hedge.Class {
	switch operation := request.Operation.(type) {
	case *protocol.Publish:
		if operation.Priority != message.Safety {
			return hedge.Background
		}
	case *protocol.ClearanceQuery:
		if !operation.Watch {
			return hedge.Query
		}
	case *protocol.StatusQuery, *protocol.PeersQuery, *protocol.HealthQuery, *protocol.TicketQuery:
		return hedge.Query
	}
	return hedge.Urgent
}

func isTransient(code protocol.Code) bool {
	return code == protocol.Unavailable || code == protocol.NotLeader || code == protocol.Overloaded
}

// failAttempt ends the attempt without a definite answer, and lets the call try the next gateway.
func (a *attempt) failAttempt(failure hedge.Failure) {
	switch c := a.call; {
	case a.isClosed:
	case c.stream == a:
		c.stream = nil
		c.closeAttempts(nil)
		c.policy.RecordBrokenStream(a.position)
		c.planAttempts()
	default:
		a.close()
		c.recordFailure(a.position, failure)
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
			served.failAttempt(hedge.Failure{})
		}
	}
}

func (a *attempt) isStream() bool { return a.call.stream == a }

// scheduleSilence imitates what the clients' connections to a gateway do while a pause that starts now lasts.
func (p *process) scheduleSilence() {
	p.silenceGeneration++
	silenceGeneration := p.silenceGeneration
	scheduleInPause := func(delay time.Duration, run func()) {
		p.node.sim.scheduleAfter(delay, func() {
			if p.silenceGeneration == silenceGeneration {
				run()
			}
		})
	}
	scheduleInPause(silenceTimeout, func() {
		p.isSilent = true
		for _, served := range p.attempts {
			if served.isStream() && len(served.call.attempts) == 1 {
				served.call.planAttempts()
				served.call.schedule.ExcludeSilentGateway(served.position)
			}
		}
	})
	scheduleInPause(connectionTimeout, func() {
		p.isSilent = false
		p.breakAttempts((*attempt).isStream)
	})
}

// endSilence abandons the replacements of the gateway's streams.
func (p *process) endSilence() {
	p.silenceGeneration++
	p.isSilent = false
	for _, served := range slices.Clone(p.attempts) {
		if served.isStream() {
			served.call.closeAttempts(served)
		}
	}
}
