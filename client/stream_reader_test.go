package client

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kernwick/kernwick/internal/base/hedge"
)

const firstGateway = "127.0.0.1:1"

// pausedConnection delivers nothing between two instants.
type pausedConnection struct {
	net.Conn
	startsAt, endsAt time.Time
}

func (c pausedConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if time.Now().After(c.startsAt) {
		time.Sleep(time.Until(c.endsAt))
	}
	return byteCount, err
}

// pauseFirstGateway pauses that gateway after one second, and returns when the pause starts.
func pauseFirstGateway(client *Client, duration time.Duration) time.Time {
	dial, startsAt := client.dial, time.Now().Add(time.Second)
	client.dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if address == firstGateway {
			connection = pausedConnection{connection, startsAt, startsAt.Add(duration)}
		}
		return connection, err
	}
	return startsAt
}

func TestStreamOfAPausedGatewayContinuesAtAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			sendThenStaySilent(fmt.Sprintf("event: status\ndata: {\"id\": %q}\n\n", request.Host))(writer, request)
		})
		pausedAt := pauseFirstGateway(client, time.Second)
		defer time.Sleep(time.Second)
		for status, err := range client.WatchStatus(t.Context(), "m1", "") {
			if err != nil {
				t.Fatal(err)
			}
			if status.ID != firstGateway {
				break
			}
		}
		if actual, limit := time.Since(pausedAt), hedge.ComputeSilenceTimeout(DefaultFailoverDelay); actual <= 0 || actual > limit {
			t.Errorf("the stream moved %v after the pause began, expected within %v", actual, limit)
		}
	})
}

func TestBusyGatewayKeepsItsStreamsUnlessAnotherAnswersFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const streamCount, pause = 240, 400 * time.Millisecond
		var firstCount, otherCount, openOtherCount atomic.Int64
		client := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.Host == firstGateway && request.URL.Path == healthPath {
				return
			}
			if request.Host == firstGateway {
				firstCount.Add(1)
				sendThenStaySilent(":\n\n")(writer, request)
				return
			}
			otherCount.Add(1)
			openOtherCount.Add(1)
			defer openOtherCount.Add(-1)
			staySilent(writer, request)
		})
		pauseFirstGateway(client, pause)
		ctx, cancel := context.WithCancel(t.Context())
		var streams sync.WaitGroup
		for range streamCount {
			streams.Go(func() { _, _ = client.Wait(ctx, "m1", "", time.Minute) })
			synctest.Wait()
		}
		time.Sleep(3 * time.Second)
		limit := hedge.MaxRetryCount + int64(pause/hedge.RetryInterval)
		if firstCount.Load() != streamCount || otherCount.Load() == 0 || otherCount.Load() > limit || openOtherCount.Load() != 0 {
			t.Errorf("the first gateway got %d requests and the others %d, of which %d are open; expected %d, 1 to %d, and 0",
				firstCount.Load(), otherCount.Load(), openOtherCount.Load(), streamCount, limit)
		}
		cancel()
		streams.Wait()
	})
}

func TestOnlyABackgroundPublishWaitsForTheRetryAfterOfAnElection(t *testing.T) {
	for priority, shouldWait := range map[string]bool{"safety": false, "normal": true} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			client := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
				writer.Header().Set("Retry-After", "1")
				if time.Since(startedAt) == 0 {
					writer.WriteHeader(http.StatusServiceUnavailable)
				} else {
					respondWith(http.StatusAccepted, "{}")(writer, request)
				}
			})
			_, err := client.Publish(t.Context(), Publication{Sender: "s00/a", Priority: priority})
			if elapsed := time.Since(startedAt); err != nil || (elapsed >= time.Second) != shouldWait {
				t.Errorf("a publish with priority %s returned %v after %v", priority, err, elapsed)
			}
		})
	}
}
