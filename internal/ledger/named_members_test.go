package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func (f *fixture) describeAwaitedSites(id message.ID) string {
	status := f.mustGetStatus(id)
	return fmt.Sprintf("%s %v %s", status.Outcome, append(status.Unresolved.Names, status.Unresolved.Unverified...), status.Cause)
}

// answerLastMessage applies answer, from a newer roster than the gossiped one, after a restart from a snapshot.
func (f *fixture) answerLastMessage(answer SiteTargets, isArchived bool) {
	if isArchived {
		f.advanceTime(time.Second)
		f.archiveAll(2)
	}
	f.reloadSnapshot()
	answer.RosterVersion = 9
	f.stampAndApply(&command{Freeze: &freeze{Numbers: []uint64{f.LastNumber}, Answer: answer}})
}

func TestLateAnswerOfANamedMembersSiteEndsTheWaitForOtherSites(t *testing.T) {
	first, both := memberset.Of(robot0), memberset.Of(robot0, robot1)
	const pair = "name in (s01-robot-0,s01-robot-1)"
	const local = "name in (s00-robot-0,s01-robot-0)"
	for _, test := range []struct {
		to, require string
		answer      SiteTargets
		expected    string
	}{
		{"zone=z0,name=s01-robot-0", "", SiteTargets{Targets: first, Required: first}, "complete [] "},
		{"zone=z0," + pair, "", SiteTargets{Targets: first, Required: first, NamedMembers: both, SiteCount: 4}, "complete [] "},
		{"zone=z0," + pair, "", SiteTargets{Targets: first, Required: first, NamedMembers: first}, "pending [s02] "},
		{"zone=z0," + pair, "", SiteTargets{Targets: first, Required: first, SiteCount: 4}, "failed [s01 s02] roster_outdated"},
		{"zone=z0," + pair, "name=s01-robot-0", SiteTargets{Targets: first, Required: first}, "complete [s02] "},
		{"zone=z0", "name=s01-robot-0", SiteTargets{Targets: first, Required: first}, "complete [s02] "},
		{local, "zone=z0", SiteTargets{Targets: first}, "complete [] "},
		{local + ",duty=on", "", SiteTargets{NamedMembers: first}, "complete [] "},
		{local + ",duty=on", "", SiteTargets{}, "pending [s02] "},
		{local, "duty=on", SiteTargets{Targets: first}, "complete [] "},
		{local + ",site!=s01", "", SiteTargets{NamedMembers: first}, "complete [] "},
		{local + ",site!=s01", "", SiteTargets{}, "pending [s02] "},
		{local, "site!=s01", SiteTargets{Targets: first}, "complete [] "},
		{local, "site!=s01", SiteTargets{}, "pending [s02] "},
	} {
		for _, isArchived := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/%s/%s/archived=%t", test.to, test.require, test.expected, isArchived), func(t *testing.T) {
				f := newMultiSiteFixture(t, 3)
				f.mustSubmit(&Request{Operation: &SetLabels{Name: "s00-robot-0", Set: map[string]string{"duty": "on"}}})
				id := f.mustPublish(newPublish(test.to, func(p *Publish) { p.Require = test.require }))
				f.confirmInEverySite(id)
				expectEqual(t, "before the answer", "pending [s01 s02] ", f.describeAwaitedSites(id))
				test.answer.Site = "s01"
				f.answerLastMessage(test.answer, isArchived)
				f.confirmInEverySite(id)
				expectEqual(t, "after the answer", test.expected, f.describeAwaitedSites(id))
				if test.expected == "complete [] " {
					expectEqual(t, "awaited sites", 0, len(f.backlogs)+len(f.unverified)+len(f.archive.unverifiedPageCounts))
				}
				f.reloadSnapshot()
				expectEqual(t, "after a restart", test.expected, f.describeAwaitedSites(id))
			})
		}
	}
}

func TestOtherSitesAreAwaitedUntilEveryNamedMemberIsLocated(t *testing.T) {
	first := memberset.Of(robot0)
	for expected, named := range map[string]memberset.Set{"complete [] ": first, "pending [s03] ": nil} {
		f := newMultiSiteFixture(t, 4)
		id := f.mustPublish(newPublish("zone=z0,name in (s00-robot-0,s01-robot-0,s02-robot-0)"))
		f.confirmInEverySite(id)
		f.answerLastMessage(SiteTargets{Site: "s01", NamedMembers: named}, false)
		expectEqual(t, "after the answer of s01", "pending [s02 s03] ", f.describeAwaitedSites(id))
		f.answerLastMessage(SiteTargets{Site: "s02", NamedMembers: first}, false)
		expectEqual(t, "after the answer of s02", expected, f.describeAwaitedSites(id))
	}
}

