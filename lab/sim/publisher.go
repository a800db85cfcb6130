package sim

import (
	"errors"
	"strconv"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/load"
	"github.com/kernwick/kernwick/lab/scenario"
)

// enginePublisher implements load.Publisher by imitating client.Publisher.
type enginePublisher struct {
	*engineAPI
	route load.Route
	id    uint64
	// last is the latest publish. It has an empty key before the first one.
	last      *predecessor
	hasFailed bool
}

// predecessor has the idempotency key of a publish until that is accepted.
type predecessor struct{ key string }

func (a *engineAPI) OpenPublisher(route load.Route, _ scenario.Sender) load.Publisher {
	a.publishCallCount++
	// The ledger compares only some bits of the ID, so the count is spread over all of them.
	id := protocol.ComputeNonce(strconv.Itoa(a.publishCallCount), &protocol.Request{})
	return &enginePublisher{engineAPI: a, route: route, id: id, last: &predecessor{}}
}

func (p *enginePublisher) Submit(publication *load.Publication, done func(checker.Observation, error)) {
	previous, current := p.last, &predecessor{publication.IdempotencyKey}
	p.last = current
	traffic, payload := publication.Traffic, p.sim.scenario.BuildPayload(publication.Publish)
	p.sendAfter(previous, protocol.Publish{
		Sender: publication.Sender.Name, To: publication.To, Require: publication.Require, AllowEmptyRequire: traffic.RequiresZone,
		Threshold: protocol.Threshold{Count: uint32(traffic.Threshold.Count), PartsPerMillion: uint32(traffic.Threshold.PartsPerMillion)},
		Priority:  traffic.Priority, Retention: traffic.Retention, MinFormat: traffic.MinFormat,
		ContentType: traffic.Payload.GetContentType(), Subject: publication.Subject, IdempotencyKey: publication.IdempotencyKey,
		Size: uint32(len(payload)), Digest: message.ComputeDigest(payload), Payload: payload, PublisherID: p.id,
	}, func(response *protocol.Response, err error) {
		p.hasFailed = p.hasFailed || err != nil
		if err == nil {
			current.key = ""
		}
		done(p.convertStatus(response, err))
	})
}

// sendAfter sends publish again, as a new call, for as long as the ledger lacks previous and no publish has failed.
func (p *enginePublisher) sendAfter(previous *predecessor, publish protocol.Publish, done func(*protocol.Response, error)) {
	publish.After = previous.key
	p.publishCallCount++
	request := protocol.Request{Caller: caller, Operation: &publish}
	request.Nonce = protocol.ComputeNonce(strconv.Itoa(p.publishCallCount), &request)
	p.sendRequest(p.route, publish.Sender.Site(), request, func(response *protocol.Response, err error) {
		if errors.Is(err, errPreconditionFailed) && !p.hasFailed {
			p.sendAfter(previous, publish, done)
		} else {
			done(response, err)
		}
	})
}
