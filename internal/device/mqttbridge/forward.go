package mqttbridge

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/device/local"
)

const (
	// The delay between the repetitions of an entry doubles, from RetryInterval to these multiples of it.
	// A small safety message is cheap to repeat, and a consumer that returns must not wait long for it.
	maxBackoffFactor, maxSafetyBackoffFactor = 32, 4
	// maxHeldBytes is the largest payload that waits in memory. A larger one is read from the node for each attempt.
	maxHeldBytes = 64 << 10
)

var (
	// errRefused means that one entry cannot be published now, although the connection works.
	errRefused = errors.New("the broker refuses it")
	// errInterrupted means that the connection failed during the publication of an entry, perhaps because of it.
	errInterrupted = errors.New("the connection failed while the bridge published an entry")
)

// lane forwards the entries of one sender, with one outstanding. A consumer that misses it therefore cannot
// see, or acknowledge, a later one first. No lane waits for another, so an entry blocks only its own sender.
type lane struct {
	// cursor has the consumer's statements about the sender, once isLoaded.
	cursor   kernwick.Cursor
	isLoaded bool
	// laterSkip is the last skip that the node may have deferred. Until cursor covers it, the node has the position.
	laterSkip kernwick.ID
	// unreadGapStart is the first sequence of the retained gap notice if no consumer may have got that, or else 0.
	unreadGapStart uint64
	acks           chan acknowledgement
	// idle is closed once the entry that was dispatched last is committed.
	idle chan struct{}
}

// backoff is the state of an entry that was published without success. It outlasts the session.
type backoff struct {
	id           kernwick.ID
	attemptCount int
	// resumeAt is zero unless the last attempt ended with errInterrupted. A new session waits until then.
	resumeAt time.Time
}

// backoffTable has the latest backoff of each sender.
type backoffTable struct {
	bySender sync.Map
	// wasInterrupted means that an attempt of the last session ended with errInterrupted.
	wasInterrupted atomic.Bool
	// probeCount is the number of publications of requireSubscriberReports.
	probeCount atomic.Uint32
}

func (t *backoffTable) findBackoff(id kernwick.ID) *backoff {
	if known, isKnown := t.bySender.Load(id.Sender); isKnown && known.(*backoff).id == id {
		return known.(*backoff)
	}
	created := &backoff{id: id}
	t.bySender.Store(id.Sender, created)
	return created
}

// forwardEntries dispatches each entry to its lane, and calls fail for the first error. It returns once all lanes have ended.
func (s *session) forwardEntries(ctx context.Context, fail func(error)) {
	var group sync.WaitGroup
	defer group.Wait()
	committed, _, err := s.node.GetCommitted(ctx)
	if err != nil {
		fail(err)
		return
	}
	stream, err := s.node.SubscribeOnePerSender(ctx, committed)
	if err != nil {
		fail(err)
		return
	}
	defer stream.Close()
	for {
		entry, payload, err := readEntry(stream.Next())
		if err != nil {
			fail(err)
			return
		}
		found, _ := s.lanes.LoadOrStore(entry.ID.Sender, &lane{acks: make(chan acknowledgement, ackQueueLength)})
		// The node can write a sender's next entry before the lane has the answer to its commit.
		target, done := found.(*lane), make(chan struct{})
		previous := target.idle
		target.idle = done
		group.Go(func() {
			defer close(done)
			if previous != nil {
				<-previous
			}
			if err := s.forwardEntry(ctx, target, entry, payload); err != nil {
				fail(err)
			}
		})
	}
}

// readEntry adds the payload of a message of up to maxHeldBytes to the result of Stream.Next.
func readEntry(entry kernwick.Entry, err error) (_ kernwick.Entry, payload []byte, _ error) {
	if message := entry.Message; err == nil && message != nil && message.Size <= maxHeldBytes {
		payload = make([]byte, message.Size)
		if _, err = io.ReadFull(message.Payload, payload); err != nil {
			err = fmt.Errorf("read message %s from the node: %w", entry.ID, err)
		}
	}
	return entry, payload, err
}

