package ledger

import "github.com/kernwick/kernwick/internal/base/monotonic"

// A ledger that has lost the addition of the second site has no other site to ask. While a member knows of one, the own
// site verifies its messages instead, with an answer that reveals a further site. They are delivered, and then fail.

// isSiteMissing believes a witness only if the ledger may have lost history, so that a faulty device cannot fail the messages of an intact one.
func (r *Replica) isSiteMissing(now monotonic.Time) bool {
	return len(r.state.sites) == 1 && r.config.HasSiteWitness != nil && r.config.HasSiteWitness() &&
		r.state.hasRevisedRules() && (r.state.History.LossEpoch != 0 || r.isResumptionRecent(now))
}

// withMissingSite returns request, or a copy with an answer of the own site that reveals a second one.
func (r *Replica) withMissingSite(now monotonic.Time, request *Request) *Request {
	if !r.isSiteMissing(now) || request.AsPublish().ResendOf != "" {
		return request
	}
	marked, publish := *request, *request.AsPublish()
	publish.Resolved = []SiteTargets{{Site: r.config.Site, RosterVersion: r.state.own.getRoster().Version, SiteCount: 2}}
	marked.Operation = &publish
	return &marked
}

// mayRequireInMissingSite reports whether request is from withMissingSite, and can have a required target in that site.
func (s *siteTable) mayRequireInMissingSite(request *Publish, selectors selection) bool {
	if len(s.sites) > 1 || !s.hasRevisedRules() || findAnswer(request.Resolved, s.own) == nil {
		return false
	}
	remote := s.newRemoteSelection(selectors, nil)
	return remote.mayRequireInNewSite()
}
