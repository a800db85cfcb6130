package ledger

import (
	"cmp"
	"container/heap"
	"slices"

	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/message"
)

const (
	// maxExpiriesPerCommand bounds the time for which one command occupies the core.
	maxExpiriesPerCommand = 1024
	// maxSubjectCount is the number of subjects above which a sender forgets a subject with its latest message. Zones are exempt.
	maxSubjectCount = 256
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
func (s *state) startRetention(number uint64) {
	if number <= s.StartedThrough {
		return
	}
	position, _ := searchNumber(s.entries, s.StartedThrough+1)
	for _, e := range s.entries[position:] {
		if e.number <= number && !e.progress.isExpired() && !e.isZoneMessage() {
			s.editProgress(e).expiresAt = s.Stamp.Lower + lowerTime(e.retention)
			heap.Push(&s.expiries, e)
		}
	}
	s.StartedThrough = min(number, s.LastNumber)
}

func (s *state) expireDueMessages() {
	for range maxExpiriesPerCommand {
		if len(s.expiries) == 0 || s.expiries[0].progress.expiresAt > s.Stamp.Lower {
			return
		}
		s.expireMessage(s.expiries[0])
	}
}

func (s *state) expireNow(id message.ID) result {
	e, err := s.findEntry(id)
	if err == nil && e.isZoneMessage() {
		return result{err: errorf(Conflict, "id", "message %s carries the state of zones, and expires when it is superseded", id)}
	}
	if err == nil && !e.progress.isExpired() {
		s.expireMessage(e)
	}
	return result{entry: e, err: err}
}

func (s *state) expireMessage(e *entry) {
	if e.number <= s.StartedThrough && !e.isZoneMessage() {
		// A due message is the first. Only an operator's request searches further.
		heap.Remove(&s.expiries, slices.Index(s.expiries, e))
	}
	s.endResolution(e, FailureExpiredUnresolved)
	edited := s.editProgress(e)
	edited.expiry, edited.expiresAt = &expiry{at: s.Stamp.Wall}, s.Stamp.Lower
	for slot, d := range e.allDeliveries {
		if pending := d.receipts.getPending(); !pending.IsEmpty() {
			s.setReceipts(e, slot, s.interner.internReceipts(d.receipts.withRefusal(pending, ReasonExpired, "")))
		}
		if d.isAnnounced() {
			s.announceExpiry(e, slot)
		}
	}
	s.startHistory(e)
	s.retainedBytes -= uint64(e.header.Size)
	s.untrackClosure(s.senders[e.header.Sender], e)
	s.observer.releasePayload(&e.header)
	s.observer.handleMessageChange(e)
}

func (s *state) announceExpiry(e *entry, slot int) {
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
func (s *state) startHistory(e *entry) {
	for _, d := range e.allDeliveries {
		if !d.isAnnounced() {
			return
		}
	}
	s.editProgress(e).expiresAt = s.Stamp.Lower
	s.expired = append(s.expired, e)
}

// purgeMessages forgets the messages whose history started before cutoff. One Purge record per feed covers
// them. It may also cover an expired message that the ledger keeps longer, because of a backlog for another site.
func (s *state) purgeMessages(cutoff lowerTime) {
	count := 0
	for count < len(s.expired) && s.expired[count].progress.expiresAt < cutoff {
		count++
	}
	if count == 0 {
		return
	}
	positions, serials := map[*site]feed.Position{}, map[*sender]message.Serial{}
	indexes, senderIndexes := make([]int, count), map[*sender][]int{}
	for i, e := range s.expired[:count] {
		origin := s.senders[e.header.Sender]
		indexes[i], _ = searchNumber(s.entries, e.number)
		senderIndex, _ := searchNumber(origin.entries, e.number)
		senderIndexes[origin] = append(senderIndexes[origin], senderIndex)
		s.forgetMessage(origin, e)
		if e.getSerial().After(serials[origin]) {
			serials[origin] = e.getSerial()
		}
		for _, d := range e.allDeliveries {
			positions[d.site] = max(positions[d.site], d.expirePosition)
		}
	}
	s.expired = slices.Delete(s.expired, 0, count)
	s.entries = queue.RemoveIndexes(s.entries, indexes)
	for origin, through := range serials {
		origin.entries = queue.RemoveIndexes(origin.entries, senderIndexes[origin])
		for _, messages := range origin.streams {
			messages.dropPurged(through)
		}
	}
	for _, target := range s.sites {
		if position, found := positions[target]; found {
			s.appendRecord(target, &feed.Record{Kind: feed.Purge, Reference: position})
		}
	}
}

func (s *state) forgetMessage(origin *sender, e *entry) {
	s.editProgress(e).isPurged = true
	s.memoryBytes -= e.getView().estimateMemory()
	s.weight -= e.getView().getWeight()
	s.keys.Delete(e.key)
	if subject := e.header.Subject; len(origin.subjects) > maxSubjectCount && origin.subjects[subject] == e.getSerial() &&
		!slices.Contains(s.own.getRoster().Zones, subject) {
		delete(origin.subjects, subject)
	}
	s.observer.handleMessageChange(e)
}
