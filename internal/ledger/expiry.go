package ledger

import (
	"cmp"
	"container/heap"
	"slices"

	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/message"
)

const (
	// maxExpiriesPerCommand bounds the time for which one command occupies the core.
	maxExpiriesPerCommand = 1024
	// maxSubjectCount is the number of subjects above which a sender forgets a subject with its latest message. Zones are exempt.
	maxSubjectCount = 256
	// maxKeptSubjectCount is the number of subjects up to which a site forgets none. They take 12 MiB.
	maxKeptSubjectCount = 1 << 16
	// forgottenSubject is the key in sender.subjects for the last subject that the sender has forgotten. No message has it.
	forgottenSubject = "\x00"
)

// expiryHeap implements heap.Interface, ordered by due time and then by number.
type expiryHeap []*entry

func (h *expiryHeap) Len() int { return len(*h) }

func (h *expiryHeap) Less(i, j int) bool {
	return compareExpiries((*h)[i].getView(), (*h)[j].getView()) < 0
}

func compareExpiries(a, b entryView) int {
	return cmp.Or(cmp.Compare(a.progress.expiresAt, b.progress.expiresAt), cmp.Compare(a.entry.number, b.entry.number))
}

func (h *expiryHeap) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }

func (h *expiryHeap) Push(element any) {
	e, _ := element.(*entry)
	*h = append(*h, e)
}

func (h *expiryHeap) Pop() any {
	last := len(*h) - 1
	e := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return e
}

// startRetention starts the retention of the messages through number. The stamp of a
// publish precedes its acceptance by an unknown delay, so retention runs from the
// first stamp that a leader made after it had applied the message.
func (s *recentMessages) startRetention(number uint64) {
	if number <= s.StartedThrough {
		return
	}
	position, _ := searchNumber(s.entries, s.StartedThrough+1)
	for _, e := range s.entries[position:] {
		if e.number <= number && !e.progress.isExpired() && !e.isZoneMessage() {
			s.editProgress(e).expiresAt = s.Stamp.Lower + lowerTime(e.retention)
			heap.Push(&s.recent.expiries, e)
		}
	}
	s.StartedThrough = min(number, s.LastNumber)
}

func (s *messageStore) expireDueMessages(restarted membersBySite) {
	for range maxExpiriesPerCommand {
		if len(s.recent.expiries) == 0 || s.recent.expiries[0].progress.expiresAt > s.Stamp.Lower {
			return
		}
		if due := s.recent.expiries[0]; s.postponeExpiry(due, restarted) {
			heap.Fix(&s.recent.expiries, 0)
		} else {
			s.expireMessage(due)
		}
	}
}

func (s *messageStore) expireNow(id message.ID) (*entry, *Error) {
	e, err := s.findEntry(id)
	if err == nil && e.isZoneMessage() {
		return nil, errorf(Conflict, "id", "message %s carries the state of zones, and expires when it is superseded", id)
	}
	switch {
	case err != nil || e.progress.isExpired():
	case e.progress.location == inArchive:
		s.expireArchivedNumber(e.number)
		e, err = s.findEntry(id)
	default:
		s.expireMessage(e)
	}
	return e, err
}

func (s *messageStore) expireMessage(e *entry) {
	if e.number <= s.StartedThrough && !e.isZoneMessage() {
		s.recent.stopRetention(e)
	}
	s.endResolution(e, FailureExpiredUnresolved)
	edited := s.editProgress(e)
	edited.expiry, edited.expiresAt = &expiry{at: s.Stamp.Wall}, s.Stamp.Lower
	for slot, d := range e.allDeliveries {
		if !d.receipts.getPending().IsEmpty() {
			s.setReceipts(e, slot, s.interner.internExpiry(d.receipts))
		}
		if d.isAnnounced() {
			s.announceExpiry(e, slot)
		}
	}
	s.startHistory(e)
	s.recent.payloadBytes -= uint64(e.header.Size)
	s.untrackClosure(s.senders[e.header.Sender], e)
	s.messageObserver.releasePayload(&e.header)
	s.messageObserver.handleMessageChange(e)
}

func (s *messageStore) announceExpiry(e *entry, slot int) {
	edited, d := s.editProgress(e), e.getView().getDelivery(slot)
	record := &edited.expiry.record
	if slot > 0 {
		record = &feed.Record{}
		edited.otherSites.deliveries[slot-1].expirePosition = d.site.feed.Head() + 1
	}
	record.Kind, record.Reference = feed.Expire, d.record.Position
	s.appendRecord(d.site, record)
}

// startHistory queues the expired message e for its purge, unless it still waits in a backlog.
func (s *recentMessages) startHistory(e *entry) {
	if e.isAnnounced() {
		s.editProgress(e).expiresAt = s.Stamp.Lower
		s.recent.expired = append(s.recent.expired, e)
	}
}

// getNextExpiry returns the earliest end of a retention that runs, or neverDue.
func (s *messageStore) getNextExpiry() lowerTime {
	if len(s.recent.expiries) == 0 {
		return s.archive.nextExpiry
	}
	return min(s.archive.nextExpiry, s.recent.expiries[0].progress.expiresAt)
}

// getOldestHistoryStart returns the earliest start of a history, or neverDue.
func (s *messageStore) getOldestHistoryStart() lowerTime {
	if len(s.recent.expired) == 0 {
		return s.archive.nextPurge
	}
	return min(s.archive.nextPurge, s.recent.expired[0].progress.expiresAt)
}

// purgeMessages forgets the messages whose history started before cutoff. One Purge record per feed covers
// them. It may also cover an expired message that the ledger keeps longer, because of a backlog for another site.
func (s *messageStore) purgeMessages(cutoff lowerTime) {
	if s.getOldestHistoryStart() >= cutoff {
		return
	}
	positions, count := map[*site]feed.Position{}, 0
	for ; count < len(s.recent.expired) && s.recent.expired[count].progress.expiresAt < cutoff; count++ {
		for _, d := range s.recent.expired[count].allDeliveries {
			positions[d.site] = max(positions[d.site], d.expirePosition)
		}
	}
	pages := s.archive.listPurgeablePages(cutoff)
	for _, page := range pages {
		s.archive.collectExpirePositions(page, cutoff, positions)
	}
	for _, target := range s.sites {
		if position, found := positions[target]; found {
			s.appendRecord(target, &feed.Record{Kind: feed.Purge, Reference: position})
		}
	}
	s.purgePages(pages, cutoff)
	s.removeEntries(s.recent.expired[:count], purged)
	for _, e := range s.recent.expired[:count] {
		origin := s.senders[e.header.Sender]
		origin.purgedNumber = max(origin.purgedNumber, e.number)
		s.forgetSubject(origin, &e.header)
		s.messageObserver.handleMessageChange(e)
	}
	s.recent.expired = slices.Delete(s.recent.expired, 0, count)
}

// forgetSubject follows the purge of a message.
func (s *recentMessages) forgetSubject(origin *sender, header *feed.Header) {
	if s.subjectCount <= maxKeptSubjectCount {
		return
	}
	if len(origin.subjects) > maxSubjectCount && origin.subjects[header.Subject] == header.GetSerial() &&
		!slices.Contains(s.own.getRoster().Zones, header.Subject) {
		s.subjectCount -= len(origin.subjects)
		delete(origin.subjects, header.Subject)
		origin.subjects[forgottenSubject] = header.GetSerial()
		s.subjectCount += len(origin.subjects)
	}
}
