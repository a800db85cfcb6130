package fsm

import (
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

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
			ledgertest.ExpectEqual(t, "asked sites", test.askedSites, f.ListSitesToResolve(&protocol.Publish{To: test.to, Require: test.require}))
			submitPublish := func(answeringSites []string, addedVersionCount uint64, siteCount int) *protocol.Error {
				request := ledgertest.NewPublish(test.to, func(p *protocol.Publish) { p.Require = test.require })
				for _, name := range answeringSites {
					request.AddAnswer(protocol.SiteTargets{Site: name, RosterVersion: f.FindSite(name).GetRoster().Version + addedVersionCount, SiteCount: siteCount})
				}
				return f.submitRequest(&protocol.Request{Operation: request}).Err
			}
			ledgertest.ExpectError(t, submitPublish(test.askedSites, 0, 3), protocol.Invalid, test.parameter)
			ledgertest.ExpectError(t, submitPublish(test.askedSites[1:], 0, 3), protocol.Conflict, test.parameter)
			ledgertest.ExpectError(t, submitPublish(test.askedSites, 1, 3), protocol.Unavailable, test.parameter)
			ledgertest.ExpectError(t, submitPublish(test.askedSites, 0, 4), protocol.Unavailable, test.parameter)
		})
	}
}

func TestSelectorErrorThatNoOtherSiteAffectsNeedsNoAnswer(t *testing.T) {
	f := newMultiSiteFixture(t, 2)
	ledgertest.ExpectError(t, f.submitRequest(&protocol.Request{Operation: ledgertest.NewPublish("site=s00,zone=new")}).Err, protocol.Invalid, "to")
	for to, require := range map[string]string{"class=robot": "site=s00,zone=new", "site=s00": "zone=new", "site!=s01": "site=s01"} {
		ledgertest.ExpectError(t, f.submitRequest(&protocol.Request{Operation: ledgertest.NewPublish(to, func(p *protocol.Publish) { p.Require = require })}).Err, protocol.Invalid, "require")
	}
}
