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
