package fsm

import (
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestImportedMessageThatLackedASiteNeverCompletes(t *testing.T) {
	f := newMultiSiteFixture(t, 1)
	lacking, later := f.mustPublish(ledgertest.NewPublish("class=robot")), f.mustPublish(ledgertest.NewPublish("class=robot"))
	imported := NewImporter(f.getStateConfig(), &f.limits)
	for _, record := range readAllRecords(t, f.writeExport()) {
		switch record := record.(type) {
		case *export.Header:
			record.MissingSiteNumber = f.mustFind(lacking).Number
		case *export.Message:
			record.AssumesSingleSite = true
		}
		ledgertest.ExpectEqual(t, "error", nil, imported.AddRecord(record))
	}
	ledgertest.ExpectEqual(t, "error", nil, imported.FinishState())
	imported.Scalars, imported.Members, imported.Own.Feed.Base.Leases = f.Scalars, f.Members, f.Own.Feed.Base.Leases
	f.State = imported.State
	f.confirmInEverySite(later)
	ledgertest.ExpectEqual(t, "outcomes", []protocol.Outcome{protocol.OutcomeFailed, protocol.OutcomeComplete}, []protocol.Outcome{f.mustGetStatus(lacking).Outcome, f.mustGetStatus(later).Outcome})
}
