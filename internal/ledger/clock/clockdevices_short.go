package clock

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// A pause that is shorter than maxPollDelay shows only against ClockSample.ReadAfter, which dates a token by the acknowledgement before it.
// That date is too late if the poll has waited for credit on the device, and the next poll then seems to lead. So a lead is
// measured against the median of several polls, and only half of the witnesses together declare a gap.

// anchorCount polls outvote two that have waited. A small count keeps the lead of a clock that is a little too fast from adding up.
const anchorCount = 5

// preciseClock is the part of a deviceClock that measures short pauses.
type preciseClock struct {
	// anchors has the last polls with a ReadAfter since the last lead, oldest first.
	anchors []datedToken
	// agreeingCount is the number of samples in a row without a lead, up to minConsistentSampleCount. A clock that is too fast has few.
	agreeingCount int
	// At leadAt, the device has shown that Clock.upperOffset should be at least leadOffset.
	leadAt     monotonic.Time
	leadOffset int64
}

// recordSample takes a sample that has arrived at now, when the upper clock had upperOffset.
func (p *preciseClock) recordSample(now monotonic.Time, upperOffset int64, sample protocol.ClockSample) {
	current := datedToken{token: sample.Token, since: sample.ReadAfter}
	if len(p.anchors) > 0 {
		if current.token <= p.anchors[len(p.anchors)-1].token {
			return
		}
		offset := int64(p.estimateReadTime(current)) + int64(subtractClockMargin(sample.Age)-minShortLead) - int64(now)
		if offset <= upperOffset {
			p.agreeingCount = min(p.agreeingCount+1, minConsistentSampleCount)
		} else {
			if p.agreeingCount == minConsistentSampleCount {
				p.leadAt, p.leadOffset = now, offset
			}
			p.anchors, p.agreeingCount = p.anchors[:0], 0
		}
	}
	if current.since != 0 {
		p.anchors = append(slices.Delete(p.anchors, 0, max(len(p.anchors)+1-anchorCount, 0)), current)
	}
}

// estimateReadTime returns the ledger time after which the device has read current, by the median of the anchors.
func (p *preciseClock) estimateReadTime(current datedToken) ledgertime.Upper {
	times := make([]ledgertime.Upper, 0, anchorCount)
	for _, anchor := range p.anchors {
		times = append(times, anchor.since+ledgertime.Upper(subtractClockMargin(current.measureTimeSince(anchor))))
	}
	slices.Sort(times)
	return times[len(times)/2]
}

func subtractClockMargin(elapsed time.Duration) time.Duration {
	return elapsed - elapsed/ledgertime.ClockRateDivisor
}

// hasShortLead reports whether device has recently shown a loss that no other voter has explained.
func (c *Clock) hasShortLead(now monotonic.Time, device *deviceClock) bool {
	return device.precise.leadAt != 0 && now.Sub(device.precise.leadAt) < clockWitnessTimeout && device.precise.leadOffset > c.upperOffset
}

// checkShortLeads counts a lead only after a further read, in which the other voters reveal a loss of this clock alone.
func (c *Clock) checkShortLeads(now monotonic.Time) {
	confirmedAt := c.Host.GetGroup().CurrentAt()
	if c.devices.leadAt == 0 || confirmedAt <= c.devices.leadAt {
		return
	}
	c.devices.leadAt = 0
	c.challenges.answerCount++
	witnessCount, leadCount := 0, 0
	for _, device := range c.devices.byMember {
		if device.isWitness(now) {
			witnessCount++
			if c.hasShortLead(now, device) {
				leadCount++
			}
		}
	}
	if leadCount > 0 && 2*leadCount >= witnessCount && !c.IsGapPending(c.Host.GetLastStamp()) {
		c.Logger.Warn("the clocks of all voters have stood still briefly, so positions and immobilizations end", "device_count", leadCount)
		c.declareDeviceGap()
		c.Host.NoteNewWork()
	}
}
