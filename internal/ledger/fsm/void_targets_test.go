package fsm

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func TestLateFrozenMessageKeepsItsRetentionAfterLostHistory(t *testing.T) {
	for require, expected := range map[string]string{"": "failed 4/4 [] history_lost", "site=s00": "complete 2/2 [] "} {
		f, two := newMultiSiteFixture(t, 2), memberset.Of(ledgertest.Robot0, ledgertest.Robot2)
		id := f.mustPublish(ledgertest.NewPublish("class=robot,zone=z0", func(p *protocol.Publish) { p.Require, p.Retention = require, time.Hour }))
		f.freezeSite(id, "s01", two, two)
		f.mergeFacts("s01", ledgertest.NewFact(id, receipt.Delivered, 0, ledgertest.Robot2))
		f.recoverHistory(0)
		f.stampAndApply(&Command{Epoch: 9})
		f.reloadSnapshot()
		ledgertest.ExpectEqual(t, "expired after the recovery", false, f.mustGetStatus(id).Expired)

		// In the lost history robot0 was no target, so its claim may span the message.
		spanning := ledgertest.NewFact(id, receipt.Applied, 0, ledgertest.Robot0, ledgertest.Robot2)
		f.stampAndApply(&Command{Facts: []messages.SiteFacts{{Site: "s01", Data: spanning.Append(nil)}}})
		ledgertest.ExpectEqual(t, "members that a repeated claim changes", 0, f.narrowFact(f.FindSite("s01"), &spanning).Members.Len())
		f.mergeFacts("s00", ledgertest.NewFact(id, receipt.Delivered, 0, ledgertest.Robot0, ledgertest.Robot2))
		ledgertest.ExpectEqual(t, "targets", protocol.Counts{Total: 4, Delivered: 3, Pending: 1, Applied: 1}, f.mustGetStatus(id).Targets)
		ledgertest.ExpectEqual(t, "outcome", expected, f.describeOutcome(id))

		f.advanceTime(time.Hour)
		f.mergeFacts("s01", spanning)
		peer := f.mustGetPeer(id, "s01-robot-0")
		ledgertest.ExpectEqual(t, "reason", protocol.ReasonExpired, peer.Reason)
		ledgertest.ExpectEqual(t, "late receipt", false, peer.LateReceipt)
		ledgertest.ExpectEqual(t, "outcome after the expiry", expected, f.describeOutcome(id))
	}
}
