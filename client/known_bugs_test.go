package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
)

// publishAfterUnknownOutcome returns the error of a publish that follows one without an answer. handler gets the requests from then on.
func publishAfterUnknownOutcome(t *testing.T, first Publication, handler http.HandlerFunc) (err error) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		client := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			if ctx.Err() == nil {
				staySilent(writer, request)
			} else {
				handler(writer, request)
			}
		})
		if _, err := client.Publish(ctx, first); !errors.Is(err, ErrOutcomeUnknown) {
			t.Fatalf("error is %v, expected ErrOutcomeUnknown", err)
		}
		_, err = client.Publish(t.Context(), Publication{Sender: first.Sender})
	})
	return err
}

func TestUnresolvedCallIsNotRepeatedDuringAnUpgrade(t *testing.T) {
	var isRepeated atomic.Bool
	err := publishAfterUnknownOutcome(t, Publication{Sender: "s00/a", IdempotencyKey: "outdated"}, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has(cancelParameter) {
			respondWith(http.StatusConflict, `{"detail": "not upgraded", "parameter": "cancel"}`)(writer, request)
			return
		}
		isRepeated.CompareAndSwap(false, request.Header.Get("Idempotency-Key") == "outdated")
		respondWith(http.StatusAccepted, `{}`)(writer, request)
	})
	if err != nil {
		t.Fatal(err)
	}
	var symptom error
	if isRepeated.Load() {
		symptom = errors.New("the client has executed the outdated call")
	}
	knownbug.ExpectFailure(t, "CONNECTORS-1", symptom)
}

func TestRequestThatAProxyRefusesDoesNotBlockItsSender(t *testing.T) {
	err := publishAfterUnknownOutcome(t, Publication{Sender: "s00/a", To: "oversized"}, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("to") {
			writer.WriteHeader(http.StatusRequestURITooLong)
		}
		fmt.Fprint(writer, `{}`)
	})
	if err != nil && GetStatusCode(err) != http.StatusRequestURITooLong {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, "CLIENTS-3", err)
}

func TestStreamOfABusyGatewayBehindAProxyFailsOverWithinTwoSeconds(t *testing.T) {
	var symptom error
	synctest.Test(t, func(t *testing.T) {
		client := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set(HeartbeatHeader, request.URL.Query().Get("heartbeat"))
			events := "event: status\ndata: {\"outcome\": \"complete\"}\n\n"
			if request.Host == firstGateway {
				events = ":\n\n"
			}
			sendThenStaySilent(events)(writer, request)
		})
		startedAt := time.Now()
		if _, err := client.Wait(t.Context(), "m1", "", time.Minute); err != nil {
			t.Fatal(err)
		}
		if elapsed := time.Since(startedAt); elapsed > 2*time.Second {
			symptom = fmt.Errorf("the failover took %s", elapsed)
		}
	})
	knownbug.ExpectFailure(t, "CLIENTS-10", symptom)
}
