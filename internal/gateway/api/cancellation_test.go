package api_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
)

func TestCancelledCallNeverTakesEffect(t *testing.T) {
	_, gateway := startFleet(t)
	const publish = "POST /v1/messages?sender=s00/orders&to=class=robot"
	cancelPublish := fmt.Sprintf("%s&cancel=true&payload_size=5&payload_sha256=%x", publish, sha256.Sum256([]byte("order")))
	for _, call := range []struct{ requestLine, body string }{
		{publish, "order"},
		{"PUT /v1/sites/s00/zones/z01/closures/door?", "closed"},
		{"DELETE /v1/sites/s00/zones/z01/closures/door?closure_id=1&", ""},
	} {
		if call.requestLine == publish {
			gateway.sendRequest(cancelPublish, "", client.CallIDHeader, "late").requireStatus(http.StatusOK)
		} else {
			gateway.sendRequest(call.requestLine+"cancel=true", call.body, client.CallIDHeader, "late").requireStatus(http.StatusOK)
		}
		problem := gateway.sendRequest(call.requestLine, call.body, client.CallIDHeader, "late").checkProblem(http.StatusConflict, client.CallIDHeader)
		checkEqual(t, "final of "+call.requestLine, problem.Final, true)
	}
	accepted := []string{client.CallIDHeader, "accepted", "Idempotency-Key", "key"}
	gateway.sendRequest(publish, "order", accepted...).requireStatus(http.StatusAccepted)
	gateway.sendRequest(cancelPublish, "", accepted...).requireStatus(http.StatusOK)
	replay := decodeResponse[client.Status](gateway.sendRequest(publish, "order", accepted...).requireStatus(http.StatusAccepted))
	checkEqual(t, "sequence of the accepted call", replay.Sequence, 1)
	gateway.sendRequest(cancelPublish, "").checkProblem(http.StatusBadRequest, "cancel")
}

func TestCancellationOfAPublishTakesParametersFromItsBody(t *testing.T) {
	_, gateway := startFleet(t)
	const cancellation, parameters = "POST /v1/messages?cancel=true", "sender=s00/orders&to=class=robot"
	body := fmt.Sprintf("%s&payload_size=5&payload_sha256=%x", parameters, sha256.Sum256([]byte("order")))
	gateway.sendRequest(cancellation, body+"&cancel=false", client.CallIDHeader, "late").checkProblem(http.StatusBadRequest, "cancel")
	gateway.sendRequest(cancellation, body, client.CallIDHeader, "late").requireStatus(http.StatusOK)
	gateway.sendRequest("POST /v1/messages?"+parameters, "order", client.CallIDHeader, "late").checkProblem(http.StatusConflict, client.CallIDHeader)
}

// lossyClient is a client whose calls in loseAnswer end with an unknown outcome.
type lossyClient struct {
	*client.Client
	handleLost atomic.Pointer[func(*http.Request, http.Handler)]
	// losesFetches also passes the request for a ticket, which cannot take effect, to handleLost.
	losesFetches atomic.Bool
	// lostCallIDs makes the proxy lose a copy that arrives after loseAnswer has returned, as on a slow machine.
	lostCallIDs sync.Map
}

