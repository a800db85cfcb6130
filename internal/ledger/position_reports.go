package ledger

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// Robots that report their own positions send thousands of reports a second. A round of consensus for each would cost
// every voter a sync and several wake-ups, so reports that follow one another within reportSpacing share one.

// maxWaitingReportCount bounds reportQueue. A full queue is proposed at once.
const maxWaitingReportCount = 256

// reportQueue has the position reports that wait for a round, in order of arrival.
type reportQueue struct {
	waiting []submission
	// dueAt is reportSpacing after the last proposal of reports.
	dueAt monotonic.Time
}

func (s submission) submitSetPositions(p *protocol.SetPositions) *protocol.Error {
	if len(p.Positions) == 0 {
		return s.answerQuery(s.listLapsedRobots)
	}
	reports := &s.leadership.reports
	reports.waiting, s.hasNewWork = append(reports.waiting, s), true
	s.advanceReports(s.now)
	return nil
}

func (r *Replica) listLapsedRobots(now monotonic.Time, response *protocol.Response) {
	response.Lapsed = r.state.ListLapsedRobots(r.clock.GetUpper(now))
}

// advanceReports proposes the waiting reports if they are due or a round starts anyway, and otherwise returns when they are due.
func (r *Replica) advanceReports(now monotonic.Time) monotonic.Time {
	reports := &r.leadership.reports
	if len(reports.waiting) == 0 {
		return monotonic.Never
	}
	if now < reports.dueAt && len(reports.waiting) < maxWaitingReportCount && !r.group.HasDueProposals(now) {
		return reports.dueAt
	}
	due := reports.waiting
	reports.waiting, reports.dueAt = nil, now.Add(reportSpacing)
	for _, report := range due {
		report.now = now
		if err := report.proposeRequest(r.listLapsedRobots); err != nil {
			report.call.SendError(err)
		}
	}
	return monotonic.Never
}

func (q *reportQueue) endAll(err *protocol.Error) {
	for _, report := range q.waiting {
		report.call.SendError(err)
	}
}
