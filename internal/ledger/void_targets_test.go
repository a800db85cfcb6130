package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func TestLateFrozenMessageKeepsItsRetentionAfterLostHistory(t *testing.T) {
	for require, expected := range map[string]string{"": "failed 4/4 [] history_lost", "site=s00": "complete 2/2 [] "} {
		f, two := newMultiSiteFixture(t, 2), memberset.Of(robot0, robot2)
		id := f.mustPublish(newPublish("class=robot,zone=z0", func(p *Publish) { p.Require, p.Retention = require, time.Hour }))
		f.freezeSite(id, "s01", two, two)
		f.mergeFacts("s01", newFact(id, receipt.Delivered, 0, robot2))
		f.recoverHistory(0)
		f.stampAndApply(&command{Epoch: 9})
		f.reloadSnapshot()
		expectEqual(t, "expired after the recovery", false, f.mustGetStatus(id).Expired)

		// In the lost history robot0 was no target, so its claim may span the message.
		spanning := newFact(id, receipt.Applied, 0, robot0, robot2)
		f.stampAndApply(&command{Facts: []siteFacts{{Site: "s01", Data: spanning.Append(nil)}}})
		expectEqual(t, "members that a repeated claim changes", 0, f.narrowFact(f.findSite("s01"), &spanning).Members.Len())
		f.mergeFacts("s00", newFact(id, receipt.Delivered, 0, robot0, robot2))
		expectEqual(t, "targets", Counts{Total: 4, Delivered: 3, Pending: 1, Applied: 1}, f.mustGetStatus(id).Targets)
		expectEqual(t, "outcome", expected, f.describeOutcome(id))

		f.advanceTime(time.Hour)
		f.mergeFacts("s01", spanning)
		peer := f.mustGetPeer(id, "s01-robot-0")
		expectEqual(t, "reason", ReasonExpired, peer.Reason)
		expectEqual(t, "late receipt", false, peer.LateReceipt)
		expectEqual(t, "outcome after the expiry", expected, f.describeOutcome(id))
	}
}
