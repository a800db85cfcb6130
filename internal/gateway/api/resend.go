package api

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/labelselector"
	"github.com/kernwick/kernwick/internal/model/message"
)

const (
	resendParameter       = "resend_of"
	resendScopeParameter  = "resend_to"
	keepRequiredParameter = "keep_required"
)

var resendScopes = map[client.ResendScope]protocol.ResendScope{
	client.ResendRefused: protocol.ResendRefused, client.ResendUndelivered: protocol.ResendUndelivered, client.ResendUnapplied: protocol.ResendUnapplied,
}

func (x *exchange) getResendScope() protocol.ResendScope {
	return parseParameter(&x.query, resendScopeParameter, protocol.ResendRefused, func(text string) (protocol.ResendScope, error) {
		scope, isKnown := resendScopes[client.ResendScope(text)]
		if !isKnown {
			return 0, fmt.Errorf("%s %q must be refused, undelivered or unapplied", resendScopeParameter, text)
		}
		return scope, nil
	})
}

// parseResend applies the parameter resend_of, if it is set.
func (x *exchange) parseResend(publish *protocol.Publish) error {
	id := parseOptional(&x.query, resendParameter, message.ParseID)
	terms := protocol.ResendTerms{Scope: x.getResendScope(), KeepsRequired: x.query.getFlag(keepRequiredParameter), IsIfLatestStated: publish.IfLatest != "", IsStated: true}
	if id == nil && (terms.KeepsRequired || x.query.values.Has(resendScopeParameter)) {
		x.query.requireParameters(resendParameter)
	}
	if id == nil || x.query.err != nil {
		return x.query.err
	}
	publish.ResendOf, publish.Resend = id.String(), terms
	if publish.Subject != "" && publish.Sender == id.Sender {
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

// submitPublish submits a resend without targets if it cannot have any, so that the ledger answers only a replay.
func (x *exchange) submitPublish(publish *protocol.Publish, timeout time.Duration) (*protocol.Response, error) {
	readErr := x.limitToMissedTargets(publish)
	if status := client.GetStatusCode(readErr); readErr != nil && status != http.StatusGone && status != http.StatusPreconditionFailed {
		return nil, readErr
	}
	response, err := x.callLedger(publish.Sender.Site(), &protocol.Request{Operation: publish}, timeout)
	if rejection, found := errors.AsType[*client.Problem](err); found && readErr != nil && rejection.Parameter == resendParameter {
		problem := x.convertError(readErr)
		problem.Final = rejection.Final
		return nil, problem
	}
	return response, err
}

func (x *exchange) limitToMissedTargets(publish *protocol.Publish) error {
	if publish.ResendOf == "" {
		return nil
	}
	id, err := message.ParseID(publish.ResendOf)
	if err != nil {
		return err
	}
	// The status precedes the events, so a site that it does not list as open has its final targets in them.
	response, err := x.callLedger(id.Sender.Site(), &protocol.Request{Operation: &protocol.StatusQuery{ID: id}}, ledgerTimeout)
	if err != nil {
		return err
	}
	original := response.Status
	if err := checkKnownTargets(publish, original); err != nil {
		return err
	}
	events, err := x.fetchEvents(id)
	if err != nil {
		return err
	}
	missed := events.ListMissedTargets(publish.Resend.Scope, publish.Resend.KeepsRequired)
	if publish.Subject != "" && publish.Sender == id.Sender {
		if err := x.excludeNewerVersions(publish, original, missed); err != nil {
			return err
		}
	}
	publish.Resolved = missed
	if publish.Resend.KeepsRequired && publish.Resend.Scope == protocol.ResendUnapplied {
		publish.Resend.Confirmed = events.ListConfirmedTargets()
	}
	return nil
}

// checkKnownTargets refuses a resend that would be complete without a member which original should have had as a target.
func checkKnownTargets(publish *protocol.Publish, original *protocol.Status) error {
	to, err := labelselector.Parse(publish.To)
	isSelected := func(site string) bool { return err != nil || publish.Resend.KeepsRequired || to.AllowsSite(site) }
	switch open := original.Unresolved; {
	case slices.ContainsFunc(open.Names, isSelected):
		return newResendProblem(original.ID, "has the unresolved sites %v, in which its targets are unknown: publish it again", open.Names)
	case original.Cause == protocol.FailureRosterOutdated:
		return newResendProblem(original.ID, "has failed with roster_outdated, and a copy would omit the same members: publish it again")
	case slices.ContainsFunc(open.Unverified, isSelected) && original.Outcome != protocol.OutcomeComplete:
		return newResendProblem(original.ID, "may lack required members of the unverified sites %v, which a copy would omit too: publish it again", open.Unverified)
	}
	return nil
}

func newResendProblem(original message.ID, format string, arguments ...any) error {
	return newProblem(http.StatusPreconditionFailed, resendParameter, original.String(), format, arguments...)
}

func (x *exchange) fetchEvents(id message.ID) (*protocol.Events, error) {
	response, err := x.callLedger(id.Sender.Site(), &protocol.Request{Operation: &protocol.EventsQuery{ID: id}}, ledgerTimeout)
	if err != nil {
		return nil, err
	}
	return response.Events, nil
}
