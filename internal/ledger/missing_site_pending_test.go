package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
)

func TestMissingSiteFailsOnlyTheUndecidedMessagesThatItCanAffect(t *testing.T) {
	for _, isArchived := range []bool{false, true} {
		f := newMultiSiteFixture(t, 1)
		ids := []message.ID{
			f.mustPublish(newPublish("class=robot")),
			f.mustPublish(newPublish("class=robot")),
			f.mustPublish(newPublish("site=s00,class=robot")),
			f.mustPublish(newPublish("class=robot", func(p *Publish) { p.Threshold = Threshold{Count: 1} })),
		}
		f.confirmInEverySite(ids[0])
		f.advanceTime(time.Second)
		if isArchived {
			f.archiveAll(2)
			expectEqual(t, "recent messages", 0, len(f.entries))
		}
		f.reloadSnapshot()
		f.stampAndApply(&command{IsSiteMissing: true})
		f.reloadSnapshot()
		var outcomes []string
		for _, id := range ids {
			f.confirmInEverySite(id)
			f.reloadSnapshot()
			status := f.mustGetStatus(id)
			outcomes = append(outcomes, fmt.Sprintf("%s(%s)", status.Outcome, status.Cause))
		}
		expectEqual(t, "outcomes", []string{"complete()", "failed(roster_outdated)", "complete()", "complete()"}, outcomes)
	}
}
