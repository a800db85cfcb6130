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
// If none of those lacks the original, each target that does stays required, or the copy could be complete without reaching one.
func (s *SiteTable) keepRequired(request *protocol.Publish, selected []protocol.SiteTargets) []protocol.SiteTargets {
	limited := slices.Clone(selected)
	for i := range limited {
		limited[i].Required = limited[i].Required.Intersection(findAnswer(request.Resolved, s.FindSite(limited[i].Site)).Required)
	}
	confirmedCount, lackingCount := countRequired(request, limited)
	switch {
	case lackingCount > 0:
	case confirmedCount == 0:
		return selected
	default:
		for i := range limited {
			limited[i].Required = limited[i].Required.Union(selected[i].Required.Difference(request.Resend.GetConfirmed(limited[i].Site)))
		}
	}
	return limited
}

// countRequired divides the required targets of a resend by whether they have confirmed the original.
func countRequired(request *protocol.Publish, targets []protocol.SiteTargets) (confirmedCount, lackingCount int) {
	for _, inSite := range targets {
		lacking := inSite.Required.Difference(request.Resend.GetConfirmed(inSite.Site)).Len()
		confirmedCount, lackingCount = confirmedCount+inSite.Required.Len()-lacking, lackingCount+lacking
	}
	return confirmedCount, lackingCount
}

// WithResendThreshold applies a percentage to the required targets that lack the original, and adds the others
// to the count, so that their receipts replace none. It returns request unless that has both kinds of target.
func WithResendThreshold(request *protocol.Publish, targets []protocol.SiteTargets) *protocol.Publish {
	if len(request.Resend.Confirmed) == 0 || request.Threshold.PartsPerMillion == 0 {
		return request
	}
	confirmedCount, lackingCount := countRequired(request, targets)
	if confirmedCount == 0 || lackingCount == 0 {
		return request
	}
	raised := *request
	raised.Threshold = protocol.Threshold{Count: uint32(int64(confirmedCount) + request.Threshold.ComputeCount(lackingCount))}
	return &raised
}