// forwardEntry repeats entry until it is taken, and commits what the consumer has stated.
func (s *session) forwardEntry(ctx context.Context, target *lane, entry kernwick.Entry, payload []byte) error {
	if !target.isLoaded {
		cursor, err := s.getCommittedRanges(ctx, entry.ID.Sender)
		if err != nil {
			return err
		}
		target.cursor, target.unreadGapStart, target.isLoaded = cursor, findTrailingGapStart(cursor), true
	}
	if target.cursor.Covers(entry.ID) && (entry.Gap == nil || entry.Gap.Reason != kernwick.GapPassed) {
		return nil // The node wrote it before a commit that passed it.
	}
	handled := target.cursor
	local.AdvanceCursor(&handled, entry.ID, s.membership)
	if s.config.CommitMode == CommitOnBroker {
		entry = target.widenNotice(entry)
	}
	publication, err := buildPublication(entry, handled, &s.topics, s.config.CommitMode)
	if err != nil {
		return err
	}
	if entry.Message != nil {
		publication.Payload = payload
	}
	state := s.backoffs.findBackoff(entry.ID)
	ack, err := target.waitForAck(ctx, entry.ID, time.Until(state.resumeAt))
	for isPassed := false; err == nil && !isPassed; {
		if ack == nil {
			ack, err = s.attemptDelivery(ctx, target, entry, *publication, state)
		} else if isPassed, err = s.commitAck(ctx, target, ack, entry.ID); err == nil && !isPassed {
			s.reportStall(state, publication.Topic, "the consumer has only skipped a later entry")
			ack, err = target.waitForAck(ctx, entry.ID, s.config.RetryInterval)
		}
	}
	return err
}

// getCommittedRanges gets only the last entry from a node of an earlier release, which runs on when the package is upgraded.
func (s *session) getCommittedRanges(ctx context.Context, sender string) (kernwick.Cursor, error) {
	if s.membership != "" {
		return s.node.GetCommittedRanges(ctx, sender)
	}
	committed, _, err := s.node.GetCommitted(ctx)
	return committed.Select(sender), err
}

// commitAck reports whether the commit of ack has passed the entry with id.
func (s *session) commitAck(ctx context.Context, target *lane, ack *acknowledgement, id kernwick.ID) (isPassed bool, err error) {
	if skip, isFound := ack.findLaterSkip(id); isFound && !kernwick.NewCursor(target.laterSkip).Covers(skip) {
		target.laterSkip = skip
	}
	isDeferred := !target.cursor.Covers(target.laterSkip)
	target.cursor, err = s.node.Commit(ctx, ack.addToCursor(target.cursor, id))
	if err == nil && isDeferred {
		target.cursor, err = s.getCommittedRanges(ctx, id.Sender)
	}
	return target.cursor.Covers(id), err
}

func (c *Config) computeRetryDelay(entry kernwick.Entry, attemptCount int) time.Duration {
	maxFactor := maxBackoffFactor
	if message := entry.Message; message == nil || message.Priority == kernwick.Safety && message.Size <= maxHeldBytes {
		maxFactor = maxSafetyBackoffFactor
	}
	return c.RetryInterval * time.Duration(min(1<<min(attemptCount-1, 16), maxFactor))
}

// attemptDelivery publishes entry once. Unless it is taken, it returns nil when the next attempt is due.
func (s *session) attemptDelivery(ctx context.Context, target *lane, entry kernwick.Entry, publication paho.Publish, state *backoff) (*acknowledgement, error) {
	state.attemptCount, state.resumeAt = state.attemptCount+1, time.Time{}
	delay := s.config.computeRetryDelay(entry, state.attemptCount)
	if s.config.CommitMode == CommitOnAck {
		// The broker drops a queued copy soon after the next one has replaced it.
		publication.Properties.MessageExpiry = new(uint32(2*delay/time.Second + 2))
	}
	hasSubscriber, err := s.publishEntry(ctx, entry, &publication)
	switch {
	case errors.Is(err, errInterrupted):
		// The jitter separates this entry from others that were in flight by chance.
		state.resumeAt = time.Now().Add(delay - rand.N(delay/4+1))
		s.backoffs.wasInterrupted.Store(true)
		s.reportStall(state, publication.Topic, errInterrupted.Error()+"; it may exceed a limit of the broker")
		return nil, err
	case errors.Is(err, errRefused):
		s.reportStall(state, publication.Topic, err.Error())
		return target.waitForAck(ctx, entry.ID, delay)
	case err != nil:
		return nil, err
	case s.config.CommitMode == CommitOnBroker && (hasSubscriber || publication.Retain):
		if !publication.Retain || hasSubscriber && s.requireSubscriberReports(ctx) == nil {
			target.unreadGapStart = 0
		}
		return &acknowledgement{}, nil
	}
	ack, err := target.waitForAck(ctx, entry.ID, delay)
	if ack == nil && err == nil {
		cause := "no consumer has acknowledged it"
		if !hasSubscriber {
			cause = "no consumer subscribes to it"
		}
		s.reportStall(state, publication.Topic, cause)
	}
	return ack, err
}

