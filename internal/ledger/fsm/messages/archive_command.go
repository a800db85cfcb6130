package messages

import (
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/fsm/receipts"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/model/message"
)

const (
	// MaxArchivalLength bounds the messages of one command, and so the time for which it occupies the core.
	MaxArchivalLength = 64
	// maxArchiveScanCount bounds the messages that one search examines.
	maxArchiveScanCount = 4096
)

// Archival moves messages to the archive. It is a command so that all voters have the same pages.
type Archival struct {
	_ struct{} `cbor:",toarray"`
	// Numbers ascend.
	Numbers    []uint64
	PageLength int
}

// SelectArchivable returns the numbers for one command from start on, and where to continue.
func (s *Store) SelectArchivable(start uint64, now ledgertime.Upper) (numbers []uint64, next uint64) {
	index, _ := SearchNumber(s.Entries, start)
	for scanCount, e := range s.Entries[index:] {
		switch acceptedAt := e.ClearableUntil - ledgertime.Upper(e.Retention); {
		case len(numbers) == MaxArchivalLength || scanCount == maxArchiveScanCount:
			return numbers, e.Number
		case acceptedAt <= now && now < acceptedAt+ledgertime.Upper(minArchiveAge):
			return numbers, 0
		case s.isArchivable(e):
			numbers = append(numbers, e.Number)
		}
	}
	return numbers, 0
}

// isArchivable excludes each message that can clear a zone, and each to which another part of the state refers.
func (s *Store) isArchivable(e *Entry) bool {
	current := e.Progress
	// Its subject may be declared as a zone later.
	mayClearZone := e.Header.Priority == message.Safety && e.Header.Subject != "" && !current.isSuperseded
	if e.Number > s.StartedThrough || current.GetResolution().FreezesLate() || !current.IsExpired() && (mayClearZone || e.IsZoneMessage()) {
		return false
	}
	return e.isAnnounced() && s.Senders[e.Header.Sender].SearchClosure(e) < 0 && !s.awaitsRemoval(e.Number)
}

// ApplyArchival skips the messages that are no longer archivable.
func (s *Store) ApplyArchival(order *Archival) {
	s.PageLength = max(order.PageLength, 1)
	var moved []*Entry
	s.Archive.Numbers.SetBucketLength(2 * s.PageLength)
	for _, number := range slices.Compact(slices.Sorted(slices.Values(order.Numbers))) {
		if e := s.FindNumberedEntry(number); e != nil && s.isArchivable(e) {
			moved = append(moved, e)
		}
	}
	for remaining := moved; len(remaining) > 0; {
		if page := s.Archive.findPageFor(remaining[0].Number, uint64(s.PageLength)); page != nil {
			s.retainPage(page) // The added messages bring their references.
		}
		page, count := s.Archive.addEntries(remaining, uint64(s.PageLength))
		for name, spans := range computeSpans(page, s.Archive.loadPage(page)) {
			s.Archive.replaceSpans(s.Senders[name], page, spans[0].First, spans)
		}
		remaining = remaining[count:]
	}
	for _, e := range moved {
		origin := s.Senders[e.Header.Sender]
		for _, d := range e.AllDeliveries {
			s.Archive.editRuns(origin.streams[d.Site].getRuns(e.Progress.IsExpired()), func(runs *receipts.Runs) {
				runs.AddMessage(e.GetSerial(), d.Record.Targets, d.Receipts)
			})
		}
		if !e.Progress.IsExpired() {
			s.Recent.stopRetention(e)
		}
		if current := e.Progress.GetResolution(); current.IsOpen() {
			for _, u := range current.Unresolved {
				s.Unverified.removeEntry(e, u.Site)
			}
		}
	}
	s.removeEntries(moved, InArchive)
	s.Recent.expired = slices.DeleteFunc(s.Recent.expired, func(e *Entry) bool { return e.Progress.Location == InArchive })
	// A long feed from before the first archival refers to its messages, and may get no further record.
	for _, target := range s.Sites {
		s.sealFeedPage(target)
	}
}

// editRuns keeps RunCount current.
func (a *archive) editRuns(runs *receipts.Runs, edit func(*receipts.Runs)) {
	a.RunCount -= len(*runs)
	edit(runs)
	a.RunCount += len(*runs)
}
