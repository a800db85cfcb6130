package client

import (
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestUploadBehindALargeBufferIsNotCopiedToEveryGateway(t *testing.T) {
	const payloadBytes = 500_000
	synctest.Test(t, func(t *testing.T) {
		uplink := virtualLink{bytesPerSecond: 250_000}
		client := startDelayingGateways(t, func(request *http.Request) time.Duration { return uplink.enqueueBytes(request.ContentLength) })
		if _, err := client.Publish(t.Context(), Publication{Sender: "s00/a", Payload: make([]byte, payloadBytes)}); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		if uplink.sentBytes > payloadBytes {
			t.Errorf("%d bytes were sent for a payload of %d bytes", uplink.sentBytes, payloadBytes)
		}
	})
}

// A proxy takes the whole body at once and forwards it slowly, and small requests overtake it.
func TestBufferedUploadIsCopiedOnlyOnceItsGatewayReportsNoProgress(t *testing.T) {
	const payloadBytes, bytesPerSecond, uploadTime = 1_000_000, 250_000, 4 * time.Second
	for progressTime, expectedCount := range map[time.Duration]int64{uploadTime: 1, time.Second: 2, 0: 2} {
		synctest.Test(t, func(t *testing.T) {
			var uploadCount atomic.Int64
			startedAt := time.Now()
			client := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Path == healthPath {
					uploadedBytes := bytesPerSecond * min(time.Since(startedAt), progressTime).Seconds()
					writer.Header().Set(UploadedBytesHeader, strconv.Itoa(int(uploadedBytes)))
					return
				}
				_, _ = io.Copy(io.Discard, request.Body)
				if uploadCount.Add(1) == 1 {
					sleepUnlessDone(request.Context(), uploadTime)
				}
				respondWith(http.StatusAccepted, `{}`)(writer, request)
			})
			_, err := client.Publish(t.Context(), Publication{Sender: "s00/a", Payload: make([]byte, payloadBytes)})
			if elapsed := time.Since(startedAt); err != nil || uploadCount.Load() != expectedCount || elapsed > progressTime+time.Second {
				t.Errorf("with progress for %s, error is %v after %s and %d uploads, expected %d", progressTime, err, elapsed, uploadCount.Load(), expectedCount)
			}
		})
	}
}
