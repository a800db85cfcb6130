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
