package ledger

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
)

// completionWindow is the period that the latencies of MessageStatistics describe.
const completionWindow = time.Minute

// MessageStatistics describes the messages of one priority from the site's senders. Its durations come from wall clocks.
type MessageStatistics struct {
	Priority         message.Priority
	PendingCount     int
	OldestPendingAge time.Duration
	// CompletedCount is the number of messages that completed in the last minute. The latencies are theirs, from acceptance.
	CompletedCount            int
	MedianLatency, P99Latency time.Duration
}

// computeMessageStatistics visits every message, so only a HealthQuery that asks for it pays that.
func (s *state) computeMessageStatistics(now wallTime) []MessageStatistics {
	const priorityCount = message.Bulk + 1
	statistics := make([]MessageStatistics, priorityCount)
	var latencies [priorityCount][]time.Duration
	for _, e := range s.entries {
		switch priority, completedAt := e.header.Priority, e.progress.completedAt; {
		case e.progress.isPurged || e.isZoneMessage():
		case completedAt == 0 && e.getOutcome(LevelDelivered) == OutcomePending:
			statistics[priority].PendingCount++
			statistics[priority].OldestPendingAge = max(statistics[priority].OldestPendingAge, time.Duration(now-e.acceptedAt))
		case completedAt != 0 && time.Duration(now-completedAt) < completionWindow:
			latencies[priority] = append(latencies[priority], time.Duration(completedAt-e.acceptedAt))
		}
	}
	for priority, sorted := range latencies {
		current := &statistics[priority]
		current.Priority, current.CompletedCount = message.Priority(priority), len(sorted)
		if slices.Sort(sorted); len(sorted) > 0 {
			current.MedianLatency, current.P99Latency = sorted[len(sorted)/2], sorted[len(sorted)*99/100]
		}
	}
	return statistics
}
