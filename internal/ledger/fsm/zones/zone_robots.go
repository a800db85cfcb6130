package zones

import (
	"iter"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// zoneRobot is what one member has confirmed of the state, and what it guarantees.
type zoneRobot struct {
	// FirstSequence is the first state after the member's latest start.
	FirstSequence uint64 `cbor:"1,keyasint,omitempty"`
	// Confirmed has, for each level, the last state that it has confirmed since then.
	Confirmed [2]uint64 `cbor:"2,keyasint,omitzero"`
	// Guarantee has the longest limits that the member's class has had since its latest registration. It is nil if the class was without one at any time since.
	Guarantee *roster.StopGuarantee `cbor:"3,keyasint,omitempty"`
	// ShorterLimit, unless 0, is the max_staleness that its state keeps until the longer one of Guarantee may be sent.
	ShorterLimit time.Duration `cbor:"13,keyasint,omitempty"`
	// IsGuaranteeSuspended is set from a loss of history until the member confirms a state.
	IsGuaranteeSuspended bool `cbor:"5,keyasint,omitempty"`
	// RefusedSequence is the last state that it has refused, until it confirms that one or a later one. A start does not reset it.
	RefusedSequence uint64 `cbor:"10,keyasint,omitempty"`
	// GuaranteeIncarnation is the last start whose registration changed Guarantee.
	GuaranteeIncarnation receipt.Incarnation `cbor:"11,keyasint,omitempty"`
}

// GetRobot returns the zero value for a member without a record.
func (t *ZoneTable) GetRobot(index memberset.Index) zoneRobot {
	if int(index) < len(t.Robots) {
		return t.Robots[index]
	}
	return zoneRobot{}
}

func (t *ZoneTable) editRobot(index memberset.Index) *zoneRobot {
	for int(index) >= len(t.Robots) {
		t.Robots = append(t.Robots, zoneRobot{})
	}
	return &t.Robots[index]
}

// resetZoneRobots withdraws what members have confirmed, and has the state and the payloads published to them again.
func (s *ZoneRegistry) resetZoneRobots(members memberset.Set) {
	t, wasSent := &s.Zones, false
	for index := range members.Intersection(t.Subscribers).All() {
		robot := t.editRobot(index)
		robot.FirstSequence, robot.Confirmed, wasSent = s.GetNextStateSequence(), [2]uint64{}, true
	}
	t.State.Sent = t.State.Sent.Difference(members)
	for name, payload := range t.allPayloads {
		if !t.FindZone(name).IsClosed() {
			continue // Nothing depends on the confirmation of a reopening, and it stays retained.
		}
		wasSent = wasSent || payload.Publication.Sent.Intersects(members)
		payload.Publication.Sent = payload.Publication.Sent.Difference(members)
		for level := range payload.Confirmed {
			payload.Confirmed[level] = payload.Confirmed[level].Difference(members)
		}
	}
	if wasSent {
		s.requestZoneBroadcast()
	}
}

// zoneConfirmation is a message of a reserved sender that members newly confirm with the start that holds their key.
type zoneConfirmation struct {
	Entry   *messages.Entry
	Members memberset.Set
	// payload is nil for a state.
	payload *PublishedPayload
}

// FindZoneConfirmations yields what fact, which has incarnations of the own site's members, adds to the zones' confirmations.
func (s *ZoneRegistry) FindZoneConfirmations(fact *receipt.Fact) iter.Seq[zoneConfirmation] {
	return func(yield func(zoneConfirmation) bool) {
		switch fact.Sender {
		case zonestate.GetStateSender(s.SiteName):
			if confirmation := s.findStateConfirmation(fact); !confirmation.Members.IsEmpty() {
				yield(confirmation)
			}
		case zonestate.GetPayloadSender(s.SiteName):
			s.findPayloadConfirmations(fact, yield)
		}
	}
}

// findStateConfirmation considers only the last state of fact, which replaces the others.
func (s *ZoneRegistry) findStateConfirmation(fact *receipt.Fact) (confirmation zoneConfirmation) {
	confirmation.Entry, _ = s.FindEntry(message.ID{Sender: fact.Sender, Serial: fact.End()})
	if confirmation.Entry == nil || !confirmation.Entry.IsZoneMessage() {
		return confirmation
	}
	for index := range s.SelectHolders(fact).Intersection(confirmation.Entry.Record.Targets).All() {
		if robot := s.Zones.GetRobot(index); fact.Last >= robot.FirstSequence && fact.Last > robot.Confirmed[GetFactLevel(fact)] {
			confirmation.Members.Add(index)
		}
	}
	return confirmation
}

func (s *ZoneRegistry) findPayloadConfirmations(fact *receipt.Fact, yield func(zoneConfirmation) bool) {
	holders := s.SelectHolders(fact)
	for _, payload := range s.Zones.allPayloads {
		unconfirmed := holders.Intersection(payload.Publication.Sent).Difference(payload.Confirmed[GetFactLevel(fact)])
		for _, latest := range payload.Publication.Messages {
			if !latest.Members.Intersects(unconfirmed) {
				continue
			}
			e := s.FindNumberedEntry(latest.Number)
			isCovered := e != nil && !messages.GetFirstSerial(fact).After(e.GetSerial()) && !e.GetSerial().After(fact.End())
			if isCovered && !yield(zoneConfirmation{Entry: e, Members: latest.Members.Intersection(unconfirmed), payload: payload}) {
				return
			}
		}
	}
}

// ConfirmZones records the confirmations that FindZoneConfirmations yields.
func (s *ZoneRegistry) ConfirmZones(fact *receipt.Fact) {
	for confirmation := range s.FindZoneConfirmations(fact) {
		for level := range GetFactLevel(fact) + 1 {
			if confirmation.payload == nil {
				s.confirmState(confirmation.Members, level, fact.Last)
				continue
			}
			union := confirmation.payload.Confirmed[level].Clone()
			union.AddAll(confirmation.Members)
			confirmation.payload.Confirmed[level] = union
			if refusers := confirmation.payload.Refusers; refusers.Intersects(confirmation.Members) {
				confirmation.payload.Refusers = refusers.Difference(confirmation.Members)
			}
			s.InvalidateZone(confirmation.Entry.Header.Subject)
		}
	}
}

// confirmState invalidates only the closed zones that were waiting for one of members, unless a refusal or the
// suspension of a guarantee ends.
func (s *ZoneRegistry) confirmState(members memberset.Set, level protocol.Level, sequence uint64) {
	leastConfirmed := sequence
	for index := range members.All() {
		robot := s.Zones.editRobot(index)
		leastConfirmed = min(leastConfirmed, robot.Confirmed[level])
		if robot.IsGuaranteeSuspended {
			s.InvalidateClearances()
		}
		if robot.RefusedSequence != 0 && robot.RefusedSequence <= sequence {
			robot.RefusedSequence = 0
			s.InvalidateClearances()
		}
		robot.Confirmed[level], robot.IsGuaranteeSuspended = max(robot.Confirmed[level], sequence), false
	}
	for i := range s.Zones.Zones {
		if z := &s.Zones.Zones[i]; z.IsClosed() && leastConfirmed < z.FirstSequence && z.FirstSequence <= sequence {
			s.InvalidateZone(z.Name)
		}
	}
}
