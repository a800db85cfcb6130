package client

import (
	"errors"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallAfterASlowUploadStartsAtAnotherGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == healthPath {
				return
			}
			for err := error(nil); err == nil; _, err = io.CopyN(io.Discard, request.Body, 100<<10) {
				if request.Host == firstGateway {
					time.Sleep(500 * time.Millisecond)
				}
			}
			respondWith(http.StatusAccepted, `{}`)(writer, request)
		})
		for _, shouldBeSlow := range []bool{true, false, false} {
			startedAt := time.Now()
			if _, err := client.Publish(t.Context(), Publication{Sender: "s00/a", Payload: make([]byte, 2<<20)}); err != nil || (time.Since(startedAt) > 0) != shouldBeSlow {
				t.Errorf("error is %v after %s, expected nil and slow=%t", err, time.Since(startedAt), shouldBeSlow)
			}
		}
	})
}

func TestSuppliedCallIDDoesNotBlockItsSender(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.Header.Get(CallIDHeader) == "supplied" {
				respondWith(http.StatusForbidden, `{"detail": "outside the sites"}`)(writer, request)
				return
			}
			respondWith(http.StatusAccepted, `{}`)(writer, request)
		})
		if _, err := client.Publish(t.Context(), Publication{Sender: "s00/a", CallID: "supplied"}); !errors.Is(err, ErrOutcomeUnknown) {
			t.Errorf("error is %v, expected ErrOutcomeUnknown", err)
		}
		if _, err := client.Publish(t.Context(), Publication{Sender: "s00/a"}); err != nil {
			t.Error(err)
		}
	})
}
