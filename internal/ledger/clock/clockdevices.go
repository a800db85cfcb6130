package clock

import (
	"cmp"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

const (
	// minConsistentSampleCount shows that tokens count microseconds at most, since wire format v1 permits any token.
	minConsistentSampleCount = 4
	// minClockWitnessCount keeps one faulty device from advancing ledger time.
	minClockWitnessCount = 2
)

// deviceClocks is soft state of a leader, of which the followers have a part. It reveals a pause in which the clocks of all voters and relays stood still.
type deviceClocks struct {
	// nextTimeline, unless 0, follows a gap across which the dates of the samples stay valid.
	timeline, nextTimeline uint64
	byMember               map[memberset.Index]*deviceClock
	// leadAt is the time of the first short lead that checkShortLeads has yet to count, or 0.
	leadAt monotonic.Time
}

// datedToken is a token that arrived at a relay after since.
type datedToken struct {
	token uint64
	since ledgertime.Upper
}

// measureTimeSince returns the time from earlier to t on the device's clock.
func (t datedToken) measureTimeSince(earlier datedToken) time.Duration {
	return time.Duration(min(t.token-min(earlier.token, t.token), uint64(2*protocol.MaxImmobilization/time.Microsecond))) * time.Microsecond
}

type deviceClock struct {
	incarnation receipt.Incarnation
	isRobot     bool
	// anchor is the last sample that was consistent with its predecessor. A poll that has waited through a pause is not.
	latest, anchor  datedToken
	consistentCount int
	// reached is a ledger time that has passed, by this device's clock.
	reached   ledgertime.Upper
	sampledAt monotonic.Time
	// At gapAt, unless 0, reachedAtGap has caused a gap. That lead waits for a majority for clockWitnessTimeout, and is then dropped.
	gapAt        monotonic.Time
	reachedAtGap ledgertime.Upper
	precise      preciseClock
	// ackedAt and polledAt are the latest challenges that the device has answered in each way.
	ackedAt, polledAt monotonic.Time
	// unansweredAt, if it follows the start of this leadership, is the first repeated challenge since which the device has been silent.
	unansweredAt monotonic.Time
}

func (c *deviceClock) isWitness(now monotonic.Time) bool {
	return c.consistentCount == minConsistentSampleCount && now.Sub(c.sampledAt) < clockWitnessTimeout
}

func (c *deviceClock) computeReachedTime(token uint64) ledgertime.Upper {
	return c.anchor.since + ledgertime.Upper(subtractClockMargin(datedToken{token: token}.measureTimeSince(c.anchor))-maxPollDelay)
}

func (c *deviceClocks) recordSample(now monotonic.Time, since protocol.Time, sample protocol.ClockSample) {
	if c.nextTimeline != 0 && c.nextTimeline == since.Timeline {
		c.timeline = since.Timeline
	}
	if c.byMember == nil || c.timeline != since.Timeline {
		*c = deviceClocks{timeline: since.Timeline, byMember: map[memberset.Index]*deviceClock{}}
	}
	device, current := c.byMember[sample.Member], datedToken{token: sample.Token, since: since.Upper}
	if device == nil || device.incarnation != sample.Incarnation {
		c.byMember[sample.Member] = &deviceClock{incarnation: sample.Incarnation, latest: current, reached: ledgertime.UnknownPast, sampledAt: now}
		return
	}
	if device.gapAt != 0 && now.Sub(device.gapAt) >= clockWitnessTimeout && device.anchor == device.latest {
		device.gapAt, device.reached = 0, ledgertime.UnknownPast
	}
	if device.consistentCount == minConsistentSampleCount {
		device.reached = max(device.reached, device.computeReachedTime(sample.Token))
	}
	if step := current.measureTimeSince(device.latest); step > 0 && (step-time.Duration(current.since-device.latest.since)).Abs() <= sampleTolerance {
		device.anchor, device.consistentCount = current, min(device.consistentCount+1, minConsistentSampleCount)
	} else if device.consistentCount < minConsistentSampleCount {
		device.consistentCount = 0
	}
	device.latest, device.sampledAt = current, now
	device.recordActivity(now.Add(-sample.Age))
}

// listReachedTimes has one time for each recently sampled device.
func (c *deviceClocks) listReachedTimes(now monotonic.Time) []ledgertime.Upper {
	var times []ledgertime.Upper
	for _, device := range c.byMember {
		if device.isWitness(now) {
			times = append(times, device.reached)
		}
	}
	return times
}

// findReachedTime returns the latest time that a majority of the recently sampled devices has reached, or UnknownPast.
func (c *deviceClocks) findReachedTime(now monotonic.Time) ledgertime.Upper {
	times := c.listReachedTimes(now)
	witnessCount := max(len(times)/2+1, minClockWitnessCount)
	if len(times) < witnessCount {
		return ledgertime.UnknownPast
	}
	slices.Sort(times)
	return times[len(times)-witnessCount]
}

// ObserveDeviceClocks takes the samples of report, and declares a gap if a majority of the devices is ahead of ledger time.
func (c *Clock) ObserveDeviceClocks(now monotonic.Time, report *protocol.StartReport) {
	if report.SampledSince == (protocol.Time{}) || report.SampledSince.Timeline != c.Host.GetTimeline() {
		return
	}
	devices, hasLead := &c.devices, false
	for _, sample := range report.Samples {
		if sample.Incarnation == 0 {
			c.recordStandbyAnswer(now, report.ChallengeIssuer, sample)
		} else if c.Host.GetLiveMembers().Contains(sample.Member) {
			devices.recordSample(now, report.SampledSince, sample)
			device := devices.byMember[sample.Member]
			device.isRobot = c.Host.IsRobot(sample.Member)
			if device.precise.recordSample(now, c.upperOffset, sample); device.precise.leadAt == now {
				devices.leadAt = cmp.Or(devices.leadAt, now)
			}
			c.recordAnswer(now, report.ChallengeIssuer, sample)
			hasLead = hasLead || device.reached > c.GetUpper(now)
		}
	}
	if !hasLead {
		return
	}
	if reached := devices.findReachedTime(now); reached > c.GetUpper(now) {
		c.ObserveLowerBound(now, reached)
		// reached omits up to maxPollDelay and two reports, so a deadline beyond it may have passed too.
		if !c.IsGapPending(c.Host.GetLastStamp()) {
			c.Logger.Warn("the clocks of all voters have stood still, so positions and immobilizations end")
			c.declareDeviceGap()
		}
	}
}

// CheckDeviceLeads declares a gap if any device of report is still ahead of ledger time. Either the voters have lost time, and the other devices
// with them, or that device's clock has jumped. Adding the lead would then shorten waits such as the detection of duplicates, but a gap is safe in both cases.
func (c *Clock) CheckDeviceLeads(now monotonic.Time, report *protocol.StartReport) {
	if c.devices.timeline != c.Host.GetTimeline() || c.IsGapPending(c.Host.GetLastStamp()) {
		return
	}
	for _, sample := range report.Samples {
		device, upper := c.devices.byMember[sample.Member], c.GetUpper(now)
		if device != nil && device.reached > upper && (device.gapAt == 0 || device.reached > device.reachedAtGap+ledgertime.Upper(clockWitnessTimeout)) {
			device.gapAt, device.reachedAtGap = now, device.reached
			c.Logger.Warn("the clock of a device is ahead of ledger time, so positions and immobilizations end",
				"member_index", sample.Member, "lead", time.Duration(device.reached-upper))
			c.declareDeviceGap()
			return
		}
	}
}

// declareDeviceGap keeps the witnesses, so that a second pause is revealed too.
func (c *Clock) declareDeviceGap() {
	c.declareGap(c.Random.Uint64() | 1)
	c.devices.nextTimeline = c.id
	for _, device := range c.devices.byMember {
		device.precise.leadAt = 0
	}
}