func TestAnswerLocatesNamedMembersThatDoNotMatch(t *testing.T) {
	f := newMultiSiteFixture(t, 3)
	const to = "name in (s00-robot-0,s01-robot-0)"
	answer, _ := f.resolveTargets(&Resolve{To: to + ",duty=on"})
	expectEqual(t, "NamedMembers", memberset.Of(robot0), answer.NamedMembers)
	request := newPublish(to+",zone=z0", func(p *Publish) {
		p.Resolved = []SiteTargets{{Site: "s01", RosterVersion: 9, NamedMembers: memberset.Of(robot0)}}
	})
	expectEqual(t, "sites that must answer", []string{"s01"}, f.listSitesToResolve(request))
	expectEqual(t, "status", "pending [] ", f.describeAwaitedSites(f.mustPublish(request)))
}

func TestCountThresholdIsMetWhileASiteIsSilent(t *testing.T) {
	ownCount := uint32(len(allRobots))
	for _, test := range []struct {
		to                       string
		threshold                Threshold
		expected, expectedAtLast string
	}{
		{"class=robot", Threshold{Count: ownCount}, "complete [s01] ", "complete [s01] "},
		{"zone=z0", Threshold{Count: 1}, "complete [s01] ", "complete [s01] "},
		{"class=robot", Threshold{Count: ownCount + 1}, "pending [s01] ", "failed [s01] expired_unresolved"},
		{"class=robot,duty!=off", Threshold{Count: ownCount}, "complete [s01] ", "complete [s01] "},
		{"class=robot,duty!=off", Threshold{Count: ownCount + 1}, "pending [s01] ", "failed [s01] expired_unresolved"},
		{"class=robot", Threshold{PartsPerMillion: partsPerMillion / 4}, "pending [s01] ", "failed [s01] expired_unresolved"},
	} {
		for _, isArchived := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/%v/archived=%t", test.to, test.threshold, isArchived), func(t *testing.T) {
				f := newMultiSiteFixture(t, 2)
				id := f.mustPublish(newPublish(test.to, func(p *Publish) { p.Threshold = test.threshold }))
				if isArchived {
					f.advanceTime(time.Second)
					f.archiveAll(2)
				}
				f.reloadSnapshot()
				expectEqual(t, "before the receipts", "pending [s01] ", f.describeAwaitedSites(id))
				f.confirmInEverySite(id)
				expectEqual(t, "after the receipts", test.expected, f.describeAwaitedSites(id))
				status := f.mustGetStatus(id)
				expectEqual(t, "has completed_at", status.Outcome == OutcomeComplete, !status.CompletedAt.IsZero())
				f.advanceTime(time.Minute)
				expectEqual(t, "after the expiry", test.expectedAtLast, f.describeAwaitedSites(id))
			})
		}
	}
}

func TestOutdatedRosterDoesNotFailACountThatOtherSitesCanMeet(t *testing.T) {
	f, further := newMultiSiteFixture(t, 2), memberset.Of(robot3+1)
	id := f.mustPublish(newPublish("class=robot", func(p *Publish) { p.Threshold = Threshold{Count: 2} }))
	f.answerLastMessage(SiteTargets{Site: "s01", Targets: further, Required: further}, false)
	expectEqual(t, "before the receipts", "pending [s01] ", f.describeAwaitedSites(id))
	f.confirmInEverySite(id)
	expectEqual(t, "after the receipts", "complete [s01] ", f.describeAwaitedSites(id))
}

