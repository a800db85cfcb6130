package ledger

import (
	"fmt"
	"testing"
	"time"
)

func TestIfLatestNeverTakesAPurgedSubjectForUnused(t *testing.T) {
	for subjectCount, expected := range map[int]Code{2 * maxSubjectCount: PreconditionFailed, maxKeptSubjectCount + 1: Conflict} {
		f := newMultiSiteFixture(t, 1)
		for i := range subjectCount {
			f.mustPublish(newPublish("class=robot", func(p *Publish) { p.Subject = fmt.Sprint(i) }))
		}
		for len(f.entries) > 0 {
			f.advanceTime(time.Hour)
		}
		stale := newPublish("class=robot", func(p *Publish) { p.Subject, p.IfLatest = "0", IfLatestNone })
		expectError(t, f.submitRequest(&Request{Operation: stale}).err, expected, "if_latest")
	}
}
