package inbox

import (
	"slices"

	"github.com/kernwick/kernwick/internal/model/message"
)

// BeginAdoption makes each Attach also list the newest uncommitted messages that the inbox holds now, as far as they fit.
// Call it after Open for a directory without an owner: a relay ignores the node if one of them did not target it.
func (in *Inbox) BeginAdoption() {
	table := &in.streams
	holders := slices.DeleteFunc(slices.Clone(table.list), func(s *stream) bool { return s.confirmedCount < 2 })
	for _, s := range holders {
		maxCount := max(0, maxAttachBytes-table.senderBytes) / len(holders) / estimateClaimBytes(s.sender)
		earlier := s.backlog[:s.confirmedCount-1] // The last entry is the sender's position.
		for _, held := range earlier[max(0, len(earlier)-maxCount):] {
			if held.gap == nil {
				table.adoptionIDs = append(table.adoptionIDs, message.ID{Sender: s.sender, Serial: held.serial})
			}
		}
	}
}

// EndAdoption undoes BeginAdoption.
func (in *Inbox) EndAdoption() { in.streams.adoptionIDs = nil }

// listAdoptionIDs omits an ID that does not precede its sender's position, as after a loss of stored data, because a relay could resume there.
func (t *streamTable) listAdoptionIDs() []message.ID {
	return slices.DeleteFunc(slices.Clone(t.adoptionIDs), func(id message.ID) bool { return !t.bySender[id.Sender].getConfirmed().After(id.Serial) })
}
