package uplink

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// A relay that loses many packets recovers between its failures, so it would remain the standby and become the primary again.
// It therefore ranks last in its site until demotionPeriod after its link was last lossy.
const (
	maxDemotedCount = 3
)

// demoteLossyRelays ignores the loss once maxDemotedCount other relays are demoted: this node's own link is then the probable cause.
func (s *Selector) demoteLossyRelays(now monotonic.Time) {
	for _, dialed := range s.dialed {
		if !dialed.isLossy {
			continue
		}
		demotedCount := 0
		for _, other := range s.candidates {
			if other != dialed && now < other.demotedUntil {
				demotedCount++
			}
		}
		if demotedCount < maxDemotedCount {
			dialed.demotedUntil = now.Add(demotionPeriod)
		}
	}
}

// isLossierThan reports whether c was demoted and still loses packets, while other is a relay of this site with no such history.
func (c *candidate) isLossierThan(now monotonic.Time, other *candidate) bool {
	return c.isLossy && now < c.demotedUntil && !other.isLossy && now >= other.demotedUntil && !other.isFallback()
}

func (s *Selector) sortCandidates(now monotonic.Time) {
	getSortKey := func(c *candidate) int {
		if c.isFallback() || now < c.demotedUntil {
			return c.rank + len(s.candidates)
		}
		return c.rank
	}
	slices.SortFunc(s.candidates, func(a, b *candidate) int { return getSortKey(a) - getSortKey(b) })
}
