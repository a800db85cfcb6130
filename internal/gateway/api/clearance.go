package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/clearancewatch"
	"github.com/kernwick/kernwick/internal/gateway/convert"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func (x *exchange) parseClearanceQuery() (query protocol.ClearanceQuery, err error) {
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
func (x *exchange) readClearance(query protocol.ClearanceQuery, wait *time.Duration) (*client.Clearance, error) {
	startedAt := time.Now()
	response, err := x.callLedger(x.getClearanceSite(query), &protocol.Request{Operation: &query}, ledgerTimeout)
	if err != nil {
		return nil, err
	}
	clearance := x.convertOwnClearance(response.Clearance)
	if clearance.Clear && wait == nil {
		// The ledger has evaluated it after the request was sent, so the period may count from then.
		clearance.ValidForMillis = response.Clearance.ValidFor.Milliseconds()
	}
	if wait != nil && !isSettled(clearance) {
		ctx, cancel := context.WithDeadline(x.request.Context(), startedAt.Add(*wait))
		defer cancel()
		clearance = x.waitForClearance(ctx, query, clearance)
	}
	return clearance, nil
}

// getClearanceSite returns the site in the path of a zone's request, or that of the message's sender.
func (x *exchange) getClearanceSite(query protocol.ClearanceQuery) string {
	return cmp.Or(x.request.PathValue("site"), query.ID.Sender.Site())
}

func isSettled(clearance *client.Clearance) bool {
	return clearance.Clear || clearance.IsFinal() || clearance.Cause == client.CauseReleased
}

// convertOwnClearance is convertClearance that also requires the closure which this request has made, if any.
func (x *exchange) convertOwnClearance(clearance *protocol.Clearance) *client.Clearance {
	if x.closureID == "" {
		return convert.Clearance(clearance)
	}
	return convert.Clearance(clearance).RequireClosure(x.closureID)
}

func newSilentClearance(zone string) *client.Clearance {
	return &client.Clearance{Zone: zone, Cause: client.CauseSilence, Blocking: []client.Blocker{}}
}

// waitForClearance returns the first settled clearance at once, so what it returns when ctx ends is never clear.
func (x *exchange) waitForClearance(ctx context.Context, query protocol.ClearanceQuery, latest *client.Clearance) *client.Clearance {
	answeredAt := time.Now()
	for {
		err := x.watchClearance(ctx, query, func(clearance *protocol.Clearance) bool {
			// A single read needs no period of validity, so it works at any distance. It also proves that no clock has stopped
			// since the watch began, which the client of a stream would deduct itself.
			if isClear := x.convertOwnClearance(clearance).Clear; isClear || clearance.Cause == clearancewatch.CauseLedgerDistant {
				if response, err := x.callLedger(x.getClearanceSite(query), &protocol.Request{Operation: &query}, ledgerTimeout); err == nil {
					clearance = response.Clearance
				} else if isClear {
					return true
				}
			}
			latest, answeredAt = x.convertOwnClearance(clearance), time.Now()
			return !isSettled(latest)
		})
		if client.GetStatusCode(err) == http.StatusTooManyRequests {
			// A single read needs no watch.
			if response, err := x.callLedger(x.getClearanceSite(query), &protocol.Request{Operation: &query}, ledgerTimeout); err == nil {
				latest, answeredAt = x.convertOwnClearance(response.Clearance), time.Now()
			}
		}
		if !isSettled(latest) && shouldWatchAgain(ctx, err) {
			continue
		}
		if x.closureID != "" && !isSettled(latest) && time.Since(answeredAt) > protocol.MaxClearanceValidity {
			return newSilentClearance(query.Zone)
		}
		return latest
	}
}

// watchClearance may pass a clear result that has no clock proof, so handle must confirm it by a single read.
func (x *exchange) watchClearance(ctx context.Context, query protocol.ClearanceQuery, handle func(*protocol.Clearance) (keepGoing bool)) error {
	query.Watch, query.SkipsClockProof = true, true
	return x.watchValidResponses(ctx, x.getClearanceSite(query), protocol.Request{Operation: &query}, func(response *protocol.Response, _ time.Time) bool { return handle(response.Clearance) })
}

func (x *exchange) streamClearance() error {
	query, err := x.parseClearanceQuery()
	if err != nil {
		return err
	}
	return x.serveClearanceStream(query)
}

func (x *exchange) serveClearanceStream(query protocol.ClearanceQuery) error {
	stream := newEventStream(x)
	query.Watch = true
	return stream.finishStream(x.watchValidResponses(stream.startWatch(), x.getClearanceSite(query), protocol.Request{Operation: &query}, stream.sendClearance))
}

func (s *eventStream) sendClearance(response *protocol.Response, validFrom time.Time) (keepGoing bool) {
	event, name := convert.Clearance(response.Clearance), client.EventClearance
	event.ValidForMillis, event.ElapsedMillis = response.Clearance.ValidFor.Milliseconds(), s.getElapsedMillis(validFrom)
	event.History = s.answerTicket.formatHistory()
	if response.Clearance.IsHeartbeat {
		name = client.EventHeartbeat
	}
	appendEvent(s, name, event)
	return !event.IsFinal() && s.flushRenewal(response.Clearance.ValidFor)
}

// watchValidResponses watches a clearance or a zone list, and passes responses whose ValidFor counts from validFrom.
func (x *exchange) watchValidResponses(
	ctx context.Context, site string, request protocol.Request, handle func(response *protocol.Response, validFrom time.Time) (keepGoing bool),
) error {
	watchLedger := func(ctx context.Context, request *protocol.Request, handle func(*protocol.Response) bool) error {
		return x.watchLedger(ctx, site, request, ledgerTimeout, handle)
	}
	err := x.sharedWatches.Watch(ctx, site, x.claims.Name, request, watchLedger, handle)
	if errors.Is(err, clearancewatch.ErrInterrupted) {
		return newGeneralProblem(http.StatusServiceUnavailable, "%v", err)
	}
	return err
}
