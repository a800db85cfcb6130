package feed

import (
	"slices"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// A generation is a range of epochs that only elections separate. A tombstone without members is a generation end:
// the last purged message of a sender in a generation, after later messages have replaced its tombstones.
// It distinguishes a device whose position was purged from one whose position the ledger has lost.

// maxGenerationEndCount bounds the generation ends of one sender. A position in an older generation counts as lost.
const maxGenerationEndCount = 16

// isInHistoryOf reports whether serial is at or before later, in the same generation.
func isInHistoryOf(serial, later message.Serial) bool {
	return later.Epoch.Continues(serial.Epoch) && serial.Sequence <= later.Sequence
}

func isGenerationEnd(tombstone LastSerial) bool { return tombstone.Members.IsEmpty() }

// IsInHistory reports whether the tombstones prove that the ledger's history includes serial of sender.
func (b *Base) IsInHistory(sender message.Sender, serial message.Serial) bool {
	return slices.ContainsFunc(b.Tombstones[sender], func(tombstone LastSerial) bool { return isInHistoryOf(serial, tombstone.Serial) })
}

// addTombstone records the purge of id, and keeps IsInHistory true for it and for the tombstones that it replaces.
func (b *Base) addTombstone(id message.ID, targets memberset.Set) {
	serials := []message.Serial{id.Serial}
	for _, tombstone := range b.Tombstones[id.Sender] {
		if tombstone.Members.IsSubsetOf(targets) && !isInHistoryOf(tombstone.Serial, id.Serial) {
			serials = append(serials, tombstone.Serial)
		}
	}
	b.Tombstones.Add(id, targets)
	b.RemoveGenerationEnds(id.Sender)
	slices.SortFunc(serials, message.Serial.Compare)
	endCount := 0
	for _, serial := range slices.Backward(serials) {
		if endCount < maxGenerationEndCount && !b.IsInHistory(id.Sender, serial) {
			b.Tombstones[id.Sender] = append(slices.Clip(b.Tombstones[id.Sender]), LastSerial{Serial: serial})
			endCount++
		}
	}
}

// RemoveGenerationEnds leaves only the tombstones of sender that have members.
func (b *Base) RemoveGenerationEnds(sender message.Sender) {
	if tombstones := b.Tombstones[sender]; slices.ContainsFunc(tombstones, isGenerationEnd) {
		b.Tombstones[sender] = slices.DeleteFunc(slices.Clone(tombstones), isGenerationEnd)
	}
}
