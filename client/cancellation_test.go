package client

import (
	"errors"
	"net/http"
	"strings"
	"testing"
)

func TestOversizedRequestIsRejectedUnsent(t *testing.T) {
	client := startGateways(t, func(http.ResponseWriter, *http.Request) { t.Error("the gateway got a request") })
	_, err := client.Publish(t.Context(), Publication{Sender: "s00/a", To: strings.Repeat("x", maxHeaderBytes)})
	if GetStatusCode(err) != http.StatusRequestHeaderFieldsTooLarge || errors.Is(err, ErrOutcomeUnknown) {
		t.Errorf("error is %v, expected a definite 431", err)
	}
}

func TestOnlyAFinalRejectionHoldsForACallOfAnotherProcess(t *testing.T) {
	client := startGateways(t, respondWith(http.StatusNotFound, `{"detail": "no site"}`))
	if _, err := client.Publish(t.Context(), Publication{Sender: "s00/a", CallID: "earlier"}); !errors.Is(err, ErrOutcomeUnknown) {
		t.Errorf("error is %v, expected ErrOutcomeUnknown", err)
	}
}
