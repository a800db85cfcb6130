package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/memberset"
)

// The silent site s01 may have labeled a member before the publish.
func TestStatusNamesASilentSiteThatCanHaveOptionalTargets(t *testing.T) {
	for _, require := range []string{"site=s00", "site=s00,zone=z0", "class=robot"} {
		for expected, targets := range map[string]memberset.Set{"complete [] ": nil, "complete [s01] ": memberset.Of(robot0 - 1)} {
			f := newMultiSiteFixture(t, 2)
			f.mustSubmit(&Request{Operation: &SetLabels{Name: "s00-robot-0", Set: map[string]string{"team": "red"}}})
			id := f.mustPublish(newPublish("team=red", func(p *Publish) { p.Require = require }))
			f.confirmInEverySite(id)
			expectEqual(t, "unverified sites with require="+require, []string{"s01"}, f.mustGetStatus(id).Unresolved.Unverified)
			expectEqual(t, "complete with require="+require, require != "class=robot", f.mustGetStatus(id).Outcome == OutcomeComplete)
			f.restoreFromSnapshot()
			answer := SiteTargets{Site: "s01", RosterVersion: 2, Targets: targets}
			f.stampAndApply(&command{Freeze: &freeze{Numbers: []uint64{f.LastNumber}, Answer: answer}})
			expectEqual(t, "status after the answer with require="+require, expected, f.describeVerification(id))
		}
	}
}

func TestFurtherOptionalTargetDoesNotEndTheVerificationOfOtherSites(t *testing.T) {
	known, further := memberset.Of(allRobots...), memberset.Of(robot3+1)
	for _, isArchived := range []bool{false, true} {
		for expected, answer := range map[string]SiteTargets{
			"complete [s01] ":                  {Site: "s02", Targets: known, Required: known},
			"complete [s01 s02] ":              {Site: "s02", Targets: further},
			"failed [s01 s02] roster_outdated": {Site: "s02", Targets: further, Required: further},
		} {
			t.Run(fmt.Sprintf("%s/archived=%t", expected, isArchived), func(t *testing.T) {
				f := newMultiSiteFixture(t, 3)
				id := f.mustPublish(newPublish("class=robot"))
				f.confirmInEverySite(id)
				if isArchived {
					f.advanceTime(time.Second)
					f.archiveAll(2)
					expectEqual(t, "recent messages", 0, len(f.entries))
				}
				f.answerResolveCalls(SiteTargets{Site: "s01", Targets: further})
				f.reloadSnapshot()
				f.answerResolveCalls(SiteTargets{Site: "s01", Targets: further, Required: further}) // Only the first answer of a site counts.
				expectEqual(t, "status before the answer of s02", "pending [s01 s02] ", f.describeVerification(id))
				f.answerResolveCalls(answer)
				expectEqual(t, "status after the answer of s02", expected, f.describeVerification(id))
				expectEqual(t, "verification is open", false, f.mustGetStatus(id).Unresolved.IsOpen)
				expectEqual(t, "sites with pending verifications", 0, len(f.unverified)+len(f.archive.unverifiedPageCounts))
			})
		}
	}
}
