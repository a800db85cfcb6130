package fsm

import (
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
)

func TestFeedKeepsGenerationEnds(t *testing.T) {
	f := newFixture(t)
	first := f.mustPublish(ledgertest.NewPublish("class=robot"))
	f.ApplyResumption()
	f.stampAndApply(&Command{Epoch: 1 << 20})
	second := f.mustPublish(ledgertest.NewPublish("class=robot"))
	f.advanceTime(f.limits.MaxRetention)
	f.advanceTime(2 * f.limits.History)
	base := &f.Own.Feed.Base
	ledgertest.ExpectEqual(t, "IsInHistory of the second message", true, base.IsInHistory(second.Sender, second.Serial))
	ledgertest.ExpectEqual(t, "IsInHistory of the first message", true, base.IsInHistory(first.Sender, first.Serial))
}
