package ledger

import "github.com/kernwick/kernwick/internal/model/memberset"

// ResendScope says which targets of a message count as having missed it. Each scope includes the ones before it.
type ResendScope uint8

// The scopes.
const (
	// ResendRefused has the targets that were refused and did not confirm later.
	ResendRefused ResendScope = iota
	// ResendUndelivered adds the pending targets. They may get the message and then its copy.
	ResendUndelivered
	// ResendUnapplied adds the targets whose application has not committed the message.
	ResendUnapplied
)

// ListMissedTargets returns, from initial events, the targets in scope.
func (e *Events) ListMissedTargets(scope ResendScope) (missed []SiteTargets) {
	for _, inSite := range e.Sites {
		var targets memberset.Set
		switch scope {
		case ResendRefused:
			for _, refusal := range inSite.Refusals {
				targets.AddAll(refusal.Members.Difference(inSite.LateReceipt))
			}
		case ResendUndelivered:
			targets = inSite.Targets.Difference(inSite.Delivered).Difference(inSite.LateReceipt)
		case ResendUnapplied:
			targets = inSite.Targets.Difference(inSite.Applied)
		}
		missed = append(missed, SiteTargets{Site: inSite.Site, Targets: targets})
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

func getMissedMembers(p *Publish, target *site) memberset.Set {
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
	missed := getMissedMembers(request, target).Difference(target.index.Removed())
	return !missed.IsEmpty() && (selectors.usesLabels() || !missed.IsSubsetOf(target.index.Live()))
}

// selectMissedTargets is selectTargets for a request with ResendOf.
func (s *siteTable) selectMissedTargets(request *Publish, selectors selection) (selected []SiteTargets, err *Error) {
	if selectors.usesZone() {
		return nil, errorf(Invalid, "resend_of", "resend_of %q cannot be combined with a selector that uses zone", request.ResendOf)
	}
	for _, target := range s.sites {
		missed := getMissedMembers(request, target)
		inSite := selectors.selectAmong(target, nil, missed.Intersection(target.index.Live()))
		if s.needsResendAnswer(request, selectors, target) {
			answer := findAnswer(request.ResendAnswers, target)
			if answer == nil || s.isAnswerOutdated(*answer) {
				return nil, errorf(Conflict, "to", "site %s does not answer, and only it can evaluate to %q and require %q for a resend; "+
					"repeat the resend later, exclude that site, or select by name, site or class", target.name, request.To, request.Require)
			}
			inSite = *answer
			inSite.Targets = inSite.Targets.Intersection(missed)
			inSite = inSite.withoutRemoved(target.index.Removed())
		}
		if !inSite.Targets.IsEmpty() {
			selected = append(selected, inSite)
		}
	}
	if len(selected) == 0 {
		return nil, errorf(Invalid, "resend_of", "resend_of %q has no target that has missed it, is still a member and matches to %q; "+
			"pending targets still get the message itself, and count only with a wider resend_to",
			request.ResendOf, request.To)
	}
	return selected, nil
}
