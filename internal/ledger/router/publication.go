package router

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/admission"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// publication prepares a publish, or a version of an artifact, on the leader. Before the ledger orders it, the other
// sites that answer in time evaluate zone selectors on their current positions, and
// a large payload must be on the disks of a majority of voters (promise P6).
type publication struct {
	hosted  *hostedLedger
	request protocol.Request
	respond func(*protocol.Response)
	caller  *link.Link

	unresolvedSites []string
	startedAt       monotonic.Time
	cancels         []func()

	// confirmations is by voter.
	confirmations map[string]confirmation
	stagePriority message.Priority
	nextStageAt   monotonic.Time
	isFinished    bool
}

// confirmation is a voter's statement that a payload is durable.
type confirmation struct {
	// link carried it, or is nil for this node. A voter whose link has closed may have lost its disk.
	link       *link.Link
	receivedAt monotonic.Time
}

func (r *Router) startPublication(now monotonic.Time, hosted *hostedLedger, request *protocol.Request, remoteSites []string,
	caller *link.Link, respond func(*protocol.Response),
) (cancel func()) {
	started := &publication{
		hosted: hosted, request: *request, respond: respond, caller: caller, confirmations: map[string]confirmation{},
		unresolvedSites: slices.Clone(remoteSites), startedAt: now, stagePriority: request.GetContent().Priority,
	}
	publish := request.AsPublish()
	if publish != nil {
		started.request.Operation, started.stagePriority = new(*publish), hosted.chooseStagePriority(publish)
	}
	r.publications = append(r.publications, started)
	for _, site := range remoteSites {
		resolve := &protocol.Request{Operation: hosted.replica.NewResolve(site, publish.To, publish.Require)}
		started.cancels = append(started.cancels, r.Call(now, site, resolve, func(response *protocol.Response) {
			started.handleResolved(site, response)
			r.needsAdvance = true
		}))
	}
	r.needsAdvance = true
	return started.cancel
}

// chooseStagePriority raises a bulk payload whose sender also sends safety messages, because the next of those will wait for it.
func (h *hostedLedger) chooseStagePriority(publish *protocol.Publish) message.Priority {
	local := h.replica.Feed(h.site)
	if publish.Priority == message.Bulk && local != nil && local.HasRecentSafetyMessage(publish.Sender) {
		return message.Safety
	}
	return publish.Priority
}

func (p *publication) handleResolved(site string, response *protocol.Response) {
	p.unresolvedSites = slices.DeleteFunc(p.unresolvedSites, func(other string) bool { return other == site })
	if publish := p.request.AsPublish(); response.Resolved != nil {
		publish.AddAnswer(*response.Resolved)
		if replica := p.hosted.replica; !response.Resolved.NamedMembers.IsEmpty() && len(p.unresolvedSites) > 0 && replica.IsLeader() {
			// Some sites were asked only because this one might have transferred a named member.
			needed := replica.ListSitesToResolve(publish)
			p.unresolvedSites = slices.DeleteFunc(p.unresolvedSites, func(other string) bool { return !slices.Contains(needed, other) })
		}
	}
}

func (p *publication) cancel() {
	p.isFinished = true
	for _, cancel := range p.cancels {
		cancel()
	}
	p.cancels = nil
}

func (r *Router) handleStaged(now monotonic.Time, voter string, from *link.Link, staged wire.Stage) {
	for _, waiting := range r.publications {
		if waiting.hosted.site == staged.Site && waiting.request.GetContent().Digest == staged.Digest {
			waiting.confirmations[voter] = confirmation{link: from, receivedAt: now}
		}
	}
}

func (r *Router) advancePublications(now monotonic.Time) {
	for _, waiting := range r.publications {
		if !waiting.isFinished {
			r.advancePublication(now, waiting)
		}
	}
	r.publications = slices.DeleteFunc(r.publications, func(pendingPublish *publication) bool { return pendingPublish.isFinished })
}

