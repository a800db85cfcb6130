package fsm

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// answerResolveCalls commits answer for every message that waits for its site, in rounds as the leader does.
func (f *fixture) answerResolveCalls(answer protocol.SiteTargets) {
	for target := f.FindSite(answer.Site); ; {
		batches := append(f.Unverified.ListResolveBatches(target), f.Archive.ListResolveBatches(target)...)
		if len(batches) == 0 {
			return
		}
		for _, batch := range batches {
			f.stampAndApply(&Command{Freeze: &messages.Freeze{Numbers: batch.Numbers, Answer: answer}})
		}
	}
}

func TestUnverifiedMessagesAreArchivedAndKeepTheirAnswers(t *testing.T) {
	const messageCount = 5
	known := memberset.Of(ledgertest.AllRobots...)
	for name, test := range map[string]struct {
		answer   protocol.SiteTargets
		expected string
	}{
		"equal roster":    {protocol.SiteTargets{Site: "s02", Targets: known, Required: known}, "complete [] "},
		"further member":  {protocol.SiteTargets{Site: "s02", Targets: memberset.Of(ledgertest.Robot3 + 1), Required: memberset.Of(ledgertest.Robot3 + 1)}, "failed [s02] roster_outdated"},
		"optional member": {protocol.SiteTargets{Site: "s02", Targets: memberset.Of(ledgertest.Robot3 + 1)}, "complete [s02] "},
		"further site":    {protocol.SiteTargets{Site: "s02", Targets: known, Required: known, SiteCount: 4}, "failed [s02] roster_outdated"},
		"no answer":       {protocol.SiteTargets{Site: "s01"}, "failed [s02] expired_unresolved"},
	} {
		for confirmationStep := range 3 {
			t.Run(fmt.Sprintf("%s/confirmed before step %d", name, confirmationStep), func(t *testing.T) {
				plain, archiving := newMultiSiteFixture(t, 3), newMultiSiteFixture(t, 3)
				var ids []message.ID
				applyStep := func(step func(*fixture)) {
					step(plain)
					step(archiving)
					archiving.archiveAll(2)
					if len(archiving.Entries) == 0 {
						ledgertest.ExpectEqual(t, "sites for which recent messages wait", 0, len(archiving.Unverified))
					}
					archiving.reloadSnapshot()
					for _, id := range ids {
						expected, actual := &protocol.Response{Status: plain.mustGetStatus(id)}, &protocol.Response{Status: archiving.mustGetStatus(id)}
						if !bytes.Equal(protocol.EncodeResponse(expected), protocol.EncodeResponse(actual)) {
							ledgertest.ExpectEqual(t, "status", expected, actual)
						}
					}
					ledgertest.ExpectEqual(t, "statistics", fmt.Sprint(plain.ComputeMessageStatistics(0)), fmt.Sprint(archiving.ComputeMessageStatistics(0)))
				}
				applyStep(func(f *fixture) {
					ids = nil
					for range messageCount {
						ids = append(ids, f.mustPublish(ledgertest.NewPublish("class=robot", func(p *protocol.Publish) { p.Retention = time.Minute })))
					}
					f.advanceTime(time.Second)
				})
				ledgertest.ExpectEqual(t, "recent messages", 0, len(archiving.Entries))
				for index, answer := range []protocol.SiteTargets{{Site: "s01", Targets: known, Required: known}, test.answer, {Site: "s01"}} {
					for i := 0; index == confirmationStep && i < messageCount; i++ {
						applyStep(func(f *fixture) { f.confirmInEverySite(ids[i]) })
					}
					applyStep(func(f *fixture) { f.answerResolveCalls(answer) })
				}
				applyStep(func(f *fixture) { f.advanceTime(2 * time.Minute) })
				for _, id := range ids {
					ledgertest.ExpectEqual(t, "outcome", test.expected, archiving.describeVerification(id))
				}
				ledgertest.ExpectEqual(t, "sites for which pages wait", 0, len(archiving.Archive.UnverifiedPageCounts))
			})
		}
	}
}

