package client

import (
	"context"
	"errors"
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
