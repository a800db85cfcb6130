package ledger

import (
	"context"
	"log/slog"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/audit"
)

// call is a request in progress.
type call struct {
	// respond is nil once the call has ended or is cancelled.
	respond func(*Response)
	// release, if set, unregisters a watch.
	release func()
}

func (c *call) isActive() bool { return c.respond != nil }

func (c *call) sendResponse(response *Response) {
	respond := c.respond
	if !response.More {
		c.cancelCall()
	}
	if respond != nil {
		respond(response)
	}
}

func (c *call) sendError(err *Error) { c.sendResponse(&Response{Err: err}) }

func (c *call) cancelCall() {
	release := c.release
	c.respond, c.release = nil, nil
	if release != nil {
		release()
	}
}

// Submit starts request, which it does not modify. It calls respond, possibly before it
// returns, until a response has More unset or cancel is called. Cancelling does not undo a mutation.
func (r *Replica) Submit(now monotonic.Time, request *Request, respond func(*Response)) (cancel func()) {
	c := &call{respond: respond}
	if err := r.submitRequest(now, request, c); err != nil {
		c.sendError(err)
	}
	return c.cancelCall
}

func (r *Replica) submitRequest(now monotonic.Time, request *Request, c *call) *Error {
	switch request.Operation.(type) {
	case nil:
		return newUnsupportedError()
	case *AcceptCharter, *AuditQuery:
		// Any voter serves these.
	default:
		if !r.IsLeader() {
			return r.newNotLeaderError()
		}
		r.leadership.appliedFacts.noteRequest(now, request, c)
	}
	if err := r.state.checkToken(request.TokenID); err != nil {
		return err
	}
	prepared, err := prepareRequest(request, r.config.Site, &r.config.Limits)
	s := submission{Replica: r, now: now, request: prepared, call: c}
	switch {
	case err == nil:
		return s.submitOperation()
	case r.isRejectedByOwnLimits(prepared):
		return r.proposeCommand(now, &command{Request: prepared, Rejection: err}, s.makeResultHandler(nil))
	default:
		return err
	}
}

// submission is a valid request that has reached a replica at the time now.
type submission struct {
	*Replica
	now monotonic.Time
	// request is a copy if it is a mutation, so that the leader can complete it.
	request *Request
	call    *call
}

// responseWriter fills in the fields of response that belong to an operation.
type responseWriter func(now monotonic.Time, response *Response)

// proposeRequest commits the request and answers the call. complete may be nil.
func (s submission) proposeRequest(complete responseWriter) *Error {
	return s.proposeCommand(s.now, &command{Request: s.request}, s.makeResultHandler(complete))
}

func (s submission) makeResultHandler(complete responseWriter) func(monotonic.Time, result) {
	return func(now monotonic.Time, outcome result) {
		response := s.describeResult(outcome)
		if outcome.err == nil && complete != nil {
			complete(now, response)
		}
		if outcome.event != nil {
			s.logChange(outcome.event, response)
		}
		s.call.sendResponse(response)
	}
}

// answerQuery answers the call from a linearizable read.
func (s submission) answerQuery(answer responseWriter) *Error {
	return s.readState(func(now monotonic.Time) { s.sendAnswer(now, answer) })
}

func (s submission) sendAnswer(now monotonic.Time, answer responseWriter) {
	response := &Response{Ticket: s.state.issueTicket(s.clock.getUpper(now))}
	answer(now, response)
	s.call.sendResponse(response)
}

// readState is readLinearizably for a call that may be cancelled meanwhile. A failure goes to the call, so it returns nil.
func (s submission) readState(read func(now monotonic.Time)) *Error {
	s.readLinearizably(s.now, s.call.sendError, func(now monotonic.Time) {
		if s.call.isActive() {
			read(now)
		}
	})
	return nil
}

// readLinearizably calls read once the state holds everything that was committed before now.
func (r *Replica) readLinearizably(now monotonic.Time, fail func(*Error), read func(now monotonic.Time)) {
	lead := r.leadership
	r.hasNewWork = true
	r.group.Read(now, func(now monotonic.Time, err error) {
		switch {
		case err != nil:
			fail(r.convertGroupError(err))
		case r.leadership != lead:
			fail(r.newNotLeaderError())
		default:
			read(now)
		}
	})
}

