package fsm

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestIfLatestNeverTakesAPurgedSubjectForUnused(t *testing.T) {
	testtier.SkipUnlessLong(t)
	for subjectCount, expected := range map[int]protocol.Code{2 * messages.MaxSubjectCount: protocol.PreconditionFailed, messages.MaxKeptSubjectCount + 1: protocol.Conflict} {
		f := newMultiSiteFixture(t, 1)
		for i := range subjectCount {
			f.mustPublish(ledgertest.NewPublish("class=robot", func(p *protocol.Publish) { p.Subject = fmt.Sprint(i) }))
		}
		for len(f.Entries) > 0 {
			f.advanceTime(time.Hour)
		}
		stale := ledgertest.NewPublish("class=robot", func(p *protocol.Publish) { p.Subject, p.IfLatest = "0", protocol.IfLatestNone })
		ledgertest.ExpectError(t, f.submitRequest(&protocol.Request{Operation: stale}).Err, expected, "if_latest")
	}
}
