package messages

import (
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/receipts"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/feed"
)

// ExpireDueArchived expires whole pages until it has exceeded maxExpiriesPerCommand.
func (s *Store) ExpireDueArchived(restarted core.MembersBySite) {
	if s.Archive.nextExpiry > s.Stamp.Lower {
		return
	}
	count := 0
	for page := range s.Archive.allDuePages(func(d deadlines) bool { return d.nextExpiry <= s.Stamp.Lower && count < maxExpiriesPerCommand }) {
		s.expireInPage(page, func(m *archivedMessage) bool {
			if m.expiresAt > s.Stamp.Lower {
				return false
			}
			count++
			return !s.postponeArchivedExpiry(m, restarted)
		})
	}
	s.Archive.updateDeadlines()
}

func (s *Store) expireArchivedNumber(number uint64) {
	s.expireInPage(s.Archive.Pages[s.Archive.searchPage(number)], func(m *archivedMessage) bool { return m.Number == number })
	s.Archive.updateDeadlines()
}

func (s *Store) expireInPage(page *ArchivePage, isSelected func(*archivedMessage) bool) {
	messages := s.Archive.loadPage(page)
	for _, m := range messages {
		if !m.isExpired && isSelected(m) {
			s.expireArchived(s.Senders[m.header.Sender], m, page)
		}
	}
	s.Archive.storePage(page, messages)
}

// expireArchived is ExpireMessage for an archived message. The runs of retained messages keep their range, which no longer describes it.
func (s *Store) expireArchived(origin *Sender, m *archivedMessage, page *ArchivePage) {
	if m.resolution.IsOpen() {
		s.endArchivedResolution(origin, m, protocol.FailureExpiredUnresolved)
	}
	positions, isAudited := m.UnpackPositions(m.PublishPositions), s.isAudited(&m.header, &m.terms)
	for slot, d := range m.destinations {
		if d.Targets.IsEmpty() {
			continue
		}
		before := origin.findArchivedReceipts(m, &d).RestrictTo(d.Targets)
		after := s.Interner.internExpiry(before)
		if isAudited {
			s.recordReceipts(m.header.GetID(), d.site, d.Targets, before, after)
		}
		s.Archive.editRuns(origin.streams[d.site].getRuns(true), func(runs *receipts.Runs) { runs.AddMessage(m.header.GetSerial(), d.Targets, after) })
		s.appendRecord(d.site, &feed.Record{Kind: feed.Expire, Reference: positions[slot]})
		positions[slot] = d.site.Feed.Head()
	}
	m.isExpired, m.expiredAt, m.expiresAt, m.expirePositions = true, s.Stamp.Wall, s.Stamp.Lower, m.packPositions(positions)
	if m.outcome == protocol.OutcomePending {
		s.updateArchivedOutcome(origin, m, true)
	}
	if page.holdsPayloads {
		s.messageObserver.ReleasePayload(&m.header)
	}
	s.notifyArchived(origin, m, InArchive)
}

// listPurgeablePages returns the pages with a message whose history started before cutoff.
func (a *archive) listPurgeablePages(cutoff ledgertime.Lower) []*ArchivePage {
	return slices.Collect(a.allDuePages(func(d deadlines) bool { return d.nextPurge < cutoff }))
}

func (m *archivedMessage) isPurgeable(cutoff ledgertime.Lower) bool {
	return m.isExpired && m.expiresAt < cutoff
}

// collectExpirePositions raises positions to those of the Expire records of the purgeable messages of page.
func (a *archive) collectExpirePositions(page *ArchivePage, cutoff ledgertime.Lower, positions map[*core.Site]feed.Position) {
	for _, m := range a.loadPage(page) {
		if !m.isPurgeable(cutoff) {
			continue
		}
		for slot, position := range m.UnpackPositions(m.expirePositions) {
			if target := m.destinations[slot].site; position > positions[target] {
				positions[target] = position
			}
		}
	}
}

// purgePages follows the purge of the feeds, which need the headers until then.
func (s *Store) purgePages(pages []*ArchivePage, cutoff ledgertime.Lower) {
	shortened := map[*Sender]bool{}
	for _, page := range pages {
		sequences := map[*Sender]uint64{}
		kept := slices.DeleteFunc(s.Archive.loadPage(page), func(m *archivedMessage) bool {
			if !m.isPurgeable(cutoff) {
				return false
			}
			origin := s.Senders[m.header.Sender]
			sequences[origin], shortened[origin] = m.header.Sequence, true
			s.finishRemovals(m)
			s.notifyArchived(origin, m, purged)
			s.Archive.removeKey(&m.acceptance)
			origin.PurgedNumber = max(origin.PurgedNumber, m.Number)
			s.forgetSubject(origin, &m.header)
			s.Results.Forget(m.header.GetID())
			return true
		})
		s.Archive.storePage(page, kept)
		spans := computeSpans(page, kept)
		for origin, sequence := range sequences {
			s.Archive.replaceSpans(origin, page, sequence, spans[origin.name])
		}
	}
	for origin := range shortened {
		s.Archive.dropUnusedRuns(origin)
	}
	s.Archive.updateDeadlines()
}

func (a *archive) dropUnusedRuns(origin *Sender) {
	isUnused := func(run receipts.Run) bool {
		start, end := receipts.SearchRanges(origin.Spans, run.SerialRange)
		return start == end
	}
	for _, messages := range origin.streams {
		for i := range messages.Runs {
			a.editRuns(&messages.Runs[i], func(runs *receipts.Runs) { *runs = slices.DeleteFunc(*runs, isUnused) })
		}
	}
}
