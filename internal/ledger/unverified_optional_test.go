package ledger

import (
	"testing"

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