// reportStall tells the publisher, through the node, why the entry of state blocks its sender.
func (s *session) reportStall(state *backoff, topic, cause string) {
	if count := state.attemptCount; count&(count-1) == 0 { // Powers of two keep the log short.
		s.config.Logger.Warn("an entry blocks the later ones of its sender", "id", state.id, "topic", topic, "cause", cause, "attempt_count", count)
	}
	// The report must outlast a session that the entry has ended. Every other request detects a failure of the node.
	ctx, cancel := context.WithTimeout(context.Background(), statusValidity)
	defer cancel()
	_ = s.node.ReportStall(ctx, state.id, fmt.Sprintf("MQTT bridge: %s (topic %s)", cause, topic))
}

// publishEntry sends no packet above the broker's announced limit, since the broker would disconnect.
func (s *session) publishEntry(ctx context.Context, entry kernwick.Entry, publication *paho.Publish) (hasSubscriber bool, err error) {
	var size int64
	if message := entry.Message; message != nil {
		size = message.Size
	}
	headerBytes, _ := (&paho.Publish{Topic: publication.Topic, QoS: 1, Properties: publication.Properties}).Packet().WriteTo(io.Discard)
	// The length of the packet takes up to 3 more bytes than that of the header alone.
	if packetBytes := headerBytes + 3 + max(size, int64(len(publication.Payload))); packetBytes > s.maxPacketBytes {
		return false, fmt.Errorf("%w: the packet has %d bytes, and its limit is %d", errRefused, packetBytes, s.maxPacketBytes)
	}
	if s.config.CommitMode == CommitOnBroker && !publication.Retain {
		if err := s.requireSubscriberReports(ctx); err != nil {
			return false, err
		}
	}
	if size > maxHeldBytes {
		s.largePayloadMutex.Lock()
		defer s.largePayloadMutex.Unlock()
		defer func() { publication.Payload = nil }()
		if publication.Payload, err = s.node.GetPayload(ctx, entry.ID); err != nil {
			return false, fmt.Errorf("read message %s from the node: %w", entry.ID, err)
		}
	}
	if ctx.Err() != nil {
		return false, ctx.Err()
	}
	return s.publishReliably(ctx, publication)
}

// publishReliably waits for the broker's acknowledgement. hasSubscriber is also true if the broker does not tell.
func (s *session) publishReliably(ctx context.Context, publication *paho.Publish) (hasSubscriber bool, err error) {
	response, err := s.broker.Publish(ctx, publication)
	switch {
	case err == nil:
		return response.ReasonCode != packets.PubackNoMatchingSubscribers, nil
	case response != nil:
		// paho has no text for some reason codes.
		return false, fmt.Errorf("%w with reason code %#x: %w", errRefused, response.ReasonCode, err)
	case errors.Is(err, paho.ErrInvalidArguments):
		return false, fmt.Errorf("%w: %w", errRefused, err)
	}
	return false, fmt.Errorf("%w: publish to %s: %w", errInterrupted, publication.Topic, err)
}

// requireSubscriberReports returns nil once the broker has reported, on this connection, that a topic has no subscriber.
// MQTT makes that reason code optional, and without it an acknowledgement does not show that anyone gets a message.
func (s *session) requireSubscriberReports(ctx context.Context) error {
	// The filter # does not match systemProbeTopic, but a broker may disconnect for it. So the two take turns at being first.
	probeTopics := [...]string{systemProbeTopic, s.topics.probe}
	for range probeTopics {
		if s.hasSubscriberReports.Load() {
			break
		}
		topic := probeTopics[(s.backoffs.probeCount.Add(1)-1)%uint32(len(probeTopics))]
		hasSubscriber, err := s.publishReliably(ctx, &paho.Publish{Topic: topic, QoS: 1})
		if errors.Is(err, errInterrupted) {
			return err
		}
		if err == nil && !hasSubscriber {
			s.hasSubscriberReports.Store(true)
		}
	}
	if !s.hasSubscriberReports.Load() {
		return fmt.Errorf("%w: --commit broker needs reason code 0x10 for the unused topic %s; use --commit ack", errRefused, s.topics.probe)
	}
	return nil
}
