package client

import (
	"errors"
	"net/http"
	"testing"
)

func TestTooOldCallIsRepeatedWithTheLedgersTimeUnlessItMayHaveTakenEffect(t *testing.T) {
	client := startGateways(t, func(writer http.ResponseWriter, request *http.Request) {
		if ParseCallTime(request.Header.Get(CallIDHeader)) == 9e12 {
			respondWith(http.StatusNotFound, `{"detail": "executed", "final": true}`)(writer, request)
		} else {
			respondWith(http.StatusGone, `{"detail": "too old", "parameter": "Kernwick-Call-Id", "final": true, "call_time": 9000000000000}`)(writer, request)
		}
	})
	if _, err := client.Publish(t.Context(), Publication{Sender: "s00/a"}); GetStatusCode(err) != http.StatusNotFound {
		t.Errorf("error of a new call is %v, expected the 404 of its repetition", err)
	}
	if _, err := client.Publish(t.Context(), Publication{Sender: "s00/a", CallID: newCallID()}); !errors.Is(err, ErrOutcomeUnknown) {
		t.Errorf("error of an earlier call is %v, expected ErrOutcomeUnknown", err)
	}
}
