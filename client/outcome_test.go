package client

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAFinalRejectionResolvesAnotherCopy(t *testing.T) {
	for status, body := range map[int]string{400: "400 Bad Request", 404: `{"detail": "no site"}`, 413: `{"detail": "large"}`, 500: `{"detail": "bug"}`} {
		t.Run(body, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client := startGateways(t, staySilent, respondWith(status, body))
				if _, err := client.Publish(t.Context(), Publication{Sender: "s00/a"}); !errors.Is(err, ErrOutcomeUnknown) {
					t.Errorf("error is %v, expected ErrOutcomeUnknown", err)
				}
			})
		})
	}
}

func TestConcurrentPublishesRepeatEachUnresolvedOneOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 20
		var requestCount atomic.Int32
		outage, endOutage := context.WithCancel(t.Context())
		client := startGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			count := requestCount.Add(1)
			if count == callCount {
				endOutage()
			}
			if count <= callCount {
				staySilent(writer, request)
				return
			}
			respondWith(http.StatusAccepted, `{}`)(writer, request)
		})
		client.failoverDelay = time.Hour // A stalled call would otherwise hold back those that end the outage.
		for _, ctx := range []context.Context{outage, t.Context()} {
			var calls sync.WaitGroup
			for range callCount {
				calls.Go(func() { _, _ = client.Publish(ctx, Publication{Sender: "s00/a"}) })
			}
			calls.Wait()
		}
		if actual := requestCount.Load(); actual != 3*callCount {
			t.Errorf("the gateway got %d requests, expected %d", actual, 3*callCount)
		}
	})
}

func TestGatewayIsNotTriedAgainBeforeItsRetryAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requestCount atomic.Int32
		client := startGateways(t, func(writer http.ResponseWriter, _ *http.Request) {
			requestCount.Add(1)
			writer.Header().Set("Retry-After", "60")
			writer.WriteHeader(http.StatusTooManyRequests)
		})
		client.retryTimeout = time.Second
		if _, err := client.Publish(t.Context(), Publication{Sender: "s00/a"}); err == nil || requestCount.Load() > 1 {
			t.Errorf("error is %v after %d requests, expected an error after 1", err, requestCount.Load())
		}
	})
}

func TestPublishWithARandomKeyIsNeverAReplay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startGateways(t, respondWith(http.StatusAccepted, `{"replayed": true}`))
		for key, expected := range map[string]bool{"": false, "supplied": true} {
			if status, err := client.Publish(t.Context(), Publication{Sender: "s00/a", IdempotencyKey: key}); err != nil || status.Replayed != expected {
				t.Errorf("key %q has the status %+v and the error %v, expected replayed=%t", key, status, err, expected)
			}
		}
	})
}

func TestSuccessorOfAFailedPublishKeepsAnUnknownOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case request.URL.Query().Has(cancelParameter):
				respondWith(http.StatusOK, `{}`)(writer, request)
			case request.Header.Get("Idempotency-Key") == "lost":
				staySilent(writer, request)
			default:
				respondWith(http.StatusUnprocessableEntity, `{"detail": "invalid", "final": true}`)(writer, request)
			}
		})
		if _, err := client.Publish(t.Context(), Publication{Sender: "s00/a", IdempotencyKey: "lost"}); !errors.Is(err, ErrOutcomeUnknown) {
			t.Fatalf("error is %v, expected ErrOutcomeUnknown", err)
		}
		publisher := client.NewPublisher("s00/a", 0)
		if _, err := publisher.Submit(t.Context(), Publication{}); err != nil || publisher.Flush(t.Context()) == nil {
			t.Fatalf("error of Submit is %v, expected only Flush to fail", err)
		}
		for isUnknown, key := range map[bool]string{true: " lost ", false: "new"} {
			_, err := publisher.Submit(t.Context(), Publication{IdempotencyKey: key})
			if !errors.Is(err, ErrPredecessorFailed) || errors.Is(err, ErrOutcomeUnknown) != isUnknown {
				t.Errorf("error for key %q is %v, expected ErrPredecessorFailed with an unknown outcome=%t", key, err, isUnknown)
			}
		}
	})
}

func TestFailedSubmitStopsThePublisher(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		publisher := startVirtualGateways(t, delayHandler(100*time.Millisecond, respondWith(http.StatusAccepted, `{}`))).NewPublisher("s00/a", 1)
		first, _ := publisher.Submit(t.Context(), Publication{})
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, secondErr := publisher.Submit(ctx, Publication{})
		_, thirdErr := publisher.Submit(t.Context(), Publication{})
		_, firstErr := first.Wait(t.Context())
		if flushErr := publisher.Flush(t.Context()); firstErr != nil || secondErr == nil || !errors.Is(thirdErr, ErrPredecessorFailed) || !errors.Is(flushErr, secondErr) {
			t.Errorf("the errors are %v, %v and %v, and that of Flush is %v; expected only the first message to be accepted", firstErr, secondErr, thirdErr, flushErr)
		}
	})
}
