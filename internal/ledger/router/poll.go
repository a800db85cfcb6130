package router

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/dial"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// gatewayPoll sends one request about a site to several gateways, each of which answers for itself.
type gatewayPoll struct {
	callID  uint64
	site    string
	request *protocol.Request
	// targets is sorted by name.
	targets  []pollTarget
	dialSet  dial.Set
	deadline monotonic.Time
	// endsAt is the earliest end, even if every target has answered.
	endsAt monotonic.Time
	// finish is nil once the poll is cancelled.
	finish func(now monotonic.Time, targets []pollTarget)
}

type pollTarget struct {
	name string
	// askedLink is the link on which the request was sent, or nil.
	askedLink *link.Link
	// response is nil until the gateway has answered.
	response *protocol.Response
}

func (p *gatewayPoll) cancel() { p.finish = nil }

// startPoll calls finish once each gateway of names has answered, or after timeout.
func (r *Router) startPoll(
	now monotonic.Time, site string, names []string, operation protocol.Operation, timeout time.Duration, finish func(monotonic.Time, []pollTarget),
) *gatewayPoll {
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	r.lastID++
	started := &gatewayPoll{
		callID: r.lastID, site: site, request: &protocol.Request{Operation: operation}, targets: make([]pollTarget, len(names)),
		deadline: now.Add(timeout), finish: finish,
	}
	r.config.Pool.Update(now, &started.dialSet, r.config.Directory.ListGateways(names))
	r.polls, r.needsAdvance = append(r.polls, started), true
	for i, name := range names {
		if started.targets[i].name = name; name == r.config.Self.Name {
			r.serveRequest(now, site, started.request, nil, func(response *protocol.Response) {
				started.targets[i].response, r.needsAdvance = response, true
			})
		}
	}
	return started
}

// advancePolls needs no deadline, because Tick wakes the router.
func (r *Router) advancePolls(now monotonic.Time) {
	// finish may start another poll.
	for _, current := range slices.Clone(r.polls) {
		if current.finish != nil && (!r.askTargets(current) || now < current.endsAt) && now < current.deadline {
			continue
		}
		r.polls = slices.DeleteFunc(r.polls, func(other *gatewayPoll) bool { return other == current })
		if current.finish != nil {
			current.finish(now, current.targets)
		}
		r.config.Pool.Update(now, &current.dialSet, nil)
	}
}

// askTargets sends the request on each new link, and reports whether every target has answered.
func (r *Router) askTargets(current *gatewayPoll) (isComplete bool) {
	isComplete = true
	for i := range current.targets {
		target := &current.targets[i]
		if target.response != nil {
			continue
		}
		isComplete = false
		if found := r.config.Pool.Find(target.name); found != nil && found != target.askedLink {
			target.askedLink = found
			envelope := wire.Envelope{Site: current.site, Call: current.callID, Body: protocol.EncodeRequest(current.request)}
			r.sendEnvelope(found, link.Control, wire.TypeCall, envelope)
		}
	}
	return isComplete
}

func (r *Router) handlePollReply(from *link.Link, reply wire.Envelope) (err error) {
	for _, current := range r.polls {
		index := slices.IndexFunc(current.targets, func(target pollTarget) bool { return target.askedLink == from })
		if current.callID == reply.Call && index >= 0 {
			current.targets[index].response, err = protocol.DecodeResponse(reply.Body)
		}
	}
	return err
}
