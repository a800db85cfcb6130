package kernwick

import (
	"io"
	"os"
	"sync"

	"github.com/kernwick/kernwick/internal/base/boottime"
	"github.com/kernwick/kernwick/internal/base/monotonic"
)

const suspendProblem = "the device was suspended, and has not been current since"

// suspendDetector notices a suspend without relying on the clock. A board without a real-time
// clock does not count the time in suspend, and one with it may count up to 1 s too little.
type suspendDetector struct {
	// counter has the number of suspends as text.
	counter io.ReaderAt

	mutex     sync.Mutex
	lastCount [24]byte
	// resumedBy is when lastCount was first read.
	resumedBy monotonic.Time
}

// openSuspendCounter returns the kernel's counter, or nil. The file stays open for all nodes of the process.
var openSuspendCounter = sync.OnceValue(func() io.ReaderAt {
	file, err := os.Open("/sys/power/suspend_stats/success")
	if err != nil {
		return nil
	}
	return file
})

// newSuspendDetector returns nil, which never reports a suspend, if counter is nil.
func newSuspendDetector(counter io.ReaderAt) *suspendDetector {
	if counter == nil {
		return nil
	}
	detector := &suspendDetector{counter: counter}
	detector.hasSuspendedSince(0)
	return detector
}

// hasSuspendedSince reports whether the machine may have been suspended after a reading of package boottime.
func (d *suspendDetector) hasSuspendedSince(since monotonic.Time) bool {
	if d == nil {
		return false
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var count [len(d.lastCount)]byte
	_, _ = d.counter.ReadAt(count[:], 0) // The text is shorter than the buffer, and a failure counts as a change.
	if count != d.lastCount {
		d.lastCount, d.resumedBy = count, boottime.Now()
	}
	return since < d.resumedBy
}
