package ledger

import (
	"testing"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func TestRangeFromALostHistoryConfirmsNoLateTarget(t *testing.T) {
	for isRecovery, expectedCount := range map[bool]int{false: 1, true: 0} {
		f := newMultiSiteFixture(t, 2)
		late, next := f.mustPublish(newPublish(remoteZone)), f.mustPublish(newPublish("site=s01"))
		f.freezeSite(late, "s01", memberset.Of(robot0), memberset.Of(robot0))
		f.restartLedger(isRecovery)
		f.stampAndApply(&command{Epoch: 9})
		spanning := newFact(next, receipt.Delivered, 0, robot0)
		spanning.First = 1
		f.mergeFacts("s01", spanning)
		expectEqual(t, "receipts of the late message", expectedCount, f.mustGetStatus(late).Targets.Delivered)
		expectEqual(t, "receipts of the next message", 1, f.mustGetStatus(next).Targets.Delivered)
	}
}
