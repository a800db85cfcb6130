package fsm

import (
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

func (f *fixture) describeVerification(id message.ID) string {
	status := f.mustGetStatus(id)
	return fmt.Sprintf("%s %v %s", status.Outcome, status.Unresolved.Unverified, status.Cause)
}

func (f *fixture) confirmInEverySite(id message.ID) {
	for _, target := range f.Sites {
		f.mergeFacts(target.Name, ledgertest.NewFact(id, receipt.Delivered, 1, ledgertest.AllRobots...))
	}
}

func TestPublishAsksEverySiteThatCanHaveATarget(t *testing.T) {
	f := newMultiSiteFixture(t, 3)
	for to, expected := range map[string][]string{
		"team=red": {"s01", "s02"}, "team=red,zone=z0": {"s01", "s02"}, "site=s02": {"s02"}, "site=s00": nil,
		"name=s00-robot-0": nil, "name in (s00-robot-0,s01-robot-0)": {"s01"}, "name in (s00-robot-0,enrolled)": {"s01", "s02"},
	} {
		ledgertest.ExpectEqual(t, to, expected, f.ListSitesToResolve(&protocol.Publish{To: to}))
	}
	id := f.mustPublish(ledgertest.NewPublish("team=red", func(p *protocol.Publish) {
		p.Resolved = []protocol.SiteTargets{{Site: "s01", RosterVersion: 2, Targets: memberset.Of(ledgertest.Robot1), Required: memberset.Of(ledgertest.Robot1)}, {Site: "s02"}}
	}))
	ledgertest.ExpectEqual(t, "outcome", "pending 1/1 [] ", f.describeOutcome(id))
	f.confirmInEverySite(id)
	ledgertest.ExpectEqual(t, "outcome", "complete [] ", f.describeVerification(id))
}

func TestMessageToASilentSiteCompletesOnlyOnceItsTargetsAreVerified(t *testing.T) {
	known := memberset.Of(ledgertest.AllRobots...)
	for _, test := range []struct {
		answer   *protocol.SiteTargets
		expected string
	}{
		{&protocol.SiteTargets{Site: "s01", Targets: known, Required: known, SiteCount: 2}, "complete [] "},
		{&protocol.SiteTargets{Site: "s01", Targets: memberset.Of(ledgertest.Robot3 + 1), Required: memberset.Of(ledgertest.Robot3 + 1)}, "failed [s01] roster_outdated"},
		{&protocol.SiteTargets{Site: "s01", Targets: known, Required: known, SiteCount: 3}, "failed [s01] roster_outdated"},
		{nil, "failed [s01] expired_unresolved"},
	} {
		f := newMultiSiteFixture(t, 2)
		id := f.mustPublish(ledgertest.NewPublish("class=robot"))
		later := f.mustPublish(ledgertest.NewPublish("name=s01-robot-0"))
		ledgertest.ExpectEqual(t, "feed of the silent site", "+1+2", f.describeFeed("s01"))
		f.confirmInEverySite(later)
		ledgertest.ExpectEqual(t, "outcome of a message to a named member", "complete [] ", f.describeVerification(later))

		restored, err := f.decodeSnapshot(ledgertest.SerializeView(t, f.CaptureSnapshot()), &messages.View{})
		if err != nil {
			t.Fatal(err)
		}
		f.State = restored.FinishRestore()
		ledgertest.ExpectEqual(t, "outcome before the answer", "pending [s01] ", f.describeVerification(id))
		ledgertest.ExpectEqual(t, "calls to the site", 1, len(f.Unverified.ListResolveBatches(f.FindSite("s01"))))
		if test.answer != nil {
			f.stampAndApply(&Command{Freeze: &messages.Freeze{Numbers: []uint64{f.mustFind(id).Number}, Answer: *test.answer}})
		}
		f.advanceTime(time.Minute)
		ledgertest.ExpectEqual(t, "final outcome", test.expected, f.describeVerification(id))
		f.advanceTime(time.Hour)
		ledgertest.ExpectEqual(t, "weight and memory after the purge", [2]uint64{}, [2]uint64{f.Recent.Weight, f.Recent.MemoryBytes})
		ledgertest.ExpectEqual(t, "unverified sites", 0, len(f.Unverified))
	}
}

func TestUnresolvedSiteCanRequireAMemberThatItsGossipedRosterLacks(t *testing.T) {
	f := newMultiSiteFixture(t, 2)
	f.mustSubmit(&protocol.Request{Operation: &protocol.SetLabels{Name: "s00-robot-0", Set: map[string]string{"team": "red"}}})
	id := f.mustPublish(ledgertest.NewPublish("zone=z0", func(p *protocol.Publish) { p.Require = "team=red" }))
	f.confirmInEverySite(id)
	ledgertest.ExpectEqual(t, "before the answer", "pending 1/1 [s01] ", f.describeOutcome(id))
	f.freezeSite(id, "s01", memberset.Of(ledgertest.Robot0, ledgertest.Robot2), memberset.Of(ledgertest.Robot0))
	ledgertest.ExpectEqual(t, "after the answer", "pending 2/2 [] ", f.describeOutcome(id))
}

func TestPublishIsUnavailableWhileAnAnswerRevealsAnUnknownSite(t *testing.T) {
	f := newMultiSiteFixture(t, 2)
	addAnswer := func(p *protocol.Publish) { p.Resolved = []protocol.SiteTargets{{Site: "s01", SiteCount: 3}} }
	ledgertest.ExpectError(t, f.submitRequest(&protocol.Request{Operation: ledgertest.NewPublish("class=robot", addAnswer)}).Err, protocol.Unavailable, "to")
	f.mustPublish(ledgertest.NewPublish("site in (s00,s01)", addAnswer))
}

func TestNamedMemberThatMayHaveLostItsLabelMeetsNoPartialThreshold(t *testing.T) {
	f := newMultiSiteFixture(t, 2)
	id := f.mustPublish(ledgertest.NewPublish("name in (s00-robot-0,s01-robot-0)", func(p *protocol.Publish) {
		p.Require, p.Threshold = "duty!=off", protocol.Threshold{Count: 1}
	}))
	f.mergeFacts("s01", ledgertest.NewFact(id, receipt.Delivered, 1, ledgertest.Robot0))
	ledgertest.ExpectEqual(t, "outcome before the answer", "pending [s01] ", f.describeVerification(id))
	answer := protocol.SiteTargets{Site: "s01", Targets: memberset.Of(ledgertest.Robot0), SiteCount: 2}
	f.stampAndApply(&Command{Freeze: &messages.Freeze{Numbers: []uint64{f.mustFind(id).Number}, Answer: answer}})
	ledgertest.ExpectEqual(t, "outcome while s00-robot-0 can confirm", "pending [s01] ", f.describeVerification(id))
	f.advanceTime(time.Minute)
	ledgertest.ExpectEqual(t, "outcome after the expiry", "failed [s01] roster_outdated", f.describeVerification(id))
}

// The silent site s01 may have transferred its robot to s02 before the publish.
func TestSilentSiteOfANamedMemberDoesNotExcludeOtherSites(t *testing.T) {
	f := newMultiSiteFixture(t, 3)
	id := f.mustPublish(ledgertest.NewPublish("zone=z0,name in (s00-robot-0,s01-robot-0)"))
	ledgertest.ExpectEqual(t, "without an answer", "pending 1/1 [s01 s02] ", f.describeOutcome(id))
	id = f.mustPublish(ledgertest.NewPublish("zone=z0,name in (s00-robot-0,s01-robot-0)", ledgertest.MakeAnswerAdder(f.SiteTable)))
	ledgertest.ExpectEqual(t, "with the answer of s01", "pending 1/1 [] ", f.describeOutcome(id))
}

// A verification adds no required target, so no answer can make up for refusals.
func TestRefusalsFailAPartialThresholdBeforeTheVerification(t *testing.T) {
	known := memberset.Of(ledgertest.Robot0)
	for name, threshold := range map[string]protocol.Threshold{"count": {Count: 2}, "percentage": {PartsPerMillion: 510_000}} {
		for _, isArchived := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/archived=%t", name, isArchived), func(t *testing.T) {
				f := newMultiSiteFixture(t, 2)
				id := f.mustPublish(ledgertest.NewPublish("name in (s00-robot-0,s00-robot-1,s01-robot-0)", func(p *protocol.Publish) {
					p.Threshold, p.Retention = threshold, time.Minute
				}))
				f.advanceTime(time.Second)
				if isArchived {
					f.archiveAll(2)
					ledgertest.ExpectEqual(t, "recent messages", 0, len(f.Entries))
				}
				f.mergeFacts("s00", ledgertest.NewFact(id, receipt.Refused, 1, ledgertest.Robot0))
				ledgertest.ExpectEqual(t, "outcome after 1 refusal", "pending [s01] ", f.describeVerification(id))
				f.mergeFacts("s00", ledgertest.NewFact(id, receipt.Refused, 1, ledgertest.Robot1))
				ledgertest.ExpectEqual(t, "outcome after 2 refusals", "failed [s01] ", f.describeVerification(id))
				f.reloadSnapshot()
				f.mergeFacts("s01", ledgertest.NewFact(id, receipt.Delivered, 1, ledgertest.Robot0))
				f.answerResolveCalls(protocol.SiteTargets{Site: "s01", Targets: known, Required: known})
				ledgertest.ExpectEqual(t, "outcome after the answer", "failed [] ", f.describeVerification(id))
			})
		}
	}
}
