package messages

import (
	"cmp"
	"container/heap"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/message"
)

const (
	// maxExpiriesPerCommand bounds the time for which one command occupies the core.
	maxExpiriesPerCommand = 1024
	// MaxSubjectCount is the number of subjects above which a sender forgets a subject with its latest message. Zones are exempt.
	MaxSubjectCount = 256
	// MaxKeptSubjectCount is the number of subjects up to which a site forgets none. They take 12 MiB.
	MaxKeptSubjectCount = 1 << 16
	// forgottenSubject is the key in sender.subjects for the last subject that the sender has forgotten. No message has it.
	forgottenSubject = "\x00"
)

// expiryHeap implements heap.Interface, ordered by due time and then by number.
type expiryHeap []*Entry

func (h *expiryHeap) Len() int { return len(*h) }

func (h *expiryHeap) Less(i, j int) bool {
	return compareExpiries((*h)[i].getView(), (*h)[j].getView()) < 0
}

func compareExpiries(a, b entryView) int {
	return cmp.Or(cmp.Compare(a.progress.ExpiresAt, b.progress.ExpiresAt), cmp.Compare(a.Entry.Number, b.Entry.Number))
}

func (h *expiryHeap) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }

func (h *expiryHeap) Push(element any) {
	e, _ := element.(*Entry)
	*h = append(*h, e)
}

func (h *expiryHeap) Pop() any {
	last := len(*h) - 1
	e := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return e
}

// StartRetention starts the retention of the messages through number. The stamp of a
// publish precedes its acceptance by an unknown delay, so retention runs from the
// first stamp that a leader made after it had applied the message.
func (s *RecentMessages) StartRetention(number uint64) {
	if number <= s.StartedThrough {
		return
	}
	position, _ := SearchNumber(s.Entries, s.StartedThrough+1)
	for _, e := range s.Entries[position:] {
		if e.Number <= number && !e.Progress.IsExpired() && !e.IsZoneMessage() {
			s.editProgress(e).ExpiresAt = s.Stamp.Lower + ledgertime.Lower(e.Retention)
			heap.Push(&s.Recent.Expiries, e)
		}
	}
	s.StartedThrough = min(number, s.LastNumber)
}

// ExpireDueMessages expires or postpones a bounded number of the recent messages whose retention has ended.
func (s *Store) ExpireDueMessages(restarted core.MembersBySite) {
	for range maxExpiriesPerCommand {
		if len(s.Recent.Expiries) == 0 || s.Recent.Expiries[0].Progress.ExpiresAt > s.Stamp.Lower {
			return
		}
		if due := s.Recent.Expiries[0]; s.postponeExpiry(due, restarted) {
			heap.Fix(&s.Recent.Expiries, 0)
		} else {
			s.ExpireMessage(due)
		}
	}
}

// ExpireNow ends the retention of a message, if it still runs, and returns the message.
func (s *Store) ExpireNow(id message.ID) (*Entry, *protocol.Error) {
	e, err := s.FindEntry(id)
	if err == nil && e.IsZoneMessage() {
		return nil, protocol.Errorf(protocol.Conflict, "id", "message %s carries the state of zones or an artifact, and expires when it is superseded", id)
	}
	switch {
	case err != nil || e.Progress.IsExpired():
	case e.Progress.Location == InArchive:
		s.expireArchivedNumber(e.Number)
		e, err = s.FindEntry(id)
	default:
		s.ExpireMessage(e)
	}
	return e, err
}

// ExpireMessage refuses the pending targets of e, a recent and retained message, and releases its payload.
func (s *Store) ExpireMessage(e *Entry) {
	if e.Number <= s.StartedThrough && !e.IsZoneMessage() {
		s.Recent.stopRetention(e)
	}
	s.endResolution(e, protocol.FailureExpiredUnresolved)
	edited := s.editProgress(e)
	edited.expiry, edited.ExpiresAt = &expiry{at: s.Stamp.Wall}, s.Stamp.Lower
	for slot, d := range e.AllDeliveries {
		if !d.Receipts.GetPending().IsEmpty() {
			s.SetReceipts(e, slot, s.Interner.internExpiry(d.Receipts))
		}
		if d.isAnnounced() {
			s.announceExpiry(e, slot)
		}
	}
	s.startHistory(e)
	s.Recent.payloadBytes -= uint64(e.getChargedSize())
	s.untrackClosure(s.Senders[e.Header.Sender], e)
	s.messageObserver.ReleasePayload(&e.Header)
	s.messageObserver.HandleMessageChange(e)
}

