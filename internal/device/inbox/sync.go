package inbox

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// maxBurstSyncDelay bounds how long the normal offers of one burst postpone their sync. A relay lengthens its
// bursts to save syncs, which gains nothing if a slow link needs several moreOffersDelay for each.
const maxBurstSyncDelay = 200 * time.Millisecond

// syncSchedule collects the requests for the next sync of the log.
type syncSchedule struct {
	// dueAt is Never unless a sync is requested.
	dueAt        monotonic.Time
	runningCount int
	// burstStartedAt is the time of the first request if only normal offers with a successor have made one, and otherwise 0.
	burstStartedAt monotonic.Time
}

func (s *syncSchedule) requestSync(at monotonic.Time) {
	s.dueAt, s.burstStartedAt = min(s.dueAt, at), 0
}

// continueBurst follows a normal offer that announces another. earlier is the schedule before that offer.
func (s *syncSchedule) continueBurst(now monotonic.Time, earlier syncSchedule) {
	startedAt := earlier.burstStartedAt
	if earlier.dueAt == monotonic.Never {
		startedAt = now
	}
	if startedAt != 0 && s.dueAt > now {
		s.dueAt, s.burstStartedAt = min(now.Add(moreOffersDelay), startedAt.Add(maxBurstSyncDelay)), startedAt
	}
}
