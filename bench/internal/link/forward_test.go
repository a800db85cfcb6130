package link

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

var robotShape = Shape{BytesPerSecond: 1_250_000, Latency: 10 * time.Millisecond, BufferBytes: 64 << 10}

func TestForwardingTakesSerializationTimePlusLatency(t *testing.T) {
	for _, size := range []int{1, 1 << 10, 4 << 20} {
		synctest.Test(t, func(t *testing.T) {
			sent := make([]byte, size)
			_, _ = rand.NewChaCha8([32]byte{}).Read(sent) // Read never fails.
			var received bytes.Buffer
			startedAt := time.Now()
			forwardStream(t.Context(), &received, bytes.NewReader(sent), robotShape)
			expected := robotShape.Latency + time.Duration(size)*800*time.Nanosecond
			if actual := time.Since(startedAt); actual != expected || !bytes.Equal(received.Bytes(), sent) {
				t.Errorf("size %d: %d bytes arrived after %v, expected the same bytes after %v", size, received.Len(), actual, expected)
			}
		})
	}
}

func TestBlockedReceiverStopsTheSenderAtTheBuffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := bytes.NewReader(make([]byte, 1<<20))
		receiver, destination := io.Pipe()
		defer receiver.Close()
		go forwardStream(t.Context(), destination, source, robotShape)
		time.Sleep(time.Minute)
		synctest.Wait()
		if actual, expected := int(source.Size())-source.Len(), robotShape.BufferBytes+maxSegmentBytes; actual != expected {
			t.Errorf("read %d bytes, expected the buffer and one segment, %d", actual, expected)
		}
	})
}