func (s *Store) announceExpiry(e *Entry, slot int) {
	edited, d := s.editProgress(e), e.getView().getDelivery(slot)
	record := &edited.expiry.record
	if slot > 0 {
		record = &feed.Record{}
		edited.otherSites.deliveries[slot-1].expirePosition = d.Site.Feed.Head() + 1
	}
	record.Kind, record.Reference = feed.Expire, d.Record.Position
	s.appendRecord(d.Site, record)
}

// startHistory queues the expired message e for its purge, unless it still waits in a backlog.
func (s *RecentMessages) startHistory(e *Entry) {
	if e.isAnnounced() {
		s.editProgress(e).ExpiresAt = s.Stamp.Lower
		s.Recent.expired = append(s.Recent.expired, e)
	}
}

// GetNextExpiry returns the earliest end of a retention that runs, or NeverDue.
func (s *Store) GetNextExpiry() ledgertime.Lower {
	if len(s.Recent.Expiries) == 0 {
		return s.Archive.nextExpiry
	}
	return min(s.Archive.nextExpiry, s.Recent.Expiries[0].Progress.ExpiresAt)
}

// GetOldestHistoryStart returns the earliest start of a history, or NeverDue.
func (s *Store) GetOldestHistoryStart() ledgertime.Lower {
	if len(s.Recent.expired) == 0 {
		return s.Archive.nextPurge
	}
	return min(s.Archive.nextPurge, s.Recent.expired[0].Progress.ExpiresAt)
}

// PurgeMessages forgets the messages whose history started before cutoff. One Purge record per feed covers
// them. It may also cover an expired message that the ledger keeps longer, because of a backlog for another site.
func (s *Store) PurgeMessages(cutoff ledgertime.Lower) {
	if s.GetOldestHistoryStart() >= cutoff {
		return
	}
	positions, count := map[*core.Site]feed.Position{}, 0
	for ; count < len(s.Recent.expired) && s.Recent.expired[count].Progress.ExpiresAt < cutoff; count++ {
		for _, d := range s.Recent.expired[count].AllDeliveries {
			positions[d.Site] = max(positions[d.Site], d.expirePosition)
		}
	}
	pages := s.Archive.listPurgeablePages(cutoff)
	for _, page := range pages {
		s.Archive.collectExpirePositions(page, cutoff, positions)
	}
	for _, target := range s.Sites {
		if position, found := positions[target]; found {
			s.appendRecord(target, &feed.Record{Kind: feed.Purge, Reference: position})
		}
	}
	s.purgePages(pages, cutoff)
	s.removeEntries(s.Recent.expired[:count], purged)
	for _, e := range s.Recent.expired[:count] {
		origin := s.Senders[e.Header.Sender]
		origin.PurgedNumber = max(origin.PurgedNumber, e.Number)
		s.forgetSubject(origin, &e.Header)
		s.Results.Forget(e.GetID())
		s.messageObserver.HandleMessageChange(e)
	}
	s.Recent.expired = slices.Delete(s.Recent.expired, 0, count)
}

// forgetSubject follows the purge of a message.
func (s *RecentMessages) forgetSubject(origin *Sender, header *feed.Header) {
	if s.SubjectCount <= MaxKeptSubjectCount {
		return
	}
	if len(origin.subjects) > MaxSubjectCount && origin.subjects[header.Subject] == header.GetSerial() &&
		!slices.Contains(s.Own.GetRoster().Zones, header.Subject) {
		s.SubjectCount -= len(origin.subjects)
		delete(origin.subjects, header.Subject)
		origin.subjects[forgottenSubject] = header.GetSerial()
		s.SubjectCount += len(origin.subjects)
	}
}
