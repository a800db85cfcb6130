package ledger

import (
	"testing"
)

func TestFeedKeepsGenerationEnds(t *testing.T) {
	f := newFixture(t)
	first := f.mustPublish(newPublish("class=robot"))
	f.applyResumption()
	f.stampAndApply(&command{Epoch: 1 << 20})
	second := f.mustPublish(newPublish("class=robot"))
	f.advanceTime(f.limits.MaxRetention)
	f.advanceTime(2 * f.limits.History)
	base := &f.own.feed.Base
	expectEqual(t, "IsInHistory of the second message", true, base.IsInHistory(second.Sender, second.Serial))
	expectEqual(t, "IsInHistory of the first message", true, base.IsInHistory(first.Sender, first.Serial))
}
