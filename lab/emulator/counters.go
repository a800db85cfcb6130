package emulator

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// Counters are the engine counters of one node, over all of its incarnations.
type Counters struct {
	PayloadBytes, DistinctPayloadBytes       uint64
	WANPayloadBytes, DistinctWANPayloadBytes uint64
	ReceiptFrames                            uint64
	// MaxReceiptFramesPerSecond is the count in the busiest second, at a resolution of ReportInterval.
	MaxReceiptFramesPerSecond uint64
}

const counterCount = 6

func (c *Counters) listFields() [counterCount]*uint64 {
	return [...]*uint64{
		&c.PayloadBytes, &c.DistinctPayloadBytes, &c.WANPayloadBytes, &c.DistinctWANPayloadBytes,
		&c.ReceiptFrames, &c.MaxReceiptFramesPerSecond,
	}
}

// GetCounters returns what the node has reported.
func (s *Status) GetCounters() Counters {
	var counters Counters
	for index, field := range counters.listFields() {
		*field = s.counters[index].Load()
	}
	return counters
}

// CounterReporter adds the counters of one incarnation to those of the earlier ones.
type CounterReporter struct {
	status  *Status
	earlier Counters
	// frameCounts is a ring with the receipt frames of each interval of the last second.
	frameCounts      [time.Second / ReportInterval]uint64
	latestInterval   int64
	latestFrameTotal uint64
}

// NewCounterReporter returns the reporter for a new incarnation.
func NewCounterReporter(status *Status) *CounterReporter {
	return &CounterReporter{status: status, earlier: status.GetCounters()}
}

// Report publishes the incarnation's totals. It ignores totals.MaxReceiptFramesPerSecond.
func (r *CounterReporter) Report(now monotonic.Time, totals Counters) {
	frameRate := r.updateFrameRate(now, totals.ReceiptFrames)
	earlierFields := r.earlier.listFields()
	for index, field := range totals.listFields() {
		*field += *earlierFields[index]
	}
	r.earlier.MaxReceiptFramesPerSecond = max(r.earlier.MaxReceiptFramesPerSecond, frameRate)
	totals.MaxReceiptFramesPerSecond = r.earlier.MaxReceiptFramesPerSecond
	for index, field := range totals.listFields() {
		r.status.counters[index].Store(*field)
	}
}

// updateFrameRate returns the number of receipt frames in the last second.
func (r *CounterReporter) updateFrameRate(now monotonic.Time, frameTotal uint64) (frameCount uint64) {
	const ringLength = int64(len(r.frameCounts))
	interval := int64(now) / int64(ReportInterval)
	for stale := max(r.latestInterval, interval-ringLength) + 1; stale <= interval; stale++ {
		r.frameCounts[stale%ringLength] = 0
	}
	r.frameCounts[interval%ringLength] += frameTotal - r.latestFrameTotal
	r.latestInterval, r.latestFrameTotal = interval, frameTotal
	for _, count := range r.frameCounts {
		frameCount += count
	}
	return frameCount
}
