package ledger

import (
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func TestFeedKeepsGenerationEndsOnlyUnderTheRevisedRules(t *testing.T) {
	for _, isRevised := range []bool{false, true} {
		f := newFixture(t)
		if isRevised {
			f.mustSubmit(&Request{Operation: &SetSettings{Settings: roster.Settings{RobotClasses: []string{"robot"}}}})
		}
		expectEqual(t, "hasRevisedRules", isRevised, f.hasRevisedRules())
		first := f.mustPublish(newPublish("class=robot"))
		f.applyResumption(consensus.Resumption{})
		f.stampAndApply(&command{Epoch: 1 << 20})
		second := f.mustPublish(newPublish("class=robot"))
		f.advanceTime(f.limits.MaxRetention)
		f.advanceTime(2 * f.limits.History)
		base := &f.own.feed.Base
		expectEqual(t, "IsInHistory of the second message", true, base.IsInHistory(second.Sender, second.Serial))
		expectEqual(t, "IsInHistory of the first message", isRevised, base.IsInHistory(first.Sender, first.Serial))
	}
}
