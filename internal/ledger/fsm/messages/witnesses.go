package messages

import (
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// LacksMessage reports whether no relay of this history can have given a device the position id. That is a message, or
// the end of a gap, which has the sequence of a message and the same or a later epoch. It reads no page.
func (s *Store) LacksMessage(id message.ID) bool {
	if id.Sender.Site() != s.SiteName || s.NeedsNoExplanation(id.Serial.Epoch) || !isPossibleID(id) {
		return false
	}
	origin := s.Senders[id.Sender]
	if !s.History.HasEndedRunOf(id.Serial.Epoch) || origin == nil || id.Serial.Sequence > origin.LastSequence {
		return true
	}
	if span := origin.findSpan(id.Serial.Sequence); span != nil {
		return span.Epoch > id.Serial.Epoch
	}
	index, isRecent := origin.SearchSequence(id.Serial.Sequence)
	return isRecent && origin.Entries[index].GetSerial().Epoch > id.Serial.Epoch
}

// isPossibleID reports whether any history can have accepted id.
func isPossibleID(id message.ID) bool {
	_, err := message.ParseSender(string(id.Sender))
	return err == nil && history.OfEpoch(id.Serial.Epoch) <= history.MaxNumber && id.Serial.Sequence <= core.MaxPossibleSequence
}

// FindMessageEvidence considers the statement of members of the own site that they have id. A device is a witness only
// for its own site and until its removal, so that a faulty one stops no other site, and can be got rid of.
func (s *Store) FindMessageEvidence(id message.ID, members memberset.Set) (found core.Evidence, isFound bool) {
	if !s.LacksMessage(id) {
		return core.Evidence{}, false
	}
	for index := range members.Difference(s.Own.Index.Removed()).All() {
		found = core.Evidence{Detail: core.DescribeEvidence("message "+id.String(), history.OfEpoch(id.Serial.Epoch), s.GetHistory().Number)}
		if member := s.Own.GetRoster().GetMember(index); member != nil {
			found.Witness = member.Name
		}
		found.History = history.OfEpoch(id.Serial.Epoch)
		return found, true
	}
	return core.Evidence{}, false
}
