package clock

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// The devices' clocks reveal a pause of all voters only with their next samples. A clear answer that rests on a deadline therefore
// waits until half of the witnesses have answered a challenge from after the request. A device whose clock has run gives one of two answers:
//
//   - Its link has lapsed, so its sample is from a new one, and shows the pause.
//   - Its link has survived, so the pause was shorter than a lease. If a deadline is that close, the challenge asks for a new poll.
//
// Those witnesses may share a paused machine with the voters, and a robot does not. So one of the answers must be that of a robot.
// No step trusts the clock of a relay. See journal/bugs/k13-stopped-quorum-clocks.md.

const (
	// maxChallengedCount devices with the lowest member indexes are the witnesses of a proof. Every relay samples them.
	maxChallengedCount = 7
	// minRobotCount robots are witnesses too, whatever their indexes.
	minRobotCount = 3
)

// challenges is soft state of one period of leadership.
type challenges struct {
	issuer    uint64
	startedAt monotonic.Time
	last      *protocol.ClockChallenge
	// triggerAt, unless 0, is when the standbys are asked. Their ping makes a Go device poll its primary at once.
	triggerAt monotonic.Time
	// answerCount counts the reports that answer one.
	answerCount uint64
}

// ProofRequest describes a clear answer that rests on deadlines.
type ProofRequest struct {
	RequestedAt monotonic.Time
	// EndsAt is when the first of those deadlines ends.
	EndsAt monotonic.Time
}

func (r ProofRequest) needsPoll(now monotonic.Time) bool {
	return r.EndsAt.Sub(now) < maxAckedPause+protocol.MaxClearanceValidity
}

// getSilenceEnd returns until when device counts for a proof. One that has fallen silent may be dialing after a pause.
// That pause began before the device would have given its next sample or answer, so later requests do not wait for it again.
func (c *Clock) getSilenceEnd(device *deviceClock) monotonic.Time {
	dueAt := max(device.sampledAt, c.challenges.startedAt).Add(maxSampleInterval)
	if device.unansweredAt > c.challenges.startedAt {
		dueAt = min(dueAt, device.unansweredAt.Add(standbyDelay))
	}
	return dueAt.Add(protocol.ClockChallengeTimeout)
}

func (c *Clock) listChallengedMembers(now monotonic.Time) []memberset.Index {
	if c.devices.timeline != c.Host.GetTimeline() && c.devices.nextTimeline != c.Host.GetTimeline() {
		return nil
	}
	members := slices.DeleteFunc(slices.Collect(maps.Keys(c.devices.byMember)), func(member memberset.Index) bool {
		device := c.devices.byMember[member]
		return device.consistentCount < minConsistentSampleCount || now >= c.getSilenceEnd(device)
	})
	return c.selectLowestMembers(members, maxChallengedCount)
}

// selectLowestMembers returns the count lowest of members, and further robots up to minRobotCount. It reuses the slice.
func (c *Clock) selectLowestMembers(members []memberset.Index, count int) []memberset.Index {
	slices.Sort(members)
	selected, robotCount := members[:0], 0
	for _, member := range members {
		isRobot := c.devices.byMember[member].isRobot
		if isRobot {
			robotCount++
		}
		if len(selected) < count || isRobot && robotCount <= minRobotCount {
			selected = append(selected, member)
		}
	}
	return selected
}

// ComputeProofDeadline returns 0 if request need not wait, and otherwise when to check it again without a further answer.
func (c *Clock) ComputeProofDeadline(now monotonic.Time, request ProofRequest) monotonic.Time {
	members, deadline, answeredCount := c.listChallengedMembers(now), request.RequestedAt.Add(protocol.ClockChallengeTimeout), 0
	if now >= deadline {
		return 0
	}
	if c.hasUncheckedLongLead(now) {
		return deadline
	}
	hasRobot, hasRobotAnswer := false, false
	for _, member := range members {
		device := c.devices.byMember[member]
		hasRobot = hasRobot || device.isRobot
		answeredAt := device.ackedAt
		if request.needsPoll(now) {
			answeredAt = device.polledAt
		}
		if answeredAt >= request.RequestedAt && !c.hasShortLead(now, device) {
			answeredCount, hasRobotAnswer = answeredCount+1, hasRobotAnswer || device.isRobot
		} else {
			deadline = min(deadline, c.getSilenceEnd(device))
		}
	}
	if 2*answeredCount >= len(members) && hasRobotAnswer == hasRobot {
		return 0
	}
	if standbysAt := request.RequestedAt.Add(standbyDelay); now < standbysAt {
		return min(deadline, standbysAt)
	}
	return deadline
}

