package fsm

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/ticket"
)

func newPublisherStep(publisherID uint64, key, after string) *protocol.Request {
	return &protocol.Request{Operation: ledgertest.NewPublish("class=robot", func(p *protocol.Publish) { p.PublisherID, p.IdempotencyKey, p.After = publisherID, key, after })}
}

func TestOtherPublishersEvictNoAcceptedPredecessor(t *testing.T) {
	testtier.SkipUnlessLong(t)
	for _, isArchived := range []bool{false, true} {
		f, _ := newLapsingFixture(t)
		f.mustSubmit(newPublisherStep(1, "first", ""))
		if isArchived {
			f.advanceTime(time.Second)
			f.archiveAll(4)
		}
		for index := range MaxNonceCount {
			f.mustSubmit(newPublisherStep(2, fmt.Sprint(index), ""))
		}
		f.restoreFromSnapshot()
		ledgertest.ExpectError(t, f.submitRequest(newPublisherStep(3, "second", "first")).Err, protocol.PreconditionFailed, "after")
		f.mustSubmit(newPublisherStep(1, "second", "first"))
	}
}

func (f *fixture) newTicketedPublish(nonce uint64, key string) *protocol.Request {
	publish := ledgertest.NewPublish("class=robot", func(p *protocol.Publish) { p.IdempotencyKey, p.Retention = key, time.Hour })
	return &protocol.Request{Nonce: nonce, Ticket: f.takeTicket(), Operation: publish}
}

func TestDelayedCopyOfAPurgedPublishIsRefused(t *testing.T) {
	for _, isArchived := range []bool{false, true} {
		f, _ := newLapsingFixture(t)
		retained, otherSender := f.newTicketedPublish(1, "retained"), f.newTicketedPublish(2, "new")
		otherSender.AsPublish().Sender = "s00/other"
		f.mustSubmit(retained)
		accepted := f.newTicketedPublish(3, "purged")
		id := f.mustSubmit(accepted).Entry.GetID()
		replay, inFlight := f.newTicketedPublish(4, "purged"), f.newTicketedPublish(5, "new")
		for range 2 {
			ledgertest.ExpectEqual(t, "ID of the replay", id, f.mustSubmit(replay).Entry.GetID())
		}
		f.mustSubmit(f.newTicketedPublish(6, "later"))
		if isArchived {
			f.advanceTime(time.Second)
			f.archiveAll(4)
		}
		f.restoreFromSnapshot()
		f.mustSubmit(&protocol.Request{Operation: &protocol.Expire{ID: id}})
		f.stampAndApply(&Command{PurgeBefore: f.Stamp.Lower + 1})
		f.restoreFromSnapshot()

		ledgertest.ExpectError(t, f.submitRequest(accepted).Err, protocol.Gone, protocol.TicketParameter)
		f.advanceTime(time.Minute)
		ledgertest.ExpectEqual(t, "time without a purged message", time.Minute-1, f.submitRequest(accepted).Err.RememberedFor)
		ledgertest.ExpectError(t, f.submitRequest(replay).Err, protocol.Gone, protocol.TicketParameter)
		ledgertest.ExpectError(t, f.applyRejection(accepted, protocol.Errorf(protocol.NoCapacity, "retention", "full")).Err, protocol.Gone, protocol.TicketParameter)
		ledgertest.ExpectEqual(t, "isReplay of a retained message", true, f.mustSubmit(retained).IsReplay)
		f.mustSubmit(inFlight)
		f.mustSubmit(otherSender)
		accepted.Ticket = ticket.Ticket{}
		ledgertest.ExpectEqual(t, "isReplay of a plain key after the purge", false, f.mustSubmit(accepted).IsReplay)
	}
}

func TestCopyOfAPurgedPublishWithoutATicketIsRefusedByItsNonce(t *testing.T) {
	f, _ := newLapsingFixture(t)
	accepted := f.newTicketedPublish(1, "key")
	accepted.Ticket = ticket.Ticket{}
	id := f.mustSubmit(accepted).Entry.GetID()
	ledgertest.ExpectEqual(t, "ID of a copy", id, f.mustSubmit(accepted).Entry.GetID())
	f.mustSubmit(&protocol.Request{Operation: &protocol.Expire{ID: id}})
	f.stampAndApply(&Command{PurgeBefore: f.Stamp.Lower + 1})
	f.restoreFromSnapshot()
	ledgertest.ExpectError(t, f.submitRequest(accepted).Err, protocol.Gone, protocol.TicketParameter)
	accepted.Nonce++
	ledgertest.ExpectEqual(t, "isReplay of a new call with that key", false, f.mustSubmit(accepted).IsReplay)
}

func TestResendIsRefusedAfterAVersionThatTheGatewayHasNotExamined(t *testing.T) {
	f, _ := newLapsingFixture(t)
	publishOn := func(subject string) uint64 {
		return f.mustPublish(ledgertest.NewPublish("class=robot", func(p *protocol.Publish) { p.Subject = subject })).Serial.Sequence
	}
	resend := ledgertest.NewPublish("class=robot", func(p *protocol.Publish) { p.Subject, p.Resend.ExaminedSequence = "map@v1", publishOn("map@v1") })
	publishOn("route@v2")
	ledgertest.ExpectEqual(t, "error after another series", nil, f.CheckSeries(resend))
	publishOn("map@v2")
	ledgertest.ExpectError(t, f.submitRequest(&protocol.Request{Operation: resend}).Err, protocol.PreconditionFailed, "subject")
}

func TestCopyWithoutATicketIsRefusedAfterAnyNumberOfCalls(t *testing.T) {
	f, _ := newLapsingFixture(t)
	delayed := &protocol.Request{Nonce: 1, Operation: newLabelChange("team", "red")}
	f.mustSubmit(delayed)
	for number := range uint64(MaxNonceCount) {
		f.submitRequest(&protocol.Request{Nonce: 10 + number, Operation: &protocol.SetLabels{Name: "unknown"}})
	}
	var symptom error
	if f.submitRequest(delayed).Event != nil {
		symptom = fmt.Errorf("the copy was executed again after %d other calls", MaxNonceCount)
	}
	knownbug.ExpectFailure(t, "late-copy", symptom)
}

func TestResendWithUnknownTermsHasTheIdentityOfOneWithAny(t *testing.T) {
	newResend := func(terms protocol.ResendTerms) *protocol.Publish {
		return &protocol.Publish{Sender: "s00/maps", Subject: "map", ResendOf: "s00~maps~1~1", IfLatest: "s00~maps~1~1", Resend: terms}
	}
	unknown, narrow := newResend(protocol.ResendTerms{}), newResend(protocol.ResendTerms{IsStated: true})
	wide := newResend(protocol.ResendTerms{Scope: protocol.ResendUnapplied, KeepsRequired: true, IsStated: true})
	ledgertest.ExpectEqual(t, "matches", []bool{true, true, false}, []bool{
		matchesFingerprint(wide, computeFingerprint(unknown)), matchesFingerprint(unknown, computeFingerprint(wide)), matchesFingerprint(wide, computeFingerprint(narrow)),
	})
	ledgertest.ExpectEqual(t, "nonce", protocol.ComputeNonce("id", &protocol.Request{Operation: unknown}), protocol.ComputeNonce("id", &protocol.Request{Operation: wide}))
}