// Site s01 removed its robot before the publish, and that roster arrives after the robot's receipt.
func TestReceiptOfARemovedMemberMeetsNoPartialThreshold(t *testing.T) {
	for to, remaining := range map[string]memberset.Set{
		"site=s01,class=robot":              memberset.Of(allRobots...).Difference(memberset.Of(robot0)),
		"name in (s01-robot-0,s01-robot-1)": memberset.Of(robot1),
	} {
		for _, threshold := range []Threshold{{Count: 1}, {PartsPerMillion: partsPerMillion / 4}} {
			for _, isArchived := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/%v/archived=%t", to, threshold, isArchived), func(t *testing.T) {
					f := newMultiSiteFixture(t, 2)
					id := f.mustPublish(newPublish(to, func(p *Publish) { p.Threshold = threshold }))
					f.mergeFacts("s01", newFact(id, receipt.Delivered, 1, robot0))
					expectEqual(t, "before the answer", "pending [s01] ", f.describeAwaitedSites(id))
					next := f.findSite("s01").getRoster().CloneNextVersion()
					next.Members[robot0].Removed = true
					f.stampAndApply(&command{Roster: next})
					f.answerLastMessage(SiteTargets{Site: "s01", Targets: remaining, Required: remaining}, isArchived)
					expectEqual(t, "after the answer", "pending [s01] ", f.describeAwaitedSites(id))
					f.mustSubmit(&Request{Operation: &Expire{ID: id}})
					expectEqual(t, "after the expiry", "failed [s01] roster_outdated", f.describeAwaitedSites(id))
				})
			}
		}
	}
}

func TestEnrollmentInASilentSiteDoesNotFailACountThatIsMet(t *testing.T) {
	for _, isArchived := range []bool{false, true} {
		f := newMultiSiteFixture(t, 2)
		id := f.mustPublish(newPublish("site=s01,class=robot", func(p *Publish) { p.Threshold = Threshold{Count: 1} }))
		f.mergeFacts("s01", newFact(id, receipt.Delivered, 1, robot0))
		current := memberset.Of(allRobots...)
		current.Add(memberset.Index(len(f.findSite("s01").getRoster().Members)))
		f.answerLastMessage(SiteTargets{Site: "s01", Targets: current, Required: current}, isArchived)
		expectEqual(t, "after the answer", "complete [s01] ", f.describeAwaitedSites(id))
	}
}

func TestRemovalInASilentSiteDoesNotFailAThresholdThatTheOthersMeet(t *testing.T) {
	for _, threshold := range []Threshold{{Count: 1}, {PartsPerMillion: partsPerMillion / 4}} {
		for _, isArchived := range []bool{false, true} {
			for _, confirmsFirst := range []bool{false, true} {
				t.Run(fmt.Sprintf("%v/archived=%t/confirmsFirst=%t", threshold, isArchived, confirmsFirst), func(t *testing.T) {
					f := newMultiSiteFixture(t, 2)
					id := f.mustPublish(newPublish("site=s01,class=robot", func(p *Publish) { p.Threshold = threshold }))
					f.mergeFacts("s01", newFact(id, receipt.Applied, 1, robot0))
					if confirmsFirst {
						f.mergeFacts("s01", newFact(id, receipt.Delivered, 1, robot1))
					}
					remaining := memberset.Of(allRobots...).Difference(memberset.Of(robot0))
					f.answerLastMessage(SiteTargets{Site: "s01", Targets: remaining, Required: remaining}, isArchived)
					f.reloadSnapshot()
					if !confirmsFirst {
						f.mergeFacts("s01", newFact(id, receipt.Delivered, 1, robot1))
					}
					expectEqual(t, "state", "complete [] ", f.describeAwaitedSites(id))
					expectEqual(t, "has completed_at", true, !f.mustGetStatus(id).CompletedAt.IsZero())
					expectEqual(t, "applied only by the removed member", OutcomePending, f.mustGetStatus(id).AppliedOutcome)
					f.mergeFacts("s01", newFact(id, receipt.Applied, 1, robot1))
					expectEqual(t, "applied by another", OutcomeComplete, f.mustGetStatus(id).AppliedOutcome)
				})
			}
		}
	}
}

func TestRemovalInOneSilentSiteDoesNotEndTheWaitForAnother(t *testing.T) {
	f, all := newMultiSiteFixture(t, 3), memberset.Of(allRobots...)
	id := f.mustPublish(newPublish("site in (s01,s02),class=robot", func(p *Publish) { p.Threshold = Threshold{PartsPerMillion: partsPerMillion / 4} }))
	f.mergeFacts("s01", newFact(id, receipt.Delivered, 1, allRobots...))
	remaining := all.Difference(memberset.Of(robot0))
	f.answerLastMessage(SiteTargets{Site: "s01", Targets: remaining, Required: remaining}, false)
	expectEqual(t, "after the first answer", "pending [s01 s02] ", f.describeAwaitedSites(id))
	f.answerLastMessage(SiteTargets{Site: "s02", Targets: all, Required: all}, false)
	expectEqual(t, "after the second answer", "complete [] ", f.describeAwaitedSites(id))
}
