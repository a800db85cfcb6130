package ledger

import (
	"cmp"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// No relay forwards the claims of a start that lacks its incarnation. The leader therefore commits a registration at once, which
// revokes the former lease, but answers it only while no other start of the member is reported, or once the relays know of the
// duplicate. A copy beside its running original thus confirms nothing. See journal/bugs/k2-copied-key.md.

// heldRegistrations is soft state of one leader.
type heldRegistrations struct {
	waiting []*heldRegistration
	// lastReports is by member index.
	lastReports []startReport
	// firstReportsAt is when this leader has had a report of each running start.
	firstReportsAt monotonic.Time
}

// newHeldRegistrations waits for the next report of a start whose last one the former leader has answered just before the election.
// Before a cold start no report was answered, and the relays send those that have waited as soon as they find the leader.
func newHeldRegistrations(now monotonic.Time, isColdStart bool) heldRegistrations {
	if isColdStart {
		return heldRegistrations{firstReportsAt: now.Add(protocol.StartReportInterval)}
	}
	return heldRegistrations{firstReportsAt: now.Add(startReportTimeout)}
}

// startReport says which start of a member a relay has reported last, and when.
type startReport struct {
	incarnation receipt.Incarnation
	reportedAt  monotonic.Time
	// duplicateAt is when a held registration first met the member's present duplicate, or 0.
	duplicateAt monotonic.Time
}

// heldRegistration waits, since heldAt, until the starts other than incarnation are silent.
type heldRegistration struct {
	call        *protocol.Call
	member      memberset.Index
	incarnation receipt.Incarnation
	heldAt      monotonic.Time
	release     func(now monotonic.Time)
}

func (h *heldRegistrations) editReport(index memberset.Index) *startReport {
	if missingCount := int(index) + 1 - len(h.lastReports); missingCount > 0 {
		h.lastReports = append(h.lastReports, make([]startReport, missingCount)...)
	}
	return &h.lastReports[index]
}

func (h *heldRegistrations) recordReport(now monotonic.Time, start receipt.Start) {
	last := h.editReport(start.Member)
	last.incarnation, last.reportedAt = start.Incarnation, now
}

func (s submission) holdRegistration(now monotonic.Time, member memberset.Index, incarnation receipt.Incarnation, release func(monotonic.Time)) {
	all := &s.leadership.registrations
	all.waiting = append(all.waiting, &heldRegistration{call: s.call, member: member, incarnation: incarnation, heldAt: now, release: release})
	s.hasNewWork = true
}

// admitRegistration proposes request, unless another start already waits beside a running one. Two starts without an
// answer would otherwise supersede each other again and again, which restarts the detection of the duplicate.
func (s submission) admitRegistration(request *protocol.Register) *protocol.Error {
	if int(request.Member) >= len(s.state.Members.States) {
		return s.proposeRegistration(request.Member)
	}
	member := &s.state.Members.States[request.Member]
	// A request with an outdated incarnation supersedes nothing, and its refusal dates the overlap of the two starts.
	if member.Nonce == request.Nonce || request.Expected < member.Lock.Latest || !s.mayWaitBesideRunningStart(request.Member) {
		return s.proposeRegistration(request.Member)
	}
	s.holdRegistration(s.now, request.Member, member.Lock.Start, func(now monotonic.Time) {
		s.now = now
		if err := s.proposeRegistration(request.Member); err != nil {
			s.call.SendError(err)
		}
	})
	return nil
}

// mayWaitBesideRunningStart reports whether the start in a member's lock may have another one running beside it.
func (s submission) mayWaitBesideRunningStart(index memberset.Index) bool {
	lock, last := s.state.Members.States[index].Lock, s.leadership.registrations.editReport(index)
	if last.reportedAt == 0 {
		// Until then, a new leader cannot infer silence from the lack of a report.
		return lock.State == keylock.Waiting && s.now < s.leadership.registrations.firstReportsAt
	}
	return lock.Start != 0 && lock.Start != last.incarnation && s.now.Sub(last.reportedAt) < startReportTimeout
}

// proposeRegistration is proposeRequest for the registration of member.
func (s submission) proposeRegistration(member memberset.Index) *protocol.Error {
	return s.proposeCommand(s.now, &fsm.Command{Request: s.request}, func(now monotonic.Time, outcome fsm.Result) {
		response := s.describeResult(outcome)
		if answer := response.Registered; answer != nil && answer.Accepted && s.mayHavePredecessor(answer.Incarnation) {
			s.holdRegistration(now, member, answer.Incarnation, func(monotonic.Time) { s.call.SendResponse(response) })
		} else {
			s.call.SendResponse(response)
		}
	})
}

func (r *Replica) mayHavePredecessor(incarnation receipt.Incarnation) bool {
	return incarnation != r.state.GetHistory().Number.BaseIncarnation()+1 || r.state.History.LossEpoch != 0
}

// answerRegistrations returns when the next answer is due.
func (r *Replica) answerRegistrations(now monotonic.Time) monotonic.Time {
	all, deadline := &r.leadership.registrations, monotonic.Never
	var due []*heldRegistration
	all.waiting = slices.DeleteFunc(all.waiting, func(held *heldRegistration) bool {
		if dueAt := r.computeAnswerTime(now, held); now < dueAt && held.call.IsActive() {
			deadline = min(deadline, dueAt)
			return false
		}
		due = append(due, held)
		return true
	})
	for _, held := range due {
		if held.call.IsActive() {
			held.release(now)
		}
	}
	return deadline
}

func (r *Replica) computeAnswerTime(now monotonic.Time, held *heldRegistration) monotonic.Time {
	last := r.leadership.registrations.editReport(held.member)
	if r.state.Members.States[held.member].Lock.State == keylock.Duplicate {
		last.duplicateAt = cmp.Or(last.duplicateAt, now)
		return last.duplicateAt.Add(duplicateSpreadTimeout)
	}
	last.duplicateAt = 0
	firstReportsAt := r.leadership.registrations.firstReportsAt
	switch {
	case last.reportedAt == 0 || last.incarnation == held.incarnation:
		return firstReportsAt
	case last.reportedAt.Sub(held.heldAt) <= lastReportDelay:
		return max(firstReportsAt, last.reportedAt.Add(startReportTimeout))
	default:
		return last.reportedAt.Add(displacedStartTimeout)
	}
}

func (h *heldRegistrations) endAll(err *protocol.Error) {
	for _, held := range h.waiting {
		held.call.SendError(err)
	}
}
