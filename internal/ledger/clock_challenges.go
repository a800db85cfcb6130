package ledger

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/clock"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// clock/clockproof.go explains why a clear answer waits for the devices.

func (s submission) submitWatchClockChallenges() *protocol.Error {
	lead := s.leadership
	lead.challengeWatches = append(slices.DeleteFunc(lead.challengeWatches, func(watch *protocol.Call) bool { return !watch.IsActive() }), s.call)
	if open := s.clock.GetOpenChallenge(s.now); open != nil {
		s.call.SendResponse(&protocol.Response{Challenge: open, More: true})
	}
	return nil
}

// describeProofRequest returns false if no position or immobilization has a deadline.
func (r *Replica) describeProofRequest(now, requestedAt monotonic.Time) (request clock.ProofRequest, isNeeded bool) {
	upper := r.clock.GetUpper(now)
	deadline, isNeeded := r.state.FindNextDeadline(upper)
	return clock.ProofRequest{RequestedAt: requestedAt, EndsAt: now.Add(time.Duration(deadline - upper))}, isNeeded
}

// requestClockProof runs beside the linearizable read, and beside the delivery of a closure.
func (r *Replica) requestClockProof(now monotonic.Time) {
	if request, isNeeded := r.describeProofRequest(now, now); isNeeded {
		r.sendChallenge(r.clock.IssueChallenge(now, request))
	}
}

// sendChallenge accepts nil.
func (r *Replica) sendChallenge(challenge *protocol.ClockChallenge) {
	if challenge != nil {
		for _, watch := range r.leadership.challengeWatches {
			watch.SendResponse(&protocol.Response{Challenge: challenge, More: true})
		}
	}
}

func (r *Replica) triggerPolls(now monotonic.Time) monotonic.Time {
	challenge, deadline := r.clock.IssuePollTrigger(now)
	r.sendChallenge(challenge)
	return deadline
}

// awaitClockProof reports whether clearances must wait, and then schedules another round.
func (r *Replica) awaitClockProof(now monotonic.Time, watch *clearanceWatch, clearances []*protocol.Clearance) bool {
	if watch.provenAt == watch.requestedAt || !slices.ContainsFunc(clearances, func(c *protocol.Clearance) bool { return c.Clear }) {
		return false
	}
	request, isNeeded := r.describeProofRequest(now, watch.requestedAt)
	if !isNeeded {
		return false
	}
	deadline := r.clock.ComputeProofDeadline(now, request)
	if deadline == 0 {
		watch.provenAt = watch.requestedAt
		return false
	}
	r.sendChallenge(r.clock.IssueChallenge(now, request))
	all := &r.leadership.clearance
	all.changeAt = min(all.changeAt, deadline)
	if all.awaitedProof.RequestedAt == 0 || request.RequestedAt < all.awaitedProof.RequestedAt {
		all.awaitedProof, all.answerCount = request, r.clock.GetAnswerCount()
	}
	return true
}

// checkAwaitedProof makes a round due once the oldest request has its proof.
func (r *Replica) checkAwaitedProof(now monotonic.Time) {
	all := &r.leadership.clearance
	if all.awaitedProof.RequestedAt == 0 || all.answerCount == r.clock.GetAnswerCount() {
		return
	}
	if all.answerCount = r.clock.GetAnswerCount(); r.clock.ComputeProofDeadline(now, all.awaitedProof) == 0 {
		all.changeAt = now
	}
}
