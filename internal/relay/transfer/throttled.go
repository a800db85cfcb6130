package transfer

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/health"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// A throttled source never stalls. It sends less than minIntervalBytes in a rateInterval, although its link has a queue.
// A source that only waits for a slow WAN has none, and leaving it would fetch the payload over that WAN again.
const minIntervalBytes = 64 << 10

// On a slow WAN every source looks throttled, and each move sends a block twice and starts another window. Once a pull has found a
// second source of another site throttled, such a source counts as throttled for slowWANHold only with slowWANMargin more delay.

// sourceRates counts the bytes of each source in the current rateInterval.
type sourceRates struct {
	timer        monotonic.PeriodicTimer
	byteCounts   map[*link.Link]int
	slowWANUntil monotonic.Time
}

// leaveThrottledSources moves each pull from a throttled source to the best one without a queue.
func (p *Payloads) leaveThrottledSources(now monotonic.Time) {
	if !p.rates.timer.IsDue(now, rateInterval) {
		return
	}
	for _, current := range p.active {
		if current.source == nil || current.isReferred() || now.Sub(current.requestedAt) < rateInterval || p.rates.byteCounts[current.source] >= minIntervalBytes {
			continue
		}
		delayLimit := current.source.QueueingDelay() - health.SuspicionDelay/2
		isRemote := current.source.Peer().Site != p.config.Site
		if isRemote && delayLimit > 0 && (current.hasLeftRemoteSource || now < p.rates.slowWANUntil) {
			p.rates.slowWANUntil, delayLimit = now.Add(slowWANHold), delayLimit-slowWANMargin
		}
		if delayLimit <= 0 {
			continue
		}
		sources := p.listSources(now, current)
		if index := slices.IndexFunc(sources, func(other *link.Link) bool { return 2*other.QueueingDelay() < delayLimit }); index >= 0 {
			current.bestSource, current.stallCount = sources[0], index
			current.hasLeftRemoteSource = current.hasLeftRemoteSource || isRemote
			p.requestMissingRanges(now, current)
		}
	}
	clear(p.rates.byteCounts)
}
