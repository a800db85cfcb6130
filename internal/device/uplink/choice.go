package uplink

import (
	"cmp"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/datagram"
	"github.com/kernwick/kernwick/internal/transport/health"
)

// choice decides which relay is the primary. It reads only the linkState and the Monitor of each candidate.
type choice struct {
	// dialed is in order of preference.
	dialed  []*candidate
	primary *candidate
	// outrankedSince is since when a relay has been better than the primary, or 0.
	outrankedSince monotonic.Time
	// isProvisional means that the primary became unresponsive, and the node has since used only fallbacks and found no fresh relay.
	isProvisional bool

	returnTimer, idleTimer, rotationTimer monotonic.HoldTimer
	rotationTimeout                       time.Duration
	// overloadBackoff is that of health.LocalLag.
	overloadBackoff time.Duration
}

// findDialed returns the best-ranked dialed candidate that matches, or nil.
func (c *choice) findDialed(matches func(*candidate) bool) *candidate {
	if index := slices.IndexFunc(c.dialed, matches); index >= 0 {
		return c.dialed[index]
	}
	return nil
}

// choosePrimary returns the next primary, or nil. timeoutExtension is that of health.LocalLag.
func (c *choice) choosePrimary(now monotonic.Time, timeoutExtension time.Duration) *candidate {
	fresh := c.findDialed(func(other *candidate) bool { return other.isFresh(now) })
	standby := c.findDialed(func(other *candidate) bool { return other.isResponsive && other != c.primary })
	if fresh != nil {
		c.rotationTimeout = minRotationTimeout
	}
	rotationTimeout := c.rotationTimeout + timeoutExtension + dialBackoffGain*c.overloadBackoff
	shouldRotate := c.rotationTimer.Update(now, fresh == nil && standby != nil, rotationTimeout)
	shouldReturn := c.updateReturnTimer(now, fresh)
	if c.isAwaitingBestRelay(now) {
		return nil
	}
	if c.primary == nil || !c.primary.isResponsive {
		c.isProvisional = fresh == nil
		return cmp.Or(fresh, standby, c.primary)
	}
	c.isProvisional = c.isProvisional && fresh == nil && c.primary.isFallback()
	switch successor := c.selectSuccessor(now, timeoutExtension); {
	case successor != nil:
		return successor
	case shouldReturn, fresh != nil && c.primary.isLossierThan(now, fresh) && !fresh.isSlowerThan(now, c.primary):
		return fresh
	case c.isProvisional && standby != nil && !standby.isFallback() && !standby.isSlowerThan(now, c.primary):
		// After a power cut of the site, a fallback has yet to copy the whole feed from these relays.
		return standby
	case shouldRotate:
		c.rotationTimeout = min(2*c.rotationTimeout, maxRotationTimeout)
		c.primary.rotatedUntil = now.Add(2 * c.rotationTimeout)
		return standby
	}
	return c.primary
}

// selectSuccessor is the switch rule. It returns a relay that has been better than the primary throughout a hold,
// and has answered a poll from after it. A fault of this node's own link delays that poll too, and so causes no switch.
func (c *choice) selectSuccessor(now monotonic.Time, timeoutExtension time.Duration) *candidate {
	better := c.findDialed(func(other *candidate) bool {
		if other.isFresh(now) != c.primary.isFresh(now) {
			return other.isFresh(now)
		}
		return other.isResponsive && c.primary.isSlowerThan(now, other)
	})
	if better == nil {
		c.outrankedSince = 0
		return nil
	}
	c.outrankedSince = cmp.Or(c.outrankedSince, now)
	hold := staleHold
	if c.primary.isSlowerThan(now, better) {
		hold = health.SwitchHold
	}
	if better.monitor.answeredPollAt.Sub(c.outrankedSince) < hold+timeoutExtension {
		return nil
	}
	return better
}

// updateReturnTimer reports whether the node must leave a working primary for best, the first fresh relay.
func (c *choice) updateReturnTimer(now monotonic.Time, best *candidate) bool {
	isOutranked := c.primary != nil && c.primary.isFresh(now) && best != c.primary && best.latestRTT <= c.primary.latestRTT+health.SwitchMargin
	// The round trip to another site limits a small window to a fraction of the link's rate.
	if isOutranked && c.primary.isFallback() && !best.isFallback() {
		return c.returnTimer.Update(now, true, staleHold) && !best.isSlowerThan(now, c.primary)
	}
	// The successor of a busy relay gets a small window until that relay's packets have left the network.
	isIdle := c.idleTimer.Update(now, isOutranked && !c.primary.isBusy, datagram.MaxLifetime)
	return c.returnTimer.Update(now, isOutranked, health.ReturnHold) && isIdle
}

// isAwaitingBestRelay waits dialGrace for the first dial to the best-ranked relay, which saves a return to it.
func (c *choice) isAwaitingBestRelay(now monotonic.Time) bool {
	return c.primary == nil && len(c.dialed) > 0 && !c.dialed[0].isResponsive && now.Sub(c.dialed[0].missingSince) < dialGrace
}

// isSearching reports whether the primary is suspect. A search ends when it has lasted long enough to suggest that the ledger is down.
func (c *choice) isSearching(now monotonic.Time) bool {
	return c.primary != nil && c.rotationTimeout == minRotationTimeout &&
		(!c.primary.isFresh(now) || c.outrankedSince != 0 || now >= c.primary.getSuspicionTime())
}

// resetTimers is called when the primary or its link has changed.
func (c *choice) resetTimers() {
	c.outrankedSince, c.returnTimer, c.rotationTimer = 0, monotonic.HoldTimer{}, monotonic.HoldTimer{}
}
