package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

const (
	// A stream whose events are older than maxEventAge on arrival is replaced, at most once per minStreamLifetime.
	maxEventAge       = 500 * time.Millisecond
	minStreamLifetime = time.Second
	// maxClockLead is more than clock drift can add to the gateway's lead between two events.
	maxClockLead = 50 * time.Millisecond
	// A watch is silent after silenceTimeout without an event, or firstEventTimeout before the first.
	silenceTimeout    = 2 * HeartbeatInterval
	firstEventTimeout = 2 * time.Second
	// lapseCheckInterval bounds how long a watch overlooks a suspend, which timers do not count.
	lapseCheckInterval = 20 * time.Millisecond
)

// errClockStopped comes with an event that has already lapsed.
var errClockStopped = fmt.Errorf("%w: this machine's clock has stood still", errStreamDelayed)

// validityRules describes a stream whose events are states that hold only for a period.
type validityRules[T any] struct {
	eventNames []string
	getPeriod  func(*T) (elapsedMillis, validForMillis int64)
	getHistory func(*T) string
	// lapse returns the state of a silent watch. latest is nil before the first event.
	lapse  func(latest *T) *T
	isSame func(previous, current *T) bool
	// awaitRenewal, if set, replaces lapse while latest is no longer valid and the watch is not yet silent.
	awaitRenewal func(latest *T) *T
}

// timedEvent is a state and the end of its validity, or the error that ends the stream.
type timedEvent[T any] struct {
	state                *T
	validUntil, silentAt monotonic.Time
	err                  error
}

// selectState returns the state at now, and when that changes without a further event.
func (r *validityRules[T]) selectState(now monotonic.Time, latest timedEvent[T]) (*T, monotonic.Time) {
	switch {
	case now < latest.validUntil:
		return latest.state, latest.validUntil
	case now < latest.silentAt && r.awaitRenewal != nil:
		return r.awaitRenewal(latest.state), latest.silentAt
	}
	return r.lapse(latest.state), monotonic.Never
}

// watchValidity yields each state of a stream, and its lapse. A slow consumer skips to the latest state.
func watchValidity[T any](ctx context.Context, client *Client, request *request, rules validityRules[T]) iter.Seq2[*T, error] {
	return func(yield func(*T, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		events := make(chan timedEvent[T], 1)
		go receiveTimedEvents(ctx, client, request, &rules, events)
		latest := timedEvent[T]{validUntil: client.readClock().Add(firstEventTimeout)}
		var previous *T
		for {
			current, changeAt := rules.selectState(client.readClock(), latest)
			if current != nil && (previous == nil || !rules.isSame(previous, current)) && !yield(current, nil) {
				return
			}
			previous = current
			var check <-chan time.Time
			if changeAt != monotonic.Never {
				check = time.After(min(changeAt.Sub(client.readClock()), lapseCheckInterval))
			}
			select {
			case <-check:
			case event, isOpen := <-events:
				if event.err != nil {
					yield(nil, event.err)
				}
				latest = event
				if !isOpen || event.err != nil {
					return
				}
			}
		}
	}
}

// receiveTimedEvents keeps the latest event in events, and closes it at the end of the stream.
func receiveTimedEvents[T any](ctx context.Context, client *Client, request *request, rules *validityRules[T], events chan timedEvent[T]) {
	defer close(events)
	replaceLatest := func(event timedEvent[T]) {
		select {
		case <-events:
		default:
		}
		events <- event
	}
	newDecoder := func(sentAt monotonic.Time) eventDecoder[timedEvent[T]] {
		decode := rules.newDecoder(client.readClock, sentAt)
		return func(name string, data []byte) (timedEvent[T], bool, error) {
			event, isKnown, err := decode(name, data)
			if event.state != nil && client.histories.admitHistory(rules.getHistory(event.state)) != nil {
				return timedEvent[T]{}, true, errStreamDelayed // Another gateway may have the latest history.
			}
			if errors.Is(err, errClockStopped) {
				replaceLatest(event) // The previous event's validity was measured by that clock.
			}
			return event, isKnown, err
		}
	}
	for event, err := range watchConnections(ctx, client, request, newDecoder) {
		event.err = err
		replaceLatest(event)
	}
}

// newDecoder counts validity from sentAt, because an event may wait in a buffer for any time.
func (r *validityRules[T]) newDecoder(readClock func() monotonic.Time, sentAt monotonic.Time) eventDecoder[timedEvent[T]] {
	decode := decodeEvents[T](r.eventNames...)
	return func(name string, data []byte) (timedEvent[T], bool, error) {
		state, isKnown, err := decode(name, data)
		if !isKnown || err != nil {
			return timedEvent[T]{}, isKnown, err
		}
		elapsedMillis, validForMillis := r.getPeriod(state)
		now := readClock()
		age := now.Sub(sentAt) - time.Duration(elapsedMillis)*time.Millisecond
		// A large lead means that this machine's clock has stood still, for which time the event may have waited.
		if age < -maxClockLead {
			return timedEvent[T]{state: state}, true, errClockStopped
		}
		if age > maxEventAge && now.Sub(sentAt) > minStreamLifetime {
			return timedEvent[T]{}, true, errStreamDelayed
		}
		if age < 0 {
			sentAt, age = sentAt.Add(age), 0 // The gateway's clock runs faster.
		}
		validity := time.Duration(validForMillis)*time.Millisecond - age
		return timedEvent[T]{state: state, validUntil: now.Add(validity), silentAt: now.Add(silenceTimeout)}, true, nil
	}
}
