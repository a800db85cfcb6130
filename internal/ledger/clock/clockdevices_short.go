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
// measured against the median of several polls, and only half of the witnesses, or of the robots among them, declare a gap.
// A lead of minLongLead has no such explanation, so one witness is enough for it, unless that witness may have been suspended.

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
	// explainedLead is the part of that lead which can stem from the device alone.
	explainedLead time.Duration
}

// recordSample takes a sample that has arrived at now, when the upper clock had upperOffset.
func (p *preciseClock) recordSample(now monotonic.Time, upperOffset int64, sample protocol.ClockSample) {
	current := datedToken{token: sample.Token, since: sample.ReadAfter}
	if len(p.anchors) > 0 {
		if current.token <= p.anchors[len(p.anchors)-1].token {
			return
		}
		offset := p.computeOffset(now, sample)
		if offset <= upperOffset {
			p.agreeingCount = min(p.agreeingCount+1, minConsistentSampleCount)
		} else {
			if p.agreeingCount == minConsistentSampleCount {
				p.leadAt, p.leadOffset, p.explainedLead = now, offset, p.computeExplainedLead(now, upperOffset, sample)
			}
			p.anchors, p.agreeingCount = p.anchors[:0], 0
		}
	}
	if current.since != 0 {
		p.anchors = append(slices.Delete(p.anchors, 0, max(len(p.anchors)+1-anchorCount, 0)), current)
	}
}

// computeOffset returns the least Clock.upperOffset that fits a sample from now. It needs an anchor.
func (p *preciseClock) computeOffset(now monotonic.Time, sample protocol.ClockSample) int64 {
	return int64(p.estimateReadTime(datedToken{token: sample.Token})) + int64(subtractClockMargin(sample.Age)-minShortLead) - int64(now)
}

// computeExplainedLead allows for a suspend if the device has been silent in ledger time, which a pause of the voters does not advance.
func (p *preciseClock) computeExplainedLead(now monotonic.Time, upperOffset int64, sample protocol.ClockSample) time.Duration {
	arrivedAt := ledgertime.Upper(int64(now.Add(-sample.Age)) + upperOffset)
	if time.Duration(arrivedAt-p.anchors[len(p.anchors)-1].since) > maxPollSpacing {
		return maxSuspendError
	}
	return minLongLead
}

// showsLongLead reports whether a sample from now leads by minLongLead, and does not record it.
func (p *preciseClock) showsLongLead(now monotonic.Time, upperOffset int64, sample protocol.ClockSample) bool {
	return len(p.anchors) > 0 && sample.Token > p.anchors[len(p.anchors)-1].token && time.Duration(p.computeOffset(now, sample)-upperOffset) >= minLongLead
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

// hasLongLead is hasShortLead for a loss that neither a waiting poll nor a suspend explains.
func (c *Clock) hasLongLead(now monotonic.Time, device *deviceClock) bool {
	return c.hasShortLead(now, device) && time.Duration(device.precise.leadOffset-c.upperOffset) >= device.precise.explainedLead
}

// leadCounter counts devices, and those of them with a short lead.
type leadCounter struct{ deviceCount, leadCount int }

func (c *leadCounter) addDevice(hasLead bool) {
	if c.deviceCount++; hasLead {
		c.leadCount++
	}
}

func (c *leadCounter) hasHalf() bool { return c.leadCount > 0 && 2*c.leadCount >= c.deviceCount }

// checkShortLeads counts a lead only after a further read, in which the other voters reveal a loss of this clock alone.
func (c *Clock) checkShortLeads(now monotonic.Time) {
	confirmedAt := c.Host.GetGroup().CurrentAt()
	if c.devices.leadAt == 0 || confirmedAt <= c.devices.leadAt {
		return
	}
	c.devices.leadAt = 0
	c.challenges.answerCount++
	var witnesses, robots leadCounter
	hasLongLead := false
	for _, device := range c.devices.byMember {
		if !device.isWitness(now) {
			continue
		}
		if witnesses.addDevice(c.hasShortLead(now, device)); device.isRobot {
			robots.addDevice(c.hasShortLead(now, device))
		}
		hasLongLead = hasLongLead || c.hasLongLead(now, device)
	}
	if (hasLongLead || witnesses.hasHalf() || robots.hasHalf()) && !c.IsGapPending(c.Host.GetLastStamp()) {
		c.Logger.Warn("the clocks of all voters have stood still briefly, so positions and immobilizations end", "device_count", witnesses.leadCount)
		c.declareDeviceGap()
		c.Host.NoteNewWork()
	}
}

// hasUncheckedLongLead reports whether the next checkShortLeads may declare a gap, whatever the other witnesses answer.
func (c *Clock) hasUncheckedLongLead(now monotonic.Time) bool {
	if c.devices.leadAt == 0 {
		return false
	}
	for _, device := range c.devices.byMember {
		if c.hasLongLead(now, device) {
			return true
		}
	}
	return false
}
