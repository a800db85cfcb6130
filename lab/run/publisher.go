package run

import (
	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/load"
	"github.com/kernwick/kernwick/lab/scenario"
)

// httpPublisher implements load.Publisher with the public client's.
type httpPublisher struct {
	*httpAPI
	publisher *client.Publisher
	// isSubmitted is closed once the latest publish has been passed to publisher.
	isSubmitted chan struct{}
}

func (a *httpAPI) OpenPublisher(route load.Route, sender scenario.Sender) load.Publisher {
	opened := &httpPublisher{a, a.getClient(route).NewPublisher(string(sender.Name), load.MaxPublishesInFlight), make(chan struct{})}
	close(opened.isSubmitted)
	return opened
}

// Submit builds the payload outside the event loop, since a large one takes milliseconds.
func (p *httpPublisher) Submit(publication *load.Publication, done func(checker.Observation, error)) {
	traffic, isPreviousSubmitted, isSubmitted := publication.Traffic, p.isSubmitted, make(chan struct{})
	p.isSubmitted = isSubmitted
	startCall(p.loop, func() (checker.Observation, error) {
		payload := p.scenario.BuildPayload(publication.Publish)
		<-isPreviousSubmitted
		pending, err := p.publisher.Submit(p.loop.ctx, client.Publication{
			To: publication.To, Require: publication.Require, AllowEmptyRequire: traffic.RequiresZone,
			Threshold: traffic.Threshold.String(), Priority: traffic.Priority.String(),
			Retention: traffic.Retention, MinFormat: int(traffic.MinFormat), Subject: publication.Subject,
			ContentType: traffic.Payload.GetContentType(), IdempotencyKey: publication.IdempotencyKey, Payload: payload,
		})
		close(isSubmitted)
		if err != nil {
			return checker.Observation{}, err
		}
		return p.convertStatus(pending.Wait(p.loop.ctx))
	}, done)
}
