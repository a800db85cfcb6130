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

func (f *fixture) describeAwaitedSites(id message.ID) string {
	status := f.mustGetStatus(id)
	return fmt.Sprintf("%s %v %s", status.Outcome, append(status.Unresolved.Names, status.Unresolved.Unverified...), status.Cause)
}

// answerLastMessage applies answer, from a newer roster than the gossiped one, after a restart from a snapshot.
func (f *fixture) answerLastMessage(answer protocol.SiteTargets, isArchived bool) {
	if isArchived {
		f.advanceTime(time.Second)
		f.archiveAll(2)
	}
	f.reloadSnapshot()
	answer.RosterVersion = 9
	f.stampAndApply(&Command{Freeze: &messages.Freeze{Numbers: []uint64{f.LastNumber}, Answer: answer}})
}

func TestLateAnswerOfANamedMembersSiteEndsTheWaitForOtherSites(t *testing.T) {
	first, both := memberset.Of(ledgertest.Robot0), memberset.Of(ledgertest.Robot0, ledgertest.Robot1)
	const pair = "name in (s01-robot-0,s01-robot-1)"
	const local = "name in (s00-robot-0,s01-robot-0)"
	for _, test := range []struct {
		to, require string
		answer      protocol.SiteTargets
		expected    string
	}{
		{"zone=z0,name=s01-robot-0", "", protocol.SiteTargets{Targets: first, Required: first}, "complete [] "},
		{"zone=z0," + pair, "", protocol.SiteTargets{Targets: first, Required: first, NamedMembers: both, SiteCount: 4}, "complete [] "},
		{"zone=z0," + pair, "", protocol.SiteTargets{Targets: first, Required: first, NamedMembers: first}, "pending [s02] "},
		{"zone=z0," + pair, "", protocol.SiteTargets{Targets: first, Required: first, SiteCount: 4}, "failed [s01 s02] roster_outdated"},
		{"zone=z0," + pair, "name=s01-robot-0", protocol.SiteTargets{Targets: first, Required: first}, "complete [s02] "},
		{"zone=z0", "name=s01-robot-0", protocol.SiteTargets{Targets: first, Required: first}, "complete [s02] "},
		{local, "zone=z0", protocol.SiteTargets{Targets: first}, "complete [] "},
		{local + ",duty=on", "", protocol.SiteTargets{NamedMembers: first}, "complete [] "},
		{local + ",duty=on", "", protocol.SiteTargets{}, "pending [s02] "},
		{local, "duty=on", protocol.SiteTargets{Targets: first}, "complete [] "},
		{local + ",site!=s01", "", protocol.SiteTargets{NamedMembers: first}, "complete [] "},
		{local + ",site!=s01", "", protocol.SiteTargets{}, "pending [s02] "},
		{local, "site!=s01", protocol.SiteTargets{Targets: first}, "complete [] "},
		{local, "site!=s01", protocol.SiteTargets{}, "pending [s02] "},
	} {
		for _, isArchived := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/%s/%s/archived=%t", test.to, test.require, test.expected, isArchived), func(t *testing.T) {
				f := newMultiSiteFixture(t, 3)
				f.mustSubmit(&protocol.Request{Operation: &protocol.SetLabels{Name: "s00-robot-0", Set: map[string]string{"duty": "on"}}})
				id := f.mustPublish(ledgertest.NewPublish(test.to, func(p *protocol.Publish) { p.Require = test.require }))
				f.confirmInEverySite(id)
				ledgertest.ExpectEqual(t, "before the answer", "pending [s01 s02] ", f.describeAwaitedSites(id))
				test.answer.Site = "s01"
				f.answerLastMessage(test.answer, isArchived)
				f.confirmInEverySite(id)
				ledgertest.ExpectEqual(t, "after the answer", test.expected, f.describeAwaitedSites(id))
				if test.expected == "complete [] " {
					ledgertest.ExpectEqual(t, "awaited sites", 0, len(f.Backlogs)+len(f.Unverified)+len(f.Archive.UnverifiedPageCounts))
				}
				f.reloadSnapshot()
				ledgertest.ExpectEqual(t, "after a restart", test.expected, f.describeAwaitedSites(id))
			})
		}
	}
}

func TestOtherSitesAreAwaitedUntilEveryNamedMemberIsLocated(t *testing.T) {
	first := memberset.Of(ledgertest.Robot0)
	for expected, named := range map[string]memberset.Set{"complete [] ": first, "pending [s03] ": nil} {
		f := newMultiSiteFixture(t, 4)
		id := f.mustPublish(ledgertest.NewPublish("zone=z0,name in (s00-robot-0,s01-robot-0,s02-robot-0)"))
		f.confirmInEverySite(id)
		f.answerLastMessage(protocol.SiteTargets{Site: "s01", NamedMembers: named}, false)
		ledgertest.ExpectEqual(t, "after the answer of s01", "pending [s02 s03] ", f.describeAwaitedSites(id))
		f.answerLastMessage(protocol.SiteTargets{Site: "s02", NamedMembers: first}, false)
		ledgertest.ExpectEqual(t, "after the answer of s02", expected, f.describeAwaitedSites(id))
	}
}

