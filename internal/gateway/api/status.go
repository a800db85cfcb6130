package api

import (
	"context"
	"net/http"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/convert"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

func (x *exchange) getStatus() error {
	wait, level, key := x.query.getWait(), x.query.getLevel(), x.query.getText("resend_key")
	id, err := x.getMessageID()
	if err != nil {
		return err
	}
	startedAt := time.Now()
	response, err := x.callLedger(id.Sender.Site(), &protocol.Request{Operation: &protocol.StatusQuery{ID: id, IdempotencyKey: key}}, ledgerTimeout)
	if err != nil {
		return err
	}
	status := response.Status
	if wait == nil {
		return writeJSON(x, http.StatusOK, convert.Status(status, level))
	}
	return writeWaitResult(x, convert.Status(x.waitForOutcome(status, level, *wait-time.Since(startedAt)), level))
}

func (x *exchange) readStatus(id message.ID, timeout time.Duration) (*protocol.Status, error) {
	response, err := x.callLedger(id.Sender.Site(), &protocol.Request{Operation: &protocol.StatusQuery{ID: id}}, timeout)
	if err != nil {
		return nil, err
	}
	return response.Status, nil
}

// waitForOutcome returns the latest status that it could obtain. If the ledger
// does not answer, that status is pending, which no caller can take for success.
func (x *exchange) waitForOutcome(status *protocol.Status, level protocol.Level, wait time.Duration) *protocol.Status {
	isPending := func() bool { return status.GetOutcome(level) == protocol.OutcomePending }
	if !isPending() || wait <= 0 {
		return status
	}
	ctx, cancel := context.WithTimeout(x.request.Context(), wait)
	defer cancel()
	for {
		request := &protocol.Request{Operation: &protocol.StatusQuery{ID: status.ID, Watch: true, OutcomeOnly: true}}
		err := x.watchLedger(ctx, status.ID.Sender.Site(), request, wait, func(response *protocol.Response) bool {
			status = response.Status
			return isPending()
		})
		if client.GetStatusCode(err) == http.StatusTooManyRequests {
			if latest, err := x.readStatus(status.ID, finalReadTimeout); err == nil {
				status = latest
			}
		}
		if !isPending() || !shouldWatchAgain(ctx, err) {
			break
		}
	}
	if isPending() {
		if latest, err := x.readStatus(status.ID, finalReadTimeout); err == nil {
			return latest
		}
	}
	return status
}

// shouldWatchAgain pauses and returns true if a watch ended with a temporary error before ctx did.
func shouldWatchAgain(ctx context.Context, err error) bool {
	if !isUnavailable(err) && client.GetStatusCode(err) != http.StatusTooManyRequests {
		return false
	}
	select {
	case <-ctx.Done():
		return false
	case <-time.After(client.HeartbeatInterval):
		return true
	}
}

func writeWaitResult(x *exchange, status *client.Status) error {
	return writeJSON(x, selectStatusCode(status.Outcome == client.OutcomeComplete), status)
}

// selectStatusCode keeps a client that checks only the status code from taking pending for confirmed.
func selectStatusCode(isSuccess bool) int {
	if isSuccess {
		return http.StatusOK
	}
	return http.StatusConflict
}

func (x *exchange) streamStatus() error {
	level, isOutcomeOnly := x.query.getLevel(), x.query.getFlag("outcome_only")
	stream := newEventStream(x)
	id, err := x.getMessageID()
	if err != nil {
		return err
	}
	request := &protocol.Request{Operation: &protocol.StatusQuery{ID: id, Watch: true, OutcomeOnly: isOutcomeOnly}}
	return stream.finishStream(x.watchLedger(stream.startWatch(), id.Sender.Site(), request, ledgerTimeout, func(response *protocol.Response) bool {
		appendEvent(stream, client.EventStatus, convert.Status(response.Status, level))
		return response.Status.GetOutcome(level) == protocol.OutcomePending && stream.flushEvents()
	}))
}
