package uplink

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/health"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// linkState is all that the choice of the primary knows of a link. It is zero without one.
type linkState struct {
	isResponsive, isBusy, isLossy bool
	latestRTT, smoothedRTT        time.Duration
}

// candidate is a relay that the node may use.
type candidate struct {
	relay wire.RelayAddress
	// link is the established link while the candidate is dialed, or nil.
	link *link.Link
	linkState
	monitor Monitor
	// missingSince is when the dialed candidate became or was first seen unresponsive, or 0.
	missingSince monotonic.Time
	dialHistory
}

// dialHistory is the part of a candidate that remains while it is not dialed.
type dialHistory struct {
	// rank is the index in the result of Rank.
	rank int
	// hasTimedOut excludes the candidate from dialing until every other one has been dialed too.
	hasTimedOut bool
	// nextProbeAt is the earliest time of the next probe, or 0 if there was none since the primary was fresh.
	nextProbeAt monotonic.Time
	// demotedUntil ranks the candidate after the other relays of its site.
	demotedUntil monotonic.Time
	// suspendedUntil excludes the candidate from dialing after a dial has timed out.
	suspendedUntil monotonic.Time
	// rotatedUntil excludes a former primary that was stale, as long as another relay is responsive and the primary is not fresh.
	rotatedUntil monotonic.Time
}

// observeLink reads the state of current, which may be nil.
func (c *candidate) observeLink(current *link.Link) {
	if current != c.link {
		c.link, c.linkState, c.monitor = current, linkState{}, Monitor{}
	}
	if current != nil {
		c.linkState = linkState{isResponsive: current.IsResponsive(), isBusy: current.IsBusy(), isLossy: current.IsLossy(), latestRTT: current.LatestRTT(), smoothedRTT: current.RTT()}
	}
}

func (c *candidate) isFallback() bool { return c.relay.Weight == 0 }

func (c *candidate) isFresh(now monotonic.Time) bool { return c.isResponsive && c.monitor.IsFresh(now) }

// getResponseTime is the one measure of a relay that is throttled, dead, paused or unable to receive.
func (c *candidate) getResponseTime(now monotonic.Time) time.Duration {
	return max(c.latestRTT, c.monitor.getUnansweredTime(now))
}

// isSlowerThan ignores the round-trip time beside a fallback: the node would return as soon as the queue had drained.
func (c *candidate) isSlowerThan(now monotonic.Time, other *candidate) bool {
	limit := other.getResponseTime(now) + health.SwitchMargin
	if other.isFallback() {
		return c.monitor.getUnansweredTime(now) > max(limit, health.MinSilenceTimeout)
	}
	return c.getResponseTime(now) > limit
}

// getSuspicionTime returns when a poll has been unanswered for longer than a working relay needs, or Never.
func (c *candidate) getSuspicionTime() monotonic.Time {
	if c.monitor.unansweredSince == 0 {
		return monotonic.Never
	}
	return c.monitor.unansweredSince.Add(min(c.smoothedRTT+health.SuspicionDelay, staleMargin/2))
}
