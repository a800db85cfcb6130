package resolution

import (
	"bytes"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// State belongs to a message that was accepted before some sites had evaluated
// its selectors. It is immutable. See journal/decisions/unresolved-sites.md.
type State struct {
	Selectors         protocol.Resolve
	Threshold         protocol.Threshold
	AllowEmptyRequire bool
	// Unresolved has the sites whose targets are not frozen, in order of name.
	Unresolved []Site
	// EndCause is set once those sites can no longer be resolved.
	EndCause protocol.FailureCause
	// IsVerification means that the targets in those sites are frozen on gossiped rosters, and that the sites only verify them.
	IsVerification bool
	// SiteCount is the number of sites that were known on acceptance, or 0 if no further site can have a required target.
	SiteCount int
	// MayHaveExcess means that a target in an unverified site may have been removed, or lost a label, before the acceptance.
	MayHaveExcess bool
	// Excess counts the frozen targets that the answers of verified sites have lacked.
	Excess Excess
}

// Excess has a number of targets, and of required targets.
type Excess struct{ TargetCount, RequiredCount int }

// Site is one site that a message waits for.
type Site struct {
	Site *core.Site
	// Slot is reserved for the site's delivery.
	Slot int
	// CanRequire means that the site may have a required target that the message lacks.
	CanRequire bool
	// IsOutdated means that the site has answered with other targets. It stays unverified, and is not asked again.
	IsOutdated bool
	// If both are set, only the receipts of Confirmed count, and HasEveryTarget means that the answer has no further target.
	Confirmed      memberset.Set
	HasEveryTarget bool
	Transfer       protocol.TransferCheck
}

// IsOpen reports whether the message still waits for a site.
func (r *State) IsOpen() bool { return r != nil && len(r.Unresolved) > 0 && r.EndCause == "" }

// FreezesLate reports whether some targets are frozen after the acceptance.
func (r *State) FreezesLate() bool { return r != nil && !r.IsVerification && !r.AssumesSoleSite() }

// CanRequire reports whether the set of required targets is incomplete.
func (r *State) CanRequire() bool {
	return r.LacksSite() || r != nil && slices.ContainsFunc(r.Unresolved, func(u Site) bool { return u.CanRequire })
}

// SearchSite returns the index of target in Unresolved, or -1 unless it can still be resolved.
func (r *State) SearchSite(target *core.Site) int {
	if !r.IsOpen() {
		return -1
	}
	return slices.IndexFunc(r.Unresolved, func(u Site) bool { return u.Site == target && !u.IsOutdated })
}

// BlocksFeed reports whether the message can still gain targets in target.
func (r *State) BlocksFeed(target *core.Site) bool {
	return r.SearchSite(target) >= 0 && !r.IsVerification
}

// IsEqual reports whether r and other have the same encoding.
func (r *State) IsEqual(other *State) bool {
	return r == other || r != nil && other != nil && bytes.Equal(r.AppendTo(nil), other.AppendTo(nil))
}

// RevealsSite reports whether answer shows a site that can have a required target, and was unknown on acceptance.
func (r *State) RevealsSite(answer protocol.SiteTargets) bool {
	return r.SiteCount > 0 && answer.SiteCount > r.SiteCount && r.CanRequire()
}

// WithoutSite requires a site that can still be resolved.
func (r *State) WithoutSite(target *core.Site) *State {
	updated, index := *r, r.SearchSite(target)
	updated.Unresolved = slices.Delete(slices.Clone(r.Unresolved), index, index+1)
	return &updated
}

// WithEndCause returns a copy that waits for no site any more.
func (r *State) WithEndCause(cause protocol.FailureCause) *State {
	ended := *r
	ended.EndCause = cause
	return &ended
}

// DescribeSites returns the unresolved or unverified sites, as a response lists them.
func (r *State) DescribeSites() (described protocol.UnresolvedSites) {
	if r != nil {
		for _, u := range r.Unresolved {
			described.Names = append(described.Names, u.Site.Name)
		}
		if r.IsVerification {
			described.Names, described.Unverified = nil, described.Names
		}
		described.IsOpen = r.IsOpen()
	}
	return described
}

// EstimateMemory is part of the weight of a message, so neither its constant nor its result for one message may change.
func (r *State) EstimateMemory() int {
	const resolutionBytes = 128
	if r == nil {
		return 0
	}
	return resolutionBytes + len(r.Selectors.To) + len(r.Selectors.Require)
}

// AssumesSoleSite reports whether the message was accepted by a ledger that may have lacked a site with a required target.
func (r *State) AssumesSoleSite() bool { return r != nil && r.SiteCount == 1 }

// LacksSite reports whether that assumption is refuted.
func (r *State) LacksSite() bool {
	return r.AssumesSoleSite() && r.EndCause == protocol.FailureRosterOutdated
}
