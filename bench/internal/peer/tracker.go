package peer

import (
	"fmt"
	"sync"
	"time"

	"github.com/kernwick/kernwick/bench/internal/device"
	"github.com/kernwick/kernwick/bench/internal/result"
	"github.com/kernwick/kernwick/lab/report"
)

// tracker turns the devices' cumulative receipts into the time at which each message was confirmed by all.
type tracker struct {
	// completed is closed when no delivery is pending.
	completed chan struct{}

	mutex                       sync.Mutex
	streams                     []streamProgress
	deliveryCount, pendingCount int
}

type streamProgress struct {
	messages []messageProgress
	// confirmedCounts is by node index.
	confirmedCounts []uint32
}

type messageProgress struct {
	scheduledAt, confirmedAt time.Duration
	pendingCount             int
}

func newTracker() *tracker { return &tracker{completed: make(chan struct{})} }

// addStream must be called in the order of the streams' indexes, before any receipt.
func (t *tracker) addStream(scheduledTimes []time.Duration, targetCount, nodeCount int) {
	progress := streamProgress{confirmedCounts: make([]uint32, nodeCount)}
	for _, at := range scheduledTimes {
		progress.messages = append(progress.messages, messageProgress{scheduledAt: at, pendingCount: targetCount})
	}
	t.streams = append(t.streams, progress)
	t.pendingCount += len(scheduledTimes) * targetCount
}

// recordReceipt takes now as the time since the start of the plan.
func (t *tracker) recordReceipt(now time.Duration, receipt device.Receipt) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if int(receipt.StreamIndex) >= len(t.streams) {
		return fmt.Errorf("receipt %+v names an unknown stream", receipt)
	}
	stream := &t.streams[receipt.StreamIndex]
	if int(receipt.NodeIndex) >= len(stream.confirmedCounts) || int(receipt.MessageCount) > len(stream.messages) {
		return fmt.Errorf("receipt %+v names an unknown node or message", receipt)
	}
	for count := &stream.confirmedCounts[receipt.NodeIndex]; *count < receipt.MessageCount; *count++ {
		message := &stream.messages[*count]
		message.pendingCount--
		message.confirmedAt = now
		t.deliveryCount++
		if t.pendingCount--; t.pendingCount == 0 {
			close(t.completed)
		}
	}
	return nil
}

// buildMeasurement samples every message. The first stream is the broadcasts, and the second the patches.
func (t *tracker) buildMeasurement() result.Measurement {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	latencies := t.streams[0].listLatencies()
	measurement := result.Measurement{
		SampleCount: len(latencies), P50: result.ComputeQuantile(latencies, 500), P99: result.ComputeQuantile(latencies, 990),
		DeliveryCount: t.deliveryCount, PendingCount: t.pendingCount,
	}
	if len(t.streams) > 1 {
		measurement.PatchTime = result.ComputeQuantile(t.streams[1].listLatencies(), 1000)
	}
	return measurement
}

func (s *streamProgress) listLatencies() []report.Milliseconds {
	latencies := make([]report.Milliseconds, len(s.messages))
	for index, message := range s.messages {
		latencies[index] = report.Infinite
		if message.pendingCount == 0 {
			latencies[index] = report.Milliseconds((message.confirmedAt - message.scheduledAt).Microseconds()) / 1000
		}
	}
	return latencies
}