func (r *Replica) describeResult(outcome result) *Response {
	if outcome.err != nil && (outcome.err.Code == NotLeader || outcome.err.Code == Unavailable) {
		return &Response{Err: outcome.err}
	}
	response := &Response{Ticket: r.state.issueTicket(r.state.Stamp.Upper)}
	if outcome.err != nil {
		response.Err, response.IsRecorded = outcome.err, outcome.err.Code != TicketRequired
		return response
	}
	response.Registered = outcome.registered
	if outcome.entry != nil {
		response.Status = r.state.getStatus(outcome.entry)
		response.Status.Replayed = outcome.isReplay
	}
	return response
}

// logChange logs who changed the membership, ended a retention or overrode a clearance.
func (r *Replica) logChange(event *audit.Event, response *Response) {
	level, attributes := slog.LevelInfo, []slog.Attr{slog.String("caller", event.Caller), slog.String("detail", event.Detail)}
	if response.Member != nil {
		attributes = append(attributes, slog.String("name", response.Member.Name))
	}
	if response.Status != nil {
		attributes = append(attributes, slog.String("id", response.Status.ID.String()))
	}
	if event.Kind == audit.KindImmobilize {
		level, attributes = slog.LevelWarn, append(attributes, slog.Duration("duration", event.Duration))
	}
	r.config.Logger.LogAttrs(context.Background(), level, "audit: "+event.Kind.String(), attributes...)
}

// submitOperation starts the operation on the leader. The caller gets the error, if there is one.
func (s submission) submitOperation() *Error { //nolint:gocyclo // One case for each operation.
	switch operation := s.request.Operation.(type) {
	case *Publish:
		return s.submitPublish(operation)
	case *Expire, *DeclareZones, *AddSite, *RevokeToken, *Resume,
		*RestoreRemovals, *SetSettings, *BindSite, *CancelCall:
		return s.proposeRequest(nil)
	case *Register:
		return s.submitRegister(operation)
	case *SetPositions:
		return s.submitSetPositions(operation)
	case *Immobilize:
		return s.proposeMemberChange(operation.Name)
	case *SetLabels:
		return s.proposeMemberChange(operation.Name)
	case *Enroll:
		return s.submitEnroll(operation)
	case *Remove:
		return s.submitRemove(operation)
	case *SetVoters:
		return s.submitSetVoters(operation)
	case *Resolve:
		return s.submitResolve(operation)
	case *StatusQuery:
		return s.submitStatusQuery(operation)
	case *ListQuery:
		return s.submitListQuery(operation)
	case *PeersQuery:
		return s.submitPeersQuery(operation)
	case *EventsQuery:
		return s.startMessageWatch()
	case *ClearanceQuery:
		return s.submitClearanceQuery(operation)
	case *MembersQuery:
		return s.submitMembersQuery(operation)
	case *HealthQuery:
		return s.submitHealthQuery(operation)
	case *FeedWitness:
		return s.checkWitnessedFeed(operation)
	case *AuditQuery:
		return s.submitAuditQuery(operation)
	case *Ping:
		return s.submitPing()
	case *PositionWitness:
		return s.submitPositionWitness(operation)
	case *ExcludeVoter:
		return s.submitExcludeVoter(operation)
	case *AcceptCharter:
		return s.submitAcceptCharter(operation)
	case *SupersededLog:
		return s.submitSupersededLog(operation)
	case *ReportLostMembers:
		return s.submitReportLostMembers(operation)
	case *CloseZone:
		return s.submitCloseZone()
	case *ReleaseZone:
		return s.proposeZoneChange(nil)
	case *ZonesQuery:
		return s.submitZonesQuery(operation)
	case *TicketQuery:
		return s.submitTicketQuery()
	case *EnrollBatch:
		return s.submitEnrollBatch(operation)
	case *RecordConnections:
		return s.submitRecordConnections()
	case *ConfirmOriginal:
		return s.proposeMemberChange(operation.Name)
	case *BindMachine:
		return s.proposeMemberChange(operation.Name)
	case *StartReport:
		return s.submitStartReport(operation)
	default: // The router carries out BeginHistory and Transfer.
		return newUnsupportedError()
	}
}
