package ledger

import (
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/export"
)

func TestImportedMessageThatLackedASiteNeverCompletes(t *testing.T) {
	f := newMultiSiteFixture(t, 1)
	lacking, later := f.mustPublish(newPublish("class=robot")), f.mustPublish(newPublish("class=robot"))
	imported := newImporter(f.getStateConfig(), &f.limits)
	for _, record := range readAllRecords(t, f.writeExport()) {
		switch record := record.(type) {
		case *export.Header:
			record.MissingSiteNumber = f.mustFind(lacking).number
		case *export.Message:
			record.AssumesSingleSite = true
		}
		expectEqual(t, "error", nil, imported.addRecord(record))
	}
	expectEqual(t, "error", nil, imported.finishState())
	imported.scalars, imported.members = f.scalars, f.members
	f.state = imported.state
	f.confirmInEverySite(later)
	expectEqual(t, "outcomes", []Outcome{OutcomeFailed, OutcomeComplete}, []Outcome{f.mustGetStatus(lacking).Outcome, f.mustGetStatus(later).Outcome})
}
