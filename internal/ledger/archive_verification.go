package ledger

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/ledger/audit"
)

// A message that waits for a verification is archived like any other, or a silent site would exhaust the memory of the others.

func (a *archive) summarizeUnverifiedSites(page *archivePage, messages []*archivedMessage) {
	for _, target := range page.unverifiedSites {
		if a.unverifiedPageCounts[target]--; a.unverifiedPageCounts[target] == 0 {
			delete(a.unverifiedPageCounts, target)
		}
	}
	page.unverifiedSites = nil
	for i, m := range messages {
		if !m.resolution.isOpen() || i > 0 && m.resolution == messages[i-1].resolution {
			continue
		}
		if a.unverifiedPageCounts == nil {
			a.unverifiedPageCounts = map[*site]int{}
		}
		for _, u := range m.resolution.unresolved {
			if !u.isOutdated && !slices.Contains(page.unverifiedSites, u.site) {
				page.unverifiedSites = append(page.unverifiedSites, u.site)
				a.unverifiedPageCounts[u.site]++
			}
		}
	}
}

// listResolveBatches returns the messages of the first page that waits for target, or none if that page cannot be read.
func (a *archive) listResolveBatches(target *site) (batches []resolveBatch) {
	if a.unverifiedPageCounts[target] == 0 {
		return nil
	}
	defer paging.Recover()
	index := slices.IndexFunc(a.pages, func(page *archivePage) bool { return slices.Contains(page.unverifiedSites, target) })
	for _, m := range a.loadPage(a.pages[index]) {
		if m.resolution.searchSite(target) >= 0 {
			batches = addToBatch(batches, m.resolution, m.number)
		}
	}
	return batches
}

// verifyArchivedTargets is applyFreeze for the archived messages.
func (s *messageStore) verifyArchivedTargets(frozen *freeze, target *site) {
	if s.archive.unverifiedPageCounts[target] == 0 || s.isAnswerOutdated(frozen.Answer) {
		return
	}
	for numbers := slices.Sorted(slices.Values(frozen.Numbers)); len(numbers) > 0; {
		index := s.archive.searchPage(numbers[0])
		if index == len(s.archive.pages) {
			return
		}
		page := s.archive.pages[index]
		count, _ := slices.BinarySearch(numbers, page.lastNumber+1)
		if numbers[count-1] >= page.firstNumber && slices.Contains(page.unverifiedSites, target) {
			messages := s.archive.loadPage(page)
			for _, m := range messages {
				if _, isListed := slices.BinarySearch(numbers[:count], m.number); isListed && m.resolution.searchSite(target) >= 0 {
					s.verifyArchived(s.senders[m.header.Sender], m, target, frozen.Answer)
				}
			}
			s.archive.storePage(page, messages)
		}
		numbers = numbers[count:]
	}
}

// verifyArchived is verifyTargets for an archived message.
func (s *messageStore) verifyArchived(origin *sender, m *archivedMessage, target *site, answer SiteTargets) {
	current, _ := m.resolution.withNamedMembersOf(target, answer)
	m.setResolution(current)
	slot := current.unresolved[current.searchSite(target)].slot
	updated := s.compareAnswer(current, m.destinations[slot], answer, origin.findArchivedReceipts(m, &m.destinations[slot]))
	switch {
	case current.revealsSite(answer) || updated == nil:
		s.endArchivedResolution(origin, m, FailureRosterOutdated)
	case updated.hasOnlyOutdatedSites():
		m.setResolution(updated)
		s.endArchivedResolution(origin, m, FailureRosterOutdated)
	default:
		m.setResolution(updated)
		e := origin.unpackMessage(m)
		if !m.resolution.isOpen() {
			s.recordUnresolvedSites(e, audit.StateVerified)
		}
		if m.resolution.isRedundant(e) {
			m.setResolution(nil)
		}
		m.outcome = e.getOutcome(LevelDelivered)
	}
	if m.outcome == OutcomeComplete && m.completedAt == 0 {
		m.completedAt = s.getCompletionTime(&m.acceptance)
	}
	s.messageObserver.handleMessageChange(origin.unpackMessage(m))
}

// endArchivedResolution is endResolution for an archived message.
func (s *messageStore) endArchivedResolution(origin *sender, m *archivedMessage, cause FailureCause) {
	m.setResolution(m.resolution.withEndCause(cause))
	e := origin.unpackMessage(m)
	s.recordUnresolvedSites(e, string(cause))
	m.outcome = e.getOutcome(LevelDelivered)
}

// setResolution gives m a route of its own, which shares the destinations.
func (m *archivedMessage) setResolution(updated *resolution) {
	changed := *m.route
	changed.resolution, m.route = updated, &changed
}