func TestReceiptOfAFormerMatchCannotMeetAPartialThreshold(t *testing.T) {
	for threshold, expected := range map[protocol.Threshold]string{{Count: 1}: "pending [s01] ", {Count: 2}: "failed [s01] roster_outdated", {}: "pending [] "} {
		f := newMultiSiteFixture(t, 2)
		id := f.mustPublish(ledgertest.NewPublish("site=s01,class=robot", func(p *protocol.Publish) { p.Threshold = threshold }))
		f.mergeFacts("s01", ledgertest.NewFact(id, receipt.Delivered, 1, ledgertest.Robot0))
		f.freezeSite(id, "s01", memberset.Of(ledgertest.AllRobots...), memberset.Of(ledgertest.Robot1))
		ledgertest.ExpectEqual(t, "outcome", expected, f.describeVerification(id))
	}
}

func TestResendLetsTheOtherSiteEvaluateItsLabels(t *testing.T) {
	f := newMultiSiteFixture(t, 3)
	newResend := func(to string) *protocol.Publish {
		return ledgertest.NewPublish(to, func(p *protocol.Publish) {
			p.ResendOf, p.Resolved = "original", []protocol.SiteTargets{{Site: "s01", Targets: memberset.Of(ledgertest.Robot0, ledgertest.Robot1)}}
		})
	}
	ledgertest.ExpectEqual(t, "asked sites without labels", nil, f.ListSitesToResolve(newResend("class=robot")))
	resend := newResend("team=red")
	ledgertest.ExpectEqual(t, "asked sites", []string{"s01"}, f.ListSitesToResolve(resend))
	ledgertest.ExpectError(t, f.submitRequest(&protocol.Request{Operation: newResend("team=red")}).Err, protocol.Conflict, "to")
	resend.AddAnswer(protocol.SiteTargets{Site: "s01", Targets: memberset.Of(ledgertest.Robot1, ledgertest.Robot2), Required: memberset.Of(ledgertest.Robot1, ledgertest.Robot2)})
	d, _ := f.mustFind(f.mustPublish(resend)).FindDelivery(f.FindSite("s01"))
	ledgertest.ExpectEqual(t, "targets", memberset.Of(ledgertest.Robot1), d.Record.Targets)
}

func TestExcludedSiteMayHaveAddedAMatchingSite(t *testing.T) {
	f := newMultiSiteFixture(t, 2)
	ledgertest.ExpectEqual(t, "asked sites", []string{"s01"}, f.ListSitesToResolve(&protocol.Publish{To: "site!=s01"}))
	id := f.mustPublish(ledgertest.NewPublish("class=robot,site!=s01"))
	f.confirmInEverySite(id)
	ledgertest.ExpectEqual(t, "before the answer", "pending [s01] ", f.describeVerification(id))
	f.answerResolveCalls(protocol.SiteTargets{Site: "s01", SiteCount: 3})
	ledgertest.ExpectEqual(t, "after the answer", "failed [s01] roster_outdated", f.describeVerification(id))
}

func TestVerificationRecordsTwoAuditEventsForAnyNumberOfSites(t *testing.T) {
	f := newMultiSiteFixture(t, 5)
	before := f.AuditHead.Number
	f.mustPublish(ledgertest.NewPublish("class=robot", func(p *protocol.Publish) { p.Priority = message.Normal }))
	for _, name := range []string{"s01", "s02", "s03", "s04"} {
		f.answerResolveCalls(protocol.SiteTargets{Site: name, Targets: memberset.Of(ledgertest.AllRobots...), Required: memberset.Of(ledgertest.AllRobots...)})
	}
	ledgertest.ExpectEqual(t, "events beside that of the publish", 2, int(f.AuditHead.Number-before)-1)
}
