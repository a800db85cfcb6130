package client

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kernwick/kernwick/internal/base/testtier"
)

// virtualLink is a FIFO queue with a fixed rate.
type virtualLink struct {
	bytesPerSecond time.Duration
	mutex          sync.Mutex
	idleAt         time.Time
	sentBytes      int64
}

// enqueueBytes returns the time until byteCount further bytes have passed the link.
func (l *virtualLink) enqueueBytes(byteCount int64) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delay := max(time.Until(l.idleAt), 0) + time.Duration(byteCount)*time.Second/l.bytesPerSecond
	l.idleAt, l.sentBytes = time.Now().Add(delay), l.sentBytes+byteCount
	return delay
}

func startDelayingGateways(t *testing.T, computeDelay func(*http.Request) time.Duration) *Client {
	return startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		sleepUnlessDone(request.Context(), computeDelay(request))
		respondWith(http.StatusAccepted, `{}`)(writer, request)
	})
}

func publishBurst(t *testing.T, publisher *Publisher, totalBytes, payloadBytes int) time.Duration {
	startedAt := time.Now()
	for range totalBytes / payloadBytes {
		if _, err := publisher.Submit(t.Context(), Publication{Payload: make([]byte, payloadBytes)}); err != nil {
			t.Fatal(err)
		}
	}
	if err := publisher.Flush(t.Context()); err != nil {
		t.Fatal(err)
	}
	return time.Since(startedAt)
}

func runForEachPayloadSize(t *testing.T, test func(t *testing.T, payloadBytes int)) {
	for _, payloadBytes := range []int{4000, 16_000, 100_000} {
		t.Run(fmt.Sprint(payloadBytes), func(t *testing.T) { synctest.Test(t, func(t *testing.T) { test(t, payloadBytes) }) })
	}
}

func TestBurstOnASlowUplinkIsNotCopiedToEveryGateway(t *testing.T) {
	runForEachPayloadSize(t, func(t *testing.T, payloadBytes int) {
		uplink := virtualLink{bytesPerSecond: 250_000}
		client := startDelayingGateways(t, func(request *http.Request) time.Duration { return uplink.enqueueBytes(request.ContentLength) })
		duration := publishBurst(t, client.NewPublisher("s00/a", 0), 2_000_000, payloadBytes)
		synctest.Wait()
		if uplink.sentBytes > 2_500_000 {
			t.Errorf("%d bytes were sent in %s, expected at most 2500000", uplink.sentBytes, duration)
		}
	})
}

func TestBurstLeavesAThrottledOrPausedGateway(t *testing.T) {
	testtier.SkipUnlessLong(t)
	for _, bytesPerSecond := range []time.Duration{1, 50_000, 250_000, 1_000_000} {
		t.Run(fmt.Sprint(int64(bytesPerSecond)), func(t *testing.T) {
			runForEachPayloadSize(t, func(t *testing.T, payloadBytes int) {
				const roundTrip = 30 * time.Millisecond
				throttle := virtualLink{bytesPerSecond: bytesPerSecond}
				client := startDelayingGateways(t, func(request *http.Request) time.Duration {
					if request.Host == firstGateway {
						return roundTrip + throttle.enqueueBytes(request.ContentLength)
					}
					return roundTrip
				})
				if duration := publishBurst(t, client.NewPublisher("s00/a", 0), 4_000_000, payloadBytes); duration > 1500*time.Millisecond {
					t.Errorf("the burst took %s, expected at most 1.5s", duration)
				}
			})
		})
	}
}

func TestBurstRegainsItsRateAfterTheRoundTripGrows(t *testing.T) {
	runForEachPayloadSize(t, func(t *testing.T, payloadBytes int) {
		changedAt := time.Now().Add(time.Second)
		publisher := startDelayingGateways(t, func(*http.Request) time.Duration {
			if time.Now().Before(changedAt) {
				return time.Millisecond
			}
			return 300 * time.Millisecond
		}).NewPublisher("s00/a", 0)
		publishBurst(t, publisher, 1_000_000, payloadBytes)
		time.Sleep(time.Second)
		publishBurst(t, publisher, 6_000_000, payloadBytes)
		if duration := publishBurst(t, publisher, 2_000_000, payloadBytes); duration > time.Second {
			t.Errorf("the burst took %s, expected at most 1s", duration)
		}
	})
}

func TestBurstKeepsItsRateAfterAFailoverToADistantGateway(t *testing.T) {
	runForEachPayloadSize(t, func(t *testing.T, payloadBytes int) {
		pausedAt := time.Now().Add(time.Second)
		publisher := startDelayingGateways(t, func(request *http.Request) time.Duration {
			switch {
			case request.Host != firstGateway:
				return 300 * time.Millisecond
			case time.Now().Before(pausedAt):
				return time.Millisecond
			}
			return time.Hour
		}).NewPublisher("s00/a", 0)
		publishBurst(t, publisher, payloadBytes, payloadBytes)
		time.Sleep(time.Second)
		if duration := publishBurst(t, publisher, 2_000_000, payloadBytes); duration > 2*time.Second {
			t.Errorf("the burst took %s, expected at most 2s", duration)
		}
	})
}

func TestSteadyRateSurvivesAStallAndAFailoverToADistantGateway(t *testing.T) {
	const bytesPerSecond, stallDuration = 1_000_000, 150 * time.Millisecond
	runForEachPayloadSize(t, func(t *testing.T, payloadBytes int) {
		resumedAt := time.Now().Add(time.Second + stallDuration)
		publisher := startDelayingGateways(t, func(request *http.Request) time.Duration {
			switch untilResumed := time.Until(resumedAt); {
			case request.Host != firstGateway:
				return 300 * time.Millisecond
			case untilResumed < -2*time.Second:
				return time.Hour
			case untilResumed > 0 && untilResumed <= stallDuration:
				return untilResumed
			}
			return time.Millisecond
		}).NewPublisher("s00/a", 0)
		latencies, startedAt := make([]time.Duration, 12*bytesPerSecond/payloadBytes), time.Now()
		var waiters sync.WaitGroup
		for index := range latencies {
			dueAt := startedAt.Add(time.Duration(index*payloadBytes) * time.Second / bytesPerSecond)
			time.Sleep(time.Until(dueAt))
			pending, err := publisher.Submit(t.Context(), Publication{Payload: make([]byte, payloadBytes)})
			if err != nil {
				t.Fatal(err)
			}
			waiters.Go(func() {
				if _, err := pending.Wait(t.Context()); err != nil {
					t.Error(err)
				}
				latencies[index] = time.Since(dueAt)
			})
		}
		waiters.Wait()
		if maxLatency := slices.Max(latencies); maxLatency > 2*time.Second {
			t.Errorf("a message took %s, expected at most 2s", maxLatency)
		}
	})
}

func TestLateAnswersLeaveClosuresTheInitialWindow(t *testing.T) {
	for isSafety, expectedCount := range map[bool]uint64{true: initialWindowBytes >> 10, false: minWindowBytes >> 10} {
		window := sendWindow{size: DefaultMaxInFlight, bytes: byteWindow{limitBytes: minWindowBytes}}
		for index := range uint64(100) {
			window.addMessage(1 << 10)
			if isSafety {
				window.markUrgent(index)
			}
		}
		window.finishOldest()
		if count := window.getEnd() - 1; count != expectedCount {
			t.Errorf("%d messages of 1 KiB may be in flight, expected %d; safety: %t", count, expectedCount, isSafety)
		}
	}
}
