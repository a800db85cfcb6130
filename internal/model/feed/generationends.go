package feed

import (
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// A generation is a range of epochs that only elections separate. A tombstone without members is a generation end:
// the last purged message of a sender in a generation, after later messages have replaced its tombstones.
// It distinguishes a device whose position was purged from one whose position the ledger has lost.
// Epoch.Continues has a limited reach, so a generation has one end for each block of epochs.

// maxGenerationEndCount bounds the generation ends of one sender that each purge copies. Base.earlierEnds has the others.
const maxGenerationEndCount = 16

// isInHistoryOf reports whether serial is at or before later, in the same generation.
func isInHistoryOf(serial, later message.Serial) bool {
	return later.Epoch.Continues(serial.Epoch) && serial.Sequence <= later.Sequence
}

// subsumesSerial reports whether later proves the history of every position that serial proves.
func subsumesSerial(later, serial message.Serial) bool {
	return isInHistoryOf(serial, later) && later.Epoch.IsInBlockOf(serial.Epoch)
}

func hasSubsumingTombstone(tombstones []LastSerial, serial message.Serial) bool {
	return slices.ContainsFunc(tombstones, func(tombstone LastSerial) bool { return subsumesSerial(tombstone.Serial, serial) })
}

func isGenerationEnd(tombstone LastSerial) bool { return tombstone.Members.IsEmpty() }

// IsInHistory reports whether the tombstones prove that the ledger's history includes serial of sender.
func (b *Base) IsInHistory(sender message.Sender, serial message.Serial) bool {
	return includesSerial(b.Tombstones[sender], serial) || includesSerial(b.earlierEnds[sender], serial)
}

func includesSerial(tombstones []LastSerial, serial message.Serial) bool {
	return slices.ContainsFunc(tombstones, func(tombstone LastSerial) bool { return isInHistoryOf(serial, tombstone.Serial) })
}

// ListTombstones returns the tombstones of sender, and then all its generation ends in descending order.
func (b *Base) ListTombstones(sender message.Sender) []LastSerial {
	return append(slices.Clip(b.Tombstones[sender]), b.earlierEnds[sender]...)
}

// mergeTombstones returns ListTombstones of each sender.
func (b *Base) mergeTombstones() LastSerials {
	if len(b.earlierEnds) == 0 {
		return b.Tombstones
	}
	merged := maps.Clone(b.Tombstones)
	for sender := range b.earlierEnds {
		merged[sender] = b.ListTombstones(sender)
	}
	return merged
}

// addTombstone records the purge of id, and keeps IsInHistory true for it and for the tombstones that it replaces.
func (b *Base) addTombstone(id message.ID, targets memberset.Set) {
	earlier := b.earlierEnds[id.Sender]
	reachesEarlier := func(tombstone LastSerial) bool {
		newest := earlier[0].Serial
		return tombstone.Serial.Epoch.Continues(newest.Epoch) || newest.After(tombstone.Serial)
	}
	isReplacedAndEarly := func(tombstone LastSerial) bool {
		return tombstone.Members.IsSubsetOf(targets) && reachesEarlier(tombstone)
	}
	if len(earlier) > 0 && (reachesEarlier(LastSerial{Serial: id.Serial}) || slices.ContainsFunc(b.Tombstones[id.Sender], isReplacedAndEarly)) {
		b.Tombstones[id.Sender], earlier = b.ListTombstones(id.Sender), nil
	}
	serials := []message.Serial{id.Serial}
	for _, tombstone := range b.Tombstones[id.Sender] {
		if tombstone.Members.IsSubsetOf(targets) && !subsumesSerial(id.Serial, tombstone.Serial) {
			serials = append(serials, tombstone.Serial)
		}
	}
	b.Tombstones.Add(id, targets)
	b.RemoveGenerationEnds(id.Sender)
	slices.SortFunc(serials, message.Serial.Compare)
	var ends []LastSerial
	for _, serial := range slices.Backward(serials) {
		if !hasSubsumingTombstone(b.Tombstones[id.Sender], serial) && !hasSubsumingTombstone(ends[max(0, len(ends)-1):], serial) {
			ends = append(ends, LastSerial{Serial: serial})
		}
	}
	if len(ends) > maxGenerationEndCount {
		ends, earlier = ends[:maxGenerationEndCount], slices.Concat(ends[maxGenerationEndCount:], earlier)
	}
	if len(ends) > 0 {
		b.Tombstones[id.Sender] = slices.Concat(b.Tombstones[id.Sender], ends)
	}
	if len(earlier) > 0 {
		if b.earlierEnds == nil {
			b.earlierEnds = LastSerials{}
		}
		b.earlierEnds[id.Sender] = earlier
	}
}

// RemoveGenerationEnds leaves only the tombstones of sender that have members.
func (b *Base) RemoveGenerationEnds(sender message.Sender) {
	delete(b.earlierEnds, sender)
	if tombstones := b.Tombstones[sender]; slices.ContainsFunc(tombstones, isGenerationEnd) {
		b.Tombstones[sender] = slices.DeleteFunc(slices.Clone(tombstones), isGenerationEnd)
	}
}
