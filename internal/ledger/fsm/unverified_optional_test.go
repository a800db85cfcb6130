package fsm

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// The silent site s01 may have labeled a member before the publish.
func TestStatusNamesASilentSiteThatCanHaveOptionalTargets(t *testing.T) {
	for _, require := range []string{"site=s00", "site=s00,zone=z0", "class=robot"} {
		for expected, targets := range map[string]memberset.Set{"complete [] ": nil, "complete [s01] ": memberset.Of(ledgertest.Robot0 - 1)} {
			f := newMultiSiteFixture(t, 2)
			f.mustSubmit(&protocol.Request{Operation: &protocol.SetLabels{Name: "s00-robot-0", Set: map[string]string{"team": "red"}}})
			id := f.mustPublish(ledgertest.NewPublish("team=red", func(p *protocol.Publish) { p.Require = require }))
			f.confirmInEverySite(id)
			ledgertest.ExpectEqual(t, "unverified sites with require="+require, []string{"s01"}, f.mustGetStatus(id).Unresolved.Unverified)
			ledgertest.ExpectEqual(t, "complete with require="+require, require != "class=robot", f.mustGetStatus(id).Outcome == protocol.OutcomeComplete)
			f.restoreFromSnapshot()
			answer := protocol.SiteTargets{Site: "s01", RosterVersion: 2, Targets: targets}
			f.stampAndApply(&Command{Freeze: &messages.Freeze{Numbers: []uint64{f.LastNumber}, Answer: answer}})
			ledgertest.ExpectEqual(t, "status after the answer with require="+require, expected, f.describeVerification(id))
		}
	}
}

func TestFurtherOptionalTargetDoesNotEndTheVerificationOfOtherSites(t *testing.T) {
	known, further := memberset.Of(ledgertest.AllRobots...), memberset.Of(ledgertest.Robot3+1)
	for _, isArchived := range []bool{false, true} {
		for expected, answer := range map[string]protocol.SiteTargets{
			"complete [s01] ":                  {Site: "s02", Targets: known, Required: known},
			"complete [s01 s02] ":              {Site: "s02", Targets: further},
			"failed [s01 s02] roster_outdated": {Site: "s02", Targets: further, Required: further},
		} {
			t.Run(fmt.Sprintf("%s/archived=%t", expected, isArchived), func(t *testing.T) {
				f := newMultiSiteFixture(t, 3)
				id := f.mustPublish(ledgertest.NewPublish("class=robot"))
				f.confirmInEverySite(id)
				if isArchived {
					f.advanceTime(time.Second)
					f.archiveAll(2)
					ledgertest.ExpectEqual(t, "recent messages", 0, len(f.Entries))
				}
				f.answerResolveCalls(protocol.SiteTargets{Site: "s01", Targets: further})
				f.reloadSnapshot()
				f.answerResolveCalls(protocol.SiteTargets{Site: "s01", Targets: further, Required: further}) // Only the first answer of a site counts.
				ledgertest.ExpectEqual(t, "status before the answer of s02", "pending [s01 s02] ", f.describeVerification(id))
				f.answerResolveCalls(answer)
				ledgertest.ExpectEqual(t, "status after the answer of s02", expected, f.describeVerification(id))
				ledgertest.ExpectEqual(t, "verification is open", false, f.mustGetStatus(id).Unresolved.IsOpen)
				ledgertest.ExpectEqual(t, "sites with pending verifications", 0, len(f.Unverified)+len(f.Archive.UnverifiedPageCounts))
			})
		}
	}
}
