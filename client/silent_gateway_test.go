package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const thirdGateway = "127.0.0.1:3"

func TestCallsWithAShortTimeoutReachTheThirdGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.Host != thirdGateway {
				staySilent(writer, request)
			}
			fmt.Fprint(writer, `{"clear": true}`)
		})
		for _, shouldSucceed := range []bool{false, true} {
			ctx, cancel := context.WithTimeout(t.Context(), 900*time.Millisecond)
			if _, err := client.GetZoneClearance(ctx, "s00", "z01", ""); (err == nil) != shouldSucceed {
				t.Errorf("error is %v, expected success=%t", err, shouldSucceed)
			}
			cancel()
		}
	})
}

func TestListsLeaveAGatewayThatReachesNoSite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.Host == thirdGateway {
				fmt.Fprint(writer, `{"sites": [{"quorum": true}], "messages": [{}], "members": [{"site": "s00"}]}`)
			} else {
				fmt.Fprint(writer, `{"sites": [{}], "members": [{"site": "s00"}], "unreachable_sites": ["s00"]}`)
			}
		})
		if list, err := client.ListSites(t.Context()); err != nil || !list.Sites[0].Quorum {
			t.Errorf("sites are %+v with error %v, expected a quorum", list, err)
		}
		if page, err := client.ListMessages(t.Context(), MessageFilter{}); err != nil || len(page.Messages) != 1 {
			t.Errorf("page is %+v with error %v, expected 1 message", page, err)
		}
		if list, err := client.ListMembers(t.Context(), ""); err != nil || list.UnreachableSites != nil {
			t.Errorf("members are %+v with error %v, expected no unreachable site", list, err)
		}
	})
}

func TestStreamBehindAProxyTimesOutAfterItsHeartbeatInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Kernwick-Heartbeat", "250ms")
			outcome := OutcomeComplete
			if request.Host == firstGateway {
				outcome = OutcomePending
			}
			sendThenStaySilent(fmt.Sprintf("event: status\ndata: {\"outcome\": %q}\n\n", outcome))(writer, request)
		})
		startedAt := time.Now()
		if _, err := client.Wait(t.Context(), "m1", "", time.Minute); err != nil || time.Since(startedAt) > time.Second {
			t.Errorf("error is %v after %s, expected nil within 1s", err, time.Since(startedAt))
		}
	})
}

func TestUploadIsCopiedOnlyOnceItHasStalled(t *testing.T) {
	const payloadBytes, bytesPerSecond = 8 << 20, 200 << 10
	for acceptedBytes, expectedCount := range map[int]int64{payloadBytes: 1, payloadBytes / 8: 2} {
		synctest.Test(t, func(t *testing.T) {
			var requestCount atomic.Int64
			client := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Path == healthPath {
					return
				}
				if requestCount.Add(1) == 1 {
					for readBytes := 0; readBytes < acceptedBytes; readBytes += bytesPerSecond {
						time.Sleep(time.Second)
						_, _ = io.CopyN(io.Discard, request.Body, bytesPerSecond)
					}
					if acceptedBytes < payloadBytes {
						<-t.Context().Done()
					}
				}
				_, _ = io.Copy(io.Discard, request.Body)
				respondWith(http.StatusAccepted, `{}`)(writer, request)
			})
			if _, err := client.Publish(t.Context(), Publication{Sender: "s00/a", Payload: make([]byte, payloadBytes)}); err != nil || requestCount.Load() != expectedCount {
				t.Errorf("error is %v after %d requests, expected nil after %d", err, requestCount.Load(), expectedCount)
			}
		})
	}
}

func TestPublisherBoundsItsBytesInFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requestCount atomic.Int64
		client := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			requestCount.Add(1)
			staySilent(writer, request)
		})
		ctx, cancel := context.WithCancel(t.Context())
		publisher := client.NewPublisher("s00/a", 0)
		publisher.window.bytes.limitBytes = maxInFlightBytes
		for range 100 {
			if _, err := publisher.Submit(ctx, Publication{Payload: make([]byte, 100_000)}); err != nil {
				t.Fatal(err)
			}
		}
		synctest.Wait()
		if requestCount.Load() != 10 {
			t.Errorf("%d messages are in flight, expected 10", requestCount.Load())
		}
		cancel()
		_ = publisher.Flush(t.Context())
	})
}
