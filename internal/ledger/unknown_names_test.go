package ledger

import "testing"

func TestOnlyCurrentRostersProveThatASelectorHasAnUnknownName(t *testing.T) {
	for _, test := range []struct {
		to, require, parameter string
		askedSites             []string
	}{
		{"site=s01,zone=new", "", "to", []string{"s01"}},
		{"zone=new", "", "to", []string{"s01", "s02"}},
		{"site!=s01,zone!=new", "", "to", []string{"s01", "s02"}},
		{"site=new", "", "to", []string{"s01", "s02"}},
		{"site=s02", "zone=new", "require", []string{"s02"}},
	} {
		t.Run(test.to+" "+test.require, func(t *testing.T) {
			f := newMultiSiteFixture(t, 3)
			expectEqual(t, "asked sites", test.askedSites, f.listSitesToResolve(&Publish{To: test.to, Require: test.require}))
			submitPublish := func(answeringSites []string, addedVersionCount uint64, siteCount int) *Error {
				request := newPublish(test.to, func(p *Publish) { p.Require = test.require })
				for _, name := range answeringSites {
					request.AddAnswer(SiteTargets{Site: name, RosterVersion: f.findSite(name).getRoster().Version + addedVersionCount, SiteCount: siteCount})
				}
				return f.submitRequest(&Request{Operation: request}).err
			}
			expectError(t, submitPublish(test.askedSites, 0, 3), Invalid, test.parameter)
			expectError(t, submitPublish(test.askedSites[1:], 0, 3), Conflict, test.parameter)
			expectError(t, submitPublish(test.askedSites, 1, 3), Unavailable, test.parameter)
			expectError(t, submitPublish(test.askedSites, 0, 4), Unavailable, test.parameter)
		})
	}
}

func TestSelectorErrorThatNoOtherSiteAffectsNeedsNoAnswer(t *testing.T) {
	f := newMultiSiteFixture(t, 2)
	expectError(t, f.submitRequest(&Request{Operation: newPublish("site=s00,zone=new")}).err, Invalid, "to")
	for to, require := range map[string]string{"class=robot": "site=s00,zone=new", "site=s00": "zone=new", "site!=s01": "site=s01"} {
		expectError(t, f.submitRequest(&Request{Operation: newPublish(to, func(p *Publish) { p.Require = require })}).err, Invalid, "require")
	}
}
