package fsm

import (
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func TestOwnPositionLapsesWithTheNextStartWhateverTheSettingsHaveBecome(t *testing.T) {
	for _, class := range []roster.ClassSettings{{ReportsPosition: true}, {}} {
		f := newFixture(t)
		f.mustSubmit(&protocol.Request{Operation: &protocol.SetSettings{
			Settings: ledgertest.NewZoneSettings(roster.ClassSettings{ReportsPosition: true}), PositionsNeverLapse: new(false),
		}})
		own := protocol.OwnPosition{Name: ledgertest.Robot0Name, Incarnation: ledgertest.FirstStart, Ticket: f.takeTicket(), Zones: []string{"z1"}}
		result := f.stampAndApply(&Command{OwnPositions: &protocol.ReportOwnPositions{Reports: []protocol.OwnPosition{own}}})
		ledgertest.ExpectEqual(t, "refusals", nil, result.Refusals)
		f.mustSubmit(&protocol.Request{Operation: &protocol.SetSettings{Settings: ledgertest.NewZoneSettings(class), PositionsNeverLapse: new(true)}})
		f.registerNextStartOfRobot0()
		f.grantKey(ledgertest.Robot0)
		ledgertest.ExpectEqual(t, "cause", protocol.CausePositionsStale, f.FindPositionCause(ledgertest.Robot0, f.Stamp.Upper))
	}
}
