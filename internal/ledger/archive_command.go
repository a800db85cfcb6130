package ledger

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
)

const (
	// minArchiveAge keeps a message recent while the receipts of healthy devices arrive, whatever the rate.
	minArchiveAge = 2 * time.Second
	// maxArchivalLength bounds the messages of one command, and so the time for which it occupies the core.
	maxArchivalLength = 64
	// archiveInterval is the pause after a search that found fewer.
	archiveInterval = 100 * time.Millisecond
	// maxArchiveScanCount bounds the messages that one search examines.
	maxArchiveScanCount = 4096
)

// archival moves messages to the archive. It is a command so that all voters have the same pages.
type archival struct {
	_ struct{} `cbor:",toarray"`
	// Numbers ascend.
	Numbers    []uint64
	PageLength int
}

// archiver is the leader's search for messages to archive.
type archiver struct {
	// nextNumber is where the next search starts.
	nextNumber uint64
	searchAt   monotonic.Time
	isInFlight bool
}

// proposeArchival archives the oldest messages while the recent ones take more than Limits.MessageCacheBytes.
func (r *Replica) proposeArchival(now monotonic.Time) monotonic.Time {
	search, limits := &r.archiver, &r.config.Limits
	if search.isInFlight || r.state.recent.memoryBytes <= limits.MessageCacheBytes || !r.IsLeader() {
		return monotonic.Never
	}
	if now < search.searchAt {
		return search.searchAt
	}
	proposed := &archival{PageLength: limits.GetPageLength()}
	proposed.Numbers, search.nextNumber = r.state.selectArchivable(search.nextNumber, r.clock.getUpper(now))
	if len(proposed.Numbers) > 0 {
		search.isInFlight = r.proposeCommand(now, &command{Archival: proposed}, func(monotonic.Time, result) { search.isInFlight = false }) == nil
	}
	if len(proposed.Numbers) < maxArchivalLength || !search.isInFlight {
		search.searchAt = now.Add(archiveInterval)
		return search.searchAt
	}
	return monotonic.Never
}

// selectArchivable returns the numbers for one command from start on, and where to continue.
func (s *messageStore) selectArchivable(start uint64, now upperTime) (numbers []uint64, next uint64) {
	index, _ := searchNumber(s.entries, start)
	for scanCount, e := range s.entries[index:] {
		switch acceptedAt := e.clearableUntil - upperTime(e.retention); {
		case len(numbers) == maxArchivalLength || scanCount == maxArchiveScanCount:
			return numbers, e.number
		case acceptedAt <= now && now < acceptedAt+upperTime(minArchiveAge):
			return numbers, 0
		case s.isArchivable(e):
			numbers = append(numbers, e.number)
		}
	}
	return numbers, 0
}

// isArchivable excludes each message that can clear a zone, and each to which another part of the state refers.
func (s *messageStore) isArchivable(e *entry) bool {
	current := e.progress
	// Its subject may be declared as a zone later.
	mayClearZone := e.header.Priority == message.Safety && e.header.Subject != "" && !current.isSuperseded
	if e.number > s.StartedThrough || current.getResolution().freezesLate() || !current.isExpired() && (mayClearZone || e.isZoneMessage()) {
		return false
	}
	return e.isAnnounced() && s.senders[e.header.Sender].searchClosure(e) < 0 && !s.archive.hasKeyPrefix(e.key)
}

// applyArchival skips the messages that are no longer archivable.
func (s *messageStore) applyArchival(order *archival) {
	s.PageLength = max(order.PageLength, 1)
	var moved []*entry
	prefixes := map[uint64]bool{}
	for _, number := range slices.Compact(slices.Sorted(slices.Values(order.Numbers))) {
		if e := s.findNumberedEntry(number); e != nil && s.isArchivable(e) && !prefixes[e.key.getPrefix()] {
			moved, prefixes[e.key.getPrefix()] = append(moved, e), e.key != idempotencyKey{}
		}
	}
	for remaining := moved; len(remaining) > 0; {
		page, count := s.archive.addEntries(remaining, uint64(s.PageLength))
		for name, spans := range computeSpans(page, s.archive.loadPage(page)) {
			s.senders[name].replaceSpans(page, spans[0].first, spans)
		}
		remaining = remaining[count:]
	}
	for _, e := range moved {
		origin := s.senders[e.header.Sender]
		for _, d := range e.allDeliveries {
			s.archive.editRuns(origin.streams[d.site].getRuns(e.progress.isExpired()), func(runs *receiptRuns) {
				runs.addMessage(e.getSerial(), d.record.Targets, d.receipts)
			})
		}
		if !e.progress.isExpired() {
			s.recent.stopRetention(e)
		}
		if current := e.progress.getResolution(); current.isOpen() {
			for _, u := range current.unresolved {
				s.unverified.removeEntry(e, u.site)
			}
		}
	}
	s.removeEntries(moved, inArchive)
	s.recent.expired = slices.DeleteFunc(s.recent.expired, func(e *entry) bool { return e.progress.location == inArchive })
	// A long feed from before the first archival refers to its messages, and may get no further record.
	for _, target := range s.sites {
		s.sealFeedPage(target)
	}
}

// editRuns keeps runCount current.
func (a *archive) editRuns(runs *receiptRuns, edit func(*receiptRuns)) {
	a.runCount -= len(*runs)
	edit(runs)
	a.runCount += len(*runs)
}
