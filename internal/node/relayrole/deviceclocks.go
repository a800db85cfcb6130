package relayrole

import (
	"cmp"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/transport/link"
)

const (
	// maxClockSampleCount bounds a report, and includes standbys. Every relay takes the lowest member indexes, so the same devices are sampled after they change relays.
	maxClockSampleCount = 16
	// maxRobotSampleCount robots are sampled in any case, since other devices may share a paused machine with the voters.
	maxRobotSampleCount = 4
	// maxReadingCount readings of ledger time reach back to the answer to a device's previous poll.
	maxReadingCount = 4
	// minTokenLead is the excess of a device's clock over this node's, between two reports, that the next challenge reports at once.
	minTokenLead = 400 * time.Millisecond
)

// deviceClocks collects the poll tokens of one site's devices, for reports and for the leader's challenges.
type deviceClocks struct {
	// since precedes the arrival of each poll that is not yet reported.
	since protocol.Time
	// devices is in order of member index.
	devices []*sampledDevice
	// readings and challenges are in order of arrival. The challenges have one issuer.
	readings   []timeReading
	challenges []receivedChallenge
}

// timeReading is a ledger time that had passed at receivedAt.
type timeReading struct {
	protocol.Time
	receivedAt monotonic.Time
}

type receivedChallenge struct {
	*protocol.ClockChallenge
	receivedAt monotonic.Time
}

type sampledDevice struct {
	link *link.Link
	// sample is from the poll that arrived at arrivedAt, after since. The device sent it after a packet from followsAt.
	// Its AckedAt and PolledAt are those that were last reported.
	sample               protocol.ClockSample
	since                protocol.Time
	arrivedAt, followsAt monotonic.Time
	isReported, isRobot  bool
	// lead is by how much the unreported tokens have advanced more than this node's clock.
	lead time.Duration
	// checked is the input of the last updateAnswer. needsPing means that it has found a challenge without an acknowledgement.
	checked   answerInput
	needsPing bool
}

// answerInput has what can change the result of updateAnswer between two polls.
type answerInput struct {
	ackedSentAt   monotonic.Time
	lastChallenge *protocol.ClockChallenge
}

// recordPoll accepts a nil receiver. It must be called in link.Handler.HandleNote.
func (c *deviceClocks) recordPoll(now monotonic.Time, from *link.Link, isRobot bool, incarnation receipt.Incarnation, token uint64) {
	if c == nil {
		return
	}
	member := from.Peer().Index
	index, found := slices.BinarySearchFunc(c.devices, member, func(device *sampledDevice, member memberset.Index) int {
		return cmp.Compare(device.sample.Member, member)
	})
	if !c.isSampled(index, isRobot) {
		return
	}
	if !found {
		c.devices = slices.Insert(c.devices, index, &sampledDevice{})
	}
	device := c.devices[index]
	device.isRobot, device.checked = isRobot, answerInput{}
	for later := len(c.devices) - 1; !found && later > index; later-- {
		if !c.isSampled(later, c.devices[later].isRobot) {
			c.devices = slices.Delete(c.devices, later, later+1)
		}
	}
	if found && from == device.link && token > device.sample.Token {
		step := time.Duration(min(token-device.sample.Token, uint64(time.Hour/time.Microsecond))) * time.Microsecond
		device.lead += step - now.Sub(device.arrivedAt)
	}
	ackedSentAt, delay := from.DateNote()
	device.link, device.since, device.arrivedAt, device.followsAt, device.isReported = from, c.since, now, ackedSentAt, incarnation == 0
	device.sample.Member, device.sample.Incarnation, device.sample.Token = member, incarnation, token
	device.sample.ReadAfter = c.convertTime(ackedSentAt, min(delay, now.Sub(ackedSentAt)))
}

// isSampled reports whether a device belongs at index in devices.
func (c *deviceClocks) isSampled(index int, isRobot bool) bool {
	if index < maxClockSampleCount || !isRobot {
		return index < maxClockSampleCount
	}
	robotCount := 0
	for _, earlier := range c.devices[:index] {
		if earlier.isRobot {
			robotCount++
		}
	}
	return robotCount < maxRobotSampleCount
}

// convertTime returns a ledger time that had passed at delay after local, or 0. It counts only forward, since this node's clock may have stood still.
func (c *deviceClocks) convertTime(local monotonic.Time, delay time.Duration) ledgertime.Upper {
	for _, reading := range slices.Backward(c.readings) {
		if reading.receivedAt <= local && reading.Timeline == c.since.Timeline {
			elapsed := local.Sub(reading.receivedAt) + delay
			return reading.Upper + ledgertime.Upper(elapsed-elapsed/ledgertime.ClockRateDivisor)
		}
	}
	return 0
}

