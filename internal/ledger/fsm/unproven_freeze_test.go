package fsm

import (
	"errors"
	"testing"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func TestReceiptCountsAfterALossWithinOneCommitOfALateFreeze(t *testing.T) {
	findSymptom := func(hasLaterCommit bool) error {
		f := newMultiSiteFixture(t, 2)
		id := f.mustPublish(ledgertest.NewPublish(remoteZone))
		f.freezeSite(id, "s01", memberset.Of(ledgertest.Robot0), memberset.Of(ledgertest.Robot0))
		if hasLaterCommit {
			f.stampAndApply(&Command{AppliedFreezeCount: f.History.Freezes.GetCountToProve()})
		}
		f.recoverHistory(0)
		f.stampAndApply(&Command{Epoch: 9})
		f.mergeFacts("s01", ledgertest.NewFact(id, receipt.Delivered, 0, ledgertest.Robot0))
		if f.mustGetStatus(id).Targets.Delivered == 0 {
			return errors.New("the recovered ledger ignores the receipt of a target")
		}
		return nil
	}
	ledgertest.ExpectEqual(t, "symptom after a later commit", nil, findSymptom(true))
	knownbug.ExpectFailure(t, "J8", findSymptom(false))
}