func startLossyClient(t *testing.T, fleet *apitest.Fleet) *lossyClient {
	lossy := &lossyClient{}
	lossy.Client = startProxiedClient(t, fleet, func(writer http.ResponseWriter, request *http.Request, gateway http.Handler) {
		callID := request.Header.Get(client.CallIDHeader)
		isExempt := request.Header.Get(client.TicketHeader) == client.FetchTicket && !lossy.losesFetches.Load()
		if handle := lossy.handleLost.Load(); handle != nil && callID != "" && !isExempt {
			lossy.lostCallIDs.Store(callID, true)
			(*handle)(request, gateway)
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		if _, isLost := lossy.lostCallIDs.Load(callID); isLost && !request.URL.Query().Has("cancel") {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		gateway.ServeHTTP(writer, request)
	})
	return lossy
}

// loseAnswer runs call, whose request reaches a gateway only if isForwarded.
func (c *lossyClient) loseAnswer(t *testing.T, isForwarded bool, call func(context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	handle := func(request *http.Request, gateway http.Handler) {
		if isForwarded {
			gateway.ServeHTTP(httptest.NewRecorder(), request)
		}
		cancel()
	}
	c.handleLost.Store(&handle)
	c.losesFetches.Store(!isForwarded)
	if err := call(ctx); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Fatalf("error is %v, expected ErrOutcomeUnknown", err)
	}
	c.handleLost.Store(nil)
}

func TestUnresolvedCallIsNeitherExecutedLaterNorBlocksItsScope(t *testing.T) {
	fleet, gateway := startFleet(t)
	lossy := startLossyClient(t, fleet)
	valid := client.Publication{Sender: "s00/orders", To: "class=robot"}
	rejectedByGateways := client.Publication{Sender: "s00/orders", To: "class=robot", ResendOf: "s00~orders~1~99"}
	for index, lost := range []client.Publication{valid, rejectedByGateways} {
		lossy.loseAnswer(t, false, func(ctx context.Context) error {
			_, err := lossy.Publish(ctx, lost)
			return err
		})
		status, err := lossy.Publish(t.Context(), valid)
		requireNoError(t, err)
		checkEqual(t, "sequence", status.Sequence, uint64(index+1))
	}
	outdated := client.Positions{AsOf: gateway.getTicket("s00"), Positions: map[string][]string{robot0: {"z03"}}}
	for _, lost := range []client.Positions{outdated, {AsOf: "invalid"}} {
		requireNoError(t, apitest.MoveMember(t.Context(), lossy.Client, "s00", robot0, "z01"))
		lossy.loseAnswer(t, false, func(ctx context.Context) error { return lossy.SetPositions(ctx, "s00", lost) })
		requireNoError(t, lossy.SetPositions(t.Context(), "s00", client.Positions{}))
		member, err := lossy.GetMember(t.Context(), robot0)
		requireNoError(t, err)
		checkEqual(t, "zones", member.Zones, []string{"z01"})
	}
	lossy.loseAnswer(t, false, func(ctx context.Context) error {
		_, err := lossy.EnrollMember(ctx, "s00", client.Enrollment{Name: "new", Class: "display"})
		return err
	})
	_, err := lossy.EnrollMember(t.Context(), "s00", client.Enrollment{Name: "new", Class: "display", PublicKey: []byte(strings.Repeat("k", 32))})
	requireNoError(t, err)
}

func TestRetryOfAnUnresolvedReleaseSucceeds(t *testing.T) {
	fleet, _ := startFleet(t)
	lossy := startLossyClient(t, fleet)
	for _, isForwarded := range []bool{false, true} {
		closure, err := lossy.CloseZone(t.Context(), client.Closure{Site: "s00", Zone: "z01", Holder: "door"})
		requireNoError(t, err)
		release := client.Release{Site: "s00", Zone: "z01", Holder: "door", ClosureID: closure.ClosureID}
		lossy.loseAnswer(t, isForwarded, func(ctx context.Context) error { return lossy.ReleaseZone(ctx, release) })
		lossy.lostCallIDs.Clear() // The retry has the same call ID.
		requireNoError(t, lossy.ReleaseZone(t.Context(), release))
	}
}

func TestPublisherStopsAtAKeyWhoseContentHasChanged(t *testing.T) {
	fleet, _ := startFleet(t)
	requireSequences(t, submitNumbered(t.Context(), fleet.Client.NewPublisher(orderedSender, 0), 1, 3), 1, 3)
	isSubmitted := make(chan struct{})
	publisher := startProxiedClient(t, fleet, func(writer http.ResponseWriter, request *http.Request, gateway http.Handler) {
		<-isSubmitted
		gateway.ServeHTTP(writer, request)
	}).NewPublisher(orderedSender, 0)
	submitNumbered(t.Context(), publisher, 1, 1)
	changed := newNumberedPublication(2)
	changed.Priority = "bulk"
	_, err := publisher.Submit(t.Context(), changed)
	requireNoError(t, err)
	behind := submitNumbered(t.Context(), publisher, 3, 20)
	close(isSubmitted)
	checkEqual(t, "status code of the first failure", client.GetStatusCode(publisher.Flush(t.Context())), http.StatusUnprocessableEntity)
	for index, pending := range behind[1:] {
		if _, err := pending.Wait(t.Context()); !errors.Is(err, client.ErrPredecessorFailed) {
			t.Errorf("error of message %d is %v, expected ErrPredecessorFailed", 4+index, err)
		}
	}
	page, err := fleet.Client.ListMessages(t.Context(), client.MessageFilter{Sender: orderedSender})
	requireNoError(t, err)
	checkEqual(t, "accepted messages", len(page.Messages), 3)
}
