package messages

import (
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/receipts"
	"github.com/kernwick/kernwick/internal/ledger/fsm/resolution"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/feed"
)

// newResolution requires a request whose selectors are valid.
func (s *RecentMessages) newResolution(request *protocol.Publish, unresolved []resolution.Site, isVerification bool) *resolution.State {
	selectors, _ := s.ParseSelection(request.To, request.Require)
	created := &resolution.State{
		Selectors: protocol.Resolve{To: request.To, Require: request.Require}, Threshold: request.Threshold,
		AllowEmptyRequire: request.AllowEmptyRequire, Unresolved: unresolved, IsVerification: isVerification,
		MayHaveExcess: isVerification,
	}
	if remote := s.NewRemoteSelection(selectors, request.Resolved); remote.MayRequireInNewSite() {
		created.SiteCount = len(s.Sites)
	}
	return created
}

// Freeze is the answer of one site to a Resolve that was issued after the messages with Numbers were accepted.
type Freeze struct {
	Numbers []uint64
	Answer  protocol.SiteTargets
}

// GetResolution returns nil if every site was resolved on acceptance.
func (p *progress) GetResolution() *resolution.State {
	if p.otherSites == nil {
		return nil
	}
	return p.otherSites.resolution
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
	if e.Progress.GetResolution().SearchSite(target) < 0 || s.IsAnswerOutdated(answer) {
		return
	}
	defer s.recordOutcomeChange(e, e.getDeliveredOutcome())
	if e.Progress.GetResolution().FreezesLate() {
		s.History.Freezes.Unproven = append(s.History.Freezes.Unproven, e.Number)
	}
	s.releaseUnrelatedSites(e, target, answer)
	current := e.Progress.GetResolution()
	index := current.SearchSite(target)
	switch {
	case current.RevealsSite(answer):
		s.closeResolution(e, protocol.FailureRosterOutdated)
		return
	case current.IsVerification:
		s.verifyTargets(e, target, answer)
		return
	}
	others := s.editProgress(e).otherSites
	resolved := current.Unresolved[index]
	others.resolution = current.WithoutSite(target)
	answer = answer.WithoutRemoved(target.Index.Removed())
	if !resolved.CanRequire {
		// The outcome may already be decided, so a member that only the site's newer roster has cannot be required.
		answer.Required = nil
	}
	if answer.Targets.IsEmpty() {
		s.Backlogs.removeEntry(e, target)
	} else {
		d := &others.deliveries[resolved.Slot-1]
		audience, _ := s.Interner.internTargets(answer.GetAudience())
		d.Record, d.rosterVersion = &feed.Record{Kind: feed.Publish, Header: &e.Header, Audience: audience}, answer.RosterVersion
		d.Receipts = s.Interner.InternReceipts(receipts.New(answer.Targets))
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
	updated, released := e.Progress.GetResolution().WithNamedMembersOf(home, answer)
	s.editProgress(e).otherSites.resolution = updated
	for _, other := range released {
		if updated.IsVerification {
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
	ended := e.Progress.GetResolution().WithEndCause(cause)
	s.editProgress(e).otherSites.resolution = ended
	s.recordUnresolvedSites(e, string(cause))
	for _, u := range ended.Unresolved {
		if ended.IsVerification {
			s.Unverified.removeEntry(e, u.Site)
			continue
		}
		s.Backlogs.removeEntry(e, u.Site)
		s.drainBacklog(e.Header.Sender, u.Site)
	}
	s.messageObserver.HandleMessageChange(e)
}

// EndLostResolutions follows a loss of history, which may have frozen other targets. A device that
// was no target there has claimed a range that spans the message, and that would confirm it falsely.
func (s *Store) EndLostResolutions() {
	end, _ := SearchNumber(s.Entries, s.History.VoidNumber+1)
	for _, e := range s.Entries[:end] {
		if e.Progress.GetResolution().FreezesLate() {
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
			if current := item.Entry.Progress.GetResolution(); current.SearchSite(target) >= 0 {
				batches = addToBatch(batches, current, item.Entry.Number)
			}
		}
	}
	return batches
}

func addToBatch(batches []ResolveBatch, current *resolution.State, number uint64) []ResolveBatch {
	needsRoster := current.IsVerification && !current.Threshold.RequiresAll()
	if index := slices.IndexFunc(batches, func(batch ResolveBatch) bool {
		return batch.Selectors == current.Selectors && batch.NeedsRoster == needsRoster
	}); index >= 0 {
		batches[index].Numbers = append(batches[index].Numbers, number)
	} else if len(batches) < maxResolveCallCount {
		batches = append(batches, ResolveBatch{Selectors: current.Selectors, Numbers: []uint64{number}, NeedsRoster: needsRoster})
	}
	return batches
}
