package uplink

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/wire"
)

const (
	// A probe's handshake may take dialGrace and probeRoundTripCount of the primary's round trips.
	probeRoundTripCount = 3
	// dialBackoffGain is the least time before a probe or a rotation, as a multiple of choice.overloadBackoff.
	dialBackoffGain = 8
)

// prober looks for a current relay while the primary and the standby answer but are behind the ledger. It dials
// one further relay at a time, the fallbacks last. Both links stay, because the ledger itself may be down.
type prober struct {
	// probed is the relay that is dialed for the probe, or nil.
	probed         *candidate
	probeStartedAt monotonic.Time
	probeTimer     monotonic.HoldTimer
}

// updateProbe ends a probe that has failed and starts the next. A fresh relay stays dialed for selectSuccessor.
func (s *Selector) updateProbe(now monotonic.Time, timeoutExtension time.Duration) {
	isBehind := s.primary != nil && s.primary.isResponsive && s.primary.monitor.isBehind()
	// After a start, the whole site may be starting, and its relays have no handshakes to spare. Such a relay was never current.
	isSiteStarting := isBehind && s.rotationTimeout == initialRotationTimeout && s.primary.monitor.age >= wire.UnknownAge
	if !s.probeTimer.Update(now, isBehind && !isSiteStarting, staleHold+timeoutExtension) {
		s.probed, s.probeStartedAt = nil, now
		if s.primary != nil && s.primary.isFresh(now) {
			for _, other := range s.candidates {
				other.nextProbeAt = 0
			}
		}
		return
	}
	nextProbeAt := now.Add(max(dialCoolDown, s.rotationTimeout))
	for _, dialed := range s.dialed {
		if dialed == s.probed || dialed.monitor.isBehind() {
			dialed.nextProbeAt = nextProbeAt
		}
	}
	if probed := s.probed; probed != nil && !probed.monitor.isBehind() {
		if probed.link == nil && !s.config.Pool.HasLinkCredit() {
			s.probeStartedAt = now
		}
		timeout := dialGrace + probeRoundTripCount*s.primary.smoothedRTT + timeoutExtension
		if probed.isFallback() {
			timeout += fallbackProbeExtension
		}
		if probed.isResponsive || s.getDialDuration(now, s.probeStartedAt, probed) < timeout {
			return
		}
	}
	s.probed = nil
	// Relays that answer slowly may be behind because they are overloaded.
	if now.Sub(s.probeStartedAt) >= dialBackoffGain*s.overloadBackoff {
		s.probed, s.probeStartedAt = s.selectProbe(now), now
	}
}

// selectProbe returns the relay whose probe has been due for longest, or nil.
func (s *Selector) selectProbe(now monotonic.Time) (next *candidate) {
	hasStandby := s.findDialed(func(other *candidate) bool { return other.isResponsive && other != s.primary }) != nil
	if !hasStandby || s.findDialed(func(other *candidate) bool { return other.isFresh(now) }) != nil {
		return nil
	}
	for _, other := range s.candidates {
		if other.isUndialed() && now >= other.nextProbeAt && (next == nil || other.nextProbeAt < next.nextProbeAt) {
			next = other
		}
	}
	return next
}
