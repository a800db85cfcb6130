package api

import (
	"context"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger"
)

// maxClearanceGap is the longest time between two responses of a clearance watch
// for which the second still counts as fresh.
const maxClearanceGap = 2 * ledger.ClearanceHeartbeatInterval

func (x *exchange) parseClearanceQuery() (query ledger.ClearanceQuery, err error) {
	x.query.requireParameters("zone")
	query.Zone, query.Level = x.query.getText("zone"), x.query.getLevel()
	query.ID, err = x.getMessageID()
	return query, err
}

func (x *exchange) getClearance() error {
	wait := x.query.getWait()
	query, err := x.parseClearanceQuery()
	if err != nil {
		return err
	}
	startedAt := time.Now()
	response, err := x.callLedger(query.ID.Sender.Site(), &ledger.Request{Clearance: &query}, ledgerTimeout)
	if err != nil {
		return err
	}
	clearance := convertClearance(response.Clearance)
	if wait != nil && !isSettled(clearance) {
		ctx, cancel := context.WithDeadline(x.request.Context(), startedAt.Add(*wait))
		defer cancel()
		clearance = x.waitForClearance(ctx, query, clearance)
	}
	return writeJSON(x, selectStatusCode(clearance.Clear), clearance)
}

func isSettled(clearance *client.Clearance) bool { return clearance.Clear || clearance.IsFinal() }

// waitForClearance returns the first settled clearance at once, so what it returns when ctx ends is never clear.
func (x *exchange) waitForClearance(ctx context.Context, query ledger.ClearanceQuery, latest *client.Clearance) *client.Clearance {
	for {
		err := x.watchClearance(ctx, query, func(clearance *ledger.Clearance) bool {
			latest = convertClearance(clearance)
			return !isSettled(latest)
		})
		if !shouldWatchAgain(ctx, err) {
			return latest
		}
	}
}

// watchClearance passes only fresh responses to handle. After a gap, such as a
// pause of this process or of a link, queued responses may be arbitrarily old,
// so it discards them and starts a new watch.
func (x *exchange) watchClearance(ctx context.Context, query ledger.ClearanceQuery, handle func(*ledger.Clearance) (keepGoing bool)) error {
	query.Watch = true
	for {
		previousAt, isStale := time.Now(), false
		err := x.watchLedger(ctx, query.ID.Sender.Site(), &ledger.Request{Clearance: new(query)}, ledgerTimeout, func(response *ledger.Response) bool {
			now := time.Now()
			isStale, previousAt = now.Sub(previousAt) > maxClearanceGap, now
			return !isStale && handle(response.Clearance)
		})
		if err != nil || !isStale {
			return err
		}
	}
}

func (x *exchange) streamClearance() error {
	query, err := x.parseClearanceQuery()
	if err != nil {
		return err
	}
	stream, startedAt := &eventStream{exchange: x}, time.Now()
	return stream.finish(x.watchClearance(stream.start(), query, func(clearance *ledger.Clearance) bool {
		event, name := convertClearance(clearance), client.EventClearance
		event.ValidForMillis, event.ElapsedMillis = clearance.ValidFor.Milliseconds(), time.Since(startedAt).Milliseconds()
		if clearance.IsHeartbeat {
			name = client.EventHeartbeat
		}
		appendEvent(stream, name, event)
		return !event.IsFinal() && stream.flush()
	}))
}

func convertClearance(clearance *ledger.Clearance) *client.Clearance {
	result := &client.Clearance{
		Clear: clearance.Clear, Cause: string(clearance.Cause), Total: clearance.Total, Blocking: make([]client.Blocker, len(clearance.Blocking)),
	}
	for i, robot := range clearance.Blocking {
		result.Blocking[i] = client.Blocker{Name: robot.Name, Cause: string(robot.Cause)}
	}
	for _, override := range clearance.Overrides {
		result.Immobilized = append(result.Immobilized, convertOverride(override))
	}
	return result
}

func convertOverride(override ledger.Override) client.Override {
	return client.Override{Name: override.Name, Reason: override.Reason, Caller: override.Caller, Until: override.Until.UTC()}
}
