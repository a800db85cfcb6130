package ledger

import (
	"iter"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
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
	// EarlierMaxStaleness is the highest limit that it had before the last change of Guarantee.
	EarlierMaxStaleness time.Duration `cbor:"4,keyasint,omitempty"`
	// IsGuaranteeSuspended is set from a loss of history until the member confirms a state.
	IsGuaranteeSuspended bool `cbor:"5,keyasint,omitempty"`
	// RefusedSequence is the last state that it has refused, until it confirms that one or a later one. A start does not reset it.
	RefusedSequence uint64 `cbor:"10,keyasint,omitempty"`
	// GuaranteeIncarnation is the last start whose registration changed Guarantee.
	GuaranteeIncarnation receipt.Incarnation `cbor:"11,keyasint,omitempty"`

	// guaranteeChangedAt is when this replica applied that change.
	guaranteeChangedAt monotonic.Time
}

func (t *zoneTable) getRobot(index memberset.Index) zoneRobot {
	if int(index) < len(t.Robots) {
		return t.Robots[index]
	}
	return zoneRobot{}
}

func (t *zoneTable) editRobot(index memberset.Index) *zoneRobot {
	for int(index) >= len(t.Robots) {
		t.Robots = append(t.Robots, zoneRobot{})
	}
	return &t.Robots[index]
}

// resetZoneRobots withdraws what members have confirmed, and has the state and the payloads published to them again.
func (s *zoneRegistry) resetZoneRobots(members memberset.Set) {
	t, wasSent := &s.zones, false
	for index := range members.Intersection(t.Subscribers).All() {
		robot := t.editRobot(index)
		robot.FirstSequence, robot.Confirmed, wasSent = s.getNextStateSequence(), [2]uint64{}, true
	}
	t.State.Sent = t.State.Sent.Difference(members)
	for name, payload := range t.allPayloads {
		if !t.findZone(name).isClosed() {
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
	entry   *entry
	members memberset.Set
	// payload is nil for a state.
	payload *publishedPayload
}

// findZoneConfirmations yields what fact, which has incarnations of the own site's members, adds to the zones' confirmations.
func (s *zoneRegistry) findZoneConfirmations(fact *receipt.Fact) iter.Seq[zoneConfirmation] {
	return func(yield func(zoneConfirmation) bool) {
		switch fact.Sender {
		case zonestate.GetStateSender(s.siteName):
			if confirmation := s.findStateConfirmation(fact); !confirmation.members.IsEmpty() {
				yield(confirmation)
			}
		case zonestate.GetPayloadSender(s.siteName):
			s.findPayloadConfirmations(fact, yield)
		}
	}
}

// findStateConfirmation considers only the last state of fact, which replaces the others.
func (s *zoneRegistry) findStateConfirmation(fact *receipt.Fact) (confirmation zoneConfirmation) {
	confirmation.entry, _ = s.findEntry(message.ID{Sender: fact.Sender, Serial: fact.End()})
	if confirmation.entry == nil || !confirmation.entry.isZoneMessage() {
		return confirmation
	}
	for index := range s.selectHolders(fact).Intersection(confirmation.entry.record.Targets).All() {
		if robot := s.zones.getRobot(index); fact.Last >= robot.FirstSequence && fact.Last > robot.Confirmed[getFactLevel(fact)] {
			confirmation.members.Add(index)
		}
	}
	return confirmation
}

func (s *zoneRegistry) findPayloadConfirmations(fact *receipt.Fact, yield func(zoneConfirmation) bool) {
	holders := s.selectHolders(fact)
	for _, payload := range s.zones.allPayloads {
		unconfirmed := holders.Intersection(payload.Publication.Sent).Difference(payload.Confirmed[getFactLevel(fact)])
		for _, latest := range payload.Publication.Messages {
			if !latest.Members.Intersects(unconfirmed) {
				continue
			}
			e := s.findNumberedEntry(latest.Number)
			isCovered := e != nil && !getFirstSerial(fact).After(e.getSerial()) && !e.getSerial().After(fact.End())
			if isCovered && !yield(zoneConfirmation{entry: e, members: latest.Members.Intersection(unconfirmed), payload: payload}) {
				return
			}
		}
	}
}

func (s *zoneRegistry) confirmZones(fact *receipt.Fact) {
	for confirmation := range s.findZoneConfirmations(fact) {
		for level := range getFactLevel(fact) + 1 {
			if confirmation.payload == nil {
				s.confirmState(confirmation.members, level, fact.Last)
				continue
			}
			union := confirmation.payload.Confirmed[level].Clone()
			union.AddAll(confirmation.members)
			confirmation.payload.Confirmed[level] = union
			if refusers := confirmation.payload.Refusers; refusers.Intersects(confirmation.members) {
				confirmation.payload.Refusers = refusers.Difference(confirmation.members)
			}
			s.invalidateClearances()
		}
	}
}

// confirmState changes clearanceVersion only if a closed zone was waiting for one of members.
func (s *zoneRegistry) confirmState(members memberset.Set, level Level, sequence uint64) {
	var lastClosure uint64
	for i := range s.zones.Zones {
		if z := &s.zones.Zones[i]; z.isClosed() && z.FirstSequence <= sequence {
			lastClosure = max(lastClosure, z.FirstSequence)
		}
	}
	for index := range members.All() {
		robot := s.zones.editRobot(index)
		if robot.Confirmed[level] < lastClosure {
			s.invalidateClearances()
		}
		if robot.RefusedSequence != 0 && robot.RefusedSequence <= sequence {
			robot.RefusedSequence = 0
			s.invalidateClearances()
		}
		robot.Confirmed[level], robot.IsGuaranteeSuspended = max(robot.Confirmed[level], sequence), false
	}
}
