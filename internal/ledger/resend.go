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

// AddAnswer records the answer of a site in Replica.ListSitesToResolve.
func (p *Publish) AddAnswer(answer SiteTargets) {
	if p.ResendOf != "" {
		p.ResendAnswers = append(p.ResendAnswers, answer)
	} else {
		p.Resolved = append(p.Resolved, answer)
	}
}

func (p *Publish) getMissedMembers(target *site) memberset.Set {
	if inSite := findAnswer(p.Resolved, target); inSite != nil {
		return inSite.Targets
	}
	return nil
}

// needsResendAnswer reports whether the gossiped roster of target may give the selectors of a resend a wrong result.
func (s *siteTable) needsResendAnswer(request *Publish, selectors selection, target *site) bool {
	if target == s.own || !selectors.to.AllowsSite(target.name) {
		return false
	}
	missed := request.getMissedMembers(target).Difference(target.index.Removed())
	return !missed.IsEmpty() && (selectors.usesLabels() || !missed.IsSubsetOf(target.index.Live()))
}

// selectMissedTargets is selectTargets for a request with ResendOf.
func (s *siteTable) selectMissedTargets(request *Publish, selectors selection) (selected []SiteTargets, err *Error) {
	if selectors.usesZone() {
		return nil, errorf(Invalid, "resend_of", "resend_of %q cannot be combined with a selector that uses zone", request.ResendOf)
	}
	for _, target := range s.sites {
		missed := request.getMissedMembers(target)
		inSite := selectors.selectAmong(target, nil, missed.Intersection(target.index.Live()))
		if s.needsResendAnswer(request, selectors, target) {
			answer := findAnswer(request.ResendAnswers, target)
			if answer == nil || s.isAnswerOutdated(*answer) {
				return nil, errorf(Conflict, "to", "site %s does not answer, and only it can evaluate to %q and require %q for a resend; "+
					"repeat the resend later, exclude that site, or select by name, site or class", target.name, request.To, request.Require)
			}
			inSite = *answer
			inSite.Targets = inSite.Targets.Intersection(missed)
			inSite = inSite.withoutRemoved(target)
		}
		if !inSite.Targets.IsEmpty() {
			selected = append(selected, inSite)
		}
	}
	if len(selected) == 0 {
		return nil, errorf(Invalid, "resend_of", "resend_of %q has no refused target that is still a member and matches to %q; pending targets still get the message itself",
			request.ResendOf, request.To)
	}
	return selected, nil
}
