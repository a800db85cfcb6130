package uplink

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/dial"
	"github.com/kernwick/kernwick/internal/transport/link"
)

const (
	// connectedRelayCount is the primary and the standby.
	connectedRelayCount = 2
)

// dialCounts classifies the relays that rank before a candidate.
type dialCounts struct{ usable, pending, overdue int }

// allowsDial reports whether a first dial to next is needed.
func (c dialCounts) allowsDial(next *candidate) bool {
	// A fallback that answered first would take the credit for the link to a nearer relay.
	if next.isFallback() && c.usable > 0 && c.pending > 0 {
		return false
	}
	return c.usable+c.pending < connectedRelayCount+c.overdue && c.pending+c.overdue < maxParallelDials
}

// needsCreditOf reports whether next is demoted, and holds the credit for which the dial to its replacement waits.
func (c dialCounts) needsCreditOf(now monotonic.Time, next *candidate, hasCredit bool) bool {
	return !hasCredit && c.pending > 0 && now < next.demotedUntil
}

// updateDialed dials the primary, and relays in order of preference until two
// are usable. It returns when the decision must be made again.
func (s *Selector) updateDialed(now monotonic.Time) monotonic.Time {
	s.cancelRotations(now)
	if s.isDialPassComplete(now) {
		s.restartDialPass()
	}
	deadline := monotonic.Never
	var counts dialCounts
	// A primary of low rank counts too: a third link would take a share of its window.
	if s.primary != nil && s.primary.isResponsive {
		counts.usable++
	}
	hasCredit := s.config.Pool.HasLinkCredit()
	s.dialed, s.targets = s.dialed[:0], s.targets[:0]
	for _, next := range s.candidates {
		isNeeded := counts.usable < connectedRelayCount && s.isDialable(now, next)
		if isNeeded && next.missingSince == 0 && !next.isResponsive {
			isNeeded = counts.allowsDial(next)
		}
		if counts.needsCreditOf(now, next, hasCredit) {
			isNeeded = false
		}
		if !isNeeded && !s.isPrimaryOrProbed(next) {
			if dialableAt := next.getDialableTime(); counts.usable < connectedRelayCount && dialableAt > now {
				deadline = min(deadline, dialableAt)
			}
			*next = candidate{relay: next.relay, dialHistory: next.dialHistory}
			continue
		}
		s.dialed = append(s.dialed, next)
		s.targets = append(s.targets, dial.Target{Name: next.relay.Name, Address: next.relay.Address})
		if next.isResponsive {
			next.missingSince = 0
			if next != s.primary {
				counts.usable++
			}
			continue
		}
		// A dial that waits for this node's credit says nothing about the relay.
		if next.missingSince == 0 || !hasCredit && next.link == nil && now.Sub(next.missingSince) <= dialGrace {
			next.missingSince = now
		}
		if graceEnd := next.missingSince.Add(s.getDialGrace(now)); now < graceEnd {
			counts.pending++
			deadline = min(deadline, graceEnd)
			if !hasCredit {
				deadline = min(deadline, now.Add(link.CreditPollInterval))
			}
		} else {
			counts.overdue++
		}
	}
	s.config.Pool.Update(now, &s.dialSet, s.targets)
	if counts.usable >= connectedRelayCount {
		s.restartDialPass()
	} else if counts.pending+counts.overdue >= maxParallelDials && s.hasUndialed(now) {
		deadline = min(deadline, now.Add(s.suspendOverdueDials(now)))
	}
	return deadline
}

func (s *Selector) getDialGrace(now monotonic.Time) time.Duration {
	return dialGrace + max(s.config.Pool.LocalLag().GetTimeoutExtension(now), s.overloadBackoff)
}

// isDialable excludes a second fallback beside a busy one. It would take the last credit for a link, and block the return to this site.
func (s *Selector) isDialable(now monotonic.Time, next *candidate) bool {
	if primary := s.primary; next.isFallback() && primary != nil && primary.isFallback() && primary.isResponsive && primary.isBusy {
		return false
	}
	return now >= next.getDialableTime() && !next.hasTimedOut
}

func (s *Selector) isPrimaryOrProbed(c *candidate) bool { return c == s.primary || c == s.probed }

func (s *Selector) isDialPassComplete(now monotonic.Time) bool {
	return !slices.ContainsFunc(s.candidates, func(c *candidate) bool { return c.isUndialed() && s.isDialable(now, c) })
}

func (s *Selector) restartDialPass() {
	for _, other := range s.candidates {
		other.hasTimedOut = false
	}
}

func (c *candidate) isUndialed() bool { return c.link == nil && c.missingSince == 0 }

// getDialDuration returns for how long a dial that began at startedAt has lasted, without its wait for this node's rate limit.
func (s *Selector) getDialDuration(now, startedAt monotonic.Time, dialed *candidate) time.Duration {
	return now.Sub(max(startedAt, s.config.Pool.GetFirstRequestTime(now, dialed.relay.Name)))
}

func (c *candidate) getDialableTime() monotonic.Time { return max(c.suspendedUntil, c.rotatedUntil) }

// cancelRotations makes the stale relays dialable again if no relay is responsive. They still carry the messages of other sites.
// It also does so once the primary is fresh: the ledger is back, and the node must not stay on a fallback beside a working relay of its site.
func (s *Selector) cancelRotations(now monotonic.Time) {
	if s.primary != nil && s.primary.isFresh(now) || s.findDialed(func(other *candidate) bool { return other.isResponsive }) == nil {
		for _, other := range s.candidates {
			other.rotatedUntil = 0
		}
	}
}

func (s *Selector) hasUndialed(now monotonic.Time) bool {
	return slices.ContainsFunc(s.candidates, func(c *candidate) bool {
		return now >= c.getDialableTime() && c.isUndialed()
	})
}

// suspendOverdueDials returns the time until another relay may be dialed.
func (s *Selector) suspendOverdueDials(now monotonic.Time) time.Duration {
	delay := dialGrace
	for _, dialed := range s.dialed {
		if dialed.missingSince == 0 {
			continue
		}
		remaining := dialTimeout - s.getDialDuration(now, dialed.missingSince, dialed)
		if now >= dialed.suspendedUntil {
			delay = min(delay, max(remaining, time.Millisecond))
		}
		if remaining <= 0 {
			dialed.hasTimedOut = true
			// Jitter is not needed: nodes rank relays differently and start at different times.
			dialed.suspendedUntil = now.Add(min(dialCoolDown, time.Duration(len(s.candidates))*dialTimeout/maxParallelDials))
		}
	}
	return delay
}
