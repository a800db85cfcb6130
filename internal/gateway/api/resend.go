package api

import (
	"cmp"
	"errors"
	"net/http"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/model/message"
)

const resendParameter = "resend_of"

// parseResend applies the parameter resend_of, if it is set.
func (x *exchange) parseResend(publish *ledger.Publish) error {
	id := parseOptional(&x.query, resendParameter, message.ParseID)
	if id == nil || x.query.err != nil {
		return x.query.err
	}
	publish.ResendOf = id.String()
	if publish.Subject != "" && publish.Sender == id.Sender {
		// An old version of the subject must not follow a newer one.
		publish.IfLatest = cmp.Or(publish.IfLatest, publish.ResendOf)
	}
	if x.isCancellation {
		return nil
	}
	if err := x.authorizeSender(id.Sender, resendParameter, publish.ResendOf, http.StatusNotFound); err != nil {
		return err
	}
	if publish.Subject != "" && publish.Priority == message.Safety {
		return newProblem(http.StatusUnprocessableEntity, resendParameter, publish.ResendOf,
			"cannot be combined with priority safety and a subject, because a closure clears its zone only if it targets every robot; publish it to all again")
	}
	return nil
}

// submitPublish submits a resend without targets once its original is purged, so that the ledger answers only a replay.
func (x *exchange) submitPublish(publish *ledger.Publish, timeout time.Duration) (*ledger.Response, error) {
	readErr := x.limitToMissedTargets(publish)
	if readErr != nil && client.GetStatusCode(readErr) != http.StatusGone {
		return nil, readErr
	}
	response, err := x.callLedger(publish.Sender.Site(), &ledger.Request{Operation: publish}, timeout)
	if rejection, found := errors.AsType[*client.Problem](err); found && readErr != nil && rejection.Parameter == resendParameter {
		gone := x.convertError(readErr)
		gone.Final = rejection.Final
		return nil, gone
	}
	return response, err
}

func (x *exchange) limitToMissedTargets(publish *ledger.Publish) error {
	if publish.ResendOf == "" {
		return nil
	}
	id, err := message.ParseID(publish.ResendOf)
	if err != nil {
		return err
	}
	response, err := x.callLedger(id.Sender.Site(), &ledger.Request{Operation: &ledger.EventsQuery{ID: id}}, ledgerTimeout)
	if err == nil {
		publish.Resolved = response.Events.ListMissedTargets()
	}
	return err
}
