package clock

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// A pause that is shorter than maxPollDelay shows only against ClockSample.ReadAfter, which dates a token by the acknowledgement before it.
// That date is too late if the poll has waited for credit on the device, so only half of the witnesses together declare a gap.

// preciseClock is the part of a deviceClock that measures short pauses.
type preciseClock struct {
	// anchor has the best ReadAfter of the last maxAnchorAge, or the zero value.
	anchor datedToken
	// agreeingCount is the number of samples in a row without a lead, up to minConsistentSampleCount. A clock that is too fast has few.
	agreeingCount int
	// At leadAt, the device has shown that Clock.upperOffset should be at least leadOffset.
	leadAt     monotonic.Time
	leadOffset int64
}

// recordSample takes a sample that has arrived at now, when the upper clock had upperOffset.
func (p *preciseClock) recordSample(now monotonic.Time, upperOffset int64, sample protocol.ClockSample) {
	current := datedToken{token: sample.Token, since: sample.ReadAfter}
	if p.anchor.since == 0 {
		p.anchor = current
		return
	}
	elapsed := current.measureTimeSince(p.anchor)
	if elapsed == 0 {
		return
	}
	readAfter := p.anchor.since + ledgertime.Upper(subtractClockMargin(elapsed))
	offset := int64(readAfter) + int64(subtractClockMargin(sample.Age)-minShortLead) - int64(now)
	switch {
	case offset > upperOffset:
		if p.agreeingCount == minConsistentSampleCount {
			p.leadAt, p.leadOffset = now, offset
		}
		p.anchor, p.agreeingCount = current, 0
		return
	case current.since >= readAfter || elapsed >= maxAnchorAge:
		p.anchor = current
	}
	p.agreeingCount = min(p.agreeingCount+1, minConsistentSampleCount)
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
