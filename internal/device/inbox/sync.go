package inbox

import "github.com/kernwick/kernwick/internal/base/monotonic"

// syncSchedule collects the requests for the next sync of the log.
type syncSchedule struct {
	// dueAt is Never unless a sync is requested.
	dueAt        monotonic.Time
	runningCount int
}

func (s *syncSchedule) requestSync(at monotonic.Time) { s.dueAt = min(s.dueAt, at) }
