package messages

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/resolution"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// A message that waits for a verification is archived like any other, or a silent site would exhaust the memory of the others.

func (a *archive) summarizeUnverifiedSites(page *ArchivePage, messages []*archivedMessage) {
	for _, target := range page.unverifiedSites {
		if a.UnverifiedPageCounts[target]--; a.UnverifiedPageCounts[target] == 0 {
			delete(a.UnverifiedPageCounts, target)
		}
	}
	page.unverifiedSites = nil
	for i, m := range messages {
		if !m.resolution.IsOpen() || i > 0 && m.resolution == messages[i-1].resolution {
			continue
		}
		for _, u := range m.resolution.Unresolved {
			if !u.IsOutdated && !slices.Contains(page.unverifiedSites, u.Site) {
				a.addUnverifiedSite(page, u.Site)
			}
		}
	}
}

func (a *archive) addUnverifiedSite(page *ArchivePage, target *core.Site) {
	page.unverifiedSites = append(page.unverifiedSites, target)
	a.UnverifiedPageCounts[target]++
}

// ListResolveBatches returns the messages of the first page that waits for target, or none if that page cannot be read.
func (a *archive) ListResolveBatches(target *core.Site) (batches []ResolveBatch) {
	if a.UnverifiedPageCounts[target] == 0 {
		return nil
	}
	defer paging.Recover()
	index := slices.IndexFunc(a.Pages, func(page *ArchivePage) bool { return slices.Contains(page.unverifiedSites, target) })
	for _, m := range a.loadPage(a.Pages[index]) {
		if m.resolution.SearchSite(target) >= 0 {
			batches = addToBatch(batches, m.resolution, m.Number)
		}
	}
	return batches
}

// verifyArchivedTargets is ApplyFreeze for the archived messages.
func (s *Store) verifyArchivedTargets(frozen *Freeze, target *core.Site) {
	if s.Archive.UnverifiedPageCounts[target] == 0 || s.IsAnswerOutdated(frozen.Answer) {
		return
	}
	for numbers := slices.Sorted(slices.Values(frozen.Numbers)); len(numbers) > 0; {
		index := s.Archive.searchPage(numbers[0])
		if index == len(s.Archive.Pages) {
			return
		}
		page := s.Archive.Pages[index]
		count, _ := slices.BinarySearch(numbers, page.lastNumber+1)
		if numbers[count-1] >= page.firstNumber && slices.Contains(page.unverifiedSites, target) {
			messages := s.Archive.loadPage(page)
			for _, m := range messages {
				if _, isListed := slices.BinarySearch(numbers[:count], m.Number); isListed && m.resolution.SearchSite(target) >= 0 {
					s.verifyArchived(s.Senders[m.header.Sender], m, target, frozen.Answer)
				}
			}
			s.Archive.storePage(page, messages)
		}
		numbers = numbers[count:]
	}
}

// verifyArchived is verifyTargets for an archived message.
func (s *Store) verifyArchived(origin *Sender, m *archivedMessage, target *core.Site, answer protocol.SiteTargets) {
	current, _ := m.resolution.WithNamedMembersOf(target, answer)
	m.setResolution(current)
	slot := current.Unresolved[current.SearchSite(target)].Slot
	updated := s.compareAnswer(current, m.destinations[slot], answer, origin.findArchivedReceipts(m, &m.destinations[slot]))
	switch {
	case current.RevealsSite(answer) || updated == nil:
		s.endArchivedResolution(origin, m, protocol.FailureRosterOutdated)
	case updated.HasOnlyOutdatedSites():
		m.setResolution(updated)
		s.endArchivedResolution(origin, m, protocol.FailureRosterOutdated)
	default:
		m.setResolution(updated)
		e := origin.unpackMessage(m)
		if !m.resolution.IsOpen() {
			s.recordUnresolvedSites(e, audit.StateVerified)
		}
		if e.isRedundantResolution(m.resolution) {
			m.setResolution(nil)
		}
		s.setArchivedOutcome(m, e.getDeliveredOutcome())
	}
	if m.outcome == protocol.OutcomeComplete && m.completedAt == 0 {
		m.completedAt = s.getCompletionTime(&m.acceptance)
	}
	s.messageObserver.HandleMessageChange(origin.unpackMessage(m))
}

// endArchivedResolution is endResolution for an archived message.
func (s *Store) endArchivedResolution(origin *Sender, m *archivedMessage, cause protocol.FailureCause) {
	m.setResolution(m.resolution.WithEndCause(cause))
	e := origin.unpackMessage(m)
	s.recordUnresolvedSites(e, string(cause))
	s.setArchivedOutcome(m, e.getDeliveredOutcome())
}

// setResolution gives m a route of its own, which shares the destinations.
func (m *archivedMessage) setResolution(updated *resolution.State) {
	changed := *m.route
	changed.resolution, m.route = updated, &changed
}
