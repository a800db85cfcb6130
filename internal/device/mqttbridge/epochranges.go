package mqttbridge

import (
	"cmp"
	"slices"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/model/message"
)

// epochRange has the serials between the consumer's last entry of one epoch and the epoch of its next entry.
// A ledger that has lost history can recover messages there, which the consumer's position has passed.
type epochRange struct {
	PreviousEpoch    uint64 `json:"previous_epoch"`
	PreviousSequence uint64 `json:"previous_sequence"`
	NextEpoch        uint64 `json:"next_epoch"`
}

func (r epochRange) getPrevious() message.Serial {
	return message.Serial{Epoch: message.Epoch(r.PreviousEpoch), Sequence: r.PreviousSequence}
}

func (r epochRange) containsMessage(id kernwick.ID) bool {
	return getSerial(id).After(r.getPrevious()) && id.Epoch < r.NextEpoch
}

// recordEpochChange adds the range between the position in forwarded and id, if id is in a later epoch.
func (h *gapHistory) recordEpochChange(forwarded kernwick.Cursor, id kernwick.ID) (isLater bool) {
	added := epochRange{NextEpoch: id.Epoch}
	if ids := forwarded.Select(id.Sender).IDs(); len(ids) > 0 {
		added.PreviousEpoch, added.PreviousSequence = ids[0].Epoch, ids[0].Sequence
	}
	if added.PreviousEpoch >= id.Epoch {
		return false
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	file := h.getFile(id.Sender)
	sorted := append(slices.Clone(file.EpochRanges), added)
	slices.SortFunc(sorted, func(a, b epochRange) int {
		return cmp.Or(a.getPrevious().Compare(b.getPrevious()), cmp.Compare(a.NextEpoch, b.NextEpoch))
	})
	merged := sorted[:1]
	for _, next := range sorted[1:] {
		if last := &merged[len(merged)-1]; next.PreviousEpoch < last.NextEpoch {
			last.NextEpoch = max(last.NextEpoch, next.NextEpoch)
		} else {
			merged = append(merged, next)
		}
	}
	if len(merged) > maxGapRangeCount {
		merged[0].NextEpoch = merged[1].NextEpoch
		merged = slices.Delete(merged, 1, 2)
	}
	file.EpochRanges = merged
	return true
}

// recoveredTail has the sequences that the consumer has skipped because its position is in LostEpoch, and for which it has no gap notice yet.
type recoveredTail struct {
	FirstSequence uint64 `json:"first_sequence"`
	LastSequence  uint64 `json:"last_sequence"`
	LostEpoch     uint64 `json:"lost_epoch"`
}

// recordRecoveredMessage adds the message or gap with id to the recoveredTail, if an epochRange shows that it was never forwarded.
// That holds only for the epoch of its previous entry, since a range can precede this history, or be merged.
func (h *gapHistory) recordRecoveredMessage(id kernwick.ID) (isRecovered bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	file := h.getFile(id.Sender)
	for _, passed := range file.EpochRanges {
		if passed.PreviousEpoch == id.Epoch && passed.containsMessage(id) {
			tail, first := &file.RecoveredTail, max(cmp.Or(id.GapStart, id.Sequence), passed.PreviousSequence+1)
			*tail = recoveredTail{min(cmp.Or(tail.FirstSequence, first), first), max(tail.LastSequence, id.Sequence), passed.NextEpoch}
			return true
		}
	}
	return false
}

// findRecoveredGap returns the notice that precedes next. It has the epoch of next, to be above the consumer's position.
func (h *gapHistory) findRecoveredGap(next kernwick.ID) (notice kernwick.Entry, isDue bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	tail := h.getFile(next.Sender).RecoveredTail
	if tail.LostEpoch == 0 || next.Epoch <= tail.LostEpoch || next.Sequence <= tail.LastSequence {
		return notice, false
	}
	return kernwick.Entry{
		ID: kernwick.ID{Sender: next.Sender, Epoch: next.Epoch, Sequence: tail.LastSequence, GapStart: tail.FirstSequence, GapExpired: true},
		Gap: &kernwick.Gap{
			Sender: next.Sender, Epoch: next.Epoch, FirstSequence: tail.FirstSequence, LastSequence: tail.LastSequence, Reason: kernwick.GapExpired,
		},
	}, true
}

// clearRecoveredTail follows the notice of findRecoveredGap.
func (h *gapHistory) clearRecoveredTail(next kernwick.ID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if file := h.getFile(next.Sender); file.RecoveredTail.LostEpoch != 0 && next.Epoch > file.RecoveredTail.LostEpoch {
		file.RecoveredTail, file.isDirty = recoveredTail{}, true
	}
}
