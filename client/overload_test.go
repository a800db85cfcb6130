package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kernwick/kernwick/internal/base/hedge"
	"github.com/kernwick/kernwick/internal/base/testtier"
)

func TestRefusedPublishesShareARetryBudgetThatAClosureDoesNotNeed(t *testing.T) {
	testtier.SkipUnlessLong(t)
	synctest.Test(t, func(t *testing.T) {
		const publishCount, closureFailureCount = 1000, 6
		var normalCount, safetyCount atomic.Int64
		client := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case request.URL.Query().Get("priority") != "safety":
				normalCount.Add(1)
				respondWith(http.StatusTooManyRequests, `{"detail": "overloaded", "parameter": "priority"}`)(writer, request)
			case safetyCount.Add(1) <= closureFailureCount:
				writer.WriteHeader(http.StatusServiceUnavailable)
			default:
				respondWith(http.StatusAccepted, `{}`)(writer, request)
			}
		})
		var calls sync.WaitGroup
		for range publishCount {
			calls.Go(func() { _, _ = client.Publish(t.Context(), Publication{Sender: "s00/flood"}) })
		}
		time.Sleep(5 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		if _, err := client.Publish(ctx, Publication{Sender: "s00/closures", Priority: "safety"}); err != nil {
			t.Errorf("closure failed: %v", err)
		}
		calls.Wait()
		if limit := publishCount + hedge.MaxRetryCount + int64(DefaultRetryTimeout/hedge.RetryInterval); normalCount.Load() > limit {
			t.Errorf("the gateways got %d requests, expected at most %d", normalCount.Load(), limit)
		}
	})
}

func TestSenderRecoversWithinSecondsOfALongOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outage, publishInterval, commitLatency = 5 * time.Minute, 20 * time.Millisecond, 20 * time.Millisecond
		var mutex sync.Mutex
		keysDuringOutage, endsAt := map[string]bool{}, time.Now().Add(outage)
		client := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			time.Sleep(commitLatency)
			if time.Now().After(endsAt) {
				respondWith(http.StatusAccepted, `{}`)(writer, request)
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			keysDuringOutage[request.Header.Get("Idempotency-Key")] = true
			writer.Header().Set("Retry-After", "1")
			writer.WriteHeader(http.StatusServiceUnavailable)
		})
		publication := Publication{Sender: "s00/closures", Priority: "safety"}
		var calls sync.WaitGroup
		defer calls.Wait()
		for ; time.Now().Before(endsAt); time.Sleep(publishInterval) {
			calls.Go(func() { _, _ = client.Publish(t.Context(), publication) })
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if _, err := client.Publish(ctx, publication); err != nil {
			t.Errorf("publish after the outage failed: %v", err)
		}
		if limit := int(stallFactor*DefaultFailoverDelay/publishInterval) + 1; len(keysDuringOutage) > limit {
			t.Errorf("%d publishes were sent during the outage, expected at most %d", len(keysDuringOutage), limit)
		}
	})
}

func TestRefusalOfARetryDoesNotReportAnAcceptedPublishAsRejected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var statusOfFirstCall atomic.Int64
		client := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.Header.Get(CallIDHeader) == "first" {
				respondWith(int(statusOfFirstCall.Load()), `{}`)(writer, request)
			} else {
				writer.WriteHeader(http.StatusTooManyRequests)
			}
		})
		statusOfFirstCall.Store(http.StatusServiceUnavailable)
		for _, callID := range []string{"first", "retry"} {
			if _, err := client.Publish(t.Context(), Publication{Sender: "s00/a", IdempotencyKey: "key", CallID: callID}); !errors.Is(err, ErrOutcomeUnknown) {
				t.Errorf("error of call %q is %v, expected ErrOutcomeUnknown", callID, err)
			}
			statusOfFirstCall.Store(http.StatusAccepted)
		}
	})
}

func TestRefusedPublisherRepeatsOnlyItsOldestMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const messageCount, overloadSeconds = 100, 10
		var refusedCount, acceptedCount atomic.Int64
		endsAt := time.Now().Add(overloadSeconds * time.Second)
		client := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			if time.Now().After(endsAt) {
				acceptedCount.Add(1)
				respondWith(http.StatusAccepted, `{}`)(writer, request)
				return
			}
			refusedCount.Add(1)
			writer.Header().Set("Retry-After", "1")
			respondWith(http.StatusTooManyRequests, `{"detail": "overloaded", "parameter": "priority"}`)(writer, request)
		})
		publisher := client.NewPublisher("s00/a", 0)
		for range messageCount {
			// A smaller payload would use the other transport.
			if _, err := publisher.Submit(t.Context(), Publication{Payload: make([]byte, maxMultiplexedBytes+1)}); err != nil {
				t.Fatal(err)
			}
		}
		if err := publisher.Flush(t.Context()); err != nil || acceptedCount.Load() != messageCount || refusedCount.Load() > messageCount+overloadSeconds {
			t.Errorf("error is %v after %d acceptances and %d refusals, expected nil, %d and at most %d",
				err, acceptedCount.Load(), refusedCount.Load(), messageCount, messageCount+overloadSeconds)
		}
	})
}

func TestMutationsOfOneScopeInProgressAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requestCount atomic.Int64
		client := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			requestCount.Add(1)
			staySilent(writer, request)
		})
		var calls sync.WaitGroup
		defer calls.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range maxScopeMutationCount + 10 {
			calls.Go(func() { _, _ = client.Publish(ctx, Publication{Sender: "s00/updates"}) })
		}
		synctest.Wait()
		if requestCount.Load() != maxScopeMutationCount {
			t.Errorf("%d publishes were sent, expected %d", requestCount.Load(), maxScopeMutationCount)
		}
	})
}