func (c *deviceClocks) recordReading(now monotonic.Time, ledgerTime protocol.Time) {
	if len(c.readings) == maxReadingCount {
		c.readings = slices.Delete(c.readings, 0, 1)
	}
	c.readings = append(c.readings, timeReading{Time: ledgerTime, receivedAt: now})
}

// takeSamples adds the unreported polls to report. nextSince precedes the arrival of later ones.
func (c *deviceClocks) takeSamples(now monotonic.Time, report *protocol.StartReport, nextSince protocol.Time) {
	c.devices = slices.DeleteFunc(c.devices, func(device *sampledDevice) bool {
		return device.isReported && device.link.IsClosed()
	})
	for _, device := range c.devices {
		if !device.isReported {
			report.Samples, device.isReported = append(report.Samples, device.describeSample(now)), true
		}
		device.lead = 0
	}
	report.SampledSince, c.since = c.since, nextSince
}

func (d *sampledDevice) describeSample(now monotonic.Time) protocol.ClockSample {
	sample := d.sample
	sample.Age = now.Sub(d.arrivedAt)
	return sample
}

func (c *deviceClocks) recordChallenge(now monotonic.Time, challenge *protocol.ClockChallenge) {
	if len(c.challenges) > 0 && c.challenges[0].Issuer != challenge.Issuer {
		c.challenges = nil
	}
	if len(c.challenges) == 0 {
		for _, device := range c.devices {
			device.sample.AckedAt, device.sample.PolledAt = 0, 0
		}
	}
	c.challenges = append(c.challenges, receivedChallenge{ClockChallenge: challenge, receivedAt: now})
}

// answerChallenges pings the challenged devices, and passes their new answers to sendReport.
func (c *deviceClocks) answerChallenges(now monotonic.Time, sendReport func(*protocol.StartReport)) {
	for len(c.challenges) > 0 && now.Sub(c.challenges[0].receivedAt) >= protocol.ClockChallengeTimeout {
		c.challenges = c.challenges[1:]
	}
	if len(c.challenges) == 0 {
		return
	}
	var reports []*protocol.StartReport
	for _, device := range c.devices {
		// After a pause, the socket has the last polls of a device that has given up its link, and thus answers no challenge.
		if !c.updateAnswer(device) && (device.lead < minTokenLead || device.isReported) {
			continue
		}
		device.lead = 0
		index := slices.IndexFunc(reports, func(report *protocol.StartReport) bool { return report.SampledSince == device.since })
		if index < 0 {
			index, reports = len(reports), append(reports, &protocol.StartReport{SampledSince: device.since, ChallengeIssuer: c.challenges[0].Issuer})
		}
		reports[index].Samples = append(reports[index].Samples, device.describeSample(now))
	}
	for _, report := range reports {
		sendReport(report)
	}
}

// updateAnswer reports whether device has answered a further challenge, and pings it for the last one.
func (c *deviceClocks) updateAnswer(device *sampledDevice) (isChanged bool) {
	sample, ackedSentAt := &device.sample, device.link.AckedSentAt()
	input := answerInput{ackedSentAt: ackedSentAt, lastChallenge: c.challenges[len(c.challenges)-1].ClockChallenge}
	if input == device.checked {
		if device.needsPing {
			device.link.RequestAck()
		}
		return false
	}
	device.checked, device.needsPing = input, false
	for _, challenge := range slices.Backward(c.challenges) {
		switch {
		case challenge.IssuedAt <= sample.PolledAt:
			return isChanged
		case !challenge.Members.Contains(sample.Member) || sample.Incarnation == 0 && !challenge.AsksStandbys:
		case ackedSentAt < challenge.receivedAt:
			device.needsPing = true
			device.link.RequestAck()
		case challenge.NeedsPoll && sample.Incarnation != 0 && device.followsAt >= challenge.receivedAt:
			sample.AckedAt, sample.PolledAt, isChanged = max(sample.AckedAt, challenge.IssuedAt), challenge.IssuedAt, true
		case (!challenge.NeedsPoll || challenge.IsRepeated) && challenge.IssuedAt > sample.AckedAt:
			sample.AckedAt, isChanged = challenge.IssuedAt, true
		}
	}
	return isChanged
}
