package load

import (
	"slices"

	"github.com/kernwick/kernwick/lab/checker"
)

// MaxPublishesInFlight bounds the unanswered publishes of one sender.
const MaxPublishesInFlight = 256

// pipeline has the publishes of one sender that are due and have no definite answer.
type pipeline struct {
	queue []*checker.Message
	// chain is nil until the first publish, and while a retry is scheduled.
	chain          *chain
	isRetryPending bool
}

// chain is one Publisher, which serves a pipeline until a publish fails.
type chain struct {
	publisher Publisher
	// submissions has an entry for each of the first publishes of the queue.
	submissions []*submission
	// windowSize bounds the length of submissions. It is 1 after a retry, and grows with each acceptance.
	windowSize int
	hasFailed  bool
}

type submission struct {
	request    request
	isAnswered bool
	answer     checker.Observation
	err        error
}

// canFinishFirstPublish waits for all answers after a failure. Otherwise a publish could be accepted while its copy in the next chain is rejected.
func (c *chain) canFinishFirstPublish() bool {
	isUnanswered := func(s *submission) bool { return !s.isAnswered }
	return len(c.submissions) > 0 && c.submissions[0].isAnswered && (c.submissions[0].err == nil || !slices.ContainsFunc(c.submissions, isUnanswered))
}

func (d *Driver) enqueuePublish(record *checker.Message) {
	sender := d.plan.Publishes[record.Publish].Sender
	p := &d.pipelines[sender]
	p.queue = append(p.queue, record)
	if p.chain != nil {
		d.fillWindow(sender)
	} else if !p.isRetryPending {
		d.startChain(sender, MaxPublishesInFlight)
	}
}

// startChain submits the queue of sender from its start.
func (d *Driver) startChain(sender, windowSize int) {
	p := &d.pipelines[sender]
	p.chain = &chain{publisher: d.API.OpenPublisher(d.getSenderRoute(sender), d.plan.Senders[sender]), windowSize: windowSize}
	p.isRetryPending = false
	d.fillWindow(sender)
}

func (d *Driver) fillWindow(sender int) {
	p := &d.pipelines[sender]
	for current := p.chain; !current.hasFailed && len(current.submissions) < min(len(p.queue), current.windowSize); {
		record := p.queue[len(current.submissions)]
		record.SentAt = min(record.SentAt, d.Clock.Now())
		next := &submission{request: d.newRequest(record, d.getSenderRoute(sender))}
		current.submissions = append(current.submissions, next)
		current.publisher.Submit(d.buildPublication(record), func(answer checker.Observation, err error) {
			next.isAnswered, next.answer, next.err = true, answer, err
			current.hasFailed = current.hasFailed || err != nil
			for d.phase == phaseLoad && p.chain == current && current.canFinishFirstPublish() {
				d.finishFirstPublish(sender)
			}
		})
	}
}

// finishFirstPublish handles the answer to the first publish in the queue of sender.
func (d *Driver) finishFirstPublish(sender int) {
	p := &d.pipelines[sender]
	record, first := p.queue[0], p.chain.submissions[0]
	if d.shouldRetry(first.err, func() { d.startChain(sender, 1) }) {
		p.chain, p.isRetryPending = nil, true
		return
	}
	record.AnsweredAt, p.queue = d.Clock.Now(), p.queue[1:]
	if first.err != nil {
		record.Rejection = first.err.Error()
		d.markSettled(record)
		d.startChain(sender, p.chain.windowSize)
		return
	}
	p.chain.submissions, p.chain.windowSize = p.chain.submissions[1:], min(p.chain.windowSize+1, MaxPublishesInFlight)
	d.fillWindow(sender)
	record.ID, record.Sequence = first.answer.Status.ID, first.answer.Status.Sequence
	first.request.recordAnswer(first.answer, nil)
	d.watchMessage(record)
	d.addAccepted(record)
}