func TestAnswerLocatesNamedMembersThatDoNotMatch(t *testing.T) {
	f := newMultiSiteFixture(t, 3)
	const to = "name in (s00-robot-0,s01-robot-0)"
	answer, _ := f.ResolveTargets(&protocol.Resolve{To: to + ",duty=on"})
	ledgertest.ExpectEqual(t, "NamedMembers", memberset.Of(ledgertest.Robot0), answer.NamedMembers)
	request := ledgertest.NewPublish(to+",zone=z0", func(p *protocol.Publish) {
		p.Resolved = []protocol.SiteTargets{{Site: "s01", RosterVersion: 9, NamedMembers: memberset.Of(ledgertest.Robot0)}}
	})
	ledgertest.ExpectEqual(t, "sites that must answer", []string{"s01"}, f.ListSitesToResolve(request))
	ledgertest.ExpectEqual(t, "status", "pending [] ", f.describeAwaitedSites(f.mustPublish(request)))
}

func TestCountThresholdIsMetWhileASiteIsSilent(t *testing.T) {
	ownCount := uint32(len(ledgertest.AllRobots))
	for _, test := range []struct {
		to                       string
		threshold                protocol.Threshold
		expected, expectedAtLast string
	}{
		{"class=robot", protocol.Threshold{Count: ownCount}, "complete [s01] ", "complete [s01] "},
		{"zone=z0", protocol.Threshold{Count: 1}, "complete [s01] ", "complete [s01] "},
		{"class=robot", protocol.Threshold{Count: ownCount + 1}, "pending [s01] ", "failed [s01] expired_unresolved"},
		{"class=robot,duty!=off", protocol.Threshold{Count: ownCount}, "complete [s01] ", "complete [s01] "},
		{"class=robot,duty!=off", protocol.Threshold{Count: ownCount + 1}, "pending [s01] ", "failed [s01] expired_unresolved"},
		{"class=robot", protocol.Threshold{PartsPerMillion: protocol.PartsPerMillion / 4}, "pending [s01] ", "failed [s01] expired_unresolved"},
	} {
		for _, isArchived := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/%v/archived=%t", test.to, test.threshold, isArchived), func(t *testing.T) {
				f := newMultiSiteFixture(t, 2)
				id := f.mustPublish(ledgertest.NewPublish(test.to, func(p *protocol.Publish) { p.Threshold = test.threshold }))
				if isArchived {
					f.advanceTime(time.Second)
					f.archiveAll(2)
				}
				f.reloadSnapshot()
				ledgertest.ExpectEqual(t, "before the receipts", "pending [s01] ", f.describeAwaitedSites(id))
				f.confirmInEverySite(id)
				ledgertest.ExpectEqual(t, "after the receipts", test.expected, f.describeAwaitedSites(id))
				status := f.mustGetStatus(id)
				ledgertest.ExpectEqual(t, "has completed_at", status.Outcome == protocol.OutcomeComplete, !status.CompletedAt.IsZero())
				f.advanceTime(time.Minute)
				ledgertest.ExpectEqual(t, "after the expiry", test.expectedAtLast, f.describeAwaitedSites(id))
			})
		}
	}
}

func TestOutdatedRosterDoesNotFailACountThatOtherSitesCanMeet(t *testing.T) {
	f, further := newMultiSiteFixture(t, 2), memberset.Of(ledgertest.Robot3+1)
	id := f.mustPublish(ledgertest.NewPublish("class=robot", func(p *protocol.Publish) { p.Threshold = protocol.Threshold{Count: 2} }))
	f.answerLastMessage(protocol.SiteTargets{Site: "s01", Targets: further, Required: further}, false)
	ledgertest.ExpectEqual(t, "before the receipts", "pending [s01] ", f.describeAwaitedSites(id))
	f.confirmInEverySite(id)
	ledgertest.ExpectEqual(t, "after the receipts", "complete [s01] ", f.describeAwaitedSites(id))
}

// Site s01 removed its robot before the publish, and that roster arrives after the robot's receipt.
func TestReceiptOfARemovedMemberMeetsNoPartialThreshold(t *testing.T) {
	for to, remaining := range map[string]memberset.Set{
		"site=s01,class=robot":              memberset.Of(ledgertest.AllRobots...).Difference(memberset.Of(ledgertest.Robot0)),
		"name in (s01-robot-0,s01-robot-1)": memberset.Of(ledgertest.Robot1),
	} {
		for _, threshold := range []protocol.Threshold{{Count: 1}, {PartsPerMillion: protocol.PartsPerMillion / 4}} {
			for _, isArchived := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/%v/archived=%t", to, threshold, isArchived), func(t *testing.T) {
					f := newMultiSiteFixture(t, 2)
					id := f.mustPublish(ledgertest.NewPublish(to, func(p *protocol.Publish) { p.Threshold = threshold }))
					f.mergeFacts("s01", ledgertest.NewFact(id, receipt.Delivered, 1, ledgertest.Robot0))
					ledgertest.ExpectEqual(t, "before the answer", "pending [s01] ", f.describeAwaitedSites(id))
					next := f.FindSite("s01").GetRoster().CloneNextVersion()
					next.Members[ledgertest.Robot0].Removed = true
					f.stampAndApply(&Command{Roster: next})
					f.answerLastMessage(protocol.SiteTargets{Site: "s01", Targets: remaining, Required: remaining}, isArchived)
					ledgertest.ExpectEqual(t, "after the answer", "pending [s01] ", f.describeAwaitedSites(id))
					f.mustSubmit(&protocol.Request{Operation: &protocol.Expire{ID: id}})
					ledgertest.ExpectEqual(t, "after the expiry", "failed [s01] roster_outdated", f.describeAwaitedSites(id))
				})
			}
		}
	}
}

