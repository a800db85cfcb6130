package messages

import (
	"container/heap"
	"slices"

	"github.com/kernwick/kernwick/internal/base/hashindex"
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/model/message"
)

// recentIndex has the indexes and totals of state.entries.
type recentIndex struct {
	keys *hashindex.Index[IdempotencyKey, Entry]
	// Expiries has the retained messages whose retention has started to run.
	Expiries expiryHeap
	// expired has the expired messages that are in no backlog, in the order in which their history started.
	expired []*Entry
	// payloadBytes sums the payloads of the retained messages. The others sum estimateMemory and getWeight of all.
	payloadBytes, MemoryBytes, Weight uint64
}

func (x *recentIndex) addEntry(added entryView) {
	if added.Entry.key != (IdempotencyKey{}) {
		x.keys.Put(added.Entry)
	}
	x.MemoryBytes += added.estimateMemory()
	x.Weight += added.getWeight()
	if !added.progress.IsExpired() {
		x.payloadBytes += uint64(added.Entry.getChargedSize())
	}
}

// removeEntry undoes addEntry.
func (x *recentIndex) removeEntry(e *Entry) {
	x.keys.Delete(e.key)
	x.MemoryBytes -= e.getView().estimateMemory()
	x.Weight -= e.getView().getWeight()
	if !e.Progress.IsExpired() {
		x.payloadBytes -= uint64(e.getChargedSize())
	}
}

// stopRetention removes e from expiries. A due message is the first, and an old one is near it.
func (x *recentIndex) stopRetention(e *Entry) { heap.Remove(&x.Expiries, slices.Index(x.Expiries, e)) }

// removeEntries undoes indexEntry for messages that are in no backlog.
func (s *RecentMessages) removeEntries(entries []*Entry, destination Location) {
	serials, senderIndexes := map[*Sender]message.Serial{}, map[*Sender][]int{}
	indexes := make([]int, len(entries))
	for i, e := range entries {
		origin := s.Senders[e.Header.Sender]
		indexes[i], _ = SearchNumber(s.Entries, e.Number)
		senderIndex, _ := SearchNumber(origin.Entries, e.Number)
		senderIndexes[origin] = append(senderIndexes[origin], senderIndex)
		if e.GetSerial().After(serials[origin]) {
			serials[origin] = e.GetSerial()
		}
		s.Recent.removeEntry(e)
		// A snapshot may share the progress. Nothing changes it further, so a shallow copy suffices.
		e.Progress = new(*e.Progress)
		e.Progress.Location = destination
	}
	s.Entries = queue.RemoveIndexes(s.Entries, indexes)
	for origin, through := range serials {
		origin.Entries = queue.RemoveIndexes(origin.Entries, senderIndexes[origin])
		for _, messages := range origin.streams {
			messages.dropRemoved(through)
		}
	}
}
