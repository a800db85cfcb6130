package router

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger"
)

// reportEndedHistory waits for a leader, because the age in the report does not grow while a call waits.
func (h *hostedLedger) reportEndedHistory(now monotonic.Time) {
	leader := h.router.chooseLeader(h.site)
	if h.isReportingFork || leader.Term == 0 {
		return
	}
	request, acknowledge := h.replica.ReportEndedHistory(leader.Term)
	if request == nil {
		return
	}
	h.isReportingFork = true
	h.router.Call(now, h.site, request, func(response *ledger.Response) {
		h.isReportingFork = false
		if response.Err == nil {
			acknowledge()
		}
	})
}