func TestEnrollmentInASilentSiteDoesNotFailACountThatIsMet(t *testing.T) {
	for _, isArchived := range []bool{false, true} {
		f := newMultiSiteFixture(t, 2)
		id := f.mustPublish(ledgertest.NewPublish("site=s01,class=robot", func(p *protocol.Publish) { p.Threshold = protocol.Threshold{Count: 1} }))
		f.mergeFacts("s01", ledgertest.NewFact(id, receipt.Delivered, 1, ledgertest.Robot0))
		current := memberset.Of(ledgertest.AllRobots...)
		current.Add(memberset.Index(len(f.FindSite("s01").GetRoster().Members)))
		f.answerLastMessage(protocol.SiteTargets{Site: "s01", Targets: current, Required: current}, isArchived)
		ledgertest.ExpectEqual(t, "after the answer", "complete [s01] ", f.describeAwaitedSites(id))
	}
}

func TestRemovalInASilentSiteDoesNotFailAThresholdThatTheOthersMeet(t *testing.T) {
	for _, threshold := range []protocol.Threshold{{Count: 1}, {PartsPerMillion: protocol.PartsPerMillion / 4}} {
		for _, isArchived := range []bool{false, true} {
			for _, confirmsFirst := range []bool{false, true} {
				t.Run(fmt.Sprintf("%v/archived=%t/confirmsFirst=%t", threshold, isArchived, confirmsFirst), func(t *testing.T) {
					f := newMultiSiteFixture(t, 2)
					id := f.mustPublish(ledgertest.NewPublish("site=s01,class=robot", func(p *protocol.Publish) { p.Threshold = threshold }))
					f.mergeFacts("s01", ledgertest.NewFact(id, receipt.Applied, 1, ledgertest.Robot0))
					if confirmsFirst {
						f.mergeFacts("s01", ledgertest.NewFact(id, receipt.Delivered, 1, ledgertest.Robot1))
					}
					remaining := memberset.Of(ledgertest.AllRobots...).Difference(memberset.Of(ledgertest.Robot0))
					f.answerLastMessage(protocol.SiteTargets{Site: "s01", Targets: remaining, Required: remaining}, isArchived)
					f.reloadSnapshot()
					if !confirmsFirst {
						f.mergeFacts("s01", ledgertest.NewFact(id, receipt.Delivered, 1, ledgertest.Robot1))
					}
					ledgertest.ExpectEqual(t, "state", "complete [] ", f.describeAwaitedSites(id))
					ledgertest.ExpectEqual(t, "has completed_at", true, !f.mustGetStatus(id).CompletedAt.IsZero())
					ledgertest.ExpectEqual(t, "applied only by the removed member", protocol.OutcomePending, f.mustGetStatus(id).AppliedOutcome)
					f.mergeFacts("s01", ledgertest.NewFact(id, receipt.Applied, 1, ledgertest.Robot1))
					ledgertest.ExpectEqual(t, "applied by another", protocol.OutcomeComplete, f.mustGetStatus(id).AppliedOutcome)
				})
			}
		}
	}
}

func TestRemovalInOneSilentSiteDoesNotEndTheWaitForAnother(t *testing.T) {
	f, all := newMultiSiteFixture(t, 3), memberset.Of(ledgertest.AllRobots...)
	id := f.mustPublish(ledgertest.NewPublish("site in (s01,s02),class=robot", func(p *protocol.Publish) {
		p.Threshold = protocol.Threshold{PartsPerMillion: protocol.PartsPerMillion / 4}
	}))
	f.mergeFacts("s01", ledgertest.NewFact(id, receipt.Delivered, 1, ledgertest.AllRobots...))
	remaining := all.Difference(memberset.Of(ledgertest.Robot0))
	f.answerLastMessage(protocol.SiteTargets{Site: "s01", Targets: remaining, Required: remaining}, false)
	ledgertest.ExpectEqual(t, "after the first answer", "pending [s01 s02] ", f.describeAwaitedSites(id))
	f.answerLastMessage(protocol.SiteTargets{Site: "s02", Targets: all, Required: all}, false)
	ledgertest.ExpectEqual(t, "after the second answer", "complete [] ", f.describeAwaitedSites(id))
}
