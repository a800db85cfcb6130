package recovery

import (
	"cmp"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// minimumFilter finds the lowest round-trip time that two independent samples have reached. A clock that stops, as in
// a suspended virtual machine, makes the samples of one round trip far too low. Every later one would look like a queue.
type minimumFilter struct {
	lowest   time.Duration
	lowestAt monotonic.Time
	// confirmed is 0 until there are two independent samples.
	confirmed time.Duration
}

func (f *minimumFilter) addSample(now monotonic.Time, sample time.Duration) {
	if now.Sub(f.lowestAt) >= max(minimumSpacing, f.confirmed) {
		reached := max(sample, f.lowest)
		f.confirmed = min(cmp.Or(f.confirmed, reached), reached)
	}
	if sample < f.lowest {
		f.lowest, f.lowestAt = sample, now
	}
}

func (f *minimumFilter) getMinimum() time.Duration { return cmp.Or(f.confirmed, f.lowest) }
