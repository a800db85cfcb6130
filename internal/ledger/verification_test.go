package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func (f *fixture) describeVerification(id message.ID) string {
	status := f.mustGetStatus(id)
	return fmt.Sprintf("%s %v %s", status.Outcome, status.Unresolved.Unverified, status.Cause)
}

func (f *fixture) confirmInEverySite(id message.ID) {
	for _, target := range f.sites {
		f.mergeFacts(target.name, newFact(id, receipt.Delivered, 1, allRobots...))
	}
}

func TestPublishAsksEverySiteThatCanHaveATarget(t *testing.T) {
	f := newMultiSiteFixture(t, 3)
	for to, expected := range map[string][]string{
		"team=red": {"s01", "s02"}, "team=red,zone=z0": {"s01", "s02"}, "site=s02": {"s02"}, "site=s00": nil,
		"name=s00-robot-0": nil, "name in (s00-robot-0,s01-robot-0)": {"s01"}, "name in (s00-robot-0,enrolled)": {"s01", "s02"},
	} {
		expectEqual(t, to, expected, f.listSitesToResolve(&Publish{To: to}))
	}
	id := f.mustPublish(newPublish("team=red", func(p *Publish) {
		p.Resolved = []SiteTargets{{Site: "s01", RosterVersion: 2, Targets: memberset.Of(robot1), Required: memberset.Of(robot1)}, {Site: "s02"}}
	}))
	expectEqual(t, "outcome", "pending 1/1 [] ", f.describeOutcome(id))
	f.confirmInEverySite(id)
	expectEqual(t, "outcome", "complete [] ", f.describeVerification(id))
}

func TestMessageToASilentSiteCompletesOnlyOnceItsTargetsAreVerified(t *testing.T) {
	known := memberset.Of(allRobots...)
	for _, test := range []struct {
		answer   *SiteTargets
		expected string
	}{
		{&SiteTargets{Site: "s01", Targets: known, Required: known, SiteCount: 2}, "complete [] "},
		{&SiteTargets{Site: "s01", Targets: memberset.Of(robot3 + 1), Required: memberset.Of(robot3 + 1)}, "failed [s01] roster_outdated"},
		{&SiteTargets{Site: "s01", Targets: known, Required: known, SiteCount: 3}, "failed [s01] roster_outdated"},
		{nil, "failed [s01] expired_unresolved"},
	} {
		f := newMultiSiteFixture(t, 2)
		id := f.mustPublish(newPublish("class=robot"))
		later := f.mustPublish(newPublish("name=s01-robot-0"))
		expectEqual(t, "feed of the silent site", "+1+2", f.describeFeed("s01"))
		f.confirmInEverySite(later)
		expectEqual(t, "outcome of a message to a named member", "complete [] ", f.describeVerification(later))

		restored, err := f.decodeSnapshot(serializeView(t, f.captureSnapshot()), &messageView{})
		if err != nil {
			t.Fatal(err)
		}
		f.state = restored.finishRestore()
		expectEqual(t, "outcome before the answer", "pending [s01] ", f.describeVerification(id))
		expectEqual(t, "calls to the site", 1, len(f.unverified.listResolveBatches(f.findSite("s01"))))
		if test.answer != nil {
			f.stampAndApply(&command{Freeze: &freeze{Numbers: []uint64{f.mustFind(id).number}, Answer: *test.answer}})
		}
		f.advanceTime(time.Minute)
		expectEqual(t, "final outcome", test.expected, f.describeVerification(id))
		f.advanceTime(time.Hour)
		expectEqual(t, "weight and memory after the purge", [2]uint64{}, [2]uint64{f.recent.weight, f.recent.memoryBytes})
		expectEqual(t, "unverified sites", 0, len(f.unverified))
	}
}

func TestUnresolvedSiteCanRequireAMemberThatItsGossipedRosterLacks(t *testing.T) {
	f := newMultiSiteFixture(t, 2)
	f.mustSubmit(&Request{Operation: &SetLabels{Name: "s00-robot-0", Set: map[string]string{"team": "red"}}})
	id := f.mustPublish(newPublish("zone=z0", func(p *Publish) { p.Require = "team=red" }))
	f.confirmInEverySite(id)
	expectEqual(t, "before the answer", "pending 1/1 [s01] ", f.describeOutcome(id))
	f.freezeSite(id, "s01", memberset.Of(robot0, robot2), memberset.Of(robot0))
	expectEqual(t, "after the answer", "pending 2/2 [] ", f.describeOutcome(id))
}

func TestPublishIsUnavailableWhileAnAnswerRevealsAnUnknownSite(t *testing.T) {
	f := newMultiSiteFixture(t, 2)
	addAnswer := func(p *Publish) { p.Resolved = []SiteTargets{{Site: "s01", SiteCount: 3}} }
	expectError(t, f.submitRequest(&Request{Operation: newPublish("class=robot", addAnswer)}).err, Unavailable, "to")
	f.mustPublish(newPublish("site in (s00,s01)", addAnswer))
}

// makeAnswerAdder returns an option that gives a request the answers of other sites whose gossiped rosters are current, as the router does.
func makeAnswerAdder(s *siteTable) func(*Publish) {
	return func(request *Publish) {
		selectors, _ := s.parseSelection(request.To, request.Require)
		for _, name := range s.listSitesToResolve(request) {
			request.Resolved = append(request.Resolved, selectors.selectSiteTargets(s.findSite(name), nil))
		}
	}
}

func TestNamedMemberThatMayHaveLostItsLabelMeetsNoPartialThreshold(t *testing.T) {
	f := newMultiSiteFixture(t, 2)
	id := f.mustPublish(newPublish("name in (s00-robot-0,s01-robot-0)", func(p *Publish) {
		p.Require, p.Threshold = "duty!=off", Threshold{Count: 1}
	}))
	f.mergeFacts("s01", newFact(id, receipt.Delivered, 1, robot0))
	expectEqual(t, "outcome before the answer", "pending [s01] ", f.describeVerification(id))
	answer := SiteTargets{Site: "s01", Targets: memberset.Of(robot0), SiteCount: 2}
	f.stampAndApply(&command{Freeze: &freeze{Numbers: []uint64{f.mustFind(id).number}, Answer: answer}})
	expectEqual(t, "outcome while s00-robot-0 can confirm", "pending [s01] ", f.describeVerification(id))
	f.advanceTime(time.Minute)
	expectEqual(t, "outcome after the expiry", "failed [s01] roster_outdated", f.describeVerification(id))
}

// The silent site s01 may have transferred its robot to s02 before the publish.
func TestSilentSiteOfANamedMemberDoesNotExcludeOtherSites(t *testing.T) {
	f := newMultiSiteFixture(t, 3)
	id := f.mustPublish(newPublish("zone=z0,name in (s00-robot-0,s01-robot-0)"))
	expectEqual(t, "without an answer", "pending 1/1 [s01 s02] ", f.describeOutcome(id))
	id = f.mustPublish(newPublish("zone=z0,name in (s00-robot-0,s01-robot-0)", makeAnswerAdder(f.siteTable)))
	expectEqual(t, "with the answer of s01", "pending 1/1 [] ", f.describeOutcome(id))
}
