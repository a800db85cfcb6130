//go:build !linux

package boottime

import (
	"sync"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

var clock = struct {
	sync.Mutex
	lastRead time.Time
	now      monotonic.Time
}{lastRead: time.Now(), now: 1}

// minSuspend is the least lead of the wall clock over the monotonic clock that counts as a suspend.
const minSuspend = 100 * time.Millisecond

// Now returns the time since the process started. It counts suspend, during which only the
// wall clock may advance. A forward step of the wall clock is indistinguishable, and counts too.
func Now() monotonic.Time {
	clock.Lock()
	defer clock.Unlock()
	now := time.Now()
	elapsed := now.Sub(clock.lastRead)
	if wallElapsed := now.Round(0).Sub(clock.lastRead.Round(0)); wallElapsed > elapsed+minSuspend {
		elapsed = wallElapsed
	}
	clock.lastRead, clock.now = now, clock.now.Add(elapsed)
	return clock.now
}
