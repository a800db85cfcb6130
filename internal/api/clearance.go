package api

import (
	"context"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger"
)

const (
	// maxClearanceGap is the longest time between two responses of a clearance watch
	// for which the second still counts as fresh.
	maxClearanceGap = 2 * ledger.ClearanceHeartbeatInterval
	// maxClearanceDelay is the longest delay after which a response is still valid until the next one, with 50 ms to spare.
	maxClearanceDelay = ledger.MaxClearanceValidity - ledger.ClearanceHeartbeatInterval - 50*time.Millisecond

	causeLedgerDistant = ledger.Cause(client.CauseLedgerDistant)
)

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
			if clearance.Cause == causeLedgerDistant {
				// A single read claims no period of validity, so it works at any distance.
				if response, err := x.callLedger(query.ID.Sender.Site(), &ledger.Request{Clearance: &query}, ledgerTimeout); err == nil {
					clearance = response.Clearance
				}
			}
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
//
// The time until the first response bounds the delay of each, and is deducted from their
// validity. A long delay counts only if it recurs, since an election causes one too. If too
// little validity would remain, the zone is not clear, and a new watch measures the delay again.
func (x *exchange) watchClearance(ctx context.Context, query ledger.ClearanceQuery, handle func(*ledger.Clearance) (keepGoing bool)) error {
	query.Watch = true
	var delay time.Duration
	for {
		previousAt, isFirst, shouldRestart := time.Now(), true, false
		err := x.watchLedger(ctx, query.ID.Sender.Site(), &ledger.Request{Clearance: new(query)}, ledgerTimeout, func(response *ledger.Response) bool {
			now := time.Now()
			gap := now.Sub(previousAt)
			shouldRestart = gap > maxClearanceGap && (!isFirst || delay <= maxClearanceGap)
			if previousAt = now; isFirst {
				delay, isFirst = gap, false
			}
			if shouldRestart || !handle(deductDelay(*response.Clearance, delay)) {
				return false
			}
			shouldRestart = delay > maxClearanceDelay
			return !shouldRestart
		})
		if err != nil || !shouldRestart {
			return err
		}
	}
}

func deductDelay(clearance ledger.Clearance, delay time.Duration) *ledger.Clearance {
	clearance.ValidFor = max(clearance.ValidFor-delay, 0)
	if clearance.Clear && delay > maxClearanceDelay {
		clearance.Clear, clearance.Cause = false, causeLedgerDistant
	}
	return &clearance
}

func (x *exchange) streamClearance() error {
	query, err := x.parseClearanceQuery()
	if err != nil {
		return err
	}
	stream, startedAt := newEventStream(x), time.Now()
	return stream.finishStream(x.watchClearance(stream.startWatch(), query, func(clearance *ledger.Clearance) bool {
		event, name := convertClearance(clearance), client.EventClearance
		event.ValidForMillis, event.ElapsedMillis = clearance.ValidFor.Milliseconds(), time.Since(startedAt).Milliseconds()
		if clearance.IsHeartbeat {
			name = client.EventHeartbeat
		}
		appendEvent(stream, name, event)
		return !event.IsFinal() && stream.flushEvents()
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
