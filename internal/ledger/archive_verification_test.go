package ledger

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// answerResolveCalls commits answer for every message that waits for its site, in rounds as the leader does.
func (f *fixture) answerResolveCalls(answer SiteTargets) {
	for target := f.findSite(answer.Site); ; {
		batches := append(f.unverified.listResolveBatches(target), f.archive.listResolveBatches(target)...)
		if len(batches) == 0 {
			return
		}
		for _, batch := range batches {
			f.stampAndApply(&command{Freeze: &freeze{Numbers: batch.numbers, Answer: answer}})
		}
	}
}

func TestUnverifiedMessagesAreArchivedAndKeepTheirAnswers(t *testing.T) {
	const messageCount = 5
	known := memberset.Of(allRobots...)
	for name, test := range map[string]struct {
		answer   SiteTargets
		expected string
	}{
		"equal roster":    {SiteTargets{Site: "s02", Targets: known, Required: known}, "complete [] "},
		"further member":  {SiteTargets{Site: "s02", Targets: memberset.Of(robot3 + 1), Required: memberset.Of(robot3 + 1)}, "failed [s02] roster_outdated"},
		"optional member": {SiteTargets{Site: "s02", Targets: memberset.Of(robot3 + 1)}, "complete [s02] "},
		"further site":    {SiteTargets{Site: "s02", Targets: known, Required: known, SiteCount: 4}, "failed [s02] roster_outdated"},
		"no answer":       {SiteTargets{Site: "s01"}, "failed [s02] expired_unresolved"},
	} {
		for confirmationStep := range 3 {
			t.Run(fmt.Sprintf("%s/confirmed before step %d", name, confirmationStep), func(t *testing.T) {
				plain, archiving := newMultiSiteFixture(t, 3), newMultiSiteFixture(t, 3)
				var ids []message.ID
				applyStep := func(step func(*fixture)) {
					step(plain)
					step(archiving)
					archiving.archiveAll(2)
					if len(archiving.entries) == 0 {
						expectEqual(t, "sites for which recent messages wait", 0, len(archiving.unverified))
					}
					archiving.reloadSnapshot()
					for _, id := range ids {
						expected, actual := &Response{Status: plain.mustGetStatus(id)}, &Response{Status: archiving.mustGetStatus(id)}
						if !bytes.Equal(EncodeResponse(expected), EncodeResponse(actual)) {
							expectEqual(t, "status", expected, actual)
						}
					}
					expectEqual(t, "statistics", fmt.Sprint(plain.computeMessageStatistics(0)), fmt.Sprint(archiving.computeMessageStatistics(0)))
				}
				applyStep(func(f *fixture) {
					ids = nil
					for range messageCount {
						ids = append(ids, f.mustPublish(newPublish("class=robot", func(p *Publish) { p.Retention = time.Minute })))
					}
					f.advanceTime(time.Second)
				})
				expectEqual(t, "recent messages", 0, len(archiving.entries))
				for index, answer := range []SiteTargets{{Site: "s01", Targets: known, Required: known}, test.answer, {Site: "s01"}} {
					for i := 0; index == confirmationStep && i < messageCount; i++ {
						applyStep(func(f *fixture) { f.confirmInEverySite(ids[i]) })
					}
					applyStep(func(f *fixture) { f.answerResolveCalls(answer) })
				}
				applyStep(func(f *fixture) { f.advanceTime(2 * time.Minute) })
				for _, id := range ids {
					expectEqual(t, "outcome", test.expected, archiving.describeVerification(id))
				}
				expectEqual(t, "sites for which pages wait", 0, len(archiving.archive.unverifiedPageCounts))
			})
		}
	}
}

func TestReceiptOfAFormerMatchCannotMeetAPartialThreshold(t *testing.T) {
	for threshold, expected := range map[Threshold]string{{Count: 1}: "pending [s01] ", {Count: 2}: "failed [s01] roster_outdated", {}: "pending [] "} {
		f := newMultiSiteFixture(t, 2)
		id := f.mustPublish(newPublish("site=s01,class=robot", func(p *Publish) { p.Threshold = threshold }))
		f.mergeFacts("s01", newFact(id, receipt.Delivered, 1, robot0))
		f.freezeSite(id, "s01", memberset.Of(allRobots...), memberset.Of(robot1))
		expectEqual(t, "outcome", expected, f.describeVerification(id))
	}
}

func TestResendLetsTheOtherSiteEvaluateItsLabels(t *testing.T) {
	f := newMultiSiteFixture(t, 3)
	newResend := func(to string) *Publish {
		return newPublish(to, func(p *Publish) {
			p.ResendOf, p.Resolved = "original", []SiteTargets{{Site: "s01", Targets: memberset.Of(robot0, robot1)}}
		})
	}
	expectEqual(t, "asked sites without labels", nil, f.listSitesToResolve(newResend("class=robot")))
	resend := newResend("team=red")
	expectEqual(t, "asked sites", []string{"s01"}, f.listSitesToResolve(resend))
	expectError(t, f.submitRequest(&Request{Operation: newResend("team=red")}).err, Conflict, "to")
	resend.AddAnswer(SiteTargets{Site: "s01", Targets: memberset.Of(robot1, robot2), Required: memberset.Of(robot1, robot2)})
	d, _ := f.mustFind(f.mustPublish(resend)).findDelivery(f.findSite("s01"))
	expectEqual(t, "targets", memberset.Of(robot1), d.record.Targets)
}

func TestExcludedSiteMayHaveAddedAMatchingSite(t *testing.T) {
	f := newMultiSiteFixture(t, 2)
	expectEqual(t, "asked sites", []string{"s01"}, f.listSitesToResolve(&Publish{To: "site!=s01"}))
	id := f.mustPublish(newPublish("class=robot,site!=s01"))
	f.confirmInEverySite(id)
	expectEqual(t, "before the answer", "pending [s01] ", f.describeVerification(id))
	f.answerResolveCalls(SiteTargets{Site: "s01", SiteCount: 3})
	expectEqual(t, "after the answer", "failed [s01] roster_outdated", f.describeVerification(id))
}

func TestVerificationRecordsTwoAuditEventsForAnyNumberOfSites(t *testing.T) {
	f := newMultiSiteFixture(t, 5)
	before := f.AuditHead.Number
	f.mustPublish(newPublish("class=robot", func(p *Publish) { p.Priority = message.Normal }))
	for _, name := range []string{"s01", "s02", "s03", "s04"} {
		f.answerResolveCalls(SiteTargets{Site: name, Targets: memberset.Of(allRobots...), Required: memberset.Of(allRobots...)})
	}
	expectEqual(t, "events beside that of the publish", 2, int(f.AuditHead.Number-before)-1)
}