func (r *Router) advancePublication(now monotonic.Time, pendingPublish *publication) {
	replica := pendingPublish.hosted.replica
	if !replica.IsLeader() {
		pendingPublish.cancel()
		rejectRequest(pendingPublish.respond, protocol.NotLeader, "", "leadership changed before the publish was ordered")
		return
	}
	if err := replica.CheckDiskSpace(now, &pendingPublish.request); err != nil {
		pendingPublish.cancel()
		rejectRequest(pendingPublish.respond, err.Code, err.Parameter, err.Detail)
		return
	}
	r.checkResolveTimeouts(now, pendingPublish)
	if now.Sub(pendingPublish.startedAt) < admission.MaxQueueingDelay && replica.MustDelayStaging(now, &pendingPublish.request) {
		return
	}
	if r.stageOnMajority(now, pendingPublish) && len(pendingPublish.unresolvedSites) == 0 {
		pendingPublish.cancel()
		pendingPublish.cancels = []func(){replica.Submit(now, &pendingPublish.request, pendingPublish.respond)}
	}
}

func (r *Router) checkResolveTimeouts(now monotonic.Time, pendingPublish *publication) {
	replica, elapsed := pendingPublish.hosted.replica, now.Sub(pendingPublish.startedAt)
	if elapsed < resolveTimeout {
		return
	}
	pendingPublish.unresolvedSites = slices.DeleteFunc(pendingPublish.unresolvedSites, func(site string) bool {
		isSilent := elapsed >= resolveTimeout+resolveRoundTripCount*r.estimateRoundTrip(site)
		if isSilent {
			replica.MarkSiteSilent(site)
		}
		return isSilent
	})
}

// estimateRoundTrip returns the round-trip time to site without queueing, or 0 if no link to it is responsive.
func (r *Router) estimateRoundTrip(site string) (roundTrip time.Duration) {
	for _, neighbor := range r.peers {
		if neighbor.link.Peer().Site == site && neighbor.link.IsResponsive() {
			roundTrip = max(roundTrip, neighbor.link.BaseRTT())
		}
	}
	return roundTrip
}

// CallLedger carries the calls with which the ledger resolves a site after it has accepted a message.
func (h *hostedLedger) CallLedger(now monotonic.Time, site string, request *protocol.Request, respond func(monotonic.Time, *protocol.Response)) (cancel func()) {
	// This node may host the other ledger too, and have advanced it already.
	h.router.needsAdvance = true
	return h.router.Call(now, site, request, func(response *protocol.Response) {
		h.router.needsAdvance = true
		respond(h.router.now, response)
	})
}

// stageOnMajority asks the voters for the payload's storage and reports whether a majority has confirmed it.
func (r *Router) stageOnMajority(now monotonic.Time, pendingPublish *publication) bool {
	content := pendingPublish.request.GetContent()
	if content.Size <= protocol.MaxInlinePayload {
		return true
	}
	voters := pendingPublish.hosted.replica.QuorumVoters()
	missing := slices.DeleteFunc(slices.Clone(voters), func(voter string) bool {
		latest, isConfirmed := pendingPublish.confirmations[voter]
		return isConfirmed && now.Sub(latest.receivedAt) < confirmationLifetime && (latest.link == nil || r.byLink[latest.link] != nil)
	})
	if 2*len(missing) < len(voters) {
		return true
	}
	if now >= pendingPublish.nextStageAt {
		pendingPublish.nextStageAt = now.Add(stageInterval)
		origin := pendingPublish.hosted.site
		var base message.Digest
		switch operation := pendingPublish.request.Operation.(type) {
		case *protocol.Publish:
			pendingPublish.hosted.unaccepted.recordStage(now, operation)
		case *protocol.StoreVersion:
			origin, base = operation.Artifact.Site(), operation.Base
		}
		request := wire.Stage{Site: pendingPublish.hosted.site, Digest: content.Digest, Size: content.Size, Priority: pendingPublish.stagePriority}
		// The leader pulls first even if it has confirmed, because the others pull from it.
		r.startStageFrom(now, request, origin, base, pendingPublish.caller, nil)
		for _, name := range missing {
			if voter := r.config.Pool.Find(name); voter != nil {
				voter.Send(link.Control, request.AppendAs(nil, wire.TypeStage))
			}
		}
	}
	return false
}
