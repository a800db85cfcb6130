package ledger

import "github.com/kernwick/kernwick/internal/model/memberset"

// ListMissedTargets returns, from initial events, the targets that were refused and did not confirm later.
// It omits pending targets, which would get the message twice.
func (e *Events) ListMissedTargets() (missed []SiteTargets) {
	for _, inSite := range e.Sites {
		var refused memberset.Set
		for _, refusal := range inSite.Refusals {
			refused.AddAll(refusal.Members)
		}
		missed = append(missed, SiteTargets{Site: inSite.Site, Targets: refused.Difference(inSite.LateReceipt)})
	}
	return missed
}

// selectMissedTargets is selectTargets for a request with ResendOf.
func (s *siteTable) selectMissedTargets(request *Publish, selectors selection) (selected []SiteTargets, err *Error) {
	if err := s.checkUpgraded("resend_of"); err != nil {
		return nil, err
	}
	if selectors.usesZone() {
		return nil, errorf(Invalid, "resend_of", "resend_of %q cannot be combined with a selector that uses zone", request.ResendOf)
	}
	missed := map[string]memberset.Set{}
	for _, inSite := range request.Resolved {
		missed[inSite.Site] = inSite.Targets
	}
	for _, target := range s.sites {
		if inSite := selectors.selectAmong(target, nil, missed[target.name].Intersection(target.index.Live())); !inSite.Targets.IsEmpty() {
			selected = append(selected, inSite)
		}
	}
	if len(selected) == 0 {
		return nil, errorf(Invalid, "resend_of", "resend_of %q has no refused target that is still a member and matches to %q; pending targets still get the message itself",
			request.ResendOf, request.To)
	}
	return selected, nil
}
