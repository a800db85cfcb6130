package messages

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// maxLatencyPageCount bounds the pages that the latencies are read from. It covers a minute at 270 messages a second.
const maxLatencyPageCount = 64

// pendingMessages counts the pending messages by priority.
type pendingMessages [message.Bulk + 1]pendingCount

type pendingCount struct {
	count            int64
	oldestAcceptedAt ledgertime.Wall
}

func (c *pendingCount) addMessages(other pendingCount) {
	if c.count == 0 || other.count > 0 && other.oldestAcceptedAt < c.oldestAcceptedAt {
		c.oldestAcceptedAt = other.oldestAcceptedAt
	}
	c.count += other.count
}

// ComputeMessageStatistics visits every recent message, so only a HealthQuery that asks for it pays that.
func (s *Store) ComputeMessageStatistics(now ledgertime.Wall) []protocol.MessageStatistics {
	var pending pendingMessages
	var latencies [len(pending)][]time.Duration
	isInWindow := func(completedAt ledgertime.Wall) bool {
		return completedAt != 0 && time.Duration(now-completedAt) < completionWindow
	}
	for _, e := range s.Entries {
		switch priority, completedAt := e.Header.Priority, e.Progress.completedAt; {
		case e.IsZoneMessage():
		case completedAt == 0 && e.GetOutcome(protocol.LevelDelivered) == protocol.OutcomePending:
			pending[priority].addMessages(pendingCount{count: 1, oldestAcceptedAt: e.acceptedAt})
		case isInWindow(completedAt):
			latencies[priority] = append(latencies[priority], time.Duration(completedAt-e.acceptedAt))
		}
	}
	pageCount := 0
	for _, page := range slices.Backward(s.Archive.Pages) {
		for priority := range pending {
			pending[priority].addMessages(page.pending[priority])
		}
		if pageCount == maxLatencyPageCount || !isInWindow(page.lastCompletedAt) {
			continue
		}
		pageCount++
		for _, m := range s.Archive.Cache.Load(&page.Content) {
			if !m.IsZoneMessage() && isInWindow(m.completedAt) {
				latencies[m.header.Priority] = append(latencies[m.header.Priority], time.Duration(m.completedAt-m.acceptedAt))
			}
		}
	}
	statistics := make([]protocol.MessageStatistics, len(pending))
	for priority, sorted := range latencies {
		current := &statistics[priority]
		current.Priority, current.PendingCount, current.CompletedCount = message.Priority(priority), int(pending[priority].count), len(sorted)
		if current.PendingCount > 0 {
			current.OldestPendingAge = max(time.Duration(now-pending[priority].oldestAcceptedAt), 0)
		}
		if failedAt := s.LastFailedAt[priority]; failedAt != 0 {
			current.LastFailedAt = failedAt.ToTime().Unix()
		}
		slices.Sort(sorted)
		if len(sorted) > 0 {
			current.MedianLatency, current.P99Latency = sorted[len(sorted)/2], sorted[len(sorted)*99/100]
		}
	}
	return statistics
}
