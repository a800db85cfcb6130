package uplink

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/health"
)

// The backoff is searchBackoffGain times what the response time of the fastest relay exceeds health.SwitchMargin by.
const searchBackoffGain = 4

// computeSearchBackoff returns the least time between two polls of a search.
// When all relays are overloaded, all devices search at once, and their polls must not keep it so (journal/decisions/receive-overload.md).
func (c *choice) computeSearchBackoff(now monotonic.Time) time.Duration {
	backoff := health.IdlePollInterval
	for _, dialed := range c.dialed {
		if dialed.isResponsive {
			backoff = min(backoff, searchBackoffGain*max(0, dialed.getResponseTime(now)-health.SwitchMargin))
		}
	}
	return backoff
}

// computeRenewalInterval returns the time between two polls of the primary by a device that has had no recent age since
// it reconnected. The first answers have none: the relay needs the Attach, a confirmation of the ledger after a poll and,
// for a suspended robot, a commit. The interval grows with the wait, so a device that gets no lease soon polls as usual.
func (s *Selector) computeRenewalInterval(now monotonic.Time) time.Duration {
	// After a power cut all devices start together, and none has a lease to renew.
	if !s.config.AcceptsAlerts || s.currentAt == 0 || s.reconnectedAt.Sub(s.currentAt) <= 2*health.HeartbeatInterval {
		return s.config.PollInterval
	}
	waitedTime := s.primary.monitor.polledAt.Sub(s.reconnectedAt)
	return max(health.SearchPollInterval, waitedTime/2, s.primary.latestRTT, s.computeSearchBackoff(now))
}
