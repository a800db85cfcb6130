package run

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/report"
)

// stallMeter sums, for each second of a run, the time for which the machine delayed the lab's own probes.
type stallMeter struct {
	mutex     sync.Mutex
	intervals []checker.Interval
}

// addStall takes times since the start of the run. It ignores a negative interval, and any part before the start.
func (m *stallMeter) addStall(start, end time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if start = max(start, 0); start < end {
		m.intervals = append(m.intervals, checker.Interval{Start: start, End: end})
	}
}

// measureTimerLag runs until ctx ends.
func (m *stallMeter) measureTimerLag(ctx context.Context, readTime func() time.Duration) {
	for ctx.Err() == nil {
		dueAt := readTime() + timerProbeInterval
		sleepWithContext(ctx, timerProbeInterval)
		m.addStall(dueAt+usualTimerLag, readTime())
	}
}

// listStalls counts a time at which both probes stalled only once.
func (m *stallMeter) listStalls() (stalls []report.Milliseconds) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	slices.SortFunc(m.intervals, func(a, b checker.Interval) int { return cmp.Compare(a.Start, b.Start) })
	var durations []time.Duration
	var countedUntil time.Duration
	for _, stall := range m.intervals {
		for start := max(stall.Start, countedUntil); start < stall.End; start = countedUntil {
			second := int(start / time.Second)
			for len(durations) <= second {
				durations = append(durations, 0)
			}
			countedUntil = min(stall.End, start.Truncate(time.Second)+time.Second)
			durations[second] += countedUntil - start
		}
	}
	for _, duration := range durations {
		stalls = append(stalls, report.ToMilliseconds(duration))
	}
	return stalls
}
