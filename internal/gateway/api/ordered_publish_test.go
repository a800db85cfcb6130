package api_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
)

const orderedSender = "s00/ordered"

func newNumberedPublication(number int) client.Publication {
	return client.Publication{Sender: orderedSender, To: "name=s00-robot-0000", IdempotencyKey: fmt.Sprint("key-", number), Payload: fmt.Appendf(nil, "%1024d", number)}
}

// startProxiedClient returns a client of the gateways of s00 whose requests pass through intercept.
func startProxiedClient(test testing.TB, fleet *apitest.Fleet, intercept func(http.ResponseWriter, *http.Request, http.Handler)) *client.Client {
	config := client.Config{Token: fleet.AdminToken}
	for _, address := range fleet.URLs[:3] {
		target, _ := url.Parse(address)
		gateway := httputil.NewSingleHostReverseProxy(target)
		gateway.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
		proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { intercept(writer, request, gateway) }))
		proxy.Config.Protocols = new(http.Protocols)
		proxy.Config.Protocols.SetUnencryptedHTTP2(true)
		gateway.Transport = &http.Transport{Protocols: new(*proxy.Config.Protocols)}
		proxy.Config.Protocols.SetHTTP1(true)
		proxy.Start()
		test.Cleanup(proxy.Close)
		config.Addresses = append(config.Addresses, proxy.URL)
	}
	proxied, err := client.New(config)
	if err != nil {
		test.Fatal(err)
	}
	test.Cleanup(proxied.Close)
	return proxied
}

// disturbRequest reorders requests, and loses some requests and some answers.
func disturbRequest(writer http.ResponseWriter, request *http.Request, gateway http.Handler) {
	time.Sleep(rand.N(10 * time.Millisecond))
	switch rand.IntN(40) {
	case 0:
		gateway.ServeHTTP(httptest.NewRecorder(), request)
		fallthrough
	case 1:
		writer.WriteHeader(http.StatusBadGateway)
	default:
		gateway.ServeHTTP(writer, request)
	}
}

// submitNumbered submits the messages from first to last, until the publisher refuses one.
func submitNumbered(ctx context.Context, publisher *client.Publisher, first, last int) (submitted []*client.PendingPublish) {
	for number := first; number <= last; number++ {
		pending, err := publisher.Submit(ctx, newNumberedPublication(number))
		if err != nil {
			break
		}
		submitted = append(submitted, pending)
	}
	return submitted
}

func requireSequences(t *testing.T, publishes []*client.PendingPublish, first, last int) {
	t.Helper()
	for index, pending := range publishes {
		if status, err := pending.Wait(t.Context()); err != nil || status.Sequence != uint64(first+index) {
			t.Fatalf("message %d has status %+v and error %v", first+index, status, err)
		}
	}
	checkEqual(t, "submitted messages", len(publishes), last-first+1)
}

func TestPublisherKeepsItsOrderThroughLossFailoverAndRestart(t *testing.T) {
	fleet := apitest.StartFleet(t)
	site, err := fleet.Client.GetSite(t.Context(), "s00")
	if err != nil {
		t.Fatal(err)
	}
	// The first program ends with requests in flight. The second knows only that message 100 was accepted.
	ctx, endProgram := context.WithCancel(t.Context())
	requireSequences(t, submitNumbered(ctx, startProxiedClient(t, fleet, disturbRequest).NewPublisher(orderedSender, 100), 1, 400)[:100], 1, 100)
	endProgram()
	publisher := startProxiedClient(t, fleet, disturbRequest).NewPublisher(orderedSender, 100)
	submitted := submitNumbered(t.Context(), publisher, 101, 800)
	stopped := make(chan struct{})
	go func() { fleet.StopNode(site.Leader); close(stopped) }()
	submitted = append(submitted, submitNumbered(t.Context(), publisher, 801, 1500)...)
	<-stopped
	requireSequences(t, append(submitted, submitNumbered(t.Context(), publisher, 1501, 1700)...), 101, 1700)
}

func TestPublisherResendsTheChainBehindALatePublish(t *testing.T) {
	hasTimedOut, reportTimeout := context.WithCancel(t.Context())
	defer reportTimeout()
	proxied := startProxiedClient(t, apitest.StartFleet(t), func(writer http.ResponseWriter, request *http.Request, gateway http.Handler) {
		key := request.Header.Get("Idempotency-Key")
		if key == "key-1" {
			<-hasTimedOut.Done()
		}
		gateway.ServeHTTP(writer, request)
		if key == "key-20" {
			reportTimeout()
		}
	})
	requireSequences(t, submitNumbered(t.Context(), proxied.NewPublisher(orderedSender, 0), 1, 20), 1, 20)
}

func TestPublisherStopsAtARejection(t *testing.T) {
	fleet := apitest.StartFleet(t)
	isSubmitted := make(chan struct{})
	publisher := startProxiedClient(t, fleet, func(writer http.ResponseWriter, request *http.Request, gateway http.Handler) {
		<-isSubmitted
		gateway.ServeHTTP(writer, request)
	}).NewPublisher(orderedSender, 0)
	before := submitNumbered(t.Context(), publisher, 1, 5)
	if _, err := publisher.Submit(t.Context(), client.Publication{To: "site=s00,class=crane"}); err != nil {
		t.Fatal(err)
	}
	behind := submitNumbered(t.Context(), publisher, 6, 10)
	close(isSubmitted)
	checkEqual(t, "status code of the first failure", client.GetStatusCode(publisher.Flush(t.Context())), http.StatusUnprocessableEntity)
	requireSequences(t, before, 1, 5)
	for _, pending := range behind {
		if _, err := pending.Wait(t.Context()); !errors.Is(err, client.ErrPredecessorFailed) {
			t.Errorf("a message behind the rejection has the error %v", err)
		}
	}
	checkEqual(t, "messages that the stopped publisher takes", len(submitNumbered(t.Context(), publisher, 11, 12)), 0)
	orphan := newNumberedPublication(7)
	orphan.After = "key-6"
	_, err := fleet.Client.Publish(t.Context(), orphan)
	checkEqual(t, "status code without the predecessor", client.GetStatusCode(err), http.StatusPreconditionFailed)
	requireSequences(t, submitNumbered(t.Context(), fleet.Client.NewPublisher(orderedSender, 0), 6, 10), 6, 10)
}
