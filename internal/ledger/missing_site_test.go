package ledger

import "testing"

func TestMessageWaitsForTheOwnSiteWhileASiteIsMissing(t *testing.T) {
	for _, isArchived := range []bool{false, true} {
		f := newMultiSiteFixture(t, 1)
		revealSite := func(p *Publish) { p.Resolved = []SiteTargets{{Site: "s00", SiteCount: 2}} }
		for _, to := range []string{"site=s00", "name=s00-robot-0"} {
			expectEqual(t, to, "pending [] ", f.describeAwaitedSites(f.mustPublish(newPublish(to, revealSite))))
		}
		id := f.mustPublish(newPublish("class=robot", revealSite))
		f.confirmInEverySite(id)
		expectEqual(t, "before the answer", "pending [s00] ", f.describeAwaitedSites(id))
		f.answerLastMessage(SiteTargets{Site: "s00", SiteCount: 2}, isArchived)
		expectEqual(t, "after the answer", "failed [s00] roster_outdated", f.describeAwaitedSites(id))
		expectEqual(t, "awaited sites", 0, len(f.unverified)+len(f.archive.unverifiedPageCounts))
	}
}
