package load

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/kernwick/kernwick/lab/checker"
)

// schedulePublish queues each publish from index into the records on at its scheduled time, whatever became of the earlier ones.
func (d *Driver) schedulePublish(index int) {
	records := d.records.Messages
	if index == len(records) {
		return
	}
	d.scheduleInPhase(d.plan.Publishes[records[index].Publish].At, func() {
		for ; index < len(records) && d.plan.Publishes[records[index].Publish].At <= d.Clock.Now(); index++ {
			d.enqueuePublish(records[index])
		}
		d.schedulePublish(index)
	})
}

func (d *Driver) getSenderSite(record *checker.Message) int {
	return d.plan.Senders[d.plan.Publishes[record.Publish].Sender].Site
}

func (d *Driver) getSenderRoute(sender int) Route {
	routes := d.routes[d.plan.Senders[sender].Site]
	return routes[sender/len(d.routes)%len(routes)]
}

func (d *Driver) buildPublication(record *checker.Message) *Publication {
	publish := &d.plan.Publishes[record.Publish]
	publication := &Publication{
		Publish: publish, Traffic: &d.scenario.Traffic[publish.Traffic], Sender: d.plan.Senders[publish.Sender],
		Subject: cmp.Or(d.scenario.GetSubject(publish), d.scenario.GetVersionSubject(publish)), IdempotencyKey: fmt.Sprintf("lab-%d-%d", d.scenario.Seed, publish.Index),
	}
	publication.To, publication.Require = d.scenario.BuildSelectors(publish)
	return publication
}

func (d *Driver) markSettled(record *checker.Message) {
	d.isSettled[record.Publish] = true
	d.unsettledCount--
}

// watchMessage follows the states of a message until none is pending.
func (d *Driver) watchMessage(record *checker.Message) {
	route := d.drawRoute(d.getSenderSite(record))
	request := d.newRequest(record, route)
	d.API.Watch(route, record.ID, func(step Step, err error) {
		if d.phase != phaseLoad || d.shouldRetry(err, func() { d.watchMessage(record) }) {
			return
		}
		request.recordAnswer(step.Observation, err)
		if err != nil || step.IsLast {
			d.markSettled(record)
		}
	})
}

// request is one request about a message.
type request struct {
	driver  *Driver
	message *checker.Message
	// template has the fields of an observation that the request determines.
	template checker.Observation
}

func (d *Driver) newRequest(record *checker.Message, route Route) request {
	d.requestCount++
	template := checker.Observation{Request: d.requestCount, Gateway: route[0]}
	template.Start = d.Clock.Now()
	return request{driver: d, message: record, template: template}
}

// recordAnswer stores a definite answer.
func (r *request) recordAnswer(observation checker.Observation, err error) {
	if rejection, isRejection := errors.AsType[*Rejection](err); isRejection && rejection.IsMissing {
		observation = checker.Observation{IsMissing: true}
	} else if err != nil {
		r.driver.errs = append(r.driver.errs, fmt.Errorf("read message %s: %w", r.message.ID, err))
		return
	}
	observation.Request, observation.Gateway = r.template.Request, r.template.Gateway
	observation.Interval = checker.Interval{Start: r.template.Start, End: r.driver.Clock.Now()}
	r.message.Observations = append(r.message.Observations, observation)
}
