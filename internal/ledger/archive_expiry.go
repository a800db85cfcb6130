package ledger

import (
	"slices"

	"github.com/kernwick/kernwick/internal/model/feed"
)

// expireDueArchived expires whole pages until it has exceeded maxExpiriesPerCommand.
func (s *messageStore) expireDueArchived(restarted membersBySite) {
	if s.archive.nextExpiry > s.Stamp.Lower {
		return
	}
	count := 0
	for _, page := range s.archive.pages {
		if page.nextExpiry <= s.Stamp.Lower && count < maxExpiriesPerCommand {
			s.expireInPage(page, func(m *archivedMessage) bool {
				if m.expiresAt > s.Stamp.Lower {
					return false
				}
				count++
				return !s.postponeArchivedExpiry(m, restarted)
			})
		}
	}
	s.archive.updateDeadlines()
}

func (s *messageStore) expireArchivedNumber(number uint64) {
	s.expireInPage(s.archive.pages[s.archive.searchPage(number)], func(m *archivedMessage) bool { return m.number == number })
	s.archive.updateDeadlines()
}

func (s *messageStore) expireInPage(page *archivePage, isSelected func(*archivedMessage) bool) {
	messages := s.archive.loadPage(page)
	for _, m := range messages {
		if !m.isExpired && isSelected(m) {
			s.expireArchived(s.senders[m.header.Sender], m)
		}
	}
	s.archive.storePage(page, messages)
}

// expireArchived is expireMessage for an archived message. The runs of retained messages keep their range, which no longer describes it.
func (s *messageStore) expireArchived(origin *sender, m *archivedMessage) {
	if m.resolution.isOpen() {
		s.endArchivedResolution(origin, m, FailureExpiredUnresolved)
	}
	positions, isAudited := m.unpackPositions(m.publishPositions), s.isAudited(&m.header, &m.terms)
	for slot, d := range m.destinations {
		if d.Targets.IsEmpty() {
			continue
		}
		before := origin.findArchivedReceipts(m, &d).restrictTo(d.Targets)
		after := s.interner.internExpiry(before)
		if isAudited {
			s.recordReceipts(m.header.GetID(), d.site, d.Targets, before, after)
		}
		s.archive.editRuns(origin.streams[d.site].getRuns(true), func(runs *receiptRuns) { runs.addMessage(m.header.GetSerial(), d.Targets, after) })
		s.appendRecord(d.site, &feed.Record{Kind: feed.Expire, Reference: positions[slot]})
		positions[slot] = d.site.feed.Head()
	}
	m.isExpired, m.expiredAt, m.expiresAt, m.expirePositions = true, s.Stamp.Wall, s.Stamp.Lower, m.packPositions(positions)
	if m.outcome == OutcomePending {
		s.updateArchivedOutcome(origin, m, true)
	}
	s.messageObserver.releasePayload(&m.header)
	s.notifyArchived(origin, m, inArchive)
}

// listPurgeablePages returns the pages with a message whose history started before cutoff.
func (a *archive) listPurgeablePages(cutoff lowerTime) (pages []*archivePage) {
	if a.nextPurge >= cutoff {
		return nil
	}
	for _, page := range a.pages {
		if page.nextPurge < cutoff {
			pages = append(pages, page)
		}
	}
	return pages
}

func (m *archivedMessage) isPurgeable(cutoff lowerTime) bool {
	return m.isExpired && m.expiresAt < cutoff
}

// collectExpirePositions raises positions to those of the Expire records of the purgeable messages of page.
func (a *archive) collectExpirePositions(page *archivePage, cutoff lowerTime, positions map[*site]feed.Position) {
	for _, m := range a.loadPage(page) {
		if !m.isPurgeable(cutoff) {
			continue
		}
		for slot, position := range m.unpackPositions(m.expirePositions) {
			if target := m.destinations[slot].site; position > positions[target] {
				positions[target] = position
			}
		}
	}
}

// purgePages follows the purge of the feeds, which need the headers until then.
func (s *messageStore) purgePages(pages []*archivePage, cutoff lowerTime) {
	shortened := map[*sender]bool{}
	for _, page := range pages {
		sequences := map[*sender]uint64{}
		kept := slices.DeleteFunc(s.archive.loadPage(page), func(m *archivedMessage) bool {
			if !m.isPurgeable(cutoff) {
				return false
			}
			origin := s.senders[m.header.Sender]
			sequences[origin], shortened[origin] = m.header.Sequence, true
			s.notifyArchived(origin, m, purged)
			s.archive.removeKey(m.key)
			origin.purgedNumber = max(origin.purgedNumber, m.number)
			s.forgetSubject(origin, &m.header)
			return true
		})
		s.archive.storePage(page, kept)
		spans := computeSpans(page, kept)
		for origin, sequence := range sequences {
			origin.replaceSpans(page, sequence, spans[origin.name])
		}
	}
	for origin := range shortened {
		s.archive.dropUnusedRuns(origin)
	}
	s.archive.updateDeadlines()
}

func (a *archive) dropUnusedRuns(origin *sender) {
	isUnused := func(run receiptRun) bool {
		start, end := searchRanges(origin.spans, run.serialRange)
		return start == end
	}
	for _, messages := range origin.streams {
		for i := range messages.runs {
			a.editRuns(&messages.runs[i], func(runs *receiptRuns) { *runs = slices.DeleteFunc(*runs, isUnused) })
		}
	}
}
