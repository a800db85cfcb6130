package client

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
)

func TestUploadBehindALargeBufferIsNotCopiedToEveryGateway(t *testing.T) {
	const payloadBytes = 500_000
	var symptom error
	synctest.Test(t, func(t *testing.T) {
		uplink := virtualLink{bytesPerSecond: 250_000}
		client := startDelayingGateways(t, func(request *http.Request) time.Duration { return uplink.enqueueBytes(request.ContentLength) })
		if _, err := client.Publish(t.Context(), Publication{Sender: "s00/a", Payload: make([]byte, payloadBytes)}); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		if uplink.sentBytes > payloadBytes {
			symptom = fmt.Errorf("%d bytes were sent for a payload of %d bytes", uplink.sentBytes, payloadBytes)
		}
	})
	knownbug.ExpectFailure(t, "CLIENTS-8", symptom)
}
