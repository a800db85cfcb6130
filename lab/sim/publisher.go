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
	// A publish may be sent if its index is below finishedCount+windowSize or urgentCount. excluded has the others, by index.
	submittedCount, finishedCount, windowSize, urgentCount int
	excluded                                               map[int]func()
}

// predecessor has the idempotency key of a publish until that is accepted.
type predecessor struct{ key string }

func (a *engineAPI) OpenPublisher(route load.Route, _ scenario.Sender) load.Publisher {
	a.publishCallCount++
	// The ledger compares only some bits of the ID, so the count is spread over all of them.
	id := protocol.ComputeNonce(strconv.Itoa(a.publishCallCount), &protocol.Request{})
	return &enginePublisher{engineAPI: a, route: route, id: id, last: &predecessor{}, windowSize: load.MaxPublishesInFlight, excluded: map[int]func(){}}
}

func (p *enginePublisher) Submit(publication *load.Publication, done func(checker.Observation, error)) {
	previous, current := p.last, &predecessor{publication.IdempotencyKey}
	p.last = current
	traffic, payload := publication.Traffic, p.sim.scenario.BuildPayload(publication.Publish)
	if p.submittedCount++; traffic.Priority == message.Safety {
		p.extendWindow(func() { p.urgentCount = p.submittedCount })
	}
	p.sendAfter(p.submittedCount-1, previous, protocol.Publish{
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
		p.extendWindow(func() { p.finishedCount, p.windowSize = p.finishedCount+1, p.windowSize+1 })
		done(p.convertStatus(response, err))
	})
}

func (p *enginePublisher) getWindowEnd() int { return max(p.finishedCount+p.windowSize, p.urgentCount) }

// extendWindow sends the publishes that change includes in the window.
func (p *enginePublisher) extendWindow(change func()) {
	index := p.getWindowEnd()
	for change(); index < p.getWindowEnd(); index++ {
		if send := p.excluded[index]; send != nil {
			delete(p.excluded, index)
			send()
		}
	}
}

// sendAfter sends publish again, as a new call, for as long as the ledger lacks previous or refuses it for overload, and no publish has failed.
// After such a refusal only the oldest publish is in the window.
func (p *enginePublisher) sendAfter(index int, previous *predecessor, publish protocol.Publish, done func(*protocol.Response, error)) {
	sendAgain := func() { p.sendAfter(index, previous, publish, done) }
	if index >= p.getWindowEnd() {
		p.excluded[index] = sendAgain
		return
	}
	publish.After = previous.key
	p.publishCallCount++
	request := protocol.Request{Caller: caller, Operation: &publish}
	request.Nonce = protocol.ComputeNonce(strconv.Itoa(p.publishCallCount), &request)
	started := p.openStream(p.route, publish.Sender.Site(), request, func(response *protocol.Response, err error) (keepGoing bool) {
		if errors.Is(err, errPreconditionFailed) && !p.hasFailed {
			sendAgain()
		} else {
			done(response, err)
		}
		return false
	})
	started.yieldToOverload = func() (isExcluded bool) {
		p.windowSize = 1
		if isExcluded = index >= p.getWindowEnd(); isExcluded {
			sendAgain()
		}
		return isExcluded
	}
}
