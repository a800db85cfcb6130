package ledger

import (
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
}

// startReport says which start of a member a relay has reported last, and when.
type startReport struct {
	incarnation receipt.Incarnation
	reportedAt  monotonic.Time
}

type heldRegistration struct {
	call        *protocol.Call
	member      memberset.Index
	response    *protocol.Response
	committedAt monotonic.Time
	// duplicateAt is when the member was first found to be a duplicate, or 0.
	duplicateAt monotonic.Time
}

func (h *heldRegistrations) editReport(index memberset.Index) *startReport {
	if missingCount := int(index) + 1 - len(h.lastReports); missingCount > 0 {
		h.lastReports = append(h.lastReports, make([]startReport, missingCount)...)
	}
	return &h.lastReports[index]
}

// proposeRegistration is proposeRequest for the registration of member.
func (s submission) proposeRegistration(member memberset.Index) *protocol.Error {
	return s.proposeCommand(s.now, &fsm.Command{Request: s.request}, func(now monotonic.Time, outcome fsm.Result) {
		response := s.describeResult(outcome)
		if answer := response.Registered; answer == nil || !answer.Accepted || !s.mayHavePredecessor(answer.Incarnation) {
			s.call.SendResponse(response)
			return
		}
		all, held := &s.leadership.registrations, &heldRegistration{call: s.call, member: member, response: response, committedAt: now}
		all.waiting, s.hasNewWork = append(all.waiting, held), true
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
		held.call.SendResponse(held.response)
	}
	return deadline
}

func (r *Replica) computeAnswerTime(now monotonic.Time, held *heldRegistration) monotonic.Time {
	if r.state.Members.States[held.member].Lock.State == keylock.Duplicate {
		if held.duplicateAt == 0 {
			held.duplicateAt = now
		}
		return held.duplicateAt.Add(duplicateSpreadTimeout)
	}
	firstReportsAt := r.leadership.startedAt.Add(firstReportsTimeout)
	switch last := r.leadership.registrations.editReport(held.member); {
	case last.reportedAt == 0 || last.incarnation == held.response.Registered.Incarnation:
		return firstReportsAt
	case last.reportedAt.Sub(held.committedAt) <= lastReportDelay:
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
