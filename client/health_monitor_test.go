package client

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestStreamOfABusyGatewayBehindAProxyFailsOverWithinTwoSeconds(t *testing.T) {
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
			t.Errorf("the failover took %s, expected at most 2s", elapsed)
		}
	})
}

func TestStreamsOfAHealthyGatewayShareItsHealthRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const streamCount, duration = 50, 3 * time.Second
		var streamRequestCount, healthRequestCount atomic.Int64
		client := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == healthPath {
				healthRequestCount.Add(1)
				writer.WriteHeader(http.StatusNotFound)
				return
			}
			streamRequestCount.Add(1)
			sendThenStaySilent(":\n\n")(writer, request)
		})
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var streams sync.WaitGroup
		for range streamCount {
			streams.Go(func() { _, _ = client.Wait(ctx, "m1", "", time.Minute) })
		}
		streams.Wait()
		time.Sleep(time.Minute)
		if count := streamRequestCount.Load(); count != streamCount {
			t.Errorf("the gateways got %d stream requests, expected %d", count, streamCount)
		}
		if count, limit := healthRequestCount.Load(), int64(duration/HeartbeatInterval); count == 0 || count > limit {
			t.Errorf("the gateways got %d health requests, expected 1 to %d", count, limit)
		}
	})
}

func TestUnansweredHealthRequestDoesNotAbortAStreamThatReceivesBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var streamRequestCount atomic.Int64
		client := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == healthPath {
				staySilent(writer, request)
				return
			}
			for streamRequestCount.Add(1); request.Context().Err() == nil; sleepUnlessDone(request.Context(), 100*time.Millisecond) {
				_, _ = writer.Write([]byte(":\n\n"))
				_ = http.NewResponseController(writer).Flush()
			}
		})
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if _, err := client.Wait(ctx, "m1", "", time.Minute); streamRequestCount.Load() != 1 {
			t.Errorf("the wait ended with %v after %d stream requests, expected 1", err, streamRequestCount.Load())
		}
	})
}
