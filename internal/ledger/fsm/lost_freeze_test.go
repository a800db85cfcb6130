package fsm

import (
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func TestRangeFromALostHistoryConfirmsNoLateTarget(t *testing.T) {
	for isRecovery, expectedCount := range map[bool]int{false: 1, true: 0} {
		f := newMultiSiteFixture(t, 2)
		late, next := f.mustPublish(ledgertest.NewPublish(remoteZone)), f.mustPublish(ledgertest.NewPublish("site=s01"))
		f.freezeSite(late, "s01", memberset.Of(ledgertest.Robot0), memberset.Of(ledgertest.Robot0))
		f.restartLedger(isRecovery)
		f.stampAndApply(&Command{Epoch: 9})
		spanning := ledgertest.NewFact(next, receipt.Delivered, 0, ledgertest.Robot0)
		spanning.First = 1
		f.mergeFacts("s01", spanning)
		ledgertest.ExpectEqual(t, "receipts of the late message", expectedCount, f.mustGetStatus(late).Targets.Delivered)
		ledgertest.ExpectEqual(t, "receipts of the next message", 1, f.mustGetStatus(next).Targets.Delivered)
	}
}
