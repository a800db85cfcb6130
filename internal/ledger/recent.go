package ledger

import (
	"container/heap"
	"slices"

	"github.com/kernwick/kernwick/internal/base/hashindex"
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/model/message"
)

// recentIndex has the indexes and totals of state.entries.
type recentIndex struct {
	keys *hashindex.Index[idempotencyKey, entry]
	// expiries has the retained messages whose retention has started to run.
	expiries expiryHeap
	// expired has the expired messages that are in no backlog, in the order in which their history started.
	expired []*entry
	// payloadBytes sums the payloads of the retained messages. The others sum estimateMemory and getWeight of all.
	payloadBytes, memoryBytes, weight uint64
}

func (x *recentIndex) addEntry(added entryView) {
	if added.entry.key != (idempotencyKey{}) {
		x.keys.Put(added.entry)
	}
	x.memoryBytes += added.estimateMemory()
	x.weight += added.getWeight()
	if !added.progress.isExpired() {
		x.payloadBytes += uint64(added.entry.header.Size)
	}
}

// removeEntry undoes addEntry.
func (x *recentIndex) removeEntry(e *entry) {
	x.keys.Delete(e.key)
	x.memoryBytes -= e.getView().estimateMemory()
	x.weight -= e.getView().getWeight()
	if !e.progress.isExpired() {
		x.payloadBytes -= uint64(e.header.Size)
	}
}

// stopRetention removes e from expiries. A due message is the first, and an old one is near it.
func (x *recentIndex) stopRetention(e *entry) { heap.Remove(&x.expiries, slices.Index(x.expiries, e)) }

// removeEntries undoes indexEntry for messages that are in no backlog.
func (s *recentMessages) removeEntries(entries []*entry, destination location) {
	serials, senderIndexes := map[*sender]message.Serial{}, map[*sender][]int{}
	indexes := make([]int, len(entries))
	for i, e := range entries {
		origin := s.senders[e.header.Sender]
		indexes[i], _ = searchNumber(s.entries, e.number)
		senderIndex, _ := searchNumber(origin.entries, e.number)
		senderIndexes[origin] = append(senderIndexes[origin], senderIndex)
		if e.getSerial().After(serials[origin]) {
			serials[origin] = e.getSerial()
		}
		s.recent.removeEntry(e)
		// A snapshot may share the progress. Nothing changes it further, so a shallow copy suffices.
		e.progress = new(*e.progress)
		e.progress.location = destination
	}
	s.entries = queue.RemoveIndexes(s.entries, indexes)
	for origin, through := range serials {
		origin.entries = queue.RemoveIndexes(origin.entries, senderIndexes[origin])
		for _, messages := range origin.streams {
			messages.dropRemoved(through)
		}
	}
}
