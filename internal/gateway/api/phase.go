package api

import (
	"fmt"
	"io"
	"net/http"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger"
)

func (x *exchange) resumeSite() error {
	site, err := x.getSiteRoster()
	if err != nil {
		return err
	}
	resumption, err := readJSON[client.Resumption](x)
	if err != nil {
		return err
	}
	request := &ledger.Request{Operation: &ledger.Resume{Absent: resumption.Absent}}
	if _, err := x.callLedger(site.Site, request, ledgerTimeout); err != nil {
		return err
	}
	return writeJSON(x, http.StatusOK, struct{}{})
}

func convertPhase(status *ledger.PhaseStatus) client.SitePhase {
	converted := client.SitePhase{Phase: status.Phase.String(), PhaseReason: status.Reason}
	if status.Phase != ledger.PhaseServing {
		converted.PhaseSince = status.Since.UTC()
	}
	if status.Phase == ledger.PhaseHeld {
		converted.Hold = &client.Hold{
			UnmarkedRobots:     append([]string{}, status.Unmarked...),
			UnpositionedRobots: append([]string{}, status.Unpositioned...),
			RemainingWait:      client.Duration(status.RemainingWait),
		}
	}
	return converted
}

func writePhaseMetrics(output io.Writer, current ledger.Phase) {
	for _, phase := range []ledger.Phase{ledger.PhaseServing, ledger.PhaseHeld, ledger.PhaseHalted} {
		writeFlag(output, fmt.Sprintf("kernwick_ledger_phase{phase=%q}", phase), phase == current)
	}
}
