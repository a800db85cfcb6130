package emulator

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/datagram"
)

var monitorProfile = Profile{BytesPerSecond: 1_000_000, BufferBytes: 10_000}

func expectExcess(t *testing.T, situation string, actual, expected int64) {
	t.Helper()
	if max(actual-expected, expected-actual) > 1 {
		t.Errorf("%s: the excess is %d B, expected %d B", situation, actual, expected)
	}
}

func TestRateAllowsOneBufferAboveTheRate(t *testing.T) {
	var monitor Monitor
	expectExcess(t, "one buffer at once", monitor.ChargeRate(testStart, 10_000, &monitorProfile), 0)
	now := testStart
	for range 1000 {
		now = now.Add(time.Millisecond)
		expectExcess(t, "exactly the rate", monitor.ChargeRate(now, 1000, &monitorProfile), 0)
	}
	expectExcess(t, "above the rate", monitor.ChargeRate(now, 100, &monitorProfile), 100)
	expectExcess(t, "a burst after an idle hour", monitor.ChargeRate(now.Add(time.Hour), 10_500, &monitorProfile), 500)
}

func TestStaleClockOfADescheduledSenderIsNoViolation(t *testing.T) {
	var monitor Monitor
	monitor.ChargeRate(testStart.Add(time.Second), 1000, &monitorProfile)
	expectExcess(t, "a reading that is 1 s old", monitor.ChargeRate(testStart, 1000, &monitorProfile), -8000)
}

func TestPausedReceiverAccumulates(t *testing.T) {
	var monitor Monitor
	now := testStart
	for range 11 {
		now = now.Add(time.Minute)
		monitor.AddInFlight(now, 1000)
		monitor.RemoveInFlight(now, 1000)
		monitor.Enqueue(1000)
	}
	expectExcess(t, "paused", monitor.ComputeBufferExcess(now, &monitorProfile), 1000)
	monitor.Consume(4000)
	expectExcess(t, "resumed", monitor.ComputeBufferExcess(now, &monitorProfile), -3000)
	monitor.ConsumeUpTo(monitor.GetEnqueuedBytes())
	expectExcess(t, "the kernel dropped the rest", monitor.ComputeBufferExcess(now, &monitorProfile), -10_000)
	monitor.Consume(5000)
	monitor.Enqueue(10_001)
	expectExcess(t, "bytes that were consumed twice give no allowance", monitor.ComputeBufferExcess(now, &monitorProfile), 1)
}

func TestBytesOfAKilledSenderExpire(t *testing.T) {
	for offset := time.Duration(0); offset < periodDuration; offset += time.Millisecond {
		var monitor Monitor
		offeredAt := testStart.Add(offset)
		monitor.AddInFlight(offeredAt, 12_000)
		expectExcess(t, "in flight", monitor.ComputeBufferExcess(offeredAt.Add(datagram.MaxLifetime-periodDuration), &monitorProfile), 2000)
		now := offeredAt.Add(datagram.MaxLifetime)
		expectExcess(t, "expired", monitor.ComputeBufferExcess(now, &monitorProfile), -10_000)
		monitor.AddInFlight(now, 11_000)
		monitor.AddInFlight(offeredAt, 500)
		monitor.RemoveInFlight(offeredAt, 12_000)
		expectExcess(t, "late calls of a paused sender", monitor.ComputeBufferExcess(now, &monitorProfile), 1000)
	}
}

func TestCountersSurviveRestartsAndFindTheBusiestSecond(t *testing.T) {
	var status Status
	reporter := NewCounterReporter(&status)
	frameTotal := uint64(0)
	for interval := range 30 {
		frameTotal++
		if interval >= 15 && interval < 20 {
			frameTotal += 100
		}
		reporter.Report(testStart+monotonic.Time(interval)*monotonic.Time(ReportInterval), Counters{PayloadBytes: 7, ReceiptFrames: frameTotal})
	}
	NewCounterReporter(&status).Report(testStart.Add(time.Minute), Counters{PayloadBytes: 3, ReceiptFrames: 20})
	expected := Counters{PayloadBytes: 10, ReceiptFrames: 550, MaxReceiptFramesPerSecond: 510}
	if actual := status.GetCounters(); actual != expected {
		t.Errorf("counters are %+v, expected %+v", actual, expected)
	}
}