// IssueChallenge returns the challenge to send to the relays, or nil if an earlier one serves request, or none is needed.
// A request that has waited for standbyDelay gets a second one, in case a primary has failed.
func (c *Clock) IssueChallenge(now monotonic.Time, request ProofRequest) *protocol.ClockChallenge {
	needsPoll, isRepeated := request.needsPoll(now), now.Sub(request.RequestedAt) >= standbyDelay
	last := c.challenges.last
	if last != nil && last.IssuedAt >= request.RequestedAt && (last.NeedsPoll || !needsPoll) &&
		(!isRepeated || last.IsRepeated && last.IssuedAt.Sub(request.RequestedAt) >= standbyDelay) {
		return nil
	}
	return c.buildChallenge(now, protocol.ClockChallenge{NeedsPoll: needsPoll, AsksStandbys: isRepeated, IsRepeated: isRepeated})
}

// IssuePollTrigger returns the challenge that follows one with NeedsPoll if that is due, and otherwise its time.
func (c *Clock) IssuePollTrigger(now monotonic.Time) (challenge *protocol.ClockChallenge, deadline monotonic.Time) {
	if triggerAt := c.challenges.triggerAt; triggerAt == 0 || now < triggerAt {
		return nil, cmp.Or(triggerAt, monotonic.Never)
	}
	c.challenges.triggerAt = 0
	return c.buildChallenge(now, protocol.ClockChallenge{NeedsPoll: true, AsksStandbys: true}), monotonic.Never
}

// buildChallenge completes challenge, which has only its flags.
func (c *Clock) buildChallenge(now monotonic.Time, challenge protocol.ClockChallenge) *protocol.ClockChallenge {
	members := c.listChallengedMembers(now)
	if len(members) == 0 {
		return nil
	}
	for _, member := range members {
		if device := c.devices.byMember[member]; challenge.IsRepeated && device.unansweredAt <= c.challenges.startedAt {
			device.unansweredAt = now
		}
	}
	if challenge.NeedsPoll && !challenge.AsksStandbys && c.challenges.triggerAt == 0 {
		c.challenges.triggerAt = now.Add(pollTriggerDelay)
	}
	challenge.Issuer, challenge.IssuedAt, challenge.Members = c.challenges.issuer, now, memberset.Of(members...)
	c.challenges.last = &challenge
	return c.challenges.last
}

// GetOpenChallenge returns the last challenge for a relay that has missed it, or nil if no request can still wait for it.
func (c *Clock) GetOpenChallenge(now monotonic.Time) *protocol.ClockChallenge {
	if last := c.challenges.last; last != nil && now.Sub(last.IssuedAt) < protocol.ClockChallengeTimeout {
		return last
	}
	return nil
}

// GetAnswerCount changes whenever ComputeProofDeadline may have become 0 before its time.
func (c *Clock) GetAnswerCount() uint64 { return c.challenges.answerCount }

func (c *Clock) recordAnswer(now monotonic.Time, issuer uint64, sample protocol.ClockSample) {
	if device := c.devices.byMember[sample.Member]; issuer != 0 && issuer == c.challenges.issuer {
		device.ackedAt, device.polledAt = max(device.ackedAt, min(sample.AckedAt, now)), max(device.polledAt, min(sample.PolledAt, now))
		device.recordActivity(device.ackedAt)
		c.challenges.answerCount++
	}
}

// recordActivity follows evidence that the device has run at activeAt or later.
func (c *deviceClock) recordActivity(activeAt monotonic.Time) {
	if activeAt >= c.unansweredAt {
		c.unansweredAt = 0
	}
}

// recordStandbyAnswer accepts a sample that names no start only if its token fits the clock of the witness, and shows no pause.
func (c *Clock) recordStandbyAnswer(now monotonic.Time, issuer uint64, sample protocol.ClockSample) {
	device := c.devices.byMember[sample.Member]
	if device != nil && device.anchor.measureTimeSince(datedToken{token: sample.Token}) <= sample.Age+maxPollDelay &&
		device.computeReachedTime(sample.Token) <= c.GetUpper(now) && !device.precise.showsLongLead(now, c.upperOffset, sample) {
		c.recordAnswer(now, issuer, protocol.ClockSample{Member: sample.Member, AckedAt: sample.AckedAt})
	}
}
