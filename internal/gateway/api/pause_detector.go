package api

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

const (
	// maxIgnoredPause bounds pauseDetector.minPause, since the site of a change may have a shorter history than the gateway.
	maxIgnoredPause    = time.Minute
	pauseCheckInterval = 250 * time.Millisecond
	// pauseBacklogTime is ample to read the requests that have waited in sockets during a pause.
	pauseBacklogTime = 3 * time.Second
)

// pauseDetector refuses changes without a ticket just after a long pause of the process. Such a request may have waited
// until the ledger has forgotten another copy of it, and nothing in it shows its age. The zero value refuses nothing.
type pauseDetector struct {
	minPause  time.Duration
	readClock func() monotonic.Time

	mutex                   sync.Mutex
	checkedAt, refusesUntil monotonic.Time
}

func (d *pauseDetector) runChecks(ctx context.Context) {
	ticker := time.NewTicker(pauseCheckInterval)
	defer ticker.Stop()
	for {
		d.followsPause()
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// followsPause reads the clock itself, because a request can be handled before the first check after a pause.
func (d *pauseDetector) followsPause() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := d.readClock()
	if d.checkedAt != 0 && now.Sub(d.checkedAt) > d.minPause+pauseCheckInterval {
		d.refusesUntil = now.Add(pauseBacklogTime)
	}
	d.checkedAt = now
	return now < d.refusesUntil
}

func (d *pauseDetector) checkUnticketedChange() error {
	if d.readClock == nil || !d.followsPause() {
		return nil
	}
	return newGeneralProblem(http.StatusServiceUnavailable, "this gateway was paused for over %s, and cannot tell the age of a change without a ticket; repeat the call", d.minPause)
}
