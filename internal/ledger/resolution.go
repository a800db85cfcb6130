package ledger

import (
	"bytes"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// resolution belongs to a message that was accepted before some sites had evaluated
// its selectors. It is immutable. See journal/decisions/unresolved-sites.md.
type resolution struct {
	selectors         Resolve
	threshold         Threshold
	allowEmptyRequire bool
	// unresolved has the sites whose targets are not frozen, in order of name.
	unresolved []unresolvedSite
	// endCause is set once those sites can no longer be resolved.
	endCause FailureCause
	// isVerification means that the targets in those sites are frozen on gossiped rosters, and that the sites only verify them.
	isVerification bool
	// siteCount is the number of sites that were known on acceptance, or 0 if no further site can have a required target.
	siteCount int
	// mayHaveExcess means that a target in an unverified site may have been removed, or lost a label, before the acceptance.
	mayHaveExcess bool
}

// newResolution requires a request whose selectors are valid.
func (s *siteTable) newResolution(request *Publish, unresolved []unresolvedSite, isVerification bool) *resolution {
	selectors, _ := s.parseSelection(request.To, request.Require)
	created := &resolution{
		selectors: Resolve{To: request.To, Require: request.Require}, threshold: request.Threshold,
		allowEmptyRequire: request.AllowEmptyRequire, unresolved: unresolved, isVerification: isVerification,
		mayHaveExcess: isVerification,
	}
	if remote := s.newRemoteSelection(selectors, request.Resolved); remote.mayRequireInNewSite() {
		created.siteCount = len(s.sites)
	}
	return created
}

type unresolvedSite struct {
	site *site
	// slot is reserved for the site's delivery.
	slot int
	// canRequire means that the site may have a required target that the message lacks.
	canRequire bool
	// isOutdated means that the site has answered with other targets. It stays unverified, and is not asked again.
	isOutdated bool
	// If both are set, only the receipts of confirmed count, and hasEveryTarget means that the answer has no further target.
	confirmed      memberset.Set
	hasEveryTarget bool
	transfer       transferCheck
}

// outdatedSiteState encodes isOutdated in a snapshot, in the byte whose lowest bit is canRequire.
const outdatedSiteState = 2

// transferCheckFlag is set in that byte if a transferCheck follows.
const transferCheckFlag = 4

// freeze is the answer of one site to a Resolve that was issued after the messages with Numbers were accepted.
type freeze struct {
	Numbers []uint64
	Answer  SiteTargets
}

// getResolution returns nil if every site was resolved on acceptance. The methods of resolution accept nil.
func (p *progress) getResolution() *resolution {
	if p.otherSites == nil {
		return nil
	}
	return p.otherSites.resolution
}

// isOpen reports whether the message still waits for a site.
func (r *resolution) isOpen() bool { return r != nil && len(r.unresolved) > 0 && r.endCause == "" }

// freezesLate reports whether some targets are frozen after the acceptance.
func (r *resolution) freezesLate() bool { return r != nil && !r.isVerification }

// canRequire reports whether the set of required targets is incomplete.
func (r *resolution) canRequire() bool {
	return r != nil && slices.ContainsFunc(r.unresolved, func(u unresolvedSite) bool { return u.canRequire })
}

// searchSite returns the index of target in unresolved, or -1 unless it can still be resolved.
func (r *resolution) searchSite(target *site) int {
	if !r.isOpen() {
		return -1
	}
	return slices.IndexFunc(r.unresolved, func(u unresolvedSite) bool { return u.site == target && !u.isOutdated })
}

// blocksFeed reports whether the message can still gain targets in target.
func (r *resolution) blocksFeed(target *site) bool {
	return r.searchSite(target) >= 0 && !r.isVerification
}

func (r *resolution) isEqual(other *resolution) bool {
	return r == other || r != nil && other != nil && bytes.Equal(r.appendTo(nil), other.appendTo(nil))
}

// revealsSite reports whether answer shows a site that can have a required target, and was unknown on acceptance.
func (r *resolution) revealsSite(answer SiteTargets) bool {
	return r.siteCount > 0 && answer.SiteCount > r.siteCount && r.canRequire()
}

// withoutSite requires a site that can still be resolved.
func (r *resolution) withoutSite(target *site) *resolution {
	updated, index := *r, r.searchSite(target)
	updated.unresolved = slices.Delete(slices.Clone(r.unresolved), index, index+1)
	return &updated
}

func (r *resolution) withEndCause(cause FailureCause) *resolution {
	ended := *r
	ended.endCause = cause
	return &ended
}

func (r *resolution) describeSites() (described UnresolvedSites) {
	if r != nil {
		for _, u := range r.unresolved {
			described.Names = append(described.Names, u.site.name)
		}
		if r.isVerification {
			described.Names, described.Unverified = nil, described.Names
		}
		described.IsOpen = r.isOpen()
	}
	return described
}

// estimateMemory is part of entryView.getWeight, so neither its constant nor its result for one message may change.
func (r *resolution) estimateMemory() int {
	const resolutionBytes = 128
	if r == nil {
		return 0
	}
	return resolutionBytes + len(r.selectors.To) + len(r.selectors.Require)
}

// applyFreeze skips a message whose targets in the site are already frozen, as after a change of leader.
func (s *messageStore) applyFreeze(frozen *freeze) {
	target := s.findSite(frozen.Answer.Site)
	for _, number := range frozen.Numbers {
		if index, found := searchNumber(s.entries, number); found {
			s.freezeTargets(s.entries[index], target, frozen.Answer)
		}
	}
	s.verifyArchivedTargets(frozen, target)
}

func (s *messageStore) freezeTargets(e *entry, target *site, answer SiteTargets) {
	if e.progress.getResolution().searchSite(target) < 0 || s.isAnswerOutdated(answer) {
		return
	}
	if e.progress.getResolution().freezesLate() {
		s.History.Freezes.Unproven = append(s.History.Freezes.Unproven, e.number)
	}
	s.releaseUnrelatedSites(e, target, answer)
	current := e.progress.getResolution()
	index := current.searchSite(target)
	switch {
	case current.revealsSite(answer):
		s.endResolution(e, FailureRosterOutdated)
		return
	case current.isVerification:
		s.verifyTargets(e, target, answer)
		return
	}
	others := s.editProgress(e).otherSites
	resolved := current.unresolved[index]
	others.resolution = current.withoutSite(target)
	answer = answer.withoutRemoved(target.index.Removed())
	if !resolved.canRequire {
		// The outcome may already be decided, so a member that only the site's newer roster has cannot be required.
		answer.Required = nil
	}
	if answer.Targets.IsEmpty() {
		s.backlogs.removeEntry(e, target)
	} else {
		d := &others.deliveries[resolved.slot-1]
		audience, _ := s.interner.internTargets(answer.getAudience())
		d.record, d.rosterVersion = &feed.Record{Kind: feed.Publish, Header: &e.header, Audience: audience}, answer.RosterVersion
		d.receipts = s.interner.internReceipts(newReceipts(answer.Targets))
		others.required.addCounts(d.receipts.countStates(answer.Required), 1)
		s.recordAnsweredMembers(target, answer)
		s.recordLateDelivery(e.getID(), d)
	}
	s.recordResolution(e, target, audit.StateFrozen)
	s.drainBacklog(e.header.Sender, target)
	s.recordCompletion(e)
	s.invalidateClearances()
	s.messageObserver.handleMessageChange(e)
}

// releaseUnrelatedSites ends the wait of e for the sites that the answer of home shows to have no further target.
func (s *messageStore) releaseUnrelatedSites(e *entry, home *site, answer SiteTargets) {
	updated, released := e.progress.getResolution().withNamedMembersOf(home, answer)
	s.editProgress(e).otherSites.resolution = updated
	for _, other := range released {
		if updated.isVerification {
			s.unverified.removeEntry(e, other)
			continue
		}
		s.recordResolution(e, other, audit.StateFrozen)
		s.backlogs.removeEntry(e, other)
		s.drainBacklog(e.header.Sender, other)
	}
}

// endResolution leaves the unresolved sites of e without targets for good, so that later messages no longer wait for it.
func (s *messageStore) endResolution(e *entry, cause FailureCause) {
	if !e.progress.getResolution().isOpen() {
		return
	}
	ended := e.progress.getResolution().withEndCause(cause)
	s.editProgress(e).otherSites.resolution = ended
	s.recordUnresolvedSites(e, string(cause))
	for _, u := range ended.unresolved {
		if ended.isVerification {
			s.unverified.removeEntry(e, u.site)
			continue
		}
		s.backlogs.removeEntry(e, u.site)
		s.drainBacklog(e.header.Sender, u.site)
	}
	s.messageObserver.handleMessageChange(e)
}

// endLostResolutions follows a loss of history, which may have frozen other targets. A device that
// was no target there has claimed a range that spans the message, and that would confirm it falsely.
func (s *messageStore) endLostResolutions() {
	end, _ := searchNumber(s.entries, s.History.VoidNumber+1)
	for _, e := range s.entries[:end] {
		if e.progress.getResolution().freezesLate() {
			s.endResolution(e, FailureHistoryLost)
		}
	}
}
