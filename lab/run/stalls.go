package run

import (
	"context"
	"sync"
	"time"

	"github.com/kernwick/kernwick/lab/report"
)

const (
	timerProbeInterval = 10 * time.Millisecond
	// A timer or a sync stalls for the time that it takes beyond these.
	usualTimerLag, usualSyncTime = 2 * time.Millisecond, 20 * time.Millisecond
)

// stallMeter sums, for each second of a run, the time for which the machine delayed the lab's own probes.
type stallMeter struct {
	mutex     sync.Mutex
	durations []time.Duration
}

// addStall takes times since the start of the run. It ignores a negative interval, and any part before the start.
func (m *stallMeter) addStall(start, end time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for start = max(start, 0); start < end; start = start.Truncate(time.Second) + time.Second {
		second := int(start / time.Second)
		for len(m.durations) <= second {
			m.durations = append(m.durations, 0)
		}
		m.durations[second] += min(end, start.Truncate(time.Second)+time.Second) - start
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

// listStalls counts at most a second for each second, because the two probes may overlap.
func (m *stallMeter) listStalls() (stalls []report.Milliseconds) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, duration := range m.durations {
		stalls = append(stalls, report.ToMilliseconds(min(duration, time.Second)))
	}
	return stalls
}
