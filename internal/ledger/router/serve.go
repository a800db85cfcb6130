package router

import (
	"fmt"
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// maxServedCalls bounds the open calls of one peer.
const maxServedCalls = 1 << 17

// maxReplyBytes leaves room for the envelope in one link message.
const maxReplyBytes = link.MaxRelayMessageBytes - 1<<10

// maxPacedBytes is the queue of a link above which a watch that can wait sends nothing.
const maxPacedBytes = 16 << 10

// servedCall is an open call of another node.
type servedCall struct {
	cancel func()
	// isPaused means that the caller's reader is behind.
	isPaused bool
}

// handleCall serves the request of another node.
func (r *Router) handleCall(now monotonic.Time, caller *peer, envelope wire.Envelope) error {
	request, err := protocol.DecodeRequest(envelope.Body)
	if err != nil {
		return err
	}
	if len(caller.served) >= maxServedCalls || caller.served[envelope.Call] != nil {
		return fmt.Errorf("call %d is a duplicate or exceeds the limit of %d open calls", envelope.Call, maxServedCalls)
	}
	// Long listings yield to the replies that closures wait for.
	class := link.Safety
	if request.IsSenderWatch() && caller.link.Peer().Site != r.config.Self.Site {
		// Its pages can fill a WAN. Unlike Normal, this class has a delay window, which keeps the WAN's queue short.
		class = link.Promoted
	} else if request.IsListing() || request.IsSenderWatch() {
		class = link.Normal
	}
	served := &servedCall{}
	request.IsCallerBacklogged = func() bool { return served.isPaused || caller.link.QueuedBytes(class) > maxPacedBytes }
	id, isOpen, isOversized := envelope.Call, true, false
	respond := func(response *protocol.Response) {
		if isOversized {
			return
		}
		body := protocol.EncodeReply(request, response)
		if isOversized = len(body) > maxReplyBytes; isOversized {
			// The caller would close the link, and repeat the call on the next one.
			detail := fmt.Sprintf("the answer of site %s has %d bytes, more than the limit of %d", envelope.Site, len(body), maxReplyBytes)
			body = protocol.EncodeResponse(&protocol.Response{Err: &protocol.Error{Code: protocol.NoCapacity, Detail: detail}})
			_ = caller.handleCancel(envelope)
		}
		if !response.More {
			isOpen = false
			delete(caller.served, id)
		}
		if caller.link.QueuedBytes(class) > maxQueuedBytes {
			caller.link.Close(r.now, "replies are not being read")
			return
		}
		r.sendEnvelope(caller.link, class, wire.TypeReply, wire.Envelope{Call: id, Body: body})
	}
	certificate := caller.link.Peer()
	switch {
	case r.isForwarded(certificate, envelope.Site, request.Operation):
		served.cancel = r.Call(now, envelope.Site, &protocol.Request{Operation: request.Operation, TokenID: request.TokenID}, respond)
	case certificate.Role == identity.Gateway:
		served.cancel = r.serveRequest(now, envelope.Site, request, caller.link, respond)
	default:
		return fmt.Errorf("relay %s may only register devices and report feeds of site %s", certificate.Name, certificate.Site)
	}
	if isOversized {
		served.cancel()
	} else if isOpen {
		caller.served[id] = served
	}
	return nil
}

// isForwarded reports whether this node passes the caller's operation on to the leader of site. A relay that is not
// a gateway may only report on the devices and feeds of its own site. A gateway of another site may resolve targets here.
func (r *Router) isForwarded(caller *identity.Certificate, site string, operation protocol.Operation) bool {
	switch operation := operation.(type) {
	case *protocol.ReportResults:
		return caller.Role != identity.Gateway && operation.Site == caller.Site
	case *protocol.Resolve, *protocol.RosterCheck:
		return caller.Role == identity.Gateway && site == r.config.Self.Site && site != caller.Site
	case *protocol.FeedWitness:
		return caller.Role != identity.Gateway && site == caller.Site
	case *protocol.Register, *protocol.StartReport, *protocol.WatchClockChallenges, *protocol.PositionWitness, *protocol.ReportLostMembers,
		*protocol.ReportSiteWitnesses, *protocol.ReportOwnPositions, *protocol.ReportCertificates:
		return caller.Role != identity.Gateway && site == caller.Site
	default:
		return false
	}
}

func (p *peer) handleCancel(envelope wire.Envelope) error {
	if served := p.served[envelope.Call]; served != nil {
		delete(p.served, envelope.Call)
		served.cancel()
	}
	return nil
}

func (p *peer) cancelServed() {
	served := p.served
	p.served = nil
	for _, id := range slices.Sorted(maps.Keys(served)) {
		served[id].cancel()
	}
}

// serveRequest runs request on this node's replica. caller is nil for a call of this node.
func (r *Router) serveRequest(now monotonic.Time, site string, request *protocol.Request, caller *link.Link, respond func(*protocol.Response)) (cancel func()) {
	if request.IsSurvey() {
		query := request.Operation.(*protocol.HealthQuery)
		if query.Withdrawal != nil {
			return r.awaitWithdrawal(now, *query.Withdrawal, respond)
		}
		respond(r.answerSurvey(now, site, query))
		return func() {}
	}
	if _, isCharter := request.Operation.(*protocol.AcceptCharter); isCharter {
		return r.acceptCharter(now, site, request, respond)
	}
	if step, isTransfer := request.Operation.(*protocol.Transfer); isTransfer {
		r.serveTransfer(now, site, step, respond)
		return func() {}
	}
	if query, isLink := request.Operation.(*protocol.LinkQuery); isLink && query.IsForwarded {
		respond(&protocol.Response{Link: r.config.DescribeLink(now, site, query.Member)})
		return func() {}
	}
	hosted := r.findHosted(site)
	if hosted == nil || !hosted.replica.IsLeader() {
		return rejectRequest(respond, protocol.NotLeader, "", r.config.Self.Name+" does not lead the ledger of site "+site)
	}
	if needsGate(request.AsPublish()) {
		return hosted.serveAfterGate(now, request, respond, func(now monotonic.Time) func() { return r.serveAsLeader(now, site, hosted, request, caller, respond) })
	}
	return r.serveAsLeader(now, site, hosted, request, caller, respond)
}

func (r *Router) serveAsLeader(
	now monotonic.Time, site string, hosted *hostedLedger, request *protocol.Request, caller *link.Link, respond func(*protocol.Response),
) (cancel func()) {
	if err := hosted.replica.CheckDiskSpace(now, request); err != nil {
		return rejectRequest(respond, err.Code, err.Parameter, err.Detail)
	}
	if publish := request.AsPublish(); publish != nil {
		if publish.Size > protocol.MaxInlinePayload {
			if cancel := hosted.replica.RejectBeforeStaging(now, request, hosted.unaccepted.sumOtherBytes(now, publish.Digest), respond); cancel != nil {
				return cancel
			}
			respond = hosted.unaccepted.trackPublish(now, publish, respond)
		}
		remoteSites := hosted.replica.ListSitesToResolve(publish)
		if len(remoteSites) > 0 || publish.Size > protocol.MaxInlinePayload {
			return r.startPublication(now, hosted, request, remoteSites, caller, respond)
		}
	}
	switch operation := request.Operation.(type) {
	case *protocol.StoreVersion:
		return r.serveStoreVersion(now, hosted, request, operation, caller, respond)
	case *protocol.LinkQuery:
		return r.forwardLinkQuery(now, site, *operation, respond)
	case *protocol.VersionQuery:
		respond = r.addVersionData(operation, respond)
	}
	return hosted.replica.Submit(now, request, r.addObservedAddresses(site, request, respond))
}
