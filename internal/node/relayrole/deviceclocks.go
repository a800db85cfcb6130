package relayrole

import (
	"cmp"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// maxClockSampleCount bounds a report. Every relay takes the lowest member indexes, so the same devices are sampled after they change relays.
const maxClockSampleCount = 8

// deviceClocks collects the poll tokens for the next protocol.StartReport of one site.
type deviceClocks struct {
	// since precedes the arrival of each of samples.
	since protocol.Time
	// samples is in order of member index.
	samples []protocol.ClockSample
}

// recordPoll accepts a nil receiver.
func (c *deviceClocks) recordPoll(sample protocol.ClockSample) {
	if c == nil || sample.Incarnation == 0 {
		return
	}
	index, found := slices.BinarySearchFunc(c.samples, sample, func(a, b protocol.ClockSample) int { return cmp.Compare(a.Member, b.Member) })
	if found {
		c.samples[index] = sample
	} else if index < maxClockSampleCount {
		c.samples = slices.Insert(c.samples[:min(len(c.samples), maxClockSampleCount-1)], index, sample)
	}
}
