package ledger

import (
	"fmt"
	"time"

	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// Voters whose volumes were rolled back cannot tell that from a power cut, and excluded voters cannot tell that they
// were replaced. Relays and devices can: they have feed positions, serials and incarnations. A lower history explains
// any of those, because the hold that followed it assumed the worst. Anything else that the state lacks halts the ledger.
//
// A halt stops a warehouse, so these tests have no false positive. They miss a lost message whose sequence is purged.

const (
	// witnessTimeout is how long after a resumption clearance waits for evidence. Relays repeat claims every 2 s.
	witnessTimeout = 3 * time.Second
	// maxPossibleSequence exceeds that of a million messages a second for 2,000 years.
	maxPossibleSequence = 1 << 56
)

// PositionWitness lists messages of the site's senders that Member has resolved, and that its relay cannot find in
// the feed. It is answered with an empty Response if the ledger can explain them all, and otherwise with an error.
type PositionWitness struct {
	Member    memberset.Index `cbor:"1,keyasint"`
	Positions []message.ID    `cbor:"2,keyasint"`
}

// needsNoExplanation reports whether epoch belongs to a replaced history, or to the time since the last resumption.
func (s *stateCore) needsNoExplanation(epoch message.Epoch) bool {
	return epoch == 0 || history.OfEpoch(epoch) < s.getHistory().Number || s.isCurrentEpoch(epoch)
}

// lacksRecord reports whether a relay had a feed record that this history never wrote.
func (s *stateCore) lacksRecord(witness *FeedWitness) bool {
	h := &s.History
	return !s.needsNoExplanation(witness.Epoch) && (!h.hasEndedRunOf(witness.Epoch) || witness.Head > h.InheritedHeads[witness.Site])
}

// lacksMessage reports whether no relay of this history can have given a device the position id. That is a message, or
// the end of a gap, which has the sequence of a message and the same or a later epoch. It reads no page.
func (s *messageStore) lacksMessage(id message.ID) bool {
	if id.Sender.Site() != s.siteName || s.needsNoExplanation(id.Serial.Epoch) || !isPossibleID(id) {
		return false
	}
	origin := s.senders[id.Sender]
	if !s.History.hasEndedRunOf(id.Serial.Epoch) || origin == nil || id.Serial.Sequence > origin.lastSequence {
		return true
	}
	if span := origin.findSpan(id.Serial.Sequence); span != nil {
		return span.epoch > id.Serial.Epoch
	}
	index, isRecent := origin.searchSequence(id.Serial.Sequence)
	return isRecent && origin.entries[index].getSerial().Epoch > id.Serial.Epoch
}

// isPossibleID reports whether any history can have accepted id.
func isPossibleID(id message.ID) bool {
	_, err := message.ParseSender(string(id.Sender))
	return err == nil && history.OfEpoch(id.Serial.Epoch) <= history.MaxNumber && id.Serial.Sequence <= maxPossibleSequence
}

// findMessageEvidence considers the statement of members of the own site that they have id. A device is a witness only
// for its own site and until its removal, so that a faulty one stops no other site, and can be got rid of.
func (s *messageStore) findMessageEvidence(id message.ID, members memberset.Set) (found evidence, isFound bool) {
	if !s.lacksMessage(id) {
		return evidence{}, false
	}
	for index := range members.Difference(s.own.index.Removed()).All() {
		found = evidence{Detail: describeEvidence("message "+id.String(), history.OfEpoch(id.Serial.Epoch), s.getHistory().Number)}
		if member := s.own.getRoster().GetMember(index); member != nil {
			found.Witness = member.Name
		}
		found.History = history.OfEpoch(id.Serial.Epoch)
		return found, true
	}
	return evidence{}, false
}

// findStartEvidence considers a running start of a member whose registration the state lacks.
func (s *siteTable) findStartEvidence(index memberset.Index, incarnation receipt.Incarnation) (found evidence, isFound bool) {
	number, own := history.OfIncarnation(incarnation), s.getHistory().Number
	if number < own || s.own.index.Removed().Contains(index) {
		return evidence{}, false
	}
	detail := describeEvidence(fmt.Sprintf("incarnation %d", incarnation), number, own)
	return evidence{Witness: s.own.getRoster().Members[index].Name, Detail: detail, History: number}, true
}

func describeEvidence(subject string, witnessed, own history.Number) string {
	if witnessed > own {
		return fmt.Sprintf("has %s of history %d, which has replaced this history %d", subject, witnessed, own)
	}
	return fmt.Sprintf("has %s, which this ledger lacks", subject)
}

func (h *inheritance) getWitnessDeadline() lowerTime { return h.ResumedAt + lowerTime(witnessTimeout) }

// deferZonePublication reports whether the zones must not be published yet, and schedules their broadcast. They may
// lack closures that are rolled back, and a robot that still has a lease from before the resumption would move on them.
func (s *zoneRegistry) deferZonePublication() bool {
	witnessedAt := s.History.getWitnessDeadline()
	isDeferred := s.Stamp.Lower < witnessedAt && s.Phase.isServing()
	if isDeferred {
		s.zones.NextBroadcastAt = witnessedAt
	} else if s.zones.NextBroadcastAt == witnessedAt {
		s.zones.NextBroadcastAt = s.Stamp.Lower
	}
	return isDeferred
}
