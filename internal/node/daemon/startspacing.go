package daemon

import (
	"os"
	"path/filepath"
	"time"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/transport/credit"
)

// A start leaves room in its buffer for the grants of one earlier run. Two starts are therefore credit.ReclaimDelay
// apart, after which the grants of all runs before the first have lapsed. The owner file's modification time is credit.ReclaimDelay
// before the earliest next start. It is that of the last start, unless the grants have since left no room for another run.

// getStartDelay returns how long a start at now in dataDirectory must wait. A clock that has moved back costs one whole delay.
func getStartDelay(dataDirectory string, now time.Time) time.Duration {
	owner, err := os.Stat(filepath.Join(dataDirectory, engine.OwnerFileName))
	if err != nil {
		return 0
	}
	return min(max(owner.ModTime().Add(credit.ReclaimDelay).Sub(now), 0), credit.ReclaimDelay)
}

// recordStart needs no sync, because a reboot takes longer than the delay.
func recordStart(dataDirectory string, now time.Time) {
	_ = os.Chtimes(filepath.Join(dataDirectory, engine.OwnerFileName), now, now) // A node also runs on a failing disk.
}

// recordLargeGrants makes the next start wait for the current grants if its own would not fit beside them. The job keeps a hung disk from blocking the turn.
func (d *Daemon) recordLargeGrants(now monotonic.Time) {
	if now < d.grantRecordAt {
		return
	}
	delay := d.engine.GetRestartDelay()
	if delay == 0 || now.Add(delay+2*grantRecordInterval) <= d.earliestRestartAt {
		return
	}
	d.grantRecordAt, d.earliestRestartAt = monotonic.Never, now.Add(delay+2*grantRecordInterval)
	d.startJob(job.Job{
		Run: func() {
			recordStart(d.config.DataDirectory, time.Now().Add(delay+2*grantRecordInterval-credit.ReclaimDelay))
		},
		Finish: func(monotonic.Time) { d.grantRecordAt = now.Add(grantRecordInterval) },
	})
}
