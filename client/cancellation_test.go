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
