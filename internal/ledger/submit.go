package ledger

import (
	"context"
	"log/slog"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// Submit starts request, which it does not modify. It calls respond, possibly before it
// returns, until a response has More unset or cancel is called. Cancelling does not undo a mutation.
func (r *Replica) Submit(now monotonic.Time, request *protocol.Request, respond func(*protocol.Response)) (cancel func()) {
	c := &protocol.Call{Respond: respond}
	if err := r.submitRequest(now, request, c); err != nil {
		c.SendError(err)
	}
	return c.CancelCall
}

func (r *Replica) submitRequest(now monotonic.Time, request *protocol.Request, c *protocol.Call) *protocol.Error {
	switch request.Operation.(type) {
	case nil:
		return fsm.NewUnsupportedError()
	case *protocol.AcceptCharter, *protocol.AuditQuery:
		// Any voter serves these.
	default:
		if !r.IsLeader() {
			return r.newNotLeaderError()
		}
		r.leadership.appliedFacts.noteRequest(now, request, c)
	}
	if err := r.state.CheckToken(request.TokenID); err != nil {
		return err
	}
	prepared, err := protocol.PrepareRequest(request, r.config.Site, &r.config.Limits)
	s := submission{Replica: r, now: now, request: prepared, call: c}
	switch {
	case err == nil:
		return s.submitOperation()
	case prepared.IsValidUnderHighestLimits(r.config.Site):
		// A leader with other limits could accept a delayed copy, or may have accepted an earlier one, so the rejection must pass through the log.
		return r.proposeCommand(now, &fsm.Command{Request: prepared, Rejection: err}, s.makeResultHandler(nil))
	default:
		return err
	}
}

// submission is a valid request that has reached a replica at the time now.
type submission struct {
	*Replica
	now monotonic.Time
	// request is a copy if it is a mutation, so that the leader can complete it.
	request *protocol.Request
	call    *protocol.Call
}

// responseWriter fills in the fields of response that belong to an operation.
type responseWriter func(now monotonic.Time, response *protocol.Response)

// proposeRequest commits the request and answers the call. complete may be nil.
func (s submission) proposeRequest(complete responseWriter) *protocol.Error {
	return s.proposeCommand(s.now, &fsm.Command{Request: s.request}, s.makeResultHandler(complete))
}

func (s submission) makeResultHandler(complete responseWriter) func(monotonic.Time, fsm.Result) {
	return func(now monotonic.Time, outcome fsm.Result) {
		response := s.describeResult(outcome)
		if outcome.Err == nil && complete != nil {
			complete(now, response)
		}
		if outcome.Event != nil {
			s.logChange(outcome.Event, response)
		}
		s.call.SendResponse(response)
	}
}

// answerQuery answers the call from a linearizable read.
func (s submission) answerQuery(answer responseWriter) *protocol.Error {
	send := func(now monotonic.Time) { s.sendAnswer(now, answer) }
	if !s.state.IsLongListing(s.request) {
		return s.readState(send)
	}
	return s.readState(func(now monotonic.Time) { s.leadership.reads.EnqueueRequest(now, s.request.Operation, s.call, send) })
}

func (s submission) sendAnswer(now monotonic.Time, answer responseWriter) {
	response := &protocol.Response{Ticket: s.state.IssueTicket(s.clock.GetUpper(now))}
	answer(now, response)
	s.call.SendResponse(response)
}

// readState is readLinearizably for a call that may be cancelled meanwhile. A failure goes to the call, so it returns nil.
func (s submission) readState(read func(now monotonic.Time)) *protocol.Error {
	s.readLinearizably(s.now, s.call.SendError, func(now monotonic.Time) {
		if s.call.IsActive() {
			read(now)
		}
	})
	return nil
}

// readLinearizably calls read once the state holds everything that was committed before now.
func (r *Replica) readLinearizably(now monotonic.Time, fail func(*protocol.Error), read func(now monotonic.Time)) {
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

func (r *Replica) describeResult(outcome fsm.Result) *protocol.Response {
	if outcome.Err != nil && (outcome.Err.Code == protocol.NotLeader || outcome.Err.Code == protocol.Unavailable) {
		return &protocol.Response{Err: outcome.Err}
	}
	response := &protocol.Response{Ticket: r.state.IssueTicket(r.state.Stamp.Upper)}
	if outcome.Err != nil {
		response.Err, response.IsRecorded = outcome.Err, outcome.Err.Code != protocol.TicketRequired
		return response
	}
	response.Registered, response.Refusals = outcome.Registered, outcome.Refusals
	if outcome.Entry != nil {
		response.Status = r.state.GetStatus(outcome.Entry)
		response.Status.Replayed = outcome.IsReplay
	}
	return response
}

// logChange logs who changed the membership, ended a retention or overrode a clearance.
func (r *Replica) logChange(event *audit.Event, response *protocol.Response) {
	level, attributes := slog.LevelInfo, []slog.Attr{slog.String("caller", event.Caller), slog.String("detail", event.Detail)}
	if response.Member != nil {
		attributes = append(attributes, slog.String("name", response.Member.Name))
	}
	if response.Status != nil {
		attributes = append(attributes, slog.String("id", response.Status.ID.String()))
	}
	switch event.Kind {
	case audit.KindImmobilize:
		level, attributes = slog.LevelWarn, append(attributes, slog.Duration("duration", event.Duration))
	case audit.KindPark:
		level, attributes = slog.LevelWarn, append(attributes, slog.String("state", event.State))
	default:
	}
	r.config.Logger.LogAttrs(context.Background(), level, "audit: "+event.Kind.String(), attributes...)
}

// submitOperation starts the operation on the leader. The caller gets the error, if there is one.
func (s submission) submitOperation() *protocol.Error { //nolint:gocyclo // One case for each operation.
	switch operation := s.request.Operation.(type) {
	case *protocol.Publish:
		return s.submitPublish(operation)
	case *protocol.Expire, *protocol.DeclareZones, *protocol.AddSite, *protocol.RevokeToken, *protocol.Resume,
		*protocol.RestoreRemovals, *protocol.SetSettings, *protocol.BindSite, *protocol.CancelCall:
		return s.proposeRequest(nil)
	case *protocol.ReportResults:
		return s.submitReportResults(operation)
	case *protocol.Register:
		return s.submitRegister(operation)
	case *protocol.ReportOwnPositions:
		return s.submitOwnPositions(operation)
	case *protocol.SetPositions:
		return s.submitSetPositions(operation)
	case *protocol.Park:
		return s.proposeMemberChange(operation.Name)
	case *protocol.Unpark:
		return s.proposeMemberChange(operation.Name)
	case *protocol.Immobilize:
		return s.proposeMemberChange(operation.Name)
	case *protocol.SetLabels:
		return s.enqueueMemberChange(s.makeMemberWriter(operation.Name))
	case *protocol.Enroll:
		return s.submitEnroll(operation)
	case *protocol.Remove:
		return s.submitRemove(operation)
	case *protocol.SetVoters:
		return s.submitSetVoters(operation)
	case *protocol.Resolve:
		return s.submitResolve(operation)
	case *protocol.RosterCheck:
		return s.submitRosterCheck(operation)
	case *protocol.StatusQuery:
		return s.submitStatusQuery(operation)
	case *protocol.ListQuery:
		return s.submitListQuery(operation)
	case *protocol.PendingQuery:
		return s.submitPendingQuery(operation)
	case *protocol.PeersQuery:
		return s.submitPeersQuery(operation)
	case *protocol.EventsQuery:
		return s.startMessageWatch()
	case *protocol.ClearanceQuery:
		return s.submitClearanceQuery(operation)
	case *protocol.MembersQuery:
		return s.submitMembersQuery(operation)
	case *protocol.HealthQuery:
		return s.submitHealthQuery(operation)
	case *protocol.FeedWitness:
		return s.checkWitnessedFeed(operation)
	case *protocol.AuditQuery:
		return s.submitAuditQuery(operation)
	case *protocol.Ping:
		return s.submitPing()
	case *protocol.PositionWitness:
		return s.submitPositionWitness(operation)
	case *protocol.ExcludeVoter:
		return s.submitExcludeVoter(operation)
	case *protocol.AcceptCharter:
		return s.submitAcceptCharter(operation)
	case *protocol.SupersededLog:
		return s.submitSupersededLog(operation)
	case *protocol.ReportSiteWitnesses:
		return s.submitReportSiteWitnesses(operation)
	case *protocol.ReportLostMembers:
		return s.submitReportLostMembers(operation)
	case *protocol.CloseZone:
		return s.submitCloseZone()
	case *protocol.ReleaseZone:
		return s.proposeZoneChange(nil)
	case *protocol.ZonesQuery:
		return s.submitZonesQuery(operation)
	case *protocol.TicketQuery:
		return s.submitTicketQuery()
	case *protocol.EnrollBatch:
		return s.submitEnrollBatch(operation)
	case *protocol.RecordConnections:
		return s.submitRecordConnections()
	case *protocol.ConfirmOriginal:
		return s.proposeMemberChange(operation.Name)
	case *protocol.BindMachine:
		return s.proposeMemberChange(operation.Name)
	case *protocol.WatchClockChallenges:
		return s.submitWatchClockChallenges()
	case *protocol.StartReport:
		return s.submitStartReport(operation)
	case protocol.IdentityChange, *protocol.CertificatesQuery:
		return s.submitIdentityOperation()
	case protocol.ArtifactChange, *protocol.StoreVersion, *protocol.InstallPlan, *protocol.PlansQuery, *protocol.ArtifactsQuery,
		*protocol.ArtifactPeersQuery, *protocol.VersionQuery:
		return s.submitArtifactOperation()
	default: // The router carries out BeginHistory, Transfer and LinkQuery.
		return fsm.NewUnsupportedError()
	}
}
