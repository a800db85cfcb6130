package client

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestOversizedRequestIsRejectedUnsent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startGateways(t, func(http.ResponseWriter, *http.Request) { t.Error("the gateway got a request") })
		_, err := client.Publish(t.Context(), Publication{Sender: "s00/a", To: strings.Repeat("x", maxHeaderBytes)})
		if GetStatusCode(err) != http.StatusRequestHeaderFieldsTooLarge || errors.Is(err, ErrOutcomeUnknown) {
			t.Errorf("error is %v, expected a definite 431", err)
		}
	})
}

func TestOnlyAFinalRejectionHoldsForACallOfAnotherProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startGateways(t, respondWith(http.StatusNotFound, `{"detail": "no site"}`))
		if _, err := client.Publish(t.Context(), Publication{Sender: "s00/a", CallID: "earlier"}); !errors.Is(err, ErrOutcomeUnknown) {
			t.Errorf("error is %v, expected ErrOutcomeUnknown", err)
		}
	})
}

func TestRequestThatAProxyRefusesDoesNotBlockItsSender(t *testing.T) {
	err := publishAfterUnknownOutcome(t, Publication{Sender: "s00/a", To: "oversized"}, func(writer http.ResponseWriter, request *http.Request) {
		statusCode := http.StatusOK
		if request.URL.Query().Has("to") {
			statusCode = http.StatusRequestURITooLong
		}
		respondWith(statusCode, `{}`)(writer, request)
	})
	if err != nil {
		t.Errorf("the next publish failed: %v", err)
	}
}

// publishAfterUnknownOutcome returns the error of a publish that follows one without an answer. handler gets the requests from then on.
func publishAfterUnknownOutcome(t *testing.T, first Publication, handler http.HandlerFunc) (err error) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 900*time.Millisecond) // No attempt starts at that instant.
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

func TestUnresolvedCallIsNotRepeatedIfItsCancellationIsRefused(t *testing.T) {
	err := publishAfterUnknownOutcome(t, Publication{Sender: "s00/a", IdempotencyKey: "outdated"}, func(writer http.ResponseWriter, request *http.Request) {
		if !request.URL.Query().Has(cancelParameter) {
			t.Errorf("the client has sent the publish with key %q", request.Header.Get("Idempotency-Key"))
		}
		respondWith(http.StatusConflict, `{"detail": "refused", "parameter": "cancel"}`)(writer, request)
	})
	if err == nil || errors.Is(err, ErrOutcomeUnknown) {
		t.Errorf("error of the next publish is %v, expected a definite one", err)
	}
}

func TestCallOfAnotherProcessIsCancelledBeforeTheNext(t *testing.T) {
	for _, hasTicket := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var isOverloaded, isCancelled atomic.Bool
			client := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
				if isOverloaded.Load() {
					respondWith(http.StatusTooManyRequests, `{"detail": "overloaded"}`)(writer, request)
					return
				}
				if request.URL.Query().Has(cancelParameter) && request.Header.Get(CallIDHeader) == "earlier" {
					isCancelled.Store(true)
				}
				respondWith(http.StatusOK, `{}`)(writer, request)
			})
			if !hasTicket {
				clear(client.tickets.bySite)
			}
			isOverloaded.Store(true)
			for range 2 {
				if _, err := client.Publish(t.Context(), Publication{Sender: "s00/a", IdempotencyKey: "go", CallID: "earlier"}); !errors.Is(err, ErrOutcomeUnknown) {
					t.Fatalf("error is %v, expected ErrOutcomeUnknown", err)
				}
			}
			isOverloaded.Store(false)
			if _, err := client.Publish(t.Context(), Publication{Sender: "s00/a"}); err != nil || !isCancelled.Load() {
				t.Errorf("with hasTicket=%t, error is %v and isCancelled is %t, expected nil and true", hasTicket, err, isCancelled.Load())
			}
		})
	}
}
