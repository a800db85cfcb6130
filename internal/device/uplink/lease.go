package uplink

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// A robot stops when its staleness reaches its limit. It polls by that staleness, so that it outlasts
// an outage of 60% of the limit, whatever the age of its relay. See journal/decisions/radio-outages.md.
const (
	// The staleness at which a robot polls, and from which it repeats an unanswered poll quickly, in percent of the limit.
	renewalStalenessPercent, urgentStalenessPercent = 29, 60
)

// SetMaxStaleness sets the staleness at which this device stops, or 0 if it knows of no such limit.
func (s *Selector) SetMaxStaleness(limit time.Duration) {
	if limit != s.maxStaleness {
		s.maxStaleness, s.deadline = limit, 0
	}
}

// getLeasePollTime returns when the lease needs the next poll of the primary, or Never.
func (s *Selector) getLeasePollTime() monotonic.Time {
	if s.maxStaleness == 0 || s.currentAt == 0 {
		return monotonic.Never
	}
	monitor := &s.primary.monitor
	if monitor.unansweredSince != 0 {
		// This ends with the link's lease. A relay that is overloaded answers late, and its round trip then spaces the polls.
		interval := max(urgentPollInterval, s.primary.latestRTT)
		return max(s.currentAt.Add(s.maxStaleness*urgentStalenessPercent/100), monitor.polledAt.Add(interval))
	}
	if monitor.answeredPollAt.Sub(s.currentAt) >= s.maxStaleness {
		return monotonic.Never // The relay gives no lease.
	}
	return max(s.currentAt.Add(s.maxStaleness*renewalStalenessPercent/100), monitor.tokenAt.Add(minRenewalInterval))
}
