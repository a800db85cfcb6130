package client

import (
	"context"
	"iter"
	"net/http"
	"slices"
	"time"
)

// GetClearance asks whether every robot in zone has confirmed the message at level, now.
func (c *Client) GetClearance(ctx context.Context, id, zone string, level Level) (*Clearance, error) {
	return callAPI[Clearance](ctx, c, newRequest(http.MethodGet, buildClearanceQuery(zone, level), "messages", id, "clearance"))
}

// WaitForClearance returns the clearance once it is clear or final or, as it then is, after timeout.
func (c *Client) WaitForClearance(ctx context.Context, id, zone string, level Level, timeout time.Duration) (*Clearance, error) {
	watchCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for clearance, err := range c.WatchClearance(watchCtx, id, zone, level) {
		if err != nil && watchCtx.Err() == nil {
			return nil, err
		}
		if err == nil && (clearance.Clear || clearance.IsFinal()) {
			return clearance, nil
		}
		if err == nil && clearance.Cause == CauseLedgerDistant {
			if clearance, err := c.GetClearance(ctx, id, zone, level); err != nil || clearance.Clear {
				return clearance, err
			}
		}
	}
	return c.GetClearance(ctx, id, zone, level)
}

// distantLedgerTimeout is how long CauseLedgerDistant stands, whose events are further apart than their validity.
const distantLedgerTimeout = 5 * time.Second

// clearanceUpdate is a clearance and the end of its validity, or the end of the stream.
type clearanceUpdate struct {
	clearance  *Clearance
	validUntil time.Time
	err        error
}

// WatchClearance yields the clearance and each change. Whenever no gateway
// renews it in time, it yields a clearance that is not clear, with CauseSilence.
// A slow consumer skips to the latest state. The sequence ends with a final
// clearance or an error; from then on the zone must be treated as not clear.
func (c *Client) WatchClearance(ctx context.Context, id, zone string, level Level) iter.Seq2[*Clearance, error] {
	return func(yield func(*Clearance, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		updates := make(chan clearanceUpdate, 1)
		go c.receiveClearances(ctx, newRequest(http.MethodGet, buildClearanceQuery(zone, level), "messages", id, "clearance", "events"), updates)
		var previous *Clearance
		var expiry <-chan time.Time
		for {
			current := &Clearance{Cause: CauseSilence, Blocking: []Blocker{}}
			select {
			case <-expiry:
			case update, isOpen := <-updates:
				if !isOpen {
					return
				} else if update.err != nil {
					yield(nil, update.err)
					return
				}
				if update.clearance.Cause == CauseLedgerDistant {
					current, expiry = update.clearance, time.After(distantLedgerTimeout)
				} else if validity := time.Until(update.validUntil); validity > 0 {
					current, expiry = update.clearance, time.After(validity)
				} else if !update.clearance.Clear {
					current = update.clearance
				}
			}
			if !isSameClearance(previous, current) && !yield(current, nil) {
				return
			}
			previous = current
		}
	}
}

// receiveClearances keeps the latest update in updates, and closes it at the end of the stream.
func (c *Client) receiveClearances(ctx context.Context, request *request, updates chan clearanceUpdate) {
	defer close(updates)
	for update, err := range watchConnections(ctx, c, request, newClearanceDecoder) {
		update.err = err
		select {
		case <-updates:
		default:
		}
		updates <- update
	}
}

// A stream whose events are older than maxEventAge on arrival is replaced, at most once per minStreamLifetime.
const (
	maxEventAge       = 500 * time.Millisecond
	minStreamLifetime = time.Second
)

// newClearanceDecoder counts validity from sentAt, because an event may wait in a buffer for any time.
func newClearanceDecoder(sentAt time.Time) eventDecoder[clearanceUpdate] {
	decode := decodeEvents[Clearance](EventClearance, EventHeartbeat)
	return func(name string, data []byte) (clearanceUpdate, bool, error) {
		clearance, isKnown, err := decode(name, data)
		if !isKnown || err != nil {
			return clearanceUpdate{}, isKnown, err
		}
		elapsed := time.Duration(clearance.ElapsedMillis) * time.Millisecond
		if age := time.Since(sentAt) - elapsed; age < 0 {
			sentAt = sentAt.Add(age) // The gateway's clock runs faster.
		} else if age > maxEventAge && time.Since(sentAt) > minStreamLifetime {
			return clearanceUpdate{}, true, errStreamDelayed
		}
		validUntil := sentAt.Add(elapsed + time.Duration(clearance.ValidForMillis)*time.Millisecond)
		return clearanceUpdate{clearance: clearance, validUntil: validUntil}, true, nil
	}
}

func isSameClearance(previous, current *Clearance) bool {
	return previous != nil && previous.Clear == current.Clear && previous.Cause == current.Cause && previous.Total == current.Total &&
		slices.Equal(previous.Blocking, current.Blocking) &&
		slices.EqualFunc(previous.Immobilized, current.Immobilized, func(a, b Override) bool { return a.Name == b.Name })
}

func buildClearanceQuery(zone string, level Level) query {
	return query{}.setText("zone", zone).setText("level", string(level))
}
