package core

import (
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

func getMissedMembers(p *protocol.Publish, target *Site) memberset.Set {
	if inSite := findAnswer(p.Resolved, target); inSite != nil {
		return inSite.Targets
	}
	return nil
}

// needsResendAnswer reports whether the gossiped roster of target may give the selectors of a resend a wrong result.
func (s *SiteTable) needsResendAnswer(request *protocol.Publish, selectors Selection, target *Site) bool {
	if target == s.Own || !selectors.To.AllowsSite(target.Name) {
		return false
	}
	missed := getMissedMembers(request, target).Difference(target.Index.Removed())
	return !missed.IsEmpty() && (selectors.usesLabels() || !missed.IsSubsetOf(target.Index.Live()))
}

// SelectMissedTargets is SelectTargets for a request with ResendOf.
func (s *SiteTable) SelectMissedTargets(request *protocol.Publish, selectors Selection) (selected []protocol.SiteTargets, err *protocol.Error) {
	if selectors.usesZone() {
		return nil, protocol.Errorf(protocol.Invalid, "resend_of", "resend_of %q cannot be combined with a selector that uses zone", request.ResendOf)
	}
	for _, target := range s.Sites {
		missed := getMissedMembers(request, target)
		inSite := selectors.selectAmong(target, nil, missed.Intersection(target.Index.Live()))
		if s.needsResendAnswer(request, selectors, target) {
			answer := findAnswer(request.ResendAnswers, target)
			if answer == nil || s.IsAnswerOutdated(*answer) {
				return nil, protocol.Errorf(protocol.Conflict, "to", "site %s does not answer, and only it can evaluate to %q and require %q for a resend; "+
					"repeat the resend later, exclude that site, or select by name, site or class", target.Name, request.To, request.Require)
			}
			inSite = *answer
			inSite.Targets = inSite.Targets.Intersection(missed)
			inSite = inSite.WithoutRemoved(target.Index.Removed())
		}
		if !inSite.Targets.IsEmpty() {
			selected = append(selected, inSite)
		}
	}
	if len(selected) == 0 {
		return nil, protocol.Errorf(protocol.Invalid, "resend_of", "resend_of %q has no target that has missed it, is still a member and matches to %q; "+
			"pending targets still get the message itself, and count only with a wider resend_to",
			request.ResendOf, request.To)
	}
	return s.keepRequired(request, selected), nil
}

// keepRequired limits the required targets of selected to those that the gateway has listed as required in request.Resolved.
// If that leaves none, it returns selected, because the copy would be complete without any receipt.
func (s *SiteTable) keepRequired(request *protocol.Publish, selected []protocol.SiteTargets) []protocol.SiteTargets {
	limited, hasRequired := slices.Clone(selected), false
	for i := range limited {
		limited[i].Required = limited[i].Required.Intersection(findAnswer(request.Resolved, s.FindSite(limited[i].Site)).Required)
		hasRequired = hasRequired || !limited[i].Required.IsEmpty()
	}
	if !hasRequired {
		return selected
	}
	return limited
}
