package api

import (
	"cmp"
	"context"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger"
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
	clearance, err := x.readClearance(query, wait)
	if err != nil {
		return err
	}
	return writeJSON(x, selectStatusCode(clearance.Clear), clearance)
}

// readClearance asks the ledger. Unless wait is nil, it waits that long for a clear or final answer.
func (x *exchange) readClearance(query ledger.ClearanceQuery, wait *time.Duration) (*client.Clearance, error) {
	startedAt := time.Now()
	response, err := x.callLedger(x.getClearanceSite(query), &ledger.Request{Operation: &query}, ledgerTimeout)
	if err != nil {
		return nil, err
	}
	clearance := convertClearance(response.Clearance)
	if wait != nil && !isSettled(clearance) {
		ctx, cancel := context.WithDeadline(x.request.Context(), startedAt.Add(*wait))
		defer cancel()
		clearance = x.waitForClearance(ctx, query, clearance)
	}
	return clearance, nil
}

// getClearanceSite returns the site in the path of a zone's request, or that of the message's sender.
func (x *exchange) getClearanceSite(query ledger.ClearanceQuery) string {
	return cmp.Or(x.request.PathValue("site"), query.ID.Sender.Site())
}

func isSettled(clearance *client.Clearance) bool { return clearance.Clear || clearance.IsFinal() }

// waitForClearance returns the first settled clearance at once, so what it returns when ctx ends is never clear.
func (x *exchange) waitForClearance(ctx context.Context, query ledger.ClearanceQuery, latest *client.Clearance) *client.Clearance {
	for {
		err := x.watchClearance(ctx, query, func(clearance *ledger.Clearance) bool {
			if clearance.Cause == causeLedgerDistant {
				// A single read claims no period of validity, so it works at any distance.
				if response, err := x.callLedger(x.getClearanceSite(query), &ledger.Request{Operation: &query}, ledgerTimeout); err == nil {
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

func (x *exchange) watchClearance(ctx context.Context, query ledger.ClearanceQuery, handle func(*ledger.Clearance) (keepGoing bool)) error {
	query.Watch = true
	return x.watchValidResponses(ctx, x.getClearanceSite(query), ledger.Request{Operation: &query}, func(response *ledger.Response) bool { return handle(response.Clearance) })
}

func (x *exchange) streamClearance() error {
	query, err := x.parseClearanceQuery()
	if err != nil {
		return err
	}
	return x.serveClearanceStream(query)
}

func (x *exchange) serveClearanceStream(query ledger.ClearanceQuery) error {
	stream := newEventStream(x)
	return stream.finishStream(x.watchClearance(stream.startWatch(), query, func(clearance *ledger.Clearance) bool {
		event, name := convertClearance(clearance), client.EventClearance
		event.ValidForMillis, event.ElapsedMillis = clearance.ValidFor.Milliseconds(), stream.getElapsedMillis()
		if clearance.IsHeartbeat {
			name = client.EventHeartbeat
		}
		appendEvent(stream, name, event)
		return !event.IsFinal() && stream.flushRenewal()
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
	return addZoneFields(result, clearance)
}

func convertOverride(override ledger.Override) client.Override {
	return client.Override{Name: override.Name, Reason: override.Reason, Caller: override.Caller, Until: override.Until.UTC()}
}
