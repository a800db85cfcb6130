package messages

import (
	"bytes"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// resolution belongs to a message that was accepted before some sites had evaluated
// its selectors. It is immutable. See journal/decisions/unresolved-sites.md.
type resolution struct {
	selectors         protocol.Resolve
	threshold         protocol.Threshold
	allowEmptyRequire bool
	// unresolved has the sites whose targets are not frozen, in order of name.
	unresolved []unresolvedSite
	// endCause is set once those sites can no longer be resolved.
	endCause protocol.FailureCause
	// isVerification means that the targets in those sites are frozen on gossiped rosters, and that the sites only verify them.
	isVerification bool
	// siteCount is the number of sites that were known on acceptance, or 0 if no further site can have a required target.
	siteCount int
	// mayHaveExcess means that a target in an unverified site may have been removed, or lost a label, before the acceptance.
	mayHaveExcess bool
}

// newResolution requires a request whose selectors are valid.
func (s *RecentMessages) newResolution(request *protocol.Publish, unresolved []unresolvedSite, isVerification bool) *resolution {
	selectors, _ := s.ParseSelection(request.To, request.Require)
	created := &resolution{
		selectors: protocol.Resolve{To: request.To, Require: request.Require}, threshold: request.Threshold,
		allowEmptyRequire: request.AllowEmptyRequire, unresolved: unresolved, isVerification: isVerification,
		mayHaveExcess: isVerification,
	}
	if remote := s.NewRemoteSelection(selectors, request.Resolved); remote.MayRequireInNewSite() {
		created.siteCount = len(s.Sites)
	}
	return created
}

type unresolvedSite struct {
	site *core.Site
	// slot is reserved for the site's delivery.
	slot int
	// canRequire means that the site may have a required target that the message lacks.
	canRequire bool
	// isOutdated means that the site has answered with other targets. It stays unverified, and is not asked again.
	isOutdated bool
	// If both are set, only the receipts of confirmed count, and hasEveryTarget means that the answer has no further target.
	confirmed      memberset.Set
	hasEveryTarget bool
	transfer       protocol.TransferCheck
}

// outdatedSiteState encodes isOutdated in a snapshot, in the byte whose lowest bit is canRequire.
const outdatedSiteState = 2

// transferCheckFlag is set in that byte if a TransferCheck follows.
const transferCheckFlag = 4

// Freeze is the answer of one site to a Resolve that was issued after the messages with Numbers were accepted.
type Freeze struct {
	Numbers []uint64
	Answer  protocol.SiteTargets
}

// GetResolution returns nil if every site was resolved on acceptance. The methods of resolution accept nil.
func (p *progress) GetResolution() *resolution {
	if p.otherSites == nil {
		return nil
	}
	return p.otherSites.resolution
}

// IsOpen reports whether the message still waits for a site.
func (r *resolution) IsOpen() bool { return r != nil && len(r.unresolved) > 0 && r.endCause == "" }

// freezesLate reports whether some targets are frozen after the acceptance.
func (r *resolution) freezesLate() bool { return r != nil && !r.isVerification }

// canRequire reports whether the set of required targets is incomplete.
func (r *resolution) canRequire() bool {
	return r.lacksSite() || r != nil && slices.ContainsFunc(r.unresolved, func(u unresolvedSite) bool { return u.canRequire })
}

// searchSite returns the index of target in unresolved, or -1 unless it can still be resolved.
func (r *resolution) searchSite(target *core.Site) int {
	if !r.IsOpen() {
		return -1
	}
	return slices.IndexFunc(r.unresolved, func(u unresolvedSite) bool { return u.site == target && !u.isOutdated })
}

// blocksFeed reports whether the message can still gain targets in target.
func (r *resolution) blocksFeed(target *core.Site) bool {
	return r.searchSite(target) >= 0 && !r.isVerification
}

func (r *resolution) isEqual(other *resolution) bool {
	return r == other || r != nil && other != nil && bytes.Equal(r.appendTo(nil), other.appendTo(nil))
}

// revealsSite reports whether answer shows a site that can have a required target, and was unknown on acceptance.
func (r *resolution) revealsSite(answer protocol.SiteTargets) bool {
	return r.siteCount > 0 && answer.SiteCount > r.siteCount && r.canRequire()
}

// withoutSite requires a site that can still be resolved.
func (r *resolution) withoutSite(target *core.Site) *resolution {
	updated, index := *r, r.searchSite(target)
	updated.unresolved = slices.Delete(slices.Clone(r.unresolved), index, index+1)
	return &updated
}

func (r *resolution) withEndCause(cause protocol.FailureCause) *resolution {
	ended := *r
	ended.endCause = cause
	return &ended
}

func (r *resolution) describeSites() (described protocol.UnresolvedSites) {
	if r != nil {
		for _, u := range r.unresolved {
			described.Names = append(described.Names, u.site.Name)
		}
		if r.isVerification {
			described.Names, described.Unverified = nil, described.Names
		}
		described.IsOpen = r.IsOpen()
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

// ApplyFreeze skips a message whose targets in the site are already frozen, as after a change of leader.
func (s *Store) ApplyFreeze(frozen *Freeze) {
	target := s.FindSite(frozen.Answer.Site)
	for _, number := range frozen.Numbers {
		if index, found := SearchNumber(s.Entries, number); found {
			s.freezeTargets(s.Entries[index], target, frozen.Answer)
		}
	}
	s.verifyArchivedTargets(frozen, target)
}

func (s *Store) freezeTargets(e *Entry, target *core.Site, answer protocol.SiteTargets) {
	if e.Progress.GetResolution().searchSite(target) < 0 || s.IsAnswerOutdated(answer) {
		return
	}
	defer s.recordOutcomeChange(e, e.getDeliveredOutcome())
	if e.Progress.GetResolution().freezesLate() {
		s.History.Freezes.Unproven = append(s.History.Freezes.Unproven, e.Number)
	}
	s.releaseUnrelatedSites(e, target, answer)
	current := e.Progress.GetResolution()
	index := current.searchSite(target)
	switch {
	case current.revealsSite(answer):
		s.closeResolution(e, protocol.FailureRosterOutdated)
		return
	case current.isVerification:
		s.verifyTargets(e, target, answer)
		return
	}
	others := s.editProgress(e).otherSites
	resolved := current.unresolved[index]
	others.resolution = current.withoutSite(target)
	answer = answer.WithoutRemoved(target.Index.Removed())
	if !resolved.canRequire {
		// The outcome may already be decided, so a member that only the site's newer roster has cannot be required.
		answer.Required = nil
	}
	if answer.Targets.IsEmpty() {
		s.Backlogs.removeEntry(e, target)
	} else {
		d := &others.deliveries[resolved.slot-1]
		audience, _ := s.Interner.internTargets(answer.GetAudience())
		d.Record, d.rosterVersion = &feed.Record{Kind: feed.Publish, Header: &e.Header, Audience: audience}, answer.RosterVersion
		d.Receipts = s.Interner.InternReceipts(newReceipts(answer.Targets))
		others.required.AddCounts(d.Receipts.CountStates(answer.Required), 1)
		s.RecordAnsweredMembers(target, answer)
		s.recordLateDelivery(e.GetID(), d)
	}
	s.recordResolution(e, target, audit.StateFrozen)
	s.drainBacklog(e.Header.Sender, target)
	s.recordCompletion(e)
	s.InvalidateClearances()
	s.messageObserver.HandleMessageChange(e)
}

// releaseUnrelatedSites ends the wait of e for the sites that the answer of home shows to have no further target.
func (s *Store) releaseUnrelatedSites(e *Entry, home *core.Site, answer protocol.SiteTargets) {
	updated, released := e.Progress.GetResolution().withNamedMembersOf(home, answer)
	s.editProgress(e).otherSites.resolution = updated
	for _, other := range released {
		if updated.isVerification {
			s.Unverified.removeEntry(e, other)
			continue
		}
		s.recordResolution(e, other, audit.StateFrozen)
		s.Backlogs.removeEntry(e, other)
		s.drainBacklog(e.Header.Sender, other)
	}
}

// endResolution is closeResolution for a caller that does not record the outcome.
func (s *Store) endResolution(e *Entry, cause protocol.FailureCause) {
	if e.Progress.GetResolution().IsOpen() {
		defer s.recordOutcomeChange(e, e.getDeliveredOutcome())
		s.closeResolution(e, cause)
	}
}

// closeResolution leaves the unresolved sites of e without targets for good, so that later messages no longer wait for it.
func (s *Store) closeResolution(e *Entry, cause protocol.FailureCause) {
	if !e.Progress.GetResolution().IsOpen() {
		return
	}
	ended := e.Progress.GetResolution().withEndCause(cause)
	s.editProgress(e).otherSites.resolution = ended
	s.recordUnresolvedSites(e, string(cause))
	for _, u := range ended.unresolved {
		if ended.isVerification {
			s.Unverified.removeEntry(e, u.site)
			continue
		}
		s.Backlogs.removeEntry(e, u.site)
		s.drainBacklog(e.Header.Sender, u.site)
	}
	s.messageObserver.HandleMessageChange(e)
}

// EndLostResolutions follows a loss of history, which may have frozen other targets. A device that
// was no target there has claimed a range that spans the message, and that would confirm it falsely.
func (s *Store) EndLostResolutions() {
	end, _ := SearchNumber(s.Entries, s.History.VoidNumber+1)
	for _, e := range s.Entries[:end] {
		if e.Progress.GetResolution().freezesLate() {
			s.endResolution(e, protocol.FailureHistoryLost)
		}
	}
}

const (
	// One round for one site has at most maxResolveCallCount distinct selectors, from the first maxResolveScanCount messages of its backlogs.
	maxResolveCallCount = 64
	maxResolveScanCount = 4096
)

// ResolveBatch is messages that have the same selectors.
type ResolveBatch struct {
	Selectors protocol.Resolve
	Numbers   []uint64
	// NeedsRoster means that an answer counts only with the roster on which it was given, which tells removed members from former matches.
	NeedsRoster bool
}

// ListResolveBatches returns the oldest messages of each sender for which target is unresolved.
func (t backlogTable) ListResolveBatches(target *core.Site) (batches []ResolveBatch) {
	backlogs := t[target]
	scanCount := max(maxResolveScanCount/max(len(backlogs), 1), 1)
	for _, name := range backlogs.listSenders() {
		for _, item := range backlogs[name][:min(len(backlogs[name]), scanCount)] {
			if current := item.Entry.Progress.GetResolution(); current.searchSite(target) >= 0 {
				batches = addToBatch(batches, current, item.Entry.Number)
			}
		}
	}
	return batches
}

func addToBatch(batches []ResolveBatch, current *resolution, number uint64) []ResolveBatch {
	needsRoster := current.isVerification && !current.threshold.RequiresAll()
	if index := slices.IndexFunc(batches, func(batch ResolveBatch) bool {
		return batch.Selectors == current.selectors && batch.NeedsRoster == needsRoster
	}); index >= 0 {
		batches[index].Numbers = append(batches[index].Numbers, number)
	} else if len(batches) < maxResolveCallCount {
		batches = append(batches, ResolveBatch{Selectors: current.selectors, Numbers: []uint64{number}, NeedsRoster: needsRoster})
	}
	return batches
}
