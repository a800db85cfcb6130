package client

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestStreamSurvivesARoundTripAboveTheFailoverDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 800 * time.Millisecond
		var requestCount atomic.Int64
		client := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.Host != firstGateway {
				staySilent(writer, request)
				return
			}
			if request.URL.Path != healthPath {
				requestCount.Add(1)
				sendThenStaySilent(":\n\n")(writer, request)
			}
		})
		pauseFirstGateway(client, roundTrip)
		dial := client.dial
		client.dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			time.Sleep(roundTrip)
			return dial(ctx, network, address)
		}
		defer time.Sleep(time.Minute)
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		for _, err := range client.WatchStatus(ctx, "m1", "") {
			if requestCount.Load() != 1 {
				t.Errorf("the stream ended with %v after %d requests, expected 1", err, requestCount.Load())
			}
		}
	})
}
