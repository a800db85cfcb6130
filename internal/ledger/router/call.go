package router

import (
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/payload"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// call is a request of this node. It is issued again, as a new attempt, whenever the leader changes.
type call struct {
	id      uint64
	route   *route
	request protocol.Request
	respond func(*protocol.Response)
	// blob holds a large payload until the leader has pulled it.
	blob *payload.Blob

	// leader received the current attempt. It is zero while the call waits for a leader.
	leader  Leader
	attempt uint64
	// pausedAttempt equals attempt while the leader has been asked to send no pages.
	pausedAttempt uint64
	// isRepeated means that an earlier attempt may have taken effect.
	isRepeated bool
	// isRejected means that the response was an error, so that no message will refer to blob.
	isRejected bool
	// abort cancels the current attempt.
	abort func()
}

// isStream is false for a clearance watch, whose heartbeats already expose a silence.
func (c *call) isStream() bool { return c.request.IsMessageWatch() }

// Call sends request to the leader of site until it is answered or cancelled.
// The responses never have the code NotLeader. A stream of states ends with
// Unavailable when no leader is reachable, or when its replies lag by health.StreamTimeout.
func (r *Router) Call(now monotonic.Time, site string, request *protocol.Request, respond func(*protocol.Response)) (cancel func()) {
	r.now = now
	// Only a gateway knows other sites, so a relay addresses results to its own, and the first gateway on their way to the sender's.
	if report, isReport := request.Operation.(*protocol.ReportResults); isReport && len(report.Results) > 0 && r.config.Self.Role == identity.Gateway {
		site = report.Results[0].ID.Sender.Site()
	}
	if r.config.Directory.Get(site) == nil {
		return rejectRequest(respond, protocol.NotFound, "site", fmt.Sprintf("site %q does not exist", site))
	}
	if command, isBeginning := request.Operation.(*protocol.BeginHistory); isBeginning {
		return r.beginHistory(now, site, request.Caller, command, respond)
	}
	if step, isTransfer := request.Operation.(*protocol.Transfer); isTransfer {
		return r.forwardTransfer(now, site, step, respond)
	}
	if query, isHealth := request.Operation.(*protocol.HealthQuery); isHealth && query.IsSurvey && query.Withdrawal != nil {
		return r.surveyWithdrawal(now, site, query, respond)
	}
	respond = r.addObservedAddresses(site, request, respond)
	if request.IsSurvey() {
		return r.startSurvey(now, site, respond)
	}
	// An audit query needs no leader, so a voter can export while the ledger has no quorum.
	_, isAudit := request.Operation.(*protocol.AuditQuery)
	if replica := r.FindReplica(site); isAudit && replica != nil && slices.Contains(replica.Voters(), r.config.Self.Name) {
		return replica.Submit(now, request, respond)
	}
	if len(request.GetContent().Data) > writeSliceBytes {
		return r.startPayloadWrite(site, request, respond)
	}
	return r.startCall(now, site, request, respond)
}

func (r *Router) startCall(now monotonic.Time, site string, request *protocol.Request, respond func(*protocol.Response)) (cancel func()) {
	r.lastID++
	newCall := &call{id: r.lastID, route: r.getRoute(now, site), request: *request, respond: respond, abort: func() {}}
	if newCall.request.Nonce == 0 {
		newCall.request.Nonce = r.config.Random.Uint64()
	}
	if err := r.storeLargePayload(newCall); err != nil {
		return r.rejectUnstoredPayload(respond, err)
	}
	newCall.route.calls[newCall.id] = newCall
	if newCall.isStream() {
		newCall.route.streamCount++
	}
	if newCall.route.leader != (Leader{}) {
		r.dispatchCall(now, newCall, newCall.route.leader)
	} else if _, isResolve := request.Operation.(*protocol.Resolve); isResolve && site != r.config.Self.Site {
		r.dispatchThroughNeighbor(now, newCall)
	}
	return func() {
		if r.finishCall(newCall) {
			newCall.abort()
		}
	}
}

func rejectRequest(respond func(*protocol.Response), code protocol.Code, parameter, detail string) (cancel func()) {
	respond(&protocol.Response{Err: &protocol.Error{Code: code, Parameter: parameter, Detail: detail}})
	return func() {}
}

// storeLargePayload moves a payload that does not fit a ledger entry from the request to the payload store.
func (r *Router) storeLargePayload(newCall *call) error {
	content := newCall.request.GetContent()
	if len(content.Data) <= protocol.MaxInlinePayload {
		return nil
	}
	payloads := r.config.Payloads
	if err := payloads.Store().Err(); err != nil {
		return err
	}
	newCall.blob = payloads.Store().Retain(content.Digest, content.Size)
	newCall.blob.WriteVerified(content.Data)
	payloads.NotifyWrite(newCall.blob)
	newCall.request.Operation = protocol.OmitContentData(newCall.request.Operation)
	return nil
}

// finishCall ends a call and reports whether it was still open.
func (r *Router) finishCall(endedCall *call) bool {
	if endedCall.route.calls[endedCall.id] == nil {
		return false
	}
	delete(endedCall.route.calls, endedCall.id)
	if endedCall.isStream() {
		endedCall.route.streamCount--
	}
	delete(r.outgoing, endedCall.attempt)
	endedCall.attempt = 0
	switch {
	case endedCall.blob == nil:
	case endedCall.isRejected:
		r.config.Payloads.Delete(endedCall.blob.Digest())
	default:
		r.config.Payloads.Release(r.now, endedCall.blob.Digest())
	}
	return true
}

// dispatchThroughNeighbor saves a remote closure the two round trips in which its route finds the
// leader. A leader has a link to a gateway of each other site, which subscribes to its feed.
func (r *Router) dispatchThroughNeighbor(now monotonic.Time, pendingCall *call) {
	for _, neighbor := range r.peers {
		if certificate := neighbor.link.Peer(); certificate.Site == pendingCall.route.site && certificate.Role == identity.Gateway && neighbor.link.IsResponsive() {
			r.dispatchCall(now, pendingCall, Leader{Link: neighbor.link})
			return
		}
	}
}

func (r *Router) dispatchCall(now monotonic.Time, pendingCall *call, leader Leader) {
	pendingCall.abort()
	delete(r.outgoing, pendingCall.attempt)
	r.lastID++
	attempt, site := r.lastID, pendingCall.route.site
	pendingCall.attempt, pendingCall.leader, pendingCall.isRepeated = attempt, leader, pendingCall.attempt != 0
	if leader.Replica != nil {
		pendingCall.abort = r.serveRequest(now, site, &pendingCall.request, nil, func(response *protocol.Response) {
			r.handleResponse(pendingCall, attempt, response)
		})
		return
	}
	r.outgoing[attempt] = pendingCall
	r.sendEnvelope(leader.Link, link.Control, wire.TypeCall, wire.Envelope{Site: site, Call: attempt, Body: protocol.EncodeRequest(&pendingCall.request)})
	pendingCall.abort = func() {
		leader.Link.SendQuietly(link.Control, wire.Envelope{Call: attempt}.AppendPrefix(nil, wire.TypeCancel))
	}
}

func (r *Router) handleReply(from *link.Link, reply wire.Envelope) error {
	pendingCall := r.outgoing[reply.Call]
	if pendingCall == nil {
		return r.handlePollReply(from, reply)
	}
	if pendingCall.leader.Link != from {
		return nil
	}
	response, err := protocol.DecodeResponse(reply.Body)
	if err == nil {
		r.pauseIfBacklogged(pendingCall, response)
		r.handleResponse(pendingCall, reply.Call, response)
	}
	return err
}

func (r *Router) handleResponse(pendingCall *call, attempt uint64, response *protocol.Response) {
	if pendingCall.attempt != attempt {
		return
	}
	if response.Err != nil && response.Err.Code == protocol.NotLeader {
		pendingCall.leader, pendingCall.route.needsDispatch = Leader{}, true
		return
	}
	if response.Err != nil && response.Err.Code == protocol.Overloaded && pendingCall.isRepeated {
		// Overloaded would tell the caller that nothing has changed.
		response = &protocol.Response{Err: &protocol.Error{Code: protocol.Unavailable, Detail: response.Err.Detail}}
	}
	if !response.More {
		pendingCall.isRejected = response.Err != nil
		r.finishCall(pendingCall)
	}
	pendingCall.respond(response)
}
