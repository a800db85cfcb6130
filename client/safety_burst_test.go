package client

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestSafetyBurstOnASlowUplinkIsNotCopiedToEveryGateway(t *testing.T) {
	const messageCount, payloadBytes, maxSentBytes = 50, 16_000, 1_000_000
	synctest.Test(t, func(t *testing.T) {
		uplink := virtualLink{bytesPerSecond: 250_000}
		publisher := startDelayingGateways(t, func(request *http.Request) time.Duration {
			return uplink.enqueueBytes(request.ContentLength)
		}).NewPublisher("s00/a", 0)
		for range messageCount {
			if _, err := publisher.Submit(t.Context(), Publication{Priority: "safety", Payload: make([]byte, payloadBytes)}); err != nil {
				t.Fatal(err)
			}
		}
		if err := publisher.Flush(t.Context()); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		if uplink.sentBytes > maxSentBytes {
			t.Errorf("%d bytes were sent for payloads of %d bytes", uplink.sentBytes, messageCount*payloadBytes)
		}
	})
}
