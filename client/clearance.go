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
	return waitForClearance(ctx, timeout,
		func(ctx context.Context) iter.Seq2[*Clearance, error] { return c.WatchClearance(ctx, id, zone, level) },
		func(ctx context.Context) (*Clearance, error) { return c.GetClearance(ctx, id, zone, level) })
}

func waitForClearance(
	ctx context.Context, timeout time.Duration, watch func(context.Context) iter.Seq2[*Clearance, error], get func(context.Context) (*Clearance, error),
) (*Clearance, error) {
	watchCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for clearance, err := range watch(watchCtx) {
		if err != nil && watchCtx.Err() == nil {
			return nil, err
		}
		if err == nil && (clearance.Clear || clearance.IsFinal()) {
			return clearance, nil
		}
		if err == nil && clearance.Cause == CauseLedgerDistant {
			if clearance, err := get(ctx); err != nil || clearance.Clear {
				return clearance, err
			}
		}
	}
	return get(ctx)
}

// distantLedgerTimeout is how long CauseLedgerDistant stands, whose events are further apart than their validity.
const distantLedgerTimeout = 5 * time.Second

// CauseLapsed is the cause that a watch reports between the end of a clear answer's validity and the next event, or CauseSilence.
const CauseLapsed = "lapsed"

// WatchClearance yields the clearance and each change. Whenever no gateway renews it in
// time, it yields a clearance that is not clear, with CauseLapsed or CauseSilence.
// A slow consumer skips to the latest state. The sequence ends with a final
// clearance or an error; from then on the zone must be treated as not clear.
func (c *Client) WatchClearance(ctx context.Context, id, zone string, level Level) iter.Seq2[*Clearance, error] {
	return c.watchClearance(ctx, newRequest(http.MethodGet, buildClearanceQuery(zone, level), "messages", id, "clearance", "events"))
}

func (c *Client) watchClearance(ctx context.Context, request *request) iter.Seq2[*Clearance, error] {
	return watchValidity(ctx, c, request, validityRules[Clearance]{
		eventNames: []string{EventClearance, EventHeartbeat},
		getPeriod: func(event *Clearance) (elapsedMillis, validForMillis int64) {
			if event.Cause == CauseLedgerDistant {
				return event.ElapsedMillis, distantLedgerTimeout.Milliseconds()
			}
			return event.ElapsedMillis, event.ValidForMillis
		},
		getHistory: func(event *Clearance) string { return event.History },
		lapse: func(latest *Clearance) *Clearance {
			if latest != nil && latest.IsFinal() {
				return latest
			}
			return &Clearance{Cause: CauseSilence, Blocking: []Blocker{}}
		},
		awaitRenewal: func(latest *Clearance) *Clearance {
			if !latest.Clear {
				return latest
			}
			return &Clearance{Cause: CauseLapsed, Blocking: []Blocker{}}
		},
		isSame: isSameClearance,
	})
}

func isSameClearance(previous, current *Clearance) bool {
	return previous.Clear == current.Clear && previous.Cause == current.Cause && previous.Total == current.Total &&
		slices.Equal(previous.Blocking, current.Blocking) && slices.Equal(previous.Stopped, current.Stopped) &&
		slices.EqualFunc(previous.Holders, current.Holders, func(a, b Holder) bool { return a.ClosureID == b.ClosureID }) &&
		slices.EqualFunc(previous.Parked, current.Parked, func(a, b Parking) bool { return a.Name == b.Name }) &&
		slices.EqualFunc(previous.Immobilized, current.Immobilized, func(a, b Override) bool { return a.Name == b.Name })
}

func buildClearanceQuery(zone string, level Level) query {
	return query{}.setText("zone", zone).setText("level", string(level))
}
